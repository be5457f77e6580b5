# A server that was short of descriptors exited at its first read

**Found by** a model tester.

**Cause.** The read threads started at the first read, and their failure is a panic.

**Fix.** They start with the server.

**Tests.** `servers/test_first_read_without_descriptors.py`.

**Cost.** A server that is never read has those threads too.
