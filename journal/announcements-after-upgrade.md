# Saves were not announced for 2 s after `upgrade finish`

An independent model tester found mappings that missed saved writes directly after an upgrade from feature version 1
(`stale_mapping_after_upgrade_finish`). A client learns the version only from the reply to its long poll.

A client that still knows version 1 now asks for the version at each save of a shared file. That costs one request per
such save until the upgrade is finished. I did not measure it.
