/* Parallel HDF5. Each rank writes a band of columns, overwrites another rank's band, and verifies whole fields. */
#include <hdf5.h>

#include "common.h"

enum { ROW_COUNT = 300, COLUMNS_PER_RANK = 180, FIELD_COUNT = 3 };

/* HDF5 returns a negative identifier or status on failure, and prints the reason. */
static hid_t check_result(hid_t result) {
    REQUIRE(result >= 0, "an HDF5 call returned %lld", (long long)result);
    return result;
}

static void write_band(hid_t dataset, hid_t transfer_properties, int band_index, int version) {
    hsize_t start[] = {0, band_index * COLUMNS_PER_RANK}, shape[] = {ROW_COUNT, COLUMNS_PER_RANK};
    int *values = allocate_values(ROW_COUNT * COLUMNS_PER_RANK);
    for (long row = 0; row < ROW_COUNT; row++)
        fill_values(values + row * shape[1], row * shape[1] * rank_count + start[1], shape[1], version);
    hid_t file_space = check_result(H5Dget_space(dataset)), memory_space = H5Screate_simple(2, shape, NULL);
    check_result(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, shape, NULL));
    check_result(H5Dwrite(dataset, H5T_NATIVE_INT, memory_space, file_space, transfer_properties, values));
    H5Sclose(memory_space);
    H5Sclose(file_space);
    free(values);
}

static void write_fields(H5FD_mpio_xfer_t transfer_mode, int is_compressed) {
    hid_t access_properties = H5Pcreate(H5P_FILE_ACCESS), transfer_properties = H5Pcreate(H5P_DATASET_XFER);
    hid_t creation_properties = H5Pcreate(H5P_DATASET_CREATE);
    check_result(H5Pset_fapl_mpio(access_properties, MPI_COMM_WORLD, MPI_INFO_NULL));
    check_result(H5Pset_dxpl_mpio(transfer_properties, transfer_mode));
    if (is_compressed) {
        /* Chunks span the bands of several ranks. */
        check_result(H5Pset_chunk(creation_properties, 2, (hsize_t[]){64, 250}));
        check_result(H5Pset_deflate(creation_properties, 1));
    }
    hid_t file = check_result(H5Fcreate("data.h5", H5F_ACC_TRUNC, H5P_DEFAULT, access_properties));
    hid_t space = H5Screate_simple(2, (hsize_t[]){ROW_COUNT, COLUMNS_PER_RANK * rank_count}, NULL);
    for (char name[] = "0"; name[0] < '0' + FIELD_COUNT; name[0]++) {
        hid_t dataset =
            check_result(H5Dcreate(file, name, H5T_NATIVE_INT, space, H5P_DEFAULT, creation_properties, H5P_DEFAULT));
        write_band(dataset, transfer_properties, rank, 0);
        MPI_Barrier(MPI_COMM_WORLD);
        write_band(dataset, transfer_properties, (rank + 1) % rank_count, name[0]);
        check_result(H5Dclose(dataset));
    }
    check_result(H5Fclose(file));
}

/* Uses the serial driver, which takes a flock, as analysis programs do. */
static void verify_fields(void) {
    long count = (long)ROW_COUNT * COLUMNS_PER_RANK * rank_count;
    int *values = allocate_values(count);
    MPI_Barrier(MPI_COMM_WORLD);
    hid_t file = check_result(H5Fopen("data.h5", H5F_ACC_RDONLY, H5P_DEFAULT));
    for (char name[] = "0"; name[0] < '0' + FIELD_COUNT; name[0]++) {
        hid_t dataset = check_result(H5Dopen(file, name, H5P_DEFAULT));
        check_result(H5Dread(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
        verify_values(values, 0, count, name[0]);
        check_result(H5Dclose(dataset));
    }
    check_result(H5Fclose(file));
    free(values);
}

static void test_collective(void) {
    write_fields(H5FD_MPIO_COLLECTIVE, 0);
    verify_fields();
}

static void test_independent(void) {
    write_fields(H5FD_MPIO_INDEPENDENT, 0);
    verify_fields();
}

static void test_compressed(void) {
    write_fields(H5FD_MPIO_COLLECTIVE, 1);
    verify_fields();
}

int main(int argc, char **argv) {
    const struct test_case cases[] = {
        {"collective", test_collective}, {"independent", test_independent}, {"compressed", test_compressed}, {NULL, NULL},
    };
    return run_test_case(argc, argv, cases);
}
