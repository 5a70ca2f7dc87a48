// Uses MPI and a Job in one process, taking the steps that the arguments name in their order.

#include <mpi.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string_view>

#include "landfall/landfall.hpp"
#include "landfall/mpi.hpp"

namespace {

bool is(const char* variable, std::string_view value) {
  const char* actual = std::getenv(variable);
  return actual != nullptr && actual == value;
}

void count_in_checkpoint(landfall::Job& job) {
  int count = 0;
  job.restore(count);
  ++count;
  job.checkpoint(count, count);
  std::printf("%d has counted to %d\n", job.rank(), count);
}

}  // namespace

int main(int argc, char** argv) {
  std::unique_ptr<landfall::Job> job;
  std::unique_ptr<landfall::Job> other;
  for (int index = 1; index < argc; ++index) {
    const std::string_view step = argv[index];
    if (step == "init") MPI_Init(nullptr, nullptr);
    if (step == "finalize") MPI_Finalize();
    if (step == "join") job = std::make_unique<landfall::Job>();
    if (step == "join_mpi") job = std::make_unique<landfall::Job>(landfall::join(MPI_COMM_WORLD));
    if (step == "join_two") {
      int rank = 0;
      MPI_Comm two = MPI_COMM_NULL;
      MPI_Comm_rank(MPI_COMM_WORLD, &rank);
      MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &two);
      if (rank < 2) job = std::make_unique<landfall::Job>(landfall::join(two));
    }
    if (step == "vanish") std::_Exit(landfall::detect_bootstrap() ? 0 : 1);
    if (step.starts_with("sh=") && std::system(argv[index] + 3) != 0) return 1;
    if (step == "leave") job.reset();
    if (step == "count" && job) count_in_checkpoint(*job);
    if (step == "die_once" && is("LANDFALL_RANK", "1") && is("LANDFALL_RESTARTS", "0"))
      std::raise(SIGKILL);
    if (step == "swap") job.swap(other);
    if (step == "abort" && job && job->rank() == 1) job->abort("diverged");
    if (step == "mpi") {
      int rank = 0;
      int sum = 0;
      MPI_Comm_rank(MPI_COMM_WORLD, &rank);
      MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
      std::printf("%d: sum %d\n", rank, sum);
    }
    if (step == "landfall" && job) {
      const int sum = job->world().allreduce(job->rank(), landfall::Reduction::sum);
      std::printf("%d: sum %d\n", job->rank(), sum);
    }
  }
  return 0;
}
