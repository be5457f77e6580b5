# A write after `coding convert` was converted too

**Found by** a failure of `operator_converts_coded_data_on_request_and_by_age` in CI. No release had the bug.

**Symptom.** A file that was written just after `coding convert --wait` had no coded bytes a second later.

**Cause.** Holders had started to [accept puts with an old epoch](../design/replacement-beside-checkpoints.md#puts-with-an-old-epoch), and
the receipt kept that epoch. A request to convert covers each extent with a receipt from before the request's epoch. The mount had not yet
polled the map, so its new write looked older than the request. `discard-lost-data` judges receipts in the same way.

**Wrong guess.** The failure was first attributed to a server that stalls and is marked down. That can fail the test too, and the test now
waits for definite listings. The failed assertion, which the first report lacked, pointed to the second write.

**Fix.** A holder again stores such a put and refuses it, and the client renews the receipt. The model again lets a holder accept no older
epoch, and `width_changes_during_writes` has its former workload and message.

**Test.** The scenario `put_with_an_old_epoch`.

**Cost.** Each epoch costs a round trip for each put in flight, as in the release.
