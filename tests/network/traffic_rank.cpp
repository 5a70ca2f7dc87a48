// Checked all-to-alls, puts and gets, for the tests of unusual networks.
//
//   traffic_rank BYTES ROUNDS    ends after that many rounds, or once there is a file called "stop"

#include <algorithm>
#include <cstdio>
#include <filesystem>

#include "landfall/landfall.hpp"

namespace {

void run(std::size_t bytes, int rounds) {
  landfall::Job job;
  const std::size_t block = bytes / sizeof(int);
  const std::size_t ranks = job.size();
  auto send = job.allocate<int>(block * ranks);
  auto receive = job.allocate<int>(block * ranks);
  auto mailbox = job.allocate<int>(block);
  std::vector<int> fetched(block);
  const int next = (job.rank() + 1) % job.size();

  std::array<int, 1> stops = {};
  for (int round = 0; round < rounds && stops[0] == 0; ++round) {
    const auto word = [&](std::size_t source, std::size_t index) {
      return static_cast<int>(round * std::size_t{1'000'003} + source * 7919 + index);
    };
    for (std::size_t index = 0; index < send.size(); ++index) send[index] = word(job.rank(), index);
    job.world().alltoall(send, receive);
    for (std::size_t index = 0; index < receive.size(); ++index) {
      if (receive[index] != word(index / block, job.rank() * block + index % block))
        job.abort("a block is wrong");
    }
    job.put(mailbox.data(), std::span(send).first(block), next);
    job.flush(next);
    job.get(fetched, mailbox.data(), next);
    if (!std::ranges::equal(fetched, std::span(send).first(block))) job.abort("a put is wrong");

    stops[0] = std::filesystem::exists("stop") ? 1 : 0;
    job.world().allreduce(stops, landfall::Reduction::max);
    if (job.rank() == 0) std::puts("round");
    std::fflush(stdout);
  }
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  run(std::stoul(argv[1]), std::stoi(argv[2]));
  return 0;
} catch (const landfall::Error& error) {
  std::puts(error.what());
  return 1;
}
