# A library truncation that grew a file raced with another client's append

**Found by** the simulator's `appends_beside_size_changes`, in about 5% of its seeds. It was a regression of `ce220680`, and never released.

**Symptom.** The history of appends, sizes and growing truncations was not linearizable.

**Cause.** A truncation that can be dropped skips `resize_under_handle_leases`, also while the handles still have leases. The other path
assumed that a `Range` lease keeps other clients from appending. A handle's `Range` lease can already have been returned, and only the
skipped path checked that.

**Wrong guess.** The append's token or epoch was suspected first. The trace showed a growth under `Range` beside an `Uncached` append.

**Fix.** `grow_under_range_lease` itself checks that the service still counts the lease. Otherwise the call demands a new one.

**Tests.** `appends_beside_size_changes`, with more seeds.

**Cost.** None.
