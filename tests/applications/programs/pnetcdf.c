/* PnetCDF. Rank 0 updates the record count in the header, and a growing header makes the ranks move all data. */
#include <pnetcdf.h>

#include "common.h"

enum { COUNT_PER_RANK = 50021, RECORD_COUNT = 8, ATTRIBUTE_LENGTH = 20000 };

/* Returns the open file, which has one record variable with ID 0. */
static int write_records(void) {
    int file, dimensions[2], variable, *values = allocate_values(COUNT_PER_RANK);
    CHECK(ncmpi_create(MPI_COMM_WORLD, "data.nc", NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    CHECK(ncmpi_def_dim(file, "cell", COUNT_PER_RANK * rank_count, &dimensions[1]));
    CHECK(ncmpi_def_var(file, "temperature", NC_INT, 2, dimensions, &variable));
    CHECK(ncmpi_enddef(file));
    for (int record = 0; record < RECORD_COUNT; record++) {
        MPI_Offset start[] = {record, rank * COUNT_PER_RANK}, shape[] = {1, COUNT_PER_RANK};
        fill_values(values, start[1], COUNT_PER_RANK, record);
        CHECK(ncmpi_put_vara_int_all(file, variable, start, shape, values));
    }
    free(values);
    return file;
}

static void verify_records(int attribute_count) {
    int file, *values = allocate_values(COUNT_PER_RANK);
    MPI_Offset record_count;
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(ncmpi_open(MPI_COMM_WORLD, "data.nc", NC_NOWRITE, MPI_INFO_NULL, &file));
    CHECK(ncmpi_inq_dimlen(file, 0, &record_count));
    REQUIRE(record_count == RECORD_COUNT, "record count: expected %d, actual %lld", RECORD_COUNT, record_count);
    for (int record = 0; record < RECORD_COUNT; record++) {
        MPI_Offset start[] = {record, (rank + 1) % rank_count * COUNT_PER_RANK}, shape[] = {1, COUNT_PER_RANK};
        CHECK(ncmpi_get_vara_int_all(file, 0, start, shape, values));
        verify_values(values, start[1], COUNT_PER_RANK, record);
    }
    for (char name[] = "a"; name[0] < 'a' + attribute_count; name[0]++) {
        CHECK(ncmpi_get_att_int(file, NC_GLOBAL, name, values));
        verify_values(values, 0, ATTRIBUTE_LENGTH, name[0]);
    }
    CHECK(ncmpi_close(file));
    free(values);
}

static void test_records(void) {
    CHECK(ncmpi_close(write_records()));
    verify_records(0);
}

static void test_header_growth(void) {
    const int attribute_count = 3;
    int file = write_records(), *values = allocate_values(ATTRIBUTE_LENGTH);
    for (char name[] = "a"; name[0] < 'a' + attribute_count; name[0]++) {
        fill_values(values, 0, ATTRIBUTE_LENGTH, name[0]);
        CHECK(ncmpi_redef(file));
        CHECK(ncmpi_put_att_int(file, NC_GLOBAL, name, NC_INT, ATTRIBUTE_LENGTH, values));
        CHECK(ncmpi_enddef(file));
    }
    CHECK(ncmpi_close(file));
    free(values);
    verify_records(attribute_count);
}

int main(int argc, char **argv) {
    const struct test_case cases[] = {{"records", test_records}, {"header_growth", test_header_growth}, {NULL, NULL}};
    return run_test_case(argc, argv, cases);
}
