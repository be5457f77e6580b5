# A short stop of the only spare converted data under the policy `coded`

**Found by** a model tester.

**Symptom.** All stripes of a drain got three copies for good, although every fragment was intact.

**Cause.** The plan of a move took a spare that was down for one that did not exist.

**Fix.** A move counts every active server outside the holders' domains, and waits for it. `status` reports the drain as blocked meanwhile. A repair still converts, because redundancy is missing.

**Test.** `test_move_of_fragments_waits_for_a_spare_that_is_down`, and the scenario `move_to_a_spare_that_is_down`.

**Cost.** Such a drain waits until the spare returns or is removed.
