# `link` returned `EPERM` while another mount replaced its source

**Found by** an independent model tester.

**Symptom.** A user linked another user's writable file, which another mount kept replacing. 157 of 601 calls failed with `EPERM`.

**Cause.** With `fs.protected_hardlinks`, the kernel reads the source's attributes after its lookup. For a deleted file that gave `ESTALE`, which the kernel reports as `EPERM`.

**Fix.** That request gets the file's last owner and mode. The request for the link then fails with `ESTALE`, and the kernel repeats the call.
The mount cannot recognize the request of an uninspected `link`, which can still get `EPERM`.

**Test.** `link_beside_replacement`, whose uninspected form is an expected failure.

**Cost.** One inspection of the caller for each such failed query.
