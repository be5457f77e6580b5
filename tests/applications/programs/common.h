/* Checks and test data that the MPI programs share. */
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, rank_count;

/* Ends all ranks with the printf message in the remaining arguments unless `condition` holds. */
#define REQUIRE(condition, ...)                                            \
    do {                                                                   \
        if (!(condition)) {                                                \
            fprintf(stderr, "%s:%d: rank %d: ", __FILE__, __LINE__, rank); \
            fprintf(stderr, __VA_ARGS__);                                  \
            fputc('\n', stderr);                                           \
            MPI_Abort(MPI_COMM_WORLD, 1);                                  \
            exit(1);                                                       \
        }                                                                  \
    } while (0)

/* For MPI and PnetCDF, which return 0 on success. */
#define CHECK(call)                                            \
    do {                                                       \
        int status = (call);                                   \
        REQUIRE(status == 0, "%s returned %d", #call, status); \
    } while (0)

struct test_case {
    const char *name;
    void (*run)(void);
};

/* Returns the nonzero value of element `index` in data set `version`. */
static inline int compute_value(long index, int version) {
    return (int)(((unsigned long)index * 2654435761u + (unsigned long)version * 40503u) % 2147483647u) + 1;
}

static inline int *allocate_values(long count) {
    int *values = calloc(count, sizeof(int));
    REQUIRE(values != NULL, "cannot allocate %ld values", count);
    return values;
}

static inline void fill_values(int *values, long first_index, long count, int version) {
    for (long index = 0; index < count; index++) values[index] = compute_value(first_index + index, version);
}

static inline void verify_values(const int *values, long first_index, long count, int version) {
    for (long index = 0; index < count; index++) {
        int expected = compute_value(first_index + index, version);
        REQUIRE(values[index] == expected, "element %ld of version %d: expected %d, actual %d", first_index + index,
                version, expected, values[index]);
    }
}

/* Runs the case that the only argument names. `cases` ends with a null name. */
static inline int run_test_case(int argc, char **argv, const struct test_case *cases) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    REQUIRE(argc == 2, "usage: %s CASE", argv[0]);
    while (cases->name != NULL && strcmp(cases->name, argv[1]) != 0) cases++;
    REQUIRE(cases->name != NULL, "unknown case %s", argv[1]);
    cases->run();
    MPI_Finalize();
    return 0;
}
