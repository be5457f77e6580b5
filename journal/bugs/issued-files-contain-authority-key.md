# Issued files contained the authority's private key

**Found by** a model tester.

**Symptom.** Each file from `credential issue`, or from an `init` on an existing directory, had the private key in `credentials.authority`.
Its holder could issue every role, also after a revocation. Only the files of the first `init` were right.

**Cause.** `authority.pem` has the key and the certificate. The loader took the whole text as the certificate, and that text was copied
into each new file. The parser skips other sections, so nothing failed.

**Fix.** The loader keeps only the certificate section. A program warns if its file still has a key, and `mount --replace` compares only
the certificates, so that a cleaned file can replace such a file.

**Test.** `access/test_issued_files_contain_authority_key.py`.

**Cost.** None. The fix cannot recall a key that has been handed out.
