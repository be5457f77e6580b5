# `locate --damaged` printed one path for different files

**Found by** the developers, in a review of the restore's report.

**Symptom.** Two names in Latin-1 that differed in one letter were listed with the same replacement character.

**Cause.** The path was converted to UTF-8 with loss.

**Fix.** Such a path is escaped, as in the restore's report.

**Test.** The regression case `locate_merges_names`.

**Cost.** None.
