# One user could exhaust the purge rules

**Found by** a model tester.

**Symptom.** After a user had set a period on 100,000 directories, root's `policy set` failed with "No space left on device".

**Cause.** All rules shared one limit.

**Fix.** From feature version 5, a row counts each owner's rules, and root's have no limit. The command names the limit. Earlier rules stay, and are not counted.

**Test.** `rules_of_one_owner_leave_room_for_those_of_others`.

**Cost.** One row for each user who has a rule.
