# A truncation beside a dirty page failed with `EINTR`

An independent model tester found it with a third mount that was paused for 12 s. `truncation_fails_with_eintr` has that
case, and one without a fault, in which two mounts with dirty pages truncate at once.

`uninspected_growth_deadlocks` shows a variant that never ended: the growing truncation of a caller that the mount cannot
inspect had no such timeout. It now takes the same path.

## Cause

The kernel writes no page during a truncation, so this mount could not confirm another mount's save until its own truncation
was confirmed. That can be a deadlock, which the mount [ended after 5 s](save-confirmation.md) by failing the truncation.

## Fix

No other mount may write to a page that is dirty here, so a save does not need that page to be dropped. After 1 s the mount
splits the invalidation until only single pages wait, and confirms.

It does not confirm a truncation that cuts a dirty page: the late write of that page could replace bytes that are saved
afterwards. Of two truncating mounts, the later one can always confirm.

| Option | Why it is not built |
|---|---|
| Write the pages before the truncation, and hold page reads until it ends | The kernel does not always send a request before the `SETATTR` |
| Return success without the confirmations | The paused mount's mapping could then read the removed bytes |

## What remains

The truncation still fails with `EINTR` after 5 s beyond 2,048 waiting notifications, each of which occupies a thread, and
while it keeps a page dirty that another mount has cut. My first version waited 75 s, to outlast a paused mount. An independent
model tester then showed a cycle of three truncations (`three_truncations_deadlock`, an expected failure), so I undid that.
