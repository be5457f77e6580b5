# An append survived the loss of the stripe before it

**Found by** the simulator, in 1 of 16 seeds of `growth_during_power_losses`.

**Symptom.** Two clients appended to a file while servers lost power. Afterwards its first stripe was zeros, and the later records
were present. No saved data was lost.

**Cause.** A group loses only the end of its log, but the next stripe has another group. The write that fills a stripe therefore
returns only when it is saved. Size queries include it earlier, and only the append lock kept the next append from starting then.
[Appends without the lock](paused-appender-blocks-appends.md) removed that protection. A plain write that filled the stripe never had it.

**Fix.** An append that starts a stripe first has the servers save the file's shared writes, unless the size is committed or is the end of
the client's own saved write. It asks for the size again if the saved writes end earlier and the epoch has changed.

| Rejected | Reason |
|---|---|
| Take the append lock to fill a stripe | It covers neither a plain write, nor an append that gets the size before the loss and checks the lock after it |
| Ask only the previous stripe's primary | A replaced primary without writes of the file answers without contacting its members |

An `RWF_APPEND` that the mount cannot inspect has [its own fix](rwf-append-after-faults.md).

**Test.** The scenario `append_after_an_unsaved_stripe`, which fails in 8 of 8 seeds without the fix.

**Cost.** Such an append sends one request to every server, and waits for a sync. That is once for each stripe, and only if a write ends
exactly there. Not measured.
