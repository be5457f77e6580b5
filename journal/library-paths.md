# The library accepted paths and names that a mount refuses

**Found by** an independent model tester (the paths), and by reading the code (the names).

**Symptoms.** `rename_path("source", "archive/")` replaced the regular file `archive`, and `remove_path("saved/")` deleted a
regular file. `open_path` could not create a file through a symbolic link. A link target with a NUL, and an attribute name that
is empty or has a NUL, were stored, and a mount then showed them cut short. While another client replaced a symbolic link or its target, up
to 8% of the opens through it failed with `ESTALE`.

**Cause.** `split_path` dropped the trailing slash, and a link was followed with `resolve_path`, which needs an existing target.
An inode from one request was used in the next, without a retry.

**Fix.** A trailing slash requires a directory. `open_path` resolves a link's target to a directory and a name, and opens that.
A call repeats when one of its inodes is deleted meanwhile.
Such targets and names fail with `EINVAL`. `rename_path` checks the source's type with a separate lookup, so that check is not
atomic with the rename.

**Tests.** `paths::trailing_slash_requires_a_directory`, `paths::create_follows_a_link_to_a_missing_file`,
`paths::open_succeeds_while_a_link_is_replaced` and
`paths::link_targets_and_attribute_names_that_a_mount_cannot_show_are_refused`.

**Cost.** One lookup for a rename with a trailing slash. Not measured.
