// A rank that uses every kind of memory, in the way that its first argument names.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <landfall/landfall.hpp>
#include <map>
#include <vector>

// For a debugger to find.
int* volatile symmetric_numbers;
int* volatile private_numbers;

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

std::int64_t status_kibibytes(std::string_view key) {
  std::ifstream status("/proc/self/status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with(key)) {
  }
  return std::stoll(line.substr(key.size()));
}

/// Rank 0 waits for a file named "go".
void pause_until_told(Job& job) {
  if (job.rank() != 0) return;
  fmt::print(stderr, "paused\n");
  while (unlink("go") != 0) usleep(10'000);
}

/// Prints how much of the heap has pages: at first, and after two calls that come after a pause.
void allocate_late(Job& job) {
  landfall::Allocation block = job.allocate_bytes(1);
  block.bytes()[0] = std::byte{7};
  const auto report = [&](const std::string& event) {
    struct stat file {};
    fstat(block.file().descriptor, &file);
    fmt::print("{}: {} MiB\n", event, file.st_blocks * 512 >> 20);
  };
  const auto attempt = [&](const char* call, const std::function<void()>& work) {
    try {
      work();
      report(call);
    } catch (const landfall::Error& error) {
      if (error.ends_job()) throw;
      report(fmt::format("{} gave {} of rank {}", call, to_string(error.code()), error.rank()));
    }
  };
  report("at first");
  pause_until_told(job);
  attempt("allocate", [&] { job.allocate_bytes((20 << 20) - 64); });
  attempt("reallocate", [&] { job.reallocate_bytes(block, 30 << 20); });
  if (block.bytes()[0] != std::byte{7}) throw std::runtime_error("the block has changed");
  use_all_kinds(job);
}

void lock_everything(Job& job) {
  if (mlockall(MCL_CURRENT | MCL_FUTURE) != 0) return fmt::print("may not lock\n");
  use_all_kinds(job);
  fmt::print("resident: {} MiB\n", status_kibibytes("VmRSS:") >> 10);
}

/// Valgrind then looks for pointers in all that is mapped.
void exit_without_leaving(Job& job) {
  job.world().barrier();
  std::exit(0);
}

/// Rank 0 has no address space left when it first has to read its neighbour's buffer.
void run_out_of_addresses(Job& job) {
  auto send = job.allocate_private<int>(std::size_t{8 << 20} * job.size());
  auto receive = job.allocate_private<int>(send.size());
  if (job.rank() == 0) {
    const rlim_t most = (status_kibibytes("VmSize:") + 4096) << 10;
    const rlimit limit{most, most};
    setrlimit(RLIMIT_AS, &limit);
  }
  exchange(job, send, receive);
  fmt::print("exchanged\n");
}

/// The engine learns where each rank's part of a team lies, which is behind a large buffer.
void split_behind_a_buffer(Job& job) {
  const auto field = job.allocate_private<char>(128 << 20);
  const int columns = job.size() / job.nodes();
  job.world().split(job.rank() % columns, 0)->barrier();
  job.leave();
}

/// Reads what others wrote over bytes that were undefined, and sends undefined padding.
void overwrite_undefined(Job& job) {
  struct Padded {
    char letter;
    double number;
  };
  const int next = (job.rank() + 1) % job.size();
  const auto undefined = std::make_unique_for_overwrite<Padded[]>(512);
  const std::span<Padded> records(undefined.get(), 512);
  for (Padded& record : records) record.number = record.letter = 1;
  auto inbox = job.allocate<Padded>(records.size());
  auto numbers = job.allocate<int>(2048);
  std::ranges::fill(numbers, 7);
  std::vector<int> copy(numbers.size());
  job.world().barrier();
  for (int turn = 0; turn < 100; ++turn) {
    job.put(inbox.data(), records, next);
    job.get(copy, numbers.data(), next);
    if (std::ranges::count(copy, 7) != std::ssize(copy)) throw std::runtime_error("a get is wrong");
  }
  job.world().broadcast(records, 0);
  if (job.world().allreduce(records[0].number, landfall::Reduction::max) != 1) {
    throw std::runtime_error("a broadcast is wrong");
  }
  use_all_kinds(job);
}

void take_checkpoint(Job& job) try {
  const std::vector<char> state(12 << 20, 1);
  job.world().barrier();
  job.checkpoint(1, state);
} catch (const landfall::Error& error) {
  if (error.ends_job()) throw;
  fmt::print("{}\n", to_string(error.code()));
}

void crash(Job& job) {
  auto symmetric = job.allocate<int>(1 << 20);
  auto own = job.allocate_private<int>(1 << 20);
  symmetric_numbers = &(symmetric[1'000'000] = 4711);
  private_numbers = &(own[1'000'000] = 4712);
  std::abort();
}

}  // namespace

int main(int argc, char** argv) try {
  const std::map<std::string_view, void (*)(Job&)> ways = {
      {"heap", measure_heap},           {"pause", pause_until_told},
      {"late", allocate_late},          {"lock", lock_everything},
      {"exit", exit_without_leaving},   {"exhaust", run_out_of_addresses},
      {"split", split_behind_a_buffer}, {"undefined", overwrite_undefined},
      {"checkpoint", take_checkpoint},  {"crash", crash}};
  Job job;
  use_all_kinds(job);
  if (argc > 1) ways.at(argv[1])(job);
} catch (const std::exception& error) {
  landfall::print_failure("fit_rank", error.what());
  return 1;
}
