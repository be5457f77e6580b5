/* MPI-IO on one shared file. No case calls MPI_File_sync. */
#include "common.h"

static MPI_File open_file(int mode) {
    MPI_File file;
    CHECK(MPI_File_open(MPI_COMM_WORLD, "data", mode, MPI_INFO_NULL, &file));
    return file;
}

/* Checks the size, and the part of the file that belongs to the next rank if the file is split evenly. */
static void verify_file(long count_per_rank, int version) {
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File file = open_file(MPI_MODE_RDONLY);
    MPI_Offset size, expected_size = count_per_rank * rank_count * sizeof(int);
    CHECK(MPI_File_get_size(file, &size));
    REQUIRE(size == expected_size, "size: expected %lld, actual %lld", expected_size, size);
    long first_index = (rank + 1) % rank_count * count_per_rank;
    int *values = allocate_values(count_per_rank);
    CHECK(MPI_File_read_at(file, first_index * sizeof(int), values, count_per_rank, MPI_INT, MPI_STATUS_IGNORE));
    verify_values(values, first_index, count_per_rank, version);
    free(values);
    CHECK(MPI_File_close(&file));
}

/* The ranks' records alternate, so each page has several writers. ROMIO locks, reads, modifies and writes. */
static void write_interleaved_records(int is_collective, int record_length, int record_count) {
    long count = (long)record_length * record_count;
    int *values = allocate_values(count);
    for (long record = 0; record < record_count; record++)
        fill_values(values + record * record_length, (record * rank_count + rank) * record_length, record_length, 1);
    MPI_Datatype view;
    MPI_Type_vector(record_count, record_length, record_length * rank_count, MPI_INT, &view);
    MPI_Type_commit(&view);
    MPI_File file = open_file(MPI_MODE_CREATE | MPI_MODE_RDWR);
    CHECK(MPI_File_set_view(file, rank * record_length * sizeof(int), MPI_INT, view, "native", MPI_INFO_NULL));
    CHECK((is_collective ? MPI_File_write_all : MPI_File_write)(file, values, count, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(MPI_File_close(&file));
    MPI_Type_free(&view);
    free(values);
    verify_file(count, 1);
}

static void test_collective(void) { write_interleaved_records(1, 11752, 300); }

static void test_independent(void) { write_interleaved_records(0, 180, 1000); }

/* In atomic mode, a write is visible after a barrier. Each rank also overwrites what another one wrote before. */
static void test_atomic(void) {
    const long count = 25001;
    int *values = allocate_values(count);
    MPI_File file = open_file(MPI_MODE_CREATE | MPI_MODE_RDWR);
    CHECK(MPI_File_set_atomicity(file, 1));
    for (int version = 1; version <= 40; version++) {
        long first_index = (rank + version) % rank_count * count;
        fill_values(values, first_index, count, version);
        CHECK(MPI_File_write_at(file, first_index * sizeof(int), values, count, MPI_INT, MPI_STATUS_IGNORE));
        MPI_Barrier(MPI_COMM_WORLD);
        first_index = (rank + version + 1) % rank_count * count;
        CHECK(MPI_File_read_at(file, first_index * sizeof(int), values, count, MPI_INT, MPI_STATUS_IGNORE));
        verify_values(values, first_index, count, version);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    CHECK(MPI_File_close(&file));
    free(values);
    verify_file(count, 40);
}

/* Both implementations keep the shared pointer in a second file, under an fcntl lock. */
static void test_shared_pointer(void) {
    enum { RECORD_LENGTH = 251, RECORDS_PER_RANK = 50 };
    int record[RECORD_LENGTH], record_count = RECORDS_PER_RANK * rank_count;
    MPI_File file = open_file(MPI_MODE_CREATE | MPI_MODE_RDWR);
    for (int index = 0; index < RECORDS_PER_RANK; index++) {
        record[0] = rank * RECORDS_PER_RANK + index;
        fill_values(record + 1, 0, RECORD_LENGTH - 1, record[0]);
        CHECK(MPI_File_write_shared(file, record, RECORD_LENGTH, MPI_INT, MPI_STATUS_IGNORE));
    }
    CHECK(MPI_File_close(&file));
    MPI_Barrier(MPI_COMM_WORLD);

    file = open_file(MPI_MODE_RDONLY);
    int *occurrence_counts = allocate_values(record_count);
    for (int index = 0; index < record_count; index++) {
        record[0] = -1;
        CHECK(MPI_File_read_at(file, index * sizeof record, record, RECORD_LENGTH, MPI_INT, MPI_STATUS_IGNORE));
        REQUIRE(record[0] >= 0 && record[0] < record_count, "record %d has ID %d", index, record[0]);
        REQUIRE(occurrence_counts[record[0]]++ == 0, "ID %d occurs twice", record[0]);
        verify_values(record + 1, 0, RECORD_LENGTH - 1, record[0]);
    }
    free(occurrence_counts);
    CHECK(MPI_File_close(&file));
}

/* Rank 0 writes zeros, which must not overwrite the data that the other ranks write after it. */
static void test_preallocate(void) {
    const long count = 300007;
    int *values = allocate_values(count);
    fill_values(values, rank * count, count, 1);
    MPI_File file = open_file(MPI_MODE_CREATE | MPI_MODE_RDWR);
    CHECK(MPI_File_preallocate(file, 2 * count * rank_count * sizeof(int)));
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(MPI_File_write_at(file, rank * count * sizeof(int), values, count, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(MPI_File_set_size(file, count * rank_count * sizeof(int)));
    CHECK(MPI_File_close(&file));
    free(values);
    verify_file(count, 1);
}

int main(int argc, char **argv) {
    const struct test_case cases[] = {
        {"collective", test_collective},         {"independent", test_independent}, {"atomic", test_atomic},
        {"shared_pointer", test_shared_pointer}, {"preallocate", test_preallocate}, {NULL, NULL},
    };
    return run_test_case(argc, argv, cases);
}
