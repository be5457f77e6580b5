# A rewritten range gave `EIO` after `discard-lost-data`

An independent model tester wrote 1,000 bytes into a lost file, and could not read exactly those bytes. The read cache
widens each request to 4 KiB, and a group refuses a request that includes any lost byte.

After that refusal the client now repeats the read with its exact range, without the cache.
`tests/regressions/restore/test_rewritten_range_after_discard.py` shows it. A mapping still needs whole pages.
