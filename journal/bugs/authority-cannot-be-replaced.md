# A leaked authority could not be replaced

**Found by** a review of [the leak](issued-files-contain-authority-key.md).

**Symptom.** The manual said "replace the authority and all credentials". A new directory from `init` has another cluster ID, so every node
refuses its data.

**Cause.** No command created an authority for an existing cluster ID.

**Fix.** `epochfs cluster replace-authority` does, and certifies the key of each file in the directory again. A credential's ID is a hash of that key, so
the map's rows and revocations stay right. It reads all files before it writes one, and a repetition repairs an interruption.

**Rejected.** New keys would leave a second valid row for each name, and give revoked files a valid credential. A rolling replacement needs
nodes that trust two authorities, and leaves the leaked key valid until its last step.

**Test.** `access/test_replace_authority.py`.

**Cost.** The replacement needs a stop of all nodes and mounts.
