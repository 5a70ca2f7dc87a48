#include "status/processor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <cstdlib>

#include "base/clock.hpp"
#include "base/cpu_set.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

/// A stream would take several times as long, on a core that a rank may be waiting for.
std::string read_small_file(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 2048> text;
  const ssize_t size = read(file.get(), text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
}

std::string read_of_thread(ThreadId id, const char* name) {
  return read_small_file(fmt::format("/proc/{}/task/{}/{}", id.process, id.thread, name));
}

}  // namespace

CoreTimes core_times_of(ThreadId id) {
  const std::string text = read_of_thread(id, "schedstat");
  if (text.empty()) return {};
  char* rest = nullptr;
  const Duration running(std::strtoll(text.c_str(), &rest, 10));
  const Duration starved(std::strtoll(rest, nullptr, 10));
  return {id, running, starved, cpu_time_of_process(id.process)};
}

char state_of(ThreadId id) {
  const std::string text = read_of_thread(id, "stat");
  const std::size_t name_end = text.rfind(") ");
  return name_end == std::string::npos ? '?' : text[name_end + 2];
}

std::string program_of(pid_t process) {
  const std::string text = read_of_thread({process, process}, "comm");
  return text.substr(0, text.find('\n'));
}

Cores cores_of(std::span<const pid_t> processes) {
  static const std::uint64_t kBoot = hash_text(read_small_file("/proc/sys/kernel/random/boot_id"));
  CpuSet cpus;
  for (const pid_t process : processes) cpus |= CpuSet::of_thread(process);
  const pid_t first = processes.front();
  std::uint64_t id = hash_of(hash_text(read_of_thread({first, first}, "cgroup"), kBoot),
                             getpriority(PRIO_PROCESS, first));
  for (const int cpu : cpus.list()) id = hash_of(id, cpu);
  return {cpus.count(), id};
}

Duration time_fixed_loop() {
  constexpr int kRounds = 1500;
  // Each round needs the last one's result, so a busy sibling thread barely slows it.
  volatile std::uint64_t kept = 0;
  const Time start = clock_now();
  std::uint64_t value = kept;
  for (int round = 0; round < kRounds; ++round) value = scramble(value);
  kept = value;
  return clock_now() - start;
}

}  // namespace landfall
