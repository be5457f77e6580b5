/*
 * A heat diffusion model that writes one shared checkpoint file and restarts from it.
 *
 *     mpicc -O2 -o checkpoint checkpoint.c
 *     cd /mnt/epochfs/job
 *     mpirun -n 8 /path/to/checkpoint 20    # computes steps 1 to 20
 *     mpirun -n 8 /path/to/checkpoint 40    # continues from step 20; the number of ranks may differ
 *
 * It uses only standard MPI-IO. On epochfs, closing the file saves it, so MPI_File_sync is unnecessary.
 */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CHECKPOINT_PATH "state.checkpoint"
#define TEMPORARY_PATH "state.checkpoint.partial"

enum { CELL_COUNT = 4 * 1000 * 1000, STEPS_PER_CHECKPOINT = 10 };

/* One rank's part of a ring of cells. `cells[0]` and `cells[cell_count + 1]` are copies of the neighbours' cells. */
struct state {
    int rank, rank_count;
    int64_t step, first_cell_index;
    int cell_count;
    double *cells;
};

/* The file holds the step, followed by all cells. */
static MPI_Offset get_file_offset(const struct state *state) {
    return sizeof state->step + state->first_cell_index * sizeof(double);
}

static void abort_with_error(const char *message) {
    perror(message);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static struct state create_state(void) {
    struct state state = {0};
    MPI_Comm_rank(MPI_COMM_WORLD, &state.rank);
    MPI_Comm_size(MPI_COMM_WORLD, &state.rank_count);
    state.first_cell_index = (int64_t)CELL_COUNT * state.rank / state.rank_count;
    state.cell_count = (int64_t)CELL_COUNT * (state.rank + 1) / state.rank_count - state.first_cell_index;
    state.cells = malloc((state.cell_count + 2) * sizeof(double));
    if (state.cells == NULL) abort_with_error("cannot allocate the cells");
    for (int index = 0; index < state.cell_count; index++)
        state.cells[index + 1] = (state.first_cell_index + index) * 7919 % 1009;
    return state;
}

static void compute_step(struct state *state) {
    double *cells = state->cells;
    int left_rank = (state->rank + state->rank_count - 1) % state->rank_count;
    int right_rank = (state->rank + 1) % state->rank_count;
    MPI_Sendrecv(&cells[1], 1, MPI_DOUBLE, left_rank, 0, &cells[state->cell_count + 1], 1, MPI_DOUBLE, right_rank, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&cells[state->cell_count], 1, MPI_DOUBLE, right_rank, 1, &cells[0], 1, MPI_DOUBLE, left_rank, 1,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    double left_value = cells[0];
    for (int index = 1; index <= state->cell_count; index++) {
        double value = cells[index];
        cells[index] += 0.25 * (left_value - 2 * value + cells[index + 1]);
        left_value = value;
    }
    state->step++;
}

/* The rename replaces the previous checkpoint only after every rank has saved its part of the new one. */
static void write_checkpoint(const struct state *state) {
    MPI_File file;
    double start_time = MPI_Wtime();
    MPI_File_open(MPI_COMM_WORLD, TEMPORARY_PATH, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (state->rank == 0) MPI_File_write_at(file, 0, &state->step, 1, MPI_INT64_T, MPI_STATUS_IGNORE);
    MPI_File_write_at(file, get_file_offset(state), &state->cells[1], state->cell_count, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (state->rank == 0) {
        if (rename(TEMPORARY_PATH, CHECKPOINT_PATH) != 0) abort_with_error("cannot rename " TEMPORARY_PATH);
        printf("step %lld: checkpoint saved in %.3f s\n", (long long)state->step, MPI_Wtime() - start_time);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

static void read_checkpoint(struct state *state) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, CHECKPOINT_PATH, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_File_read_at(file, 0, &state->step, 1, MPI_INT64_T, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, get_file_offset(state), &state->cells[1], state->cell_count, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    if (state->rank == 0) printf("restarting from step %lld\n", (long long)state->step);
}

int main(int argc, char **argv) {
    long last_step = argc == 2 ? atol(argv[1]) : 0;
    if (last_step <= 0) {
        fprintf(stderr, "usage: %s LAST_STEP\n", argv[0]);
        return 2;
    }
    MPI_Init(&argc, &argv);
    /* By default MPI only returns I/O errors. This makes each one end the job. */
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    struct state state = create_state();
    if (access(CHECKPOINT_PATH, F_OK) == 0) read_checkpoint(&state);
    while (state.step < last_step) {
        compute_step(&state);
        if (state.step % STEPS_PER_CHECKPOINT == 0 || state.step == last_step) write_checkpoint(&state);
    }
    free(state.cells);
    MPI_Finalize();
    return 0;
}
