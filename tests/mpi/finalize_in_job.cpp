// A program that joins through "c" or "cpp". Then rank 1 calls MPI_Finalize "alone", or all do so
// "together" before they leave. With "late", they leave first, and rank 1 then awaits the file `go`
// in the first attempt.

#include <landfall/mpi.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <landfall/mpi.hpp>
#include <string_view>

namespace {

template <class Barrier, class Leave>
int run(std::string_view how, Barrier barrier, Leave leave) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  // The copy must not share the attribute that watches MPI_Finalize.
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_SELF, &copy);
  MPI_Comm_free(&copy);
  if (how == "late") {
    leave();
    std::fputs("has left\n", stderr);
    const char* restarts = std::getenv("LANDFALL_RESTARTS");
    while (rank == 1 && restarts == std::string_view("0") && access("go", F_OK) != 0) usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
  }
  if (how == "together" || rank == 1) MPI_Finalize();
  if (how == "alone" && rank == 1) return 3;
  barrier();
  leave();
  std::puts("has left");
  return 0;
}

void check(lf_status status) {
  if (status == LF_OK) return;
  std::fprintf(stderr, "%s\n", lf_last_error()->message);
  std::exit(4);
}

}  // namespace

int main(int argc, char** argv) try {
  MPI_Init(&argc, &argv);
  if (argv[1] == std::string_view("c")) {
    lf_job* job = nullptr;
    check(lf_join_mpi(MPI_COMM_WORLD, &job));
    return run(
        argv[2], [&] { check(lf_barrier(lf_world(job))); }, [&] { check(lf_leave(job)); });
  }
  landfall::Job job(landfall::join(MPI_COMM_WORLD));
  return run(
      argv[2], [&] { job.world().barrier(); }, [&] { job.leave(); });
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 4;
}
