//! Split writes that end before the length that the caller has passed.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;
use std::sync::Arc;

use crate::directory::{SharedDirectory, read_range};
use crate::support::{TestCluster, generate_random_bytes};

const MIB: usize = 1 << 20;

#[test]
fn write_that_the_file_size_limit_shortens_is_visible_when_it_returns() {
    let directory = SharedDirectory::create();
    let reader = directory.open_file(1, "file");
    // The program asks the other mount for the size before it closes its descriptor.
    let program = "import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print(os.write(descriptor, mmap.mmap(-1, 3 << 20)), os.stat(sys.argv[2]).st_size)";
    let paths = [0, 1].map(|mount_index| directory.get_path(mount_index, "file"));
    let output = crate::support::expect_success(Command::new("python3").args(["-c", program]).args(paths));
    assert_eq!(output.trim(), format!("{0} {0}", 2 * MIB));
    assert_eq!(read_range(&reader, 0, 3 * MIB).len(), 2 * MIB);
}

#[test]
fn write_that_an_unreadable_page_shortens_is_visible_when_it_returns() {
    let directory = SharedDirectory::create();
    let [writer, reader] = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
    // The pages of a mapping beyond the end of its file are unreadable.
    let source = tempfile::tempfile().unwrap();
    source.set_len(3 * MIB as u64).unwrap();
    let mut buffer = crate::file_operations::map_file(&source);
    buffer.fill(1);
    source.set_len(2 * MIB as u64).unwrap();

    assert_eq!(writer.write_at(&buffer, 100).unwrap(), 2 * MIB);
    assert!(read_range(&reader, 100, 3 * MIB) == vec![1; 2 * MIB]);
    assert_eq!(fs::metadata(directory.get_path(2, "file")).unwrap().len(), 2 * MIB as u64 + 100);
}

#[test]
fn write_to_a_full_pool_fails_or_has_a_short_count_before_the_error() {
    let cluster = Arc::new(TestCluster::start_with_options(3, 2, &["--capacity", "128MiB", "--groups", "16"]));
    let (directory, data) = (SharedDirectory::create_on(cluster), generate_random_bytes(9 * MIB as u64));
    // The cases are a buffered write, an unbuffered one, a synchronous one, and an append.
    for (name, flags, has_reader) in
        [("a", 0, false), ("b", 0, true), ("c", libc::O_DSYNC, false), ("d", libc::O_APPEND, true)]
    {
        let path = directory.get_path(0, name);
        let mut writer = OpenOptions::new().write(true).create_new(true).custom_flags(flags).open(&path).unwrap();
        let reader = has_reader.then(|| fs::File::open(directory.get_path(1, name)).unwrap());
        let (mut result, mut written_bytes) = (Ok(data.len()), 0);
        while result == Ok(data.len()) {
            result = writer.write(&data).map_err(|error| error.kind());
            written_bytes += result.unwrap_or(0);
        }
        // The kernel drops the error of a later request, so the write of the rest must return it.
        if let Ok(count) = result {
            result = writer.write(&data[count..]).map_err(|error| error.kind());
        }
        assert_eq!(result, Err(ErrorKind::StorageFull), "file {name}");
        if flags == libc::O_DSYNC {
            let expected_data = data.iter().cycle().take(written_bytes);
            assert!(fs::read(&path).unwrap().iter().take(written_bytes).eq(expected_data), "a counted byte is lost");
        }
        drop((writer, reader));
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn write_of_a_mapping_of_the_same_mount_is_whole() {
    let directory = SharedDirectory::create();
    let data = generate_random_bytes(9 * MIB as u64);
    fs::write(directory.get_path(1, "source"), &data).unwrap();
    let source = crate::file_operations::map_file(&directory.open_file(0, "source"));
    assert_eq!(directory.open_file(0, "target").write_at(&source[100..], 0).unwrap(), data.len() - 100);
    assert!(fs::read(directory.get_path(2, "target")).unwrap() == data[100..]);
}
