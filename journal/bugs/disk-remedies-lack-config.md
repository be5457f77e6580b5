# The remedies for a failed disk lacked `--config`

**Found by** a model tester.

**Symptom.** With `--config`, the printed `epochfs disk replace` and `epochfs disk drain` failed, or went to the default cluster.

**Cause.** The list of the commands that get the option lacked `disk`.

**Fix.** It has it.

**Test.** `only_administrative_commands_get_the_quoted_path`.

**Cost.** None.
