// Writes three-dimensional variables to one file with MPI-IO, parallel HDF5 or PnetCDF, and prints one JSON object.
// Build: mpicc -O2 -o mpi_workload mpi_workload.c $(pkg-config --cflags --libs hdf5-openmpi pnetcdf)
// The ranks divide the two horizontal dimensions. Consecutive ranks share a mount, as they share a node. Each verifies
// its part through the next mount.
#include <err.h>
#include <hdf5.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { LEVEL_COUNT = 16, TILE_WIDTH = 180, TILE_VALUE_COUNT = LEVEL_COUNT * TILE_WIDTH * TILE_WIDTH };

static int rank, rank_count, variable_count, mount_count;
static int global_shape[3] = {LEVEL_COUNT}, tile_shape[3] = {LEVEL_COUNT, TILE_WIDTH, TILE_WIDTH}, tile_start[3];
static bool is_collective;
static char **mounts;

static void check_hdf5(hid_t result) {
    if (result < 0) MPI_Abort(MPI_COMM_WORLD, 1);
}

static void transfer_with_mpi_io(const char *path, double *values, bool is_read) {
    MPI_File file;
    MPI_Datatype tile_type;
    MPI_Type_create_subarray(3, global_shape, tile_shape, tile_start, MPI_ORDER_C, MPI_DOUBLE, &tile_type);
    MPI_Type_commit(&tile_type);
    MPI_File_open(MPI_COMM_WORLD, path, is_read ? MPI_MODE_RDONLY : MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_DOUBLE, tile_type, "native", MPI_INFO_NULL);
    for (int index = 0; index < variable_count; index++, values += TILE_VALUE_COUNT) {
        if (is_read) MPI_File_read_all(file, values, TILE_VALUE_COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
        else (is_collective ? MPI_File_write_all : MPI_File_write)(file, values, TILE_VALUE_COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    MPI_Type_free(&tile_type);
}

static void transfer_with_hdf5(const char *path, double *values, bool is_read) {
    hsize_t file_shape[3], memory_shape[3], start[3];
    for (int axis = 0; axis < 3; axis++)
        file_shape[axis] = global_shape[axis], memory_shape[axis] = tile_shape[axis], start[axis] = tile_start[axis];
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
    check_hdf5(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    check_hdf5(H5Pset_dxpl_mpio(transfer, is_collective || is_read ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
    hid_t file = is_read ? H5Fopen(path, H5F_ACC_RDONLY, access) : H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t file_space = H5Screate_simple(3, file_shape, NULL), memory_space = H5Screate_simple(3, memory_shape, NULL);
    check_hdf5(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, memory_shape, NULL));
    for (int index = 0; index < variable_count; index++, values += TILE_VALUE_COUNT) {
        char name[32];
        snprintf(name, sizeof name, "variable-%d", index);
        hid_t dataset = is_read ? H5Dopen2(file, name, H5P_DEFAULT)
                                : H5Dcreate2(file, name, H5T_NATIVE_DOUBLE, file_space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
        check_hdf5(is_read ? H5Dread(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, values)
                           : H5Dwrite(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, values));
        check_hdf5(H5Dclose(dataset));
    }
    check_hdf5(H5Fclose(file));
}

static void check_pnetcdf(int result) {
    if (result != NC_NOERR) errx(1, "%s", ncmpi_strerror(result));
}

static void transfer_with_pnetcdf(const char *path, double *values, bool is_read) {
    int file = -1, dimensions[3], variable;
    MPI_Offset start[3], shape[3];
    for (int axis = 0; axis < 3; axis++) start[axis] = tile_start[axis], shape[axis] = tile_shape[axis];
    check_pnetcdf((is_read ? ncmpi_open : ncmpi_create)(MPI_COMM_WORLD, path, is_read ? NC_NOWRITE : NC_64BIT_DATA, MPI_INFO_NULL, &file));
    if (!is_read) {
        for (int axis = 0; axis < 3; axis++)
            check_pnetcdf(ncmpi_def_dim(file, (const char *[]){"z", "y", "x"}[axis], global_shape[axis], dimensions + axis));
        for (int index = 0; index < variable_count; index++) {
            char name[32];
            snprintf(name, sizeof name, "variable-%d", index);
            check_pnetcdf(ncmpi_def_var(file, name, NC_DOUBLE, 3, dimensions, &variable));
        }
        check_pnetcdf(ncmpi_enddef(file));
        if (!is_collective) check_pnetcdf(ncmpi_begin_indep_data(file));
    }
    for (int index = 0; index < variable_count; index++, values += TILE_VALUE_COUNT)
        check_pnetcdf(is_read ? ncmpi_get_vara_double_all(file, index, start, shape, values)
                              : (is_collective ? ncmpi_put_vara_double_all : ncmpi_put_vara_double)(file, index, start, shape, values));
    check_pnetcdf(ncmpi_close(file));
}

typedef void transfer_function(const char *path, double *values, bool is_read);

// Returns the seconds from the first rank's open to the last rank's close.
static double transfer_values(transfer_function *transfer, double *values, bool is_read) {
    if (chdir(mounts[(rank * mount_count / rank_count + is_read) % mount_count])) err(1, "chdir");
    MPI_Barrier(MPI_COMM_WORLD);
    double start_time = MPI_Wtime();
    transfer("variables", values, is_read);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Wtime() - start_time;
}

int main(int argc, char **argv) {
    if (argc < 5 || (variable_count = atoi(argv[3])) < 1)
        errx(2, "usage: mpi_workload mpi-io|hdf5|pnetcdf collective|independent VARIABLE_COUNT MOUNT...");
    transfer_function *transfer = !strcmp(argv[1], "hdf5") ? transfer_with_hdf5 : !strcmp(argv[1], "pnetcdf") ? transfer_with_pnetcdf : transfer_with_mpi_io;
    is_collective = !strcmp(argv[2], "collective"), mounts = argv + 4, mount_count = argc - 4;
    MPI_Init(&argc, &argv);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    int grid[2] = {0};
    MPI_Dims_create(rank_count, 2, grid);
    global_shape[1] = grid[0] * TILE_WIDTH, global_shape[2] = grid[1] * TILE_WIDTH;
    tile_start[1] = rank / grid[1] * TILE_WIDTH, tile_start[2] = rank % grid[1] * TILE_WIDTH;

    size_t value_count = (size_t)variable_count * TILE_VALUE_COUNT, byte_count = value_count * sizeof(double);
    double *expected_values = malloc(byte_count), *actual_values = calloc(1, byte_count);
    if (!expected_values || !actual_values) err(1, "allocate %zu bytes", byte_count);
    srand48(rank);
    for (size_t index = 0; index < value_count; index++) expected_values[index] = drand48();
    double seconds = transfer_values(transfer, expected_values, false);
    transfer_values(transfer, actual_values, true);
    if (memcmp(expected_values, actual_values, byte_count)) errx(1, "rank %d read wrong data", rank);
    if (rank == 0) {
        if (unlink("variables")) err(1, "unlink");
        printf("{\"seconds\":%.3f,\"mib_per_s\":%.2f}\n", seconds, byte_count / 1048576.0 * rank_count / seconds);
    }
    return MPI_Finalize();
}
