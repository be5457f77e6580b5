"""Checks xarray, Zarr and numpy.memmap. The arguments are the check and one directory as seen through each mount."""

import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import numpy.typing as npt
import xarray as xr

SHAPE = (8, 360, 720)
DIMENSIONS = ("time", "latitude", "longitude")


def generate_field(seed: int) -> npt.NDArray[np.float32]:
    return np.random.default_rng(seed).random(SHAPE, dtype=np.float32)


def build_dataset(name: str, seed: int) -> xr.Dataset:
    return xr.Dataset({name: (DIMENSIONS, generate_field(seed))})


def run_on_each_mount(function: Callable[[int, Path], None], directories: list[Path]) -> None:
    with ProcessPoolExecutor(len(directories)) as executor:
        list(executor.map(function, range(len(directories)), directories))


def verify_netcdf_file(_index: int, directory: Path) -> None:
    with xr.open_dataset(directory / "data.nc") as dataset:
        np.testing.assert_equal(len(dataset.data_vars), 4)
        for seed in range(4):
            np.testing.assert_array_equal(dataset[f"field_{seed}"], generate_field(seed))


def check_xarray(directories: list[Path]) -> None:
    """Each mount adds a variable at once after the previous one closed the file and thereby released its flock."""
    for seed in range(4):
        name = f"field_{seed}"
        path = directories[seed % len(directories)] / "data.nc"
        build_dataset(name, seed).to_netcdf(path, mode="a" if seed else "w", encoding={name: {"zlib": seed % 2 == 1}})
    run_on_each_mount(verify_netcdf_file, directories)


def write_zarr_region(index: int, directory: Path) -> None:
    region = {"time": slice(2 * index, 2 * index + 2)}
    build_dataset("field", 1).isel(region).to_zarr(directory / "data.zarr", region=region)


def check_zarr(directories: list[Path]) -> None:
    """All mounts replace chunks of one array at the same time, each with a write and a rename."""
    build_dataset("field", 0).to_zarr(directories[0] / "data.zarr", encoding={"field": {"chunks": (1, 90, 144)}})
    run_on_each_mount(write_zarr_region, directories)
    build_dataset("field", 2).to_zarr(directories[1] / "data.zarr", append_dim="time")
    actual = xr.open_zarr(directories[2] / "data.zarr", chunks=None)["field"]
    np.testing.assert_array_equal(actual, np.concatenate([generate_field(1), generate_field(2)]))


def check_memmap(directories: list[Path]) -> None:
    """Each mount verifies and replaces what the previous one stored through a shared mapping."""
    for seed, directory in enumerate(directories):
        array = np.memmap(directory / "data.raw", dtype=np.float32, mode="r+" if seed else "w+", shape=SHAPE)
        if seed:
            np.testing.assert_array_equal(array, generate_field(seed - 1))
        array[:] = generate_field(seed)
        array.flush()
    actual = np.fromfile(directories[0] / "data.raw", dtype=np.float32).reshape(SHAPE)
    np.testing.assert_array_equal(actual, generate_field(len(directories) - 1))


if __name__ == "__main__":
    checks = {"xarray": check_xarray, "zarr": check_zarr, "memmap": check_memmap}
    checks[sys.argv[1]]([Path(argument) for argument in sys.argv[2:]])
