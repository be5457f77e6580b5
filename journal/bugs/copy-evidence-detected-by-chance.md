# The test of the safeguard `CopyEvidence` passed only by chance

**Found by** a model developer, whose unrelated change made `read_error_that_counts_as_a_copy_is_detected` search seeds for minutes.

**Cause.** The scenario makes the identity record unreadable, but the safeguard covered only errors of the directory's listing and of the
journal file. The test needed a seed in which a random disk fault hit one of those at the start.

**Fix.** Without the safeguard, an unreadable record also counts as a copy. The product is unchanged.

**Tests.** The same test, unchanged.
