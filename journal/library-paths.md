# The library accepted paths and names that a mount refuses

**Found by** an independent model tester (the paths), and by reading the code (the names).

**Symptoms.** `rename_path("source", "archive/")` replaced the regular file `archive`, and `remove_path("saved/")` deleted a
regular file. `open_path` could not create a file through a symbolic link. A link target with a NUL, and an attribute name that
is empty or has a NUL, were stored, and a mount then showed them cut short.

**Cause.** `split_path` dropped the trailing slash, and a link was followed with `resolve_path`, which needs an existing target.

**Fix.** A trailing slash requires a directory. `open_path` resolves a link's target to a directory and a name, and opens that.
Such targets and names fail with `EINVAL`. `rename_path` checks the source's type with a separate lookup, so that check is not
atomic with the rename.

**Tests.** `paths::trailing_slash_requires_a_directory`, `paths::create_follows_a_link_to_a_missing_file` and
`paths::link_targets_and_attribute_names_that_a_mount_cannot_show_are_refused`.

**Cost.** One lookup for a rename with a trailing slash. Not measured.
