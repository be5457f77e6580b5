# `server continue-without` served the data of old disks

**Found by:** the developers, who had documented it as a risk.

**Symptom:** Saved data read as older bytes and zeros, without an error. `server remove --lost` of the other members had
the same effect.

**Cause:** The command continued from any disk, also a known old one. A copy that was newer than the last reported log
position was not known to be old.

**Fix:** A server detects a copy of its files by the identity of the file `map`. A group whose remaining members all
have old disks, or copies after a crash, does not continue: its files are listed as damaged, and give `EIO` after
`discard-lost-data`. `--accept-stale-data` remains for an operator who prefers old data to none. Treating every copy as
an old disk was rejected by reading: moving a crashed cluster to new disks would make all of it unreadable.

**Test:** `tests/regressions/old_state/test_server_continuation_reads_old_data.py`. Also
`old_disks::data_that_two_old_disks_may_lack_is_listed_and_fails_after_the_loss_of_the_third_member` and
`state::tests::restarts`.

**Cost:** Without the option, all older data of such a group is unreadable. Only the missing server knows which ranges
have changed.

**What remains:** A block-level snapshot that is newer than the server's last report to the map service has the same
bytes as a disk that lost power at that moment, and no running node has seen anything later. No rule can tell them
apart, so the command would have to refuse every power loss with a missing server.
`test_server_continuation_from_snapshots.py` shows it. A witness would need each save's log positions on three servers,
which no message to either service carries. A former member's diverged copy, which can turn such older data into zeros,
arises only from this case or from `--accept-stale-data`.
