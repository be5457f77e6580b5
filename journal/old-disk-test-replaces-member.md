# The set-up of two old-disk tests could replace the complete member

- **Found by:** a test run under load. With the test confined to one core, 1 of 16 runs failed.
- **Symptom:** `status` offered to continue without `storage-1` and `storage-2`, and the test waited for `storage-2` alone.
- **Cause:** a defect of the test. It added two servers, and drained two others with a second command. The first plan can
  take a group from `storage-2`; in the failed run, that server had registered before `storage-1`.
- **Fix:** one command adds and drains. Two races that were found by reading are closed too: a save in every group now
  precedes the copies, and the advice must name exactly `storage-2`.
- **Cost:** none in the product.
