# The leader added a member again that the operator had replaced

The simulator found this (`random_faults`, seed 39748 at `75473a1`): after a power loss, the map service waited for ever for a
retired member, and `status` got no answer.

That member had restarted with an empty directory while `member add --replace` was running for it. The leader's own swap
waited for the lock of that command, and then added the address as a fourth voter. The swap now checks, under the lock,
that the old member is still in the service.

Test: `empty_member_is_not_swapped_in_after_its_replacement`. There is no cost.
