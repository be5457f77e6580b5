# A truncation beside a dirty page fails with `EINTR`

An independent model tester found it with a third mount that was paused for 12 s. `truncation_fails_with_eintr` has that
case, and one without a fault, in which two mounts with dirty pages truncate at once.

`uninspected_growth_deadlocks` shows a variant that never ended: the growing truncation of a caller that the mount cannot
inspect had no such timeout. It now has it. The other cases are expected failures.

## Cause

The kernel writes no page during a truncation, so this mount could not confirm another mount's save until its own truncation
was confirmed. That can be a deadlock, which the mount [ended after 5 s](save-confirmation.md) by failing the truncation.

## A failed attempt

No other mount may write to a page that is dirty here, so I confirmed a save after dropping only the other pages, unless the
known size cut a dirty one. The timeout became 75 s. Both cases passed 20 times, but an independent model tester broke it:

| Case | Result |
|---|---|
| `confirmed_truncation_keeps_dirty_page` | A regrowth hid the cut, and the dirty page then replaced saved bytes |
| `three_truncations_deadlock` | Two mounts refused to confirm each other for 75 s, after a third had cut their pages |
| 700 scattered dirty pages | They exceeded the limit of waiting notifications, with the same delay |

I undid it. A correct version needs the lowest size that the file has had since each dirty page was read.

| Option | Why it is not built |
|---|---|
| Write the pages before the truncation, and hold page reads until it ends | The kernel does not always send a request before the `SETATTR` |
| Return success without the confirmations | The paused mount's mapping could then read the removed bytes |

`interrupted_truncation_keeps_data` requires that such calls end, take effect, and lose no store.
