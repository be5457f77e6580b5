# A parse error printed the private key

**Found by:** a model reviewer.

**Symptom:** A typing error on a line of `credentials.identity` put that line into the error message, and so into logs.

**Cause:** The TOML parser quotes the offending line, and serde quotes a value of the wrong type.

**Fix:** The message has the line's number and the key's name. One that quotes a private key is replaced.

An independent model tester found that a PEM error listed such a line as bytes. That list is dropped too.

**Test:** `parse_error_omits_the_private_key` and `pem_error_omits_the_private_key` in `crates/config/tests/files.rs`.

**Cost:** No message shows the line itself.
