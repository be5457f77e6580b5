# Two counts around a commit were wrong

**Found by** a model tester.

**Symptom.** The first `latest` exceeded a quota's file limit. A file of 10 bytes with three names was reported as 9 bytes.

**Cause.** The link was exempt from limits even if the commit removed nothing. Each name's share of the size was rounded down.

**Fix.** From feature version 5, such a commit gets `EDQUOT`, and the totals carry the remainders in fixed point, because the names can be in different pages.

**Test.** `first_link_needs_room_under_the_file_limit` and `totals_are_exact_for_a_file_that_has_several_names_and_was_read`.

**Cost.** None.
