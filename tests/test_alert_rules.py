"""Evaluates the shipped Prometheus alert rules with promtool. Each case changes a few series of a healthy cluster."""

import json
import re
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
RULES = REPOSITORY / "packaging/prometheus-alerts.yml"
PROMTOOL = REPOSITORY / "target/tools/bin/promtool"

MAP = 'job="epochfs",instance="m1:8100"'
FOLLOWER = 'job="epochfs",instance="m2:8100"'
METADATA = 'job="epochfs",instance="m1:8200"'
STORAGE = 'job="epochfs",instance="s1:8300"'
MOUNT = 'job="epochfs-mounts",instance="client1:8400"'
SERVER = f'{MAP},server="s1",rack="r1"'
# One sample per minute.
ZERO, ONE, RISING = "0+0x60", "1+0x60", "0+1x60"
EVALUATION_TIME = "50m"

HEALTHY_SERIES = {
    **{("up", labels): ONE for labels in (MAP, FOLLOWER, METADATA, STORAGE, MOUNT)},
    ("epochfs_node_info", f'{MAP},name="map-1",role="map"'): ONE,
    ("epochfs_node_info", f'{FOLLOWER},name="map-2",role="map"'): ONE,
    ("epochfs_node_info", f'{METADATA},name="metadata-1",role="metadata"'): ONE,
    ("epochfs_node_info", f'{STORAGE},name="s1",role="storage"'): ONE,
    ("epochfs_raft_is_leader", MAP): ONE,
    ("epochfs_raft_is_leader", FOLLOWER): ZERO,
    ("epochfs_raft_is_leader", METADATA): ONE,
    **{("epochfs_raft_voters", labels): "5+0x60" for labels in (MAP, FOLLOWER, METADATA)},
    **{("epochfs_raft_usable_voters", labels): "5+0x60" for labels in (MAP, METADATA)},
    ("epochfs_raft_usable_voters", FOLLOWER): ZERO,
    ("epochfs_metadata_namespace_refused", METADATA): ZERO,
    ("epochfs_map_coded_degraded_bytes", MAP): ZERO,
    ("epochfs_map_groups_unreported", MAP): ZERO,
    ("epochfs_map_groups_degraded", MAP): ZERO,
    ("epochfs_map_groups_unreadable", MAP): ZERO,
    ("epochfs_map_groups_unwritable", MAP): ZERO,
    ("epochfs_map_coded_damaged_files", MAP): ZERO,
    ("epochfs_map_pool_full", MAP): ZERO,
    ("epochfs_map_health", MAP): ZERO,
    ("epochfs_map_coding_enabled", MAP): ONE,
    ("epochfs_map_coding_width", MAP): "10+0x60",
    ("epochfs_map_migration_remaining_bytes", MAP): ZERO,
    ("epochfs_map_migration_paused", MAP): ZERO,
    ("epochfs_map_migration_moved_bytes_total", MAP): ONE,
    ("epochfs_map_server_down", SERVER): ZERO,
    ("epochfs_map_server_excluded", SERVER): ZERO,
    ("epochfs_map_server_maintenance", SERVER): ZERO,
    ("epochfs_map_server_capacity_bytes", SERVER): "100+0x60",
    ("epochfs_map_server_available_bytes", SERVER): "50+0x60",
    ("epochfs_map_server_corrupt_extents", SERVER): ZERO,
    ("epochfs_storage_relayed_requests_total", STORAGE): ONE,
    ("epochfs_metadata_invalidation_timeouts_total", METADATA): ONE,
    ("epochfs_metadata_timed_out_sessions_total", METADATA): ONE,
}
FAILED_DISK = {("epochfs_map_disk_failed", f'{SERVER},directory="/disk3"'): ONE}
STOPPED_SERVER = {
    ("up", STORAGE): "1 0+0x59",
    ("epochfs_node_info", f'{STORAGE},name="s1",role="storage"'): "1 stale",
    ("epochfs_map_server_down", SERVER): ONE,
    ("epochfs_map_server_available_bytes", SERVER): ZERO,
    ("epochfs_map_groups_degraded", MAP): ONE,
    ("epochfs_map_coded_degraded_bytes", MAP): ONE,
    ("epochfs_map_health", MAP): ONE,
}
MIGRATION = {("epochfs_map_migration_remaining_bytes", MAP): ONE}

# The changed series, and the names of all alerts that fire, without their prefix.
CASES = {
    "healthy": ({}, []),
    "unreadable groups": ({("epochfs_map_groups_unreadable", MAP): ONE}, ["DataUnreadable"]),
    "outdated follower": ({("epochfs_map_groups_unreadable", FOLLOWER): ONE}, []),
    "unwritable groups": ({("epochfs_map_groups_unwritable", MAP): ONE}, ["WritesBlocked"]),
    "full pool": ({("epochfs_map_pool_full", MAP): ONE}, ["PoolFull"]),
    "no map leader": ({("epochfs_raft_is_leader", MAP): ZERO}, ["MapServiceHasNoLeader"]),
    "no metadata leader": ({("epochfs_raft_is_leader", METADATA): ZERO}, ["MetadataServiceHasNoLeader"]),
    "emptied namespace": ({("epochfs_metadata_namespace_refused", METADATA): ONE}, ["NamespaceRefused"]),
    "four members": (
        {(f"epochfs_raft_{name}", METADATA): "4+0x60" for name in ("voters", "usable_voters")},
        ["ServiceDegraded"],
    ),
    "five usable members of six": ({("epochfs_raft_voters", MAP): "6+0x60"}, ["ServiceDegraded"]),
    "damaged coded files": ({("epochfs_map_coded_damaged_files", MAP): ONE}, ["CodedDataUnreadable"]),
    "unreported groups": ({("epochfs_map_groups_unreported", MAP): ONE}, ["CodedDataDegraded"]),
    "suspended coding": ({("epochfs_map_coding_width", MAP): ZERO}, ["CodingSuspended"]),
    "disabled coding": ({("epochfs_map_coding_width", MAP): ZERO, ("epochfs_map_coding_enabled", MAP): ZERO}, []),
    "failed disk": (FAILED_DISK, ["DiskFailed"]),
    "stopped server": (STOPPED_SERVER, ["ServerDown", "DataDegraded", "CodedDataDegraded", "Unhealthy"]),
    "maintenance": ({**STOPPED_SERVER, ("epochfs_map_server_maintenance", SERVER): ONE}, []),
    "unreachable endpoint of a server that is up": ({("up", STORAGE): ZERO}, ["NodeDown"]),
    "stopped member": ({("up", FOLLOWER): ZERO}, ["NodeDown"]),
    "stopped mount": ({("up", MOUNT): ZERO}, ["MountDown"]),
    "excluded server": ({("epochfs_map_server_excluded", SERVER): ONE}, ["ServerExcluded"]),
    "nearly full server": ({("epochfs_map_server_available_bytes", SERVER): "9+0x60"}, ["ServerNearlyFull"]),
    "stalled migration": (MIGRATION, ["MigrationStalled"]),
    "running migration": ({**MIGRATION, ("epochfs_map_migration_moved_bytes_total", MAP): RISING}, []),
    "paused migration": ({**MIGRATION, ("epochfs_map_migration_paused", MAP): ONE}, []),
    "corrupt extent": ({("epochfs_map_server_corrupt_extents", SERVER): "0+0x20 1+0x39"}, ["CorruptExtents"]),
    "failed link": ({("epochfs_storage_relayed_requests_total", STORAGE): RISING}, ["LinkFailed"]),
    "one relayed request": ({("epochfs_storage_relayed_requests_total", STORAGE): "0+0x46 1+0x13"}, []),
    "silent client": ({("epochfs_metadata_invalidation_timeouts_total", METADATA): RISING}, ["ClientBlocksOthers"]),
    "eviction": ({("epochfs_metadata_timed_out_sessions_total", METADATA): "0+0x45 1+0x14"}, ["ClientEvicted"]),
}


def run_promtool(directory, changed_series, **checks):
    series = {**HEALTHY_SERIES, **changed_series}
    inputs = [{"series": f"{name}{{{labels}}}", "values": values} for (name, labels), values in series.items()]
    path = directory / "case.json"
    tests = [{"interval": "1m", "input_series": inputs, **checks}]
    path.write_text(json.dumps({"rule_files": [str(RULES.resolve())], "tests": tests}))
    subprocess.run([PROMTOOL, "test", "rules", path], check=True)


@pytest.mark.parametrize("name", CASES)
def test_exactly_the_expected_alerts_fire(name, tmp_path):
    changed_series, alert_names = CASES[name]
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": EVALUATION_TIME,
        "exp_samples": [{"labels": f'{{alertname="Epochfs{name}"}}', "value": 1} for name in alert_names],
    }
    run_promtool(tmp_path, changed_series, promql_expr_test=[check])


def test_each_alert_has_a_case():
    tested_names = {name for _, alert_names in CASES.values() for name in alert_names}
    assert tested_names == set(re.findall(r"- alert: Epochfs(\w+)", RULES.read_text()))


def test_disk_alert_has_the_command_that_replaces_the_disk(tmp_path):
    labels = {"job": "epochfs", "instance": "m1:8100", "server": "s1", "rack": "r1", "directory": "/disk3"}
    annotations = {
        "summary": "The disk /disk3 of s1 in r1 has failed.",
        "remedy": "Mount an empty disk there, and run `epochfs disk replace s1 /disk3`.",
    }
    alert = {"exp_labels": {**labels, "severity": "warning"}, "exp_annotations": annotations}
    check = {"alertname": "EpochfsDiskFailed", "eval_time": EVALUATION_TIME, "exp_alerts": [alert]}
    run_promtool(tmp_path, FAILED_DISK, alert_rule_test=[check])
