//! Split writes that the kernel ends before the length that the caller has passed.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use crate::directory::{SharedDirectory, read_range};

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
