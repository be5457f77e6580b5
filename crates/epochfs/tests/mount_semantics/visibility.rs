//! What one mount's returned calls show on another mount.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::{Duration, UNIX_EPOCH};

use crate::directory::{SharedDirectory, read_range};
use crate::support::generate_random_bytes;

#[test]
fn returned_write_is_visible_through_a_descriptor_that_was_already_open() {
    let directory = SharedDirectory::create();
    let files = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let mut expected = Vec::new();
    // The lengths include calls that the kernel splits, and calls that end inside a block.
    for (round, length) in [1, 720, 70_001, 1_048_576, 1_048_577, 3_000_003, 9].into_iter().enumerate() {
        let (writer, reader) = (&files[round % 2], &files[1 - round % 2]);
        let (offset, data) = (expected.len() / 2 + round, generate_random_bytes(length as u64));
        writer.write_all_at(&data, offset as u64).unwrap();
        expected.resize(expected.len().max(offset + length), 0);
        expected[offset..offset + length].copy_from_slice(&data);

        assert!(read_range(reader, 0, expected.len() + 100) == expected, "wrong contents in round {round}");
        assert_eq!(reader.metadata().unwrap().len(), expected.len() as u64);
    }
}

#[test]
fn seek_to_the_end_includes_returned_writes_while_another_thread_calls_stat() {
    let directory = SharedDirectory::create();
    let [writer, mut seeker, observer] = [0, 1, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    let mut write_and_seek = |size: u64| {
        writer.write_all_at(&[1], size - 1).unwrap();
        assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), size);
    };
    std::thread::scope(|scope| {
        // In one round the last byte is the first of its page.
        let seeking_thread = scope.spawn(|| (4000..4200).for_each(&mut write_and_seek));
        while !seeking_thread.is_finished() {
            observer.metadata().unwrap();
        }
    });
    assert_eq!(read_range(&observer, 3998, 1000), [[0].as_slice(), &[1; 200]].concat());
}

#[test]
fn buffered_write_is_visible_to_stat_and_to_a_later_open() {
    let directory = SharedDirectory::create();
    let writer = directory.open_file(0, "file");
    writer.write_all_at(b"unsaved", 100).unwrap();
    assert_eq!(fs::metadata(directory.get_path(1, "file")).unwrap().len(), 107);
    assert_eq!(fs::read(directory.get_path(1, "file")).unwrap(), [&[0; 100], b"unsaved".as_slice()].concat());
}

#[test]
fn cached_data_is_dropped_when_another_mount_starts_writing() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), b"old data").unwrap();
    let reader = File::open(directory.get_path(1, "file")).unwrap();
    assert_eq!(read_range(&reader, 0, 100), b"old data");
    let writer = directory.open_file(0, "file");
    writer.write_all_at(b"new", 0).unwrap();
    assert_eq!(read_range(&reader, 0, 100), b"new data");
    writer.set_len(2).unwrap();
    writer.set_len(4).unwrap();
    assert_eq!(read_range(&reader, 0, 100), b"ne\0\0");
}

#[test]
fn reader_of_a_growing_file_never_gets_zeros() {
    let directory = SharedDirectory::create();
    let expected = generate_random_bytes(40_000_000);
    let mut writer = directory.open_file(0, "file");
    std::thread::scope(|scope| {
        let writing_thread = scope.spawn(|| {
            let mut remaining_data = expected.as_slice();
            for length in [100_003, 5_000_011, 720, 1_300_000].into_iter().cycle() {
                let Some(data) = remaining_data.split_off(..length.min(remaining_data.len())) else { break };
                writer.write_all(data).unwrap();
                if remaining_data.is_empty() {
                    break;
                }
            }
        });
        let mut reader = File::open(directory.get_path(1, "file")).unwrap();
        let (mut buffer, mut offset) = (vec![0; 6_000_000], 0);
        while offset < expected.len() {
            let was_finished = writing_thread.is_finished();
            let length = reader.read(&mut buffer).unwrap();
            assert!(buffer[..length] == expected[offset..offset + length], "wrong data in {length} bytes at {offset}");
            assert!(length > 0 || !was_finished, "the file ends at {offset}");
            offset += length;
        }
    });
}

#[test]
fn names_are_current_on_every_mount() {
    let directory = SharedDirectory::create();
    for round in 0..10 {
        assert!(!directory.get_path(1, "output").exists());
        fs::create_dir(directory.get_path(0, "output")).unwrap();
        fs::write(directory.get_path(1, "output/file"), [round]).unwrap();
        fs::rename(directory.get_path(0, "output"), directory.get_path(0, &format!("output.{round}"))).unwrap();
        assert_eq!(fs::read(directory.get_path(2, &format!("output.{round}/file"))).unwrap(), [round]);
    }
}

#[test]
fn modification_time_is_the_same_before_and_after_close_and_on_every_mount() {
    let directory = SharedDirectory::create();
    let file = directory.open_file(0, "file");
    let creation_time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"data", 0).unwrap();
    let expected_time = file.metadata().unwrap().modified().unwrap();
    assert!(expected_time > creation_time);
    drop(file);
    for mount_index in 0..2 {
        assert_eq!(fs::metadata(directory.get_path(mount_index, "file")).unwrap().modified().unwrap(), expected_time);
    }
}

#[test]
fn attribute_changes_after_a_buffered_write_are_visible_and_ordered_across_mounts() {
    let directory = SharedDirectory::create();
    let (file, other_path) = (directory.open_file(0, "file"), directory.get_path(1, "file"));
    let summarize = |metadata: fs::Metadata| (metadata.mode() & 0o7777, metadata.mtime(), metadata.len());
    file.write_all_at(b"data", 0).unwrap();
    file.set_modified(UNIX_EPOCH + Duration::from_secs(5)).unwrap();
    file.set_permissions(Permissions::from_mode(0o600)).unwrap();
    assert_eq!(summarize(file.metadata().unwrap()), (0o600, 5, 4));
    assert_eq!(summarize(fs::metadata(&other_path).unwrap()), (0o600, 5, 4));

    fs::set_permissions(&other_path, Permissions::from_mode(0o640)).unwrap();
    assert_eq!(summarize(file.metadata().unwrap()), (0o640, 5, 4));
    drop(file);
    assert_eq!(summarize(fs::metadata(&other_path).unwrap()), (0o640, 5, 4));
}

#[test]
fn open_file_survives_unlink_and_rename_on_another_mount() {
    let directory = SharedDirectory::create();
    let data = generate_random_bytes(5_000_000);
    let files = ["unlinked", "replaced"].map(|name| {
        fs::write(directory.get_path(1, name), &data).unwrap();
        directory.open_file(0, name)
    });
    fs::rename(directory.get_path(1, "unlinked"), directory.get_path(1, "replaced")).unwrap();
    fs::remove_file(directory.get_path(1, "replaced")).unwrap();
    for file in files {
        file.write_all_at(b"end", data.len() as u64).unwrap();
        file.sync_all().unwrap();
        assert_eq!(file.metadata().unwrap().nlink(), 0);
        assert!(read_range(&file, 0, 6_000_000) == [data.as_slice(), b"end"].concat());
    }
}

#[test]
fn racing_creates_open_one_file_and_only_one_exclusive_create_succeeds() {
    let directory = SharedDirectory::create();
    for round in 0..30 {
        let results = directory.run_on_all_mounts(|mount_index| {
            let inode = directory.open_file(mount_index, &format!("shared.{round}")).metadata().unwrap().ino();
            let path = directory.get_path(mount_index, &format!("exclusive.{round}"));
            (inode, OpenOptions::new().write(true).create_new(true).open(path).is_ok())
        });
        assert!(results.iter().all(|(inode, _)| *inode == results[0].0), "{results:?}");
        assert_eq!(results.iter().filter(|(_, is_created)| *is_created).count(), 1);
    }
}

#[test]
fn listing_returns_each_entry_once() {
    let directory = SharedDirectory::create();
    let mut expected_names = directory
        .run_on_all_mounts(|mount_index| {
            let names: Vec<_> = (0..150).map(|index| format!("{mount_index}.{index:0index$}")).collect();
            names.iter().for_each(|name| drop(directory.open_file(mount_index, name)));
            names
        })
        .concat();
    let entries = fs::read_dir(directory.get_path(0, "")).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    expected_names.sort();
    assert_eq!(names, expected_names);
}
