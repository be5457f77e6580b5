//! Mappings, copies, holes, extended attributes and permissions.

use std::fs::{self, File, Permissions};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use memmap2::MmapMut;
use rustix::fs::{CWD, FallocateFlags, RenameFlags, SeekFrom, XattrFlags};
use rustix::io::Errno;

use crate::directory::{NOBODY_ID, SharedDirectory, read_range};
use crate::support::{generate_random_bytes, wait_until};

#[allow(unsafe_code)]
pub fn map_file(file: &File) -> MmapMut {
    // SAFETY: the tests access no page beyond the end of a file, and hold no reference into a mapping while it changes.
    unsafe { MmapMut::map_mut(file) }.unwrap()
}

pub fn read_with_sendfile(file: &File, length: usize) -> Vec<u8> {
    let (mut reader, writer) = std::io::pipe().unwrap();
    rustix::fs::sendfile(writer, file, Some(&mut 0), length).unwrap();
    let mut data = Vec::new();
    reader.read_to_end(&mut data).unwrap();
    data
}

#[test]
fn stores_to_a_mapping_are_visible_after_msync_and_after_munmap() {
    let directory = SharedDirectory::create();
    let (file, mut expected) = (directory.open_file(0, "file"), generate_random_bytes(3_000_001));
    file.set_len(expected.len() as u64).unwrap();
    let mut mapping = map_file(&file);
    drop(file);
    mapping.copy_from_slice(&expected);
    mapping.flush().unwrap();
    assert!(fs::read(directory.get_path(1, "file")).unwrap() == expected);

    expected[70_000] ^= 1;
    mapping[70_000] ^= 1;
    drop(mapping);
    assert!(fs::read(directory.get_path(1, "file")).unwrap() == expected);
}

#[test]
fn mapping_and_sendfile_follow_the_writes_of_another_mount() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), b"0").unwrap();
    let reader = directory.open_file(1, "file");
    let mapping = map_file(&reader);
    assert_eq!((mapping[0], read_with_sendfile(&reader, 10)), (b'0', b"0".to_vec()));

    let writer = directory.open_file(0, "file");
    for value in [b'1', b'2'] {
        writer.write_all_at(&[value], 0).unwrap();
        wait_until("the mapping shows the write", || std::hint::black_box(&mapping)[0] == value);
        assert_eq!(read_with_sendfile(&reader, 10), [value]);
    }
    writer.write_all_at(b"3 and more", 0).unwrap();
    assert_eq!(read_with_sendfile(&reader, reader.metadata().unwrap().len() as usize), b"3 and more");
}

#[test]
fn sendfile_reaches_the_size_that_fstat_returned() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), b"0").unwrap();
    let [reader, writer] = [1, 0].map(|mount_index| directory.open_file(mount_index, "file"));
    writer.write_all_at(b"1 and more", 0).unwrap();
    assert_eq!(reader.metadata().unwrap().len(), 10);
    assert_eq!(read_with_sendfile(&reader, 10), b"1 and more");
}

#[test]
fn copied_program_runs_from_another_mount() {
    let directory = SharedDirectory::create();
    // A descriptor of this process could leak into another test's child, and make the file busy.
    assert!(Command::new("cp").arg("/bin/sh").arg(directory.get_path(0, "sh")).status().unwrap().success());
    assert_eq!(Command::new(directory.get_path(1, "sh")).args(["-c", "exit 42"]).status().unwrap().code(), Some(42));
}

#[test]
fn copy_file_range_of_several_steps_replaces_only_its_range() {
    let directory = SharedDirectory::create();
    let (data, source) = (generate_random_bytes(20 << 20), directory.open_file(0, "source"));
    source.write_all_at(&data, 0).unwrap();
    for (start_offset, length) in [(0, data.len() - 7), (4096, 17 << 20), (8192, 100), (5, 9 << 20)] {
        let name = format!("target-{start_offset}");
        let (target, mut expected_data) = (directory.open_file(0, &name), vec![b'o'; 10 << 20]);
        target.write_all_at(&expected_data, 0).unwrap();
        let (mut offset, end_offset) = (start_offset as u64, start_offset + length);
        assert_eq!(rustix::fs::copy_file_range(&source, Some(&mut 3), &target, Some(&mut offset), length), Ok(length));
        expected_data.resize(expected_data.len().max(end_offset), 0);
        expected_data[start_offset..end_offset].copy_from_slice(&data[3..][..length]);
        assert!(map_file(&target)[..] == expected_data, "the mapping after a copy to {start_offset}");
        assert!(std::fs::read(directory.get_path(1, &name)).unwrap() == expected_data, "a copy to {start_offset}");
    }
}

#[test]
fn copy_file_range_copies_up_to_the_end_of_the_source() {
    let directory = SharedDirectory::create();
    let data = generate_random_bytes(9_000_001);
    fs::write(directory.get_path(0, "source"), &data).unwrap();
    let [source, target] = ["source", "target"].map(|name| directory.open_file(1, name));
    assert_eq!(
        rustix::fs::copy_file_range(&source, Some(&mut 7), &target, Some(&mut 100), usize::MAX / 4),
        Ok(data.len() - 7)
    );
    assert!(fs::read(directory.get_path(0, "target")).unwrap() == [&[0; 100], &data[7..]].concat());
}

#[test]
fn holes_read_as_zeros_and_are_found_by_seeking() {
    const DATA_OFFSET: u64 = 100 << 20;
    let directory = SharedDirectory::create();
    let writer = directory.open_file(0, "file");
    writer.write_all_at(&[1; 1000], DATA_OFFSET).unwrap();
    writer.set_len(2 * DATA_OFFSET).unwrap();
    rustix::fs::fallocate(&writer, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, DATA_OFFSET + 1, 2).unwrap();
    rustix::fs::fallocate(&writer, FallocateFlags::KEEP_SIZE, 0, 4096).unwrap();
    drop(writer);

    let file = File::open(directory.get_path(1, "file")).unwrap();
    assert_eq!(read_range(&file, DATA_OFFSET - 1, 5), [0, 1, 0, 0, 1]);
    // The reserved range adds eight blocks, and stays a hole.
    assert_eq!(file.metadata().unwrap().blocks(), 10);
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Hole(0)), Ok(0));
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(0)), Ok(DATA_OFFSET));
    let hole_offset = rustix::fs::seek(&file, SeekFrom::Hole(DATA_OFFSET + 10)).unwrap();
    assert!((DATA_OFFSET + 1000..DATA_OFFSET + (16 << 20)).contains(&hole_offset), "hole at {hole_offset}");
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(hole_offset)), Err(Errno::NXIO));
}

#[test]
fn block_count_falls_by_the_data_in_a_punched_hole() {
    const MIB: u64 = 1 << 20;
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), vec![1; 8 * MIB as usize]).unwrap();
    let file = directory.open_file(0, "file");
    let punch_hole = |offset, length| {
        rustix::fs::fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length).unwrap()
    };
    let list_allocated_bytes =
        || [0, 1].map(|index| fs::metadata(directory.get_path(index, "file")).unwrap().blocks() * 512);
    punch_hole(MIB, 4 * MIB);
    assert_eq!(list_allocated_bytes(), [4 * MIB; 2]);
    punch_hole(0, 6 * MIB);
    assert_eq!(list_allocated_bytes(), [2 * MIB; 2]);
    file.write_all_at(&vec![1; 6 * MIB as usize], 0).unwrap();
    assert_eq!(list_allocated_bytes(), [8 * MIB; 2]);
}

#[test]
fn chown_without_a_new_owner_clears_the_set_id_bits_except_on_a_directory() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), "").unwrap();
    fs::create_dir(directory.get_path(0, "directory")).unwrap();
    for (name, expected_mode) in [("file", 0o755), ("directory", 0o6755)] {
        fs::set_permissions(directory.get_path(0, name), Permissions::from_mode(0o6755)).unwrap();
        std::os::unix::fs::chown(directory.get_path(1, name), None, None).unwrap();
        assert_eq!(fs::metadata(directory.get_path(1, name)).unwrap().mode() & 0o7777, expected_mode, "{name}");
    }
}

#[test]
fn renameat2_exchanges_or_refuses_to_replace() {
    let directory = SharedDirectory::create();
    ["first", "second"].into_iter().for_each(|name| fs::write(directory.get_path(0, name), name).unwrap());
    let rename = |flags| {
        rustix::fs::renameat_with(CWD, directory.get_path(1, "first"), CWD, directory.get_path(1, "second"), flags)
    };
    assert_eq!(rename(RenameFlags::NOREPLACE), Err(Errno::EXIST));
    assert_eq!(rename(RenameFlags::EXCHANGE), Ok(()));
    assert_eq!(fs::read(directory.get_path(0, "first")).unwrap(), b"second");
    assert_eq!(fs::read(directory.get_path(0, "second")).unwrap(), b"first");
}

#[test]
fn extended_attributes_are_shared_and_unenforced_namespaces_are_refused() {
    let directory = SharedDirectory::create();
    let [writer, reader] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let set_attribute = |name, flags| rustix::fs::fsetxattr(&writer, name, b"kelvin", flags);
    assert_eq!(set_attribute("user.unit", XattrFlags::REPLACE), Err(Errno::NODATA));
    assert_eq!(set_attribute("user.unit", XattrFlags::CREATE), Ok(()));
    assert_eq!(set_attribute("user.unit", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(set_attribute("system.nfs4_acl", XattrFlags::empty()), Err(Errno::OPNOTSUPP));

    let mut buffer = [0; 10];
    assert_eq!(rustix::fs::fgetxattr(&reader, "user.unit", &mut buffer[..5]), Err(Errno::RANGE));
    assert_eq!(rustix::fs::fgetxattr(&reader, "user.unit", &mut buffer[..]), Ok(6));
    assert_eq!(&buffer[..6], b"kelvin");
    assert_eq!(rustix::fs::flistxattr(&reader, &mut buffer[..]), Ok(10));
    assert_eq!(&buffer, b"user.unit\0");
    rustix::fs::fremovexattr(&writer, "user.unit").unwrap();
    assert_eq!(rustix::fs::fgetxattr(&reader, "user.unit", &mut buffer[..]), Err(Errno::NODATA));
}

#[test]
fn unprivileged_write_needs_permission_and_clears_the_setuid_bit() {
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    let append_unprivileged = || {
        let mut command = Command::new("sh");
        command.args(["-c", "echo line 2>/dev/null >> \"$0\""]).arg(directory.get_path(1, "file"));
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        command.status().unwrap().success()
    };
    file.set_permissions(Permissions::from_mode(0o444)).unwrap();
    assert!(!append_unprivileged());
    file.set_permissions(Permissions::from_mode(0o4666)).unwrap();
    assert!(append_unprivileged());
    assert_eq!((file.metadata().unwrap().mode() & 0o7777, read_range(&file, 0, 100)), (0o666, b"line\n".to_vec()));
}

#[test]
fn each_unprivileged_change_clears_a_setuid_bit_that_another_mount_has_set_since_the_open() {
    const PROGRAM: &str = "import os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
for change in (
    lambda: os.write(descriptor, b'data'),
    lambda: os.write(descriptor, b'data'),
    lambda: os.ftruncate(descriptor, 5),
    lambda: os.posix_fallocate(descriptor, 0, 100),
    lambda: os.copy_file_range(descriptor, descriptor, 2, 0, 50),
):
    os.chmod(sys.argv[2], 0o6755)
    change()
    print(oct(os.stat(sys.argv[2]).st_mode))";
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    let mut command = Command::new("/usr/bin/python3");
    command.args(["-c", PROGRAM]).args([1, 2].map(|mount_index| directory.get_path(mount_index, "file")));
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::fchown(&file, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    assert_eq!(crate::support::expect_success(&mut command), "0o100755\n".repeat(5));
}

#[test]
fn setxattr_refuses_an_empty_name_and_contradictory_flags() {
    use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
    use rustix::io::Errno;

    let directory = SharedDirectory::create();
    let (file, both_flags) = (directory.open_file(0, "file"), XattrFlags::CREATE | XattrFlags::REPLACE);
    assert_eq!(fsetxattr(&file, "user.", b"new", XattrFlags::empty()), Err(Errno::INVAL));
    assert_eq!(fsetxattr(&file, "user.name", b"new", both_flags), Err(Errno::NODATA));
    fsetxattr(&file, "user.name", b"old", XattrFlags::CREATE).unwrap();
    assert_eq!(fsetxattr(&file, "user.name", b"new", both_flags), Err(Errno::EXIST));
    let mut value = [0; 3];
    assert_eq!((fgetxattr(&file, "user.name", &mut value), &value), (Ok(3), b"old"));
}
