"""At the limit of a quota, calls on stored or allocated bytes succeed, also if those end inside a page.

With CONTROL=1 the ranges are whole pages.
"""

import mmap
import os

import pytest
from harness.cluster import get_mount_path, run_epochfs
from harness.commands import create_quota_tree, get_quota
from harness.environment import IS_CONTROL, MIB
from harness.files import ZERO_RANGE, call_fallocate, get_outcome, read_file
from harness.users import start_shared_cluster

HEADER_BYTES = 4096 if IS_CONTROL else 100


def create_sparse_file_at_limit(fill_header):
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "100MiB")
    descriptor = os.open(tree / "table", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 8 * MIB)
    fill_header(descriptor)
    os.fsync(descriptor)
    run_epochfs("quota", "set", tree, "--bytes", get_quota(tree)["used_bytes"])
    return descriptor


def write_header(descriptor):
    os.pwrite(descriptor, b"h" * HEADER_BYTES, 0)


def check_store(descriptor):
    mapping = mmap.mmap(descriptor, 0)
    mapping[:4] = b"next"
    outcome = get_outcome(mapping.flush)
    data = os.pread(os.open(get_mount_path(1, "tree/table"), os.O_RDONLY), 4, 0)
    assert (outcome, data) == ("ok", b"next"), f"msync got {outcome}, and the file starts with {data}"


def test_store_into_a_stored_header():
    check_store(create_sparse_file_at_limit(write_header))


def test_store_into_a_zeroed_range():
    check_store(create_sparse_file_at_limit(lambda descriptor: call_fallocate(descriptor, 0, HEADER_BYTES, ZERO_RANGE)))


def test_store_into_the_hole_of_a_stored_page_is_refused():
    mapping = mmap.mmap(create_sparse_file_at_limit(write_header), 0)
    mapping[HEADER_BYTES : HEADER_BYTES + 4] = b"next"
    assert get_outcome(mapping.flush) == "EDQUOT"


def test_fallocate_of_stored_bytes():
    outcome = get_outcome(call_fallocate, create_sparse_file_at_limit(write_header), 0, HEADER_BYTES)
    assert outcome == "ok", f"fallocate of {HEADER_BYTES} stored bytes got {outcome}"


def create_records_at_limit(offsets, is_zeroed=False):
    def write_records(descriptor):
        for offset in offsets:
            if is_zeroed:
                call_fallocate(descriptor, offset, HEADER_BYTES, ZERO_RANGE)
            else:
                os.pwrite(descriptor, b"h" * HEADER_BYTES, offset)

    return create_sparse_file_at_limit(write_records)


@pytest.mark.parametrize(("count", "stride", "is_zeroed"), [(2, 4096, True), (600, 500, False)])
def test_stores_into_many_records(count, stride, is_zeroed):
    offsets = range(0, count * stride, stride)
    mapping = mmap.mmap(create_records_at_limit(offsets, is_zeroed), 0)
    for offset in offsets:
        mapping[offset] = ord("n")
    mapping.flush()
    assert read_file(get_mount_path(1, "tree/table")).count(b"n") == count


def test_fallocate_of_a_stored_record_between_allocated_ones():
    descriptor = create_records_at_limit([0, 16384, 32768])
    for offset in 0, 32768:
        call_fallocate(descriptor, offset, HEADER_BYTES)
    os.close(descriptor)
    descriptor = os.open(get_mount_path(1, "tree/table"), os.O_RDWR)
    assert get_outcome(call_fallocate, descriptor, 16384, HEADER_BYTES) == "ok"
