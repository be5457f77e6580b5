//! The placement function's recorded vectors, and the map's deltas.

use epochfs_map::{ClusterMap, Configuration, Group, Layout, Member, RoutingMap};
use epochfs_types::{DataId, Epoch, GroupIndex, Incarnation, Revision, ServerId, Version};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Stored data depends on these values. They were computed by an independent implementation of SplitMix64.
#[test]
fn placement_matches_recorded_vectors() {
    let vectors = [
        (0, 1_048_576, 0, 16_384, 3_503),
        (1, 1_048_576, 0, 16_384, 9_716),
        (1, 1_048_576, 1_048_575, 16_384, 9_716),
        (1, 1_048_576, 1_048_576, 16_384, 9_717),
        (77, 4_194_304, 1_000_000_000_000, 16_384, 13_449),
        (18_446_744_073_709_551_615, 65_536, 9_223_372_036_854_775_807, 65_536, 65_535),
        (123_456_789, 196_608, 5_368_709_120, 1_000, 918),
        (5, 65_536, 99, 1, 0),
    ];
    for (data_id, stripe_size_bytes, offset, group_count, expected_group) in vectors {
        let layout = Layout { data_id: DataId(data_id), stripe_size_bytes };
        assert_eq!(layout.get_group(offset, group_count), GroupIndex(expected_group), "{layout:?} at {offset}");
    }
}

/// Returns a map's states from the empty one on, with one random change between each two.
fn generate_maps(seed: u64) -> Vec<ClusterMap> {
    let mut random = StdRng::seed_from_u64(seed);
    let group = Group { changed_revision: Revision(1), ..Group::default() };
    let mut map = ClusterMap { epoch: Epoch(1), revision: Revision(1), groups: vec![group; 8], ..Default::default() };
    let mut maps = vec![ClusterMap::default(), map.clone()];
    for _ in 0..30 {
        map.revision.0 += 1;
        if random.random() {
            let session_id = random.random_range(0..20);
            map.ended_sessions.insert(session_id..session_id + 1);
            map.ended_sessions_revision = map.revision;
        } else {
            map.epoch.0 += 1;
            let members = [0, 1, 2].map(|index| Member {
                server_id: ServerId(index * 10 + random.random_range(0..10)),
                incarnation: Incarnation(1),
            });
            let (epoch, proposal_revision, base_version) = (map.epoch, map.revision, Version::ZERO);
            let group = &mut map.groups[random.random_range(0..8)];
            group.configuration =
                Some(Configuration { epoch, proposal_revision, base_version, members, is_complete: [true; 3] });
            group.changed_revision = map.revision;
        }
        maps.push(map.clone());
    }
    maps
}

#[test]
fn delta_applies_exactly_when_it_is_newer_and_starts_early_enough() {
    let maps = generate_maps(1);
    for (base, source) in maps.iter().flat_map(|base| maps.iter().map(move |source| (base, source))) {
        for receiver in &maps {
            let mut result = receiver.clone();
            let is_applicable = base.revision <= receiver.revision && receiver.revision < source.revision;
            assert_eq!(result.apply_delta(source.compute_delta(base.revision)), is_applicable);
            assert_eq!(&result, if is_applicable { source } else { receiver });
        }
    }
}

#[test]
fn routing_deltas_equal_the_whole_table_and_never_lower_the_epoch() {
    let maps = generate_maps(2);
    let get_routing = |map: &ClusterMap| {
        let mut routing = RoutingMap::default();
        routing.apply_delta(&map.compute_routing_delta(Epoch(0)));
        routing
    };
    for (receiver, source) in maps.iter().flat_map(|receiver| maps.iter().map(move |source| (receiver, source))) {
        let mut routing = get_routing(receiver);
        routing.apply_delta(&source.compute_routing_delta(receiver.epoch));
        assert_eq!(routing, get_routing(if source.epoch > receiver.epoch { source } else { receiver }));
    }
}
