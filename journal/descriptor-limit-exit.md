# Connections used up the descriptors of the store

An independent model tester opened idle connections to a server with a limit of 1,024 descriptors. The next writes ended
it with `EMFILE`: connections may take 7/8 of the limit, and the cache of open segments took up to 768 more.

The cache now takes at most 1/16 of the current limit. Opening or listing files in any node's directory waits while no
descriptor is free, so `EMFILE` and `ENFILE` neither fail a store nor count as corruption.

Test: `test_descriptor_limit_exit`. Below a limit of 12,288, segments are reopened more often; that is not measured.
