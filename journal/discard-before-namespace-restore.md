# `discard-lost-data` before `restore namespace` turned lost data into zeros

An independent model tester found it. The command took the last data ID from the emptied metadata service. That was below the
IDs of a namespace that had been restored before, so the recorded loss covered no file. `locate --damaged` listed the empty
namespace, and found nothing.

Both commands are now refused unless the namespace is the cluster's. The restore does not need them.

`tests/regressions/restore/test_discard_before_namespace_restore.py` shows it.
