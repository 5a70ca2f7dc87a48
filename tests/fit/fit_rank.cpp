// A rank that uses every kind of memory, in the way that its first argument names.
#include <fmt/format.h>

#include <algorithm>
#include <landfall/landfall.hpp>
#include <map>
#include <vector>

namespace {

using landfall::Job;

/// One checked all-to-all.
template <class Send, class Receive>
void exchange(const Job& job, Send&& send, Receive&& receive) {
  std::ranges::fill(send, job.rank());
  job.world().alltoall(send, receive);
  const std::size_t block = receive.size() / job.size();
  for (std::size_t i = 0; i < receive.size(); ++i) {
    if (receive[i] != static_cast<int>(i / block)) throw std::runtime_error("a block is wrong");
  }
}

void use_all_kinds(Job& job) {
  const std::size_t count = std::size_t{2048} * job.size();
  exchange(job, job.allocate<int>(count), job.allocate<int>(count));
  exchange(job, job.allocate_private<int>(count), job.allocate_private<int>(count));
  exchange(job, std::vector<int>(count), std::vector<int>(count));
}

/// Prints how many MiB the heap holds.
void measure_heap(Job& job) {
  std::vector<landfall::Allocation> blocks;
  try {
    for (;;) blocks.push_back(job.allocate_bytes(1 << 20));
  } catch (const landfall::Error& error) {
    if (error.code() != landfall::Code::out_of_memory) throw;
  }
  if (job.rank() == 0) fmt::print("the heap holds {} MiB\n", blocks.size());
}

}  // namespace

int main(int argc, char** argv) try {
  const std::map<std::string_view, void (*)(Job&)> ways = {{"heap", measure_heap}};
  Job job;
  use_all_kinds(job);
  if (argc > 1) ways.at(argv[1])(job);
} catch (const std::exception& error) {
  fmt::print(stderr, "fit_rank: {}\n", error.what());
  return 1;
}
