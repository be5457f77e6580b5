# A cut-off mount read its cache after a restore

An independent model tester found it. The mount returned data that another mount had replaced and saved after the restore.
The restore had ended the mount's session on the servers, but the mount still had a lease of the lost service.

The leader now applies the last part 22 s after its fence: 20 s for the leases, and 2 s in which a leader of the previous
namespace that still runs reads the fence. Every restore takes that long, because nothing records whether a client existed.
Previous members that run and cannot reach the map service still renew leases, so the procedure stops them first.

`tests/regressions/restore/test_cut_off_mount_reads_cache_after_restore.py` shows it.
