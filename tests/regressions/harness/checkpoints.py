"""Checkpoints of library clients, which need no mount."""

from harness.cluster import get_status, spawn_node


def start_checkpoint(phase, client_count, rank_count, rank_bytes):
    """Starts `phase` of `epochfs bench checkpoint`, and returns the process. Its log is that of the node `benchmark`."""
    options = ["--phase", phase, "--clients", client_count, "--ranks", rank_count, "--size", f"{rank_bytes}B"]
    return spawn_node("benchmark", "bench", "checkpoint", "--seed", "7", *map(str, options))


def count_replicated_bytes():
    """Returns the bytes of all copies, without fragments. It returns 0 if `status` gets no answer."""
    return sum(server["stored_bytes"] for server in get_status().get("servers", []))
