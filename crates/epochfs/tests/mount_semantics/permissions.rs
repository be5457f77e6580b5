//! The permission checks of removals and renames, while another mount replaces the entry.
//!
//! Only root can act as another user, so these tests run only with `--include-ignored`.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, fchown};
use std::path::Path;
use std::process::Command;

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};

use crate::directory::{NOBODY_ID, SharedDirectory};
use crate::support::expect_success;

const ROUND_COUNT: usize = 30;

fn create_directory(path: &Path, mode: u32) {
    fs::create_dir(path).unwrap();
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// Returns a directory with the subdirectories `sticky` and `public`, which every user may write.
fn create_public_directories() -> SharedDirectory {
    let directory = SharedDirectory::create();
    create_directory(&directory.get_path(0, "sticky"), 0o1777);
    create_directory(&directory.get_path(0, "public"), 0o777);
    directory
}

/// Races `remove`, by the owner of an entry of `parent`, with an exchange of that entry for one of root's.
fn race_removal_with_exchange(parent: &str, create: fn(&Path), remove: impl Fn(&Path, &Path) -> io::Result<()> + Sync) {
    let directory = create_public_directories();
    // Each step has its own mount. A kernel that knows a directory's previous name can fail a lookup with `ESTALE`.
    for round in 0..ROUND_COUNT {
        let [name, root_name, own_name] = [parent, "public", "public"].map(|parent| format!("{parent}/{round}"));
        let (root_name, own_name) = (root_name + ".root", own_name + ".own");
        for (name, user_id) in [(&name, NOBODY_ID), (&root_name, 0), (&own_name, NOBODY_ID)] {
            create(&directory.get_path(3, name));
            chown(directory.get_path(3, name), Some(user_id), None).unwrap();
        }
        let results = directory.run_on_all_mounts(|mount_index| {
            let [path, root_path, own_path] =
                [&name, &root_name, &own_name].map(|name| directory.get_path(mount_index, name));
            match mount_index {
                0 => {
                    nix::unistd::setfsuid(NOBODY_ID.into());
                    remove(&path, &own_path)
                }
                1 => Ok(renameat2(AT_FDCWD, &root_path, AT_FDCWD, &path, RenameFlags::RENAME_EXCHANGE)?),
                _ => Ok(()),
            }
        });
        let get_owner =
            |name| directory.get_path(2, name).metadata().map(|metadata| metadata.uid()).map_err(|error| error.kind());
        let root_entry_name = if results[1].is_ok() { &name } else { &root_name };
        assert_eq!(get_owner(root_entry_name), Ok(0), "round {round}: {results:?}");
        assert!(results[0].as_ref().err().is_none_or(|error| error.kind() == io::ErrorKind::PermissionDenied));
    }
}

fn create_file(path: &Path) {
    File::create_new(path).unwrap();
}

#[test]
#[ignore = "needs root"]
fn sticky_bit_protects_a_file_that_has_just_got_its_name() {
    race_removal_with_exchange("sticky", create_file, |path, _| fs::remove_file(path));
    race_removal_with_exchange("sticky", create_file, |path, own_path| fs::rename(own_path, path));
}

#[test]
#[ignore = "needs root"]
fn sticky_bit_protects_a_directory_that_has_just_got_its_name() {
    race_removal_with_exchange("sticky", |path| create_directory(path, 0o777), |path, _| fs::remove_dir(path));
}

#[test]
#[ignore = "needs root"]
fn user_cannot_move_an_unwritable_directory_that_has_just_got_its_name() {
    let move_directory = |path: &Path, own_path: &Path| fs::rename(path, own_path.join("moved"));
    race_removal_with_exchange("public", |path| create_directory(path, 0o755), move_directory);
}

#[test]
#[ignore = "needs root"]
fn supplementary_groups_and_capabilities_permit_removals_and_moves() {
    let directory = create_public_directories();
    let run_as_other_user = |options: &[&str], script: &str| {
        let mut command = Command::new("setpriv");
        command.args([format!("--reuid={NOBODY_ID}"), format!("--regid={NOBODY_ID}")]).args(options);
        expect_success(command.args(["sh", "-c", script]).current_dir(directory.get_path(0, "")));
    };
    create_file(&directory.get_path(0, "sticky/file"));
    create_directory(&directory.get_path(0, "public/group"), 0o775);
    create_directory(&directory.get_path(0, "public/private"), 0o755);
    run_as_other_user(&["--groups=0"], "mv public/group sticky/");
    run_as_other_user(&["--clear-groups", "--inh-caps=+fowner", "--ambient-caps=+fowner"], "unlink sticky/file");
    let options = ["--clear-groups", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"];
    run_as_other_user(&options, "mv public/private sticky/");
}

#[test]
#[ignore = "needs root"]
fn new_owner_can_remove_a_file_with_unsaved_writes_from_a_sticky_directory() {
    let directory = create_public_directories();
    directory.run_on_all_mounts(|mount_index| {
        let name = format!("sticky/{mount_index}");
        let mut file = directory.open_file(0, &name);
        file.write_all(b"unsaved").unwrap();
        fchown(&file, Some(NOBODY_ID), None).unwrap();
        nix::unistd::setfsuid(NOBODY_ID.into());
        fs::remove_file(directory.get_path(mount_index, &name)).unwrap();
    });
}
