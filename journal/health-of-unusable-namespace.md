# The health of an emptied metadata service was `ok`

An independent model tester found it. The diagnosis `restore_awaited` did not lower the health. It now makes it `unavailable`.

The cost: a script that waits for `ok` before `restore namespace` must wait until that diagnosis is the only one, as two tests
now do. `tests/regressions/restore/test_health_of_unusable_namespace.py` shows it.
