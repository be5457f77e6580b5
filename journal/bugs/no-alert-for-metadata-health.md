# No alert fired for a health that the metadata service lowered

**Found by** a model tester.

**Symptom.** With an emptied metadata service, or with four members, `status` was not `ok`, and no example alert fired.

**Cause.** `epochfs_map_health` has only the map service's diagnoses. The command adds those about members and the namespace.

**Fix.** Each leader exports `epochfs_raft_usable_voters`, from [the probe that `status` uses](emptied-member-counts-as-current.md). Metadata
members export `epochfs_metadata_namespace_refused`. The rules `EpochfsServiceDegraded` and `EpochfsNamespaceRefused` use them.

**Tests.** `services/test_emptied_member_counts_as_current.py` checks the metrics, and `tests/test_alert_rules.py` the rules.

**Cost.** None beyond the probe.
