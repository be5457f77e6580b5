# The check of uninspected renames failed ordinary calls with `ESTALE`

**Found by** an independent model tester of [uninspected-rename-onto-cached-name.md](uninspected-rename-onto-cached-name.md).

| Symptom | Cause | Fix |
|---|---|---|
| 3 to 7% of the uninspected `unlink` calls of hard links failed on one mount | Every other thread's lookup of another link counted as a source, and their links changed `st_ctime` | The source's directory is probed too. For a file with several links, it suffices that the source still names it |
| A rename always failed if another mount had earlier renamed both of its names | The first attempt was refused at the source, and the repetition at the target | Before a refusal, the mount probes the 16 directories of the last lookups |

**What remains.** An uninspected rename of a file with several links can succeed without effect if other mounts rename it away and back
within that call.

**Tests.** The regression cases `hard_links_return_estale` and `rename_of_two_moved_names`. The hard-link case of
`uninspected_renames_balance` is an expected failure.

**Cost.** Up to 16 more probes for each refusal. Not measured.
