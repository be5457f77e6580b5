# One kind of reservation for the whole pool (not built)

Coded data either reserves three copies or shares a repair reserve, and each server decides that for itself. The local fixes of emptied and
larger servers showed what a rule for the whole pool needs.

- The mode is `CodedSpace::update_reserve` (storage/src/space/coded.rs); it is in memory only, so a restart loses its hysteresis. `SpacePolicy::has_unreserved_data` is an OR of the servers' modes, not a decision. Put the mode in the map (`CodingSettings`, version 5), let the leader commit it from `PoolSpace`, and delete `can_reserve_copies` and `has_full_width`.
- Mixed modes are harmful, not just untidy: a conversion needs space on all three members, so one unreserved member makes the others' reservations useless, and a large new server fills with the reservations of the groups that it receives (seen: 356 of 384 MiB within 10 s, and `ENOSPC`).
- Both switches need "the other kind fits, with a margin": to reserved if copies + fragments + a checkpoint fit on every planned target; to unreserved if data + reserve + a checkpoint fit. The second is the bug of the twelfth rack, and cannot be local: without a stored mode, a full pool of twelve looks the same as an eleven-server pool that has just grown, and would give up its reserve.
- The switch needs no fence for safety of data, only an order: conversions already hold their space whenever `has_unreserved_data` is set, so set that before any server drops reservations, and clear it after all have reported theirs.
- The planner and `df` use `group_bytes`, the mean of `stored_bytes` including reservations, so each flip moves groups, which flips further servers. Plan from mode-independent figures (replicated, coded, fragment bytes).
- Policy-`coded` bytes (`permanent_bytes`) are known only at primaries, and members reserve them anyway. The pool-wide decision should leave them out where spares exist.
- `drain_reserve_permille` is the place for the reservation of `coding convert` too (requested bytes / coded bytes).
- With unequal servers the honest reserve (two largest) is unaffordable; today's fallback is the reserve of equal servers. `status` should report that shortfall.
