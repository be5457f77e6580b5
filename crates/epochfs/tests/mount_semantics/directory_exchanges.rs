//! Calls whose paths lead through directories that another mount exchanges.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use rustix::fs::RenameFlags;

use crate::directory::SharedDirectory;

#[test]
fn create_lands_in_the_current_directory_after_an_exchange_that_overlapped_the_previous_create() {
    let directory = SharedDirectory::create();
    let parent = File::open(directory.get_path(1, "")).unwrap();
    for round in 0..60 {
        let names = ["job", "spare"].map(|prefix| format!("{prefix}.{round}"));
        for name in &names {
            fs::create_dir_all(directory.get_path(0, &format!("{name}/output"))).unwrap();
        }
        let exchange_directories =
            || rustix::fs::renameat_with(&parent, &names[0], &parent, &names[1], RenameFlags::EXCHANGE).unwrap();
        let get_path = |mount_index, name| directory.get_path(mount_index, &format!("{}/output/{name}", names[0]));
        // The kernel's entry is then outdated, so it looks the name up twice, and the results can differ.
        exchange_directories();
        let _first_file = std::thread::scope(|scope| {
            scope.spawn(exchange_directories);
            std::thread::sleep(Duration::from_micros(round * 10));
            File::create_new(get_path(0, "first")).unwrap()
        });
        let inode = File::create_new(get_path(0, "second")).unwrap().metadata().unwrap().ino();
        assert_eq!(get_path(1, "second").metadata().map(|metadata| metadata.ino()).ok(), Some(inode));
    }
}
