"""The creates of many clients fill their common path to the metadata service, which then also drops packets.

Timeouts must not lead to repeated requests and handshakes that keep it full. CONTROL=1 has 4 ranks per client.
"""

from harness.cluster import list_nodes, spawn_node, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.links import FIRST_GROUP_ID, apply_rules, get_group_prefix
from harness.metrics import sum_metric, sum_node_metric
from harness.processes import poll_until, run_program, wait_until

CLIENT_COUNT = 30
RANK_COUNT = CLIENT_COUNT * (4 if IS_CONTROL else 128)
LATE_FILE_COUNT = 2000
RATE = "200kbit"
# That is 3.2 s.
QUEUE_BYTES = 80_000


def prepare_rate_limit():
    """Returns the rules that send the packets of the clients through the limit."""
    ports = ", ".join(node["address"].split(":")[1] for node in list_nodes() if node["role"] == "metadata")
    run_program("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_program("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "1gbit")
    limit = ["tbf", "rate", RATE, "burst", 4000, "limit", QUEUE_BYTES]
    run_program("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", *limit)
    return f"""table ip congestion {{
        chain output {{
            type filter hook output priority 0;
            meta skgid {FIRST_GROUP_ID} tcp dport {{ {ports} }} meta priority set "1:1";
        }}
    }}"""


def count_files():
    return sum_node_metric("metadata-0", "epochfs_metadata_inodes ")


def test_creates_continue_on_a_congested_path():
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4)
    rules = prepare_rate_limit()
    options = ["--clients", CLIENT_COUNT, "--ranks", RANK_COUNT, "--files", 1_000_000, "--sparse", "--size", "1KiB"]
    benchmark = spawn_node(
        "benchmark", "bench", "metadata", "--phase", "create", *map(str, options), prefix=get_group_prefix(0)
    )
    # All sessions are open before the first file.
    wait_until(lambda: count_files() > 10, 60, "the first files")
    apply_rules(rules)

    # Each rank can have had a create in flight.
    expected_count = count_files() + RANK_COUNT + LATE_FILE_COUNT
    poll_until(lambda: count_files() >= expected_count, 120, interval=1)
    log_message(f"{count_files()} files exist; expected_count is {expected_count}")
    assert benchmark.poll() is None and count_files() >= expected_count
    assert sum_metric("metadata", "epochfs_metadata_timed_out_sessions_total") == 0
