"""The only disk of a server returns errors while no client writes."""

from harness.cluster import get_status, show_epochfs, wait_for_health
from harness.disks import set_fault
from harness.processes import poll_until, wait_until
from harness.storage_faults import get_data_directory, start_cluster_with_faulty_disks, write_files

DIRECTORY = get_data_directory("storage-0")


def test_failure_of_an_idle_server_disk_is_reported():
    start_cluster_with_faulty_disks([DIRECTORY], "--servers", 3, "--mounts", 1, "--groups", 8)
    write_files(4)
    wait_for_health()
    # Only the probe gets the error, because a background write that got it would end the server.
    set_fault(DIRECTORY, "ws eio 100 probe")
    assert poll_until(lambda: f"{DIRECTORY}/probe" in str(get_status()["diagnoses"]), 90), get_status()["diagnoses"]
    wait_until(lambda: show_epochfs("server", "ok-to-stop", "storage-1").returncode != 0, 60, "a refusal")

    set_fault(DIRECTORY, "")
    wait_for_health(180)
