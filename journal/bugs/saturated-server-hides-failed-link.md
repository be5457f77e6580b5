# A saturated server's reports hide a link that drops large packets

**Found by** a model tester, in the first version of [the grants](../design/link-grants.md).

**Symptom.** Other clients filled a server's link, and the server received no packet above 1,500 bytes from one mount. That mount's writes waited for 162 s, until
the end of the run, and it took no relay. Without saturation it took one after 2.3 s.

**Cause.** Each new connection waited for a grant, with valid reports that postponed the link's check. Its payload then stalled until the server closed the connection.
A small reply would also have refuted a check, which takes 8 s longer on a saturated link.

**Fix.** A payload whose connection to a saturated server fails makes a check due. No report postpones it, and only its padded probes decide it.

**Test.** `reports_and_small_replies_do_not_excuse_a_lost_payload` in the data client.

**Cost.** One probe after each such failure.
