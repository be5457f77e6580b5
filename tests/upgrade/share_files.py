"""Changes and reads files through several mounts, which keep them open, and compares each result with a model.

Usage: share_files.py NAME STOP_FILE MOUNT...

It ends once STOP_FILE exists. The files are removed, and NAME is also the seed.
"""

import mmap
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAX_SIZE = 600_000
MAPPED_SIZE = 200_000
RECORD_SIZE = 1000
MIN_STEP_COUNT = 100


def choose_range(generator: random.Random, size: int) -> tuple[int, int]:
    offset = generator.randrange(size)
    return offset, min(size - offset, generator.choice([1, 100, 4096, 70_000]))


def share_descriptors(paths: list[Path], generator: random.Random, stop_path: Path) -> None:
    """Writes, appends, resizes and reads. One more descriptor is opened and closed, so that the leases move."""
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    expected, step_count = bytearray(), 0
    while step_count < MIN_STEP_COUNT or not stop_path.exists():
        index, step_count = generator.randrange(len(paths)), step_count + 1
        offset, length = choose_range(generator, MAX_SIZE)
        data, descriptor = generator.randbytes(length), descriptors[index]
        match generator.choice(["write", "write", "append", "truncate", "sync", "reopen"]):
            case "write":
                assert os.pwrite(descriptor, data, offset) == length
                expected.extend(bytes(max(0, offset - len(expected))))
                expected[offset : offset + length] = data
            case "append":
                with open(paths[index], "ab", buffering=0) as file:
                    assert file.write(data) == length
                expected += data
            case "truncate":
                os.ftruncate(descriptor, offset)
                expected = expected[:offset].ljust(offset, b"\0")
            case "sync":
                os.fsync(descriptor)
            case "reopen":
                for descriptor in descriptors:
                    os.close(descriptor)
                descriptors = [os.open(path, os.O_RDWR) for path in generator.sample(paths, len(paths))]
        descriptor = generator.choice(descriptors)
        offset, length = choose_range(generator, MAX_SIZE)
        assert os.pread(descriptor, 4 * length, offset) == expected[offset : offset + 4 * length], step_count
        assert os.lseek(generator.choice(descriptors), 0, os.SEEK_END) == len(expected), step_count
    for descriptor in descriptors:
        os.close(descriptor)
    assert all(path.read_bytes() == expected for path in paths)


def share_mappings(paths: list[Path], generator: random.Random, stop_path: Path) -> None:
    """Saves stores and writes, and reads them through every mapping."""
    expected, step_count = bytearray(generator.randbytes(MAPPED_SIZE)), 0
    paths[0].write_bytes(expected)
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    mappings = [mmap.mmap(descriptor, MAPPED_SIZE) for descriptor in descriptors]
    while step_count < MIN_STEP_COUNT or not stop_path.exists():
        index, step_count = generator.randrange(len(paths)), step_count + 1
        offset, length = choose_range(generator, MAPPED_SIZE)
        expected[offset : offset + length] = data = generator.randbytes(length)
        if generator.random() < 0.5:
            mappings[index][offset : offset + length] = data
            mappings[index].flush()
        else:
            assert os.pwrite(descriptors[index], data, offset) == length
            os.fsync(descriptors[index])
        assert generator.choice(mappings)[:] == expected, step_count
        assert os.pread(generator.choice(descriptors), length, offset) == data, step_count
    for mapping, descriptor in zip(mappings, descriptors, strict=True):
        mapping.close()
        os.close(descriptor)
    assert all(path.read_bytes() == expected for path in paths)


def share_appends(paths: list[Path], _: random.Random, stop_path: Path) -> None:
    """Appends records through all mounts at once."""

    def create_record(mount_index: int, record_index: int) -> bytes:
        return f"{mount_index} {record_index} ".encode().ljust(RECORD_SIZE, b"%d" % mount_index)

    def append_records(mount_index: int) -> list[bytes]:
        records: list[bytes] = []
        with open(paths[mount_index], "ab", buffering=0) as file:
            while len(records) < MIN_STEP_COUNT or not stop_path.exists():
                records.append(create_record(mount_index, len(records)))
                assert file.write(records[-1]) == RECORD_SIZE
        return records

    with ThreadPoolExecutor(len(paths)) as executor:
        expected_lists = list(executor.map(append_records, range(len(paths))))
    data = paths[-1].read_bytes()
    records = [data[offset : offset + RECORD_SIZE] for offset in range(0, len(data), RECORD_SIZE)]
    assert len(records) == sum(map(len, expected_lists))
    for mount_index, expected_records in enumerate(expected_lists):
        assert [record for record in records if record.startswith(b"%d " % mount_index)] == expected_records


def main() -> None:
    name, stop_path, *mounts = sys.argv[1:]
    workloads = [share_descriptors, share_mappings, share_appends]
    # A page fault holds Python's interpreter lock, so each workload has its own process.
    pids = []
    for workload in workloads:
        if (pid := os.fork()) == 0:
            paths = [Path(mount) / f"{name}-{workload.__name__}" for mount in mounts]
            paths[0].touch()
            workload(paths, random.Random(name), Path(stop_path))
            paths[0].unlink()
            return
        pids.append(pid)
    failed_pids = [pid for pid in pids if os.waitpid(pid, 0)[1] != 0]
    sys.exit(len(failed_pids))


if __name__ == "__main__":
    main()
