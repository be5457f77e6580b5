use super::*;
use crate::metadata::User;

const OWNER: (u16, u16, u32) = (OWNER_TAG, 6, UNDEFINED_ID);
const OWNING_GROUP: (u16, u16, u32) = (OWNING_GROUP_TAG, 4, UNDEFINED_ID);
const MASK: (u16, u16, u32) = (MASK_TAG, 7, UNDEFINED_ID);
const OTHER: (u16, u16, u32) = (OTHER_TAG, 1, UNDEFINED_ID);

fn encode_entries(entries: &[(u16, u16, u32)]) -> Vec<u8> {
    let encode_entry =
        |(tag, bits, id): &(u16, u16, u32)| [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat();
    [2, 0, 0, 0].into_iter().chain(entries.iter().flat_map(encode_entry)).collect()
}

#[test]
fn valid_values_round_trip() {
    for (entries, expected_mode) in [
        (vec![OWNER, OWNING_GROUP, OTHER], 0o641),
        (vec![OWNER, OWNING_GROUP, MASK, OTHER], 0o671),
        (vec![OWNER, (USER_TAG, 2, 7), (USER_TAG, 0, 9), OWNING_GROUP, (GROUP_TAG, 5, 7), MASK, OTHER], 0o671),
    ] {
        let value = encode_entries(&entries);
        let acl = Acl::decode_xattr(&value).unwrap().unwrap();
        assert_eq!((acl.mode, acl.encode_xattr()), (expected_mode, value));
    }
    assert_eq!(Acl::decode_xattr(&encode_entries(&[])), Ok(None));
}

#[test]
fn malformed_values_are_refused() {
    let valid_value = encode_entries(&[OWNER, OWNING_GROUP, OTHER]);
    for value in [
        valid_value[..valid_value.len() - 1].to_vec(),
        [&[3], &valid_value[1..]].concat(),
        encode_entries(&[OWNER, OWNING_GROUP]),
        encode_entries(&[OWNER, OWNER, OWNING_GROUP, OTHER]),
        encode_entries(&[OWNER, (USER_TAG, 4, 7), OWNING_GROUP, OTHER]),
        encode_entries(&[OWNER, (USER_TAG, 4, 7), (USER_TAG, 2, 7), OWNING_GROUP, MASK, OTHER]),
        encode_entries(&[OWNER, (USER_TAG, 4, UNDEFINED_ID), OWNING_GROUP, MASK, OTHER]),
        encode_entries(&[OWNER, OWNING_GROUP, (OTHER_TAG, 8, UNDEFINED_ID)]),
        encode_entries(&[OWNER, OWNING_GROUP, MASK, OTHER, (0x40, 0, 0)]),
    ] {
        assert!(matches!(Acl::decode_xattr(&value), Err(MetadataError::Invalid(_))), "{value:?}");
    }
}

#[test]
fn largest_acl_fits_into_one_page() {
    let build_acl = |user_count: usize| {
        let users = (0..user_count as u32).map(|id| (id, 4)).collect();
        Acl { mode: 0o640, extended: Some(ExtendedEntries { users, ..ExtendedEntries::default() }.into()) }
    };
    assert_eq!(build_acl(MAX_NAMED_ENTRY_COUNT).check_entries(), Ok(()));
    assert!(build_acl(MAX_NAMED_ENTRY_COUNT).encode_xattr().len() <= 4096);
    assert_eq!(build_acl(MAX_NAMED_ENTRY_COUNT + 1).check_entries(), Err(MetadataError::ValueTooLarge));
}

/// Covers every ACL with one named user and one named group, and every class of user.
#[test]
fn safe_mode_grants_nothing_that_the_acl_denies() {
    let group_sets = [vec![], vec![100], vec![101], vec![100, 101]];
    let users = [1, 2, 3].into_iter().flat_map(|user_id| {
        group_sets.clone().map(|group_ids| User { group_ids: Some(group_ids), ..User::new(user_id) })
    });
    for (user, bits) in users.flat_map(|user| (0..1u16 << 15).map(move |bits| (user.clone(), bits))) {
        let entries = ExtendedEntries {
            owning_group_bits: bits >> 6 & 7,
            users: [(2, bits >> 9 & 7)].into(),
            groups: [(101, bits >> 12)].into(),
        };
        let acl = Acl { mode: 0o600 | bits & 0o77, extended: Some(entries.into()) };
        let permissions = Permissions { mode: acl.mode, user_id: 1, group_id: 100 };
        let safe_permissions = Permissions { mode: acl.get_safe_mode(), ..permissions };
        for access_bits in [1, 2, 4, 6] {
            let is_granted = user.may_access(permissions, Some(&acl), access_bits);
            assert!(is_granted || !user.may_access(safe_permissions, None, access_bits), "{acl:?} {user:?}");
        }
    }
    let entries = ExtendedEntries { owning_group_bits: 4, users: [(2, 6)].into(), groups: [].into() };
    assert_eq!(Acl { mode: 0o664, extended: Some(entries.into()) }.get_safe_mode(), 0o644);
}
