# An empty server refused its second start

**Found by** a model tester.

**Symptom.** Before `upgrade finish`, an emptied server that was stopped while it waited for the map service exited at each later start with "has been used, and has no data".

**Cause.** The first start creates the owner file. A directory with only that file looks like one that release 0.4.0 has drained.

**Fix.** A start that finds a directory empty creates the file `unused` before it waits, and removes it once the store is open.

**Test.** `test_empty_server_starts_after_an_interrupted_start`.

**Cost.** A kill between the creation of the two files still leads to the refusal, whose message has the remedy.
