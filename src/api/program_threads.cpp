#include "api/program_threads.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string_view>

#include "base/watcher_thread.hpp"

namespace landfall {
namespace {

// A sanitizer starts its thread with the first job's, and keeps it.
std::mutex library_threads_mutex;
std::set<pid_t> library_threads;

std::set<pid_t> all_threads() {
  std::set<pid_t> threads;
  std::error_code no_proc;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", no_proc))
    threads.insert(std::stoi(entry.path().filename()));
  return threads;
}

std::ifstream open_about(pid_t thread, const char* topic) {
  return std::ifstream(fmt::format("/proc/self/task/{}/{}", thread, topic));
}

struct SystemCall {
  long number = -1;
  std::array<std::uint64_t, 4> arguments = {};

  explicit SystemCall(pid_t thread) {
    std::ifstream file = open_about(thread, "syscall");
    file >> number >> std::hex;
    for (std::uint64_t& argument : arguments) file >> argument;
    if (!file) number = -1;
  }

  /// As in a join, on a condition variable, or in an idle pool of OpenMP.
  bool waits_for_another_thread() const { return number == SYS_futex && arguments[3] == 0; }

  bool waits_for_events() const {
#ifdef SYS_poll
    if (number == SYS_poll || number == SYS_epoll_wait) return true;
    // A poll that a signal has interrupted. A sleep would name a clock, and a futex its timeout.
    if (number == SYS_restart_syscall) return arguments[0] > CLOCK_TAI && arguments[3] == 0;
#endif
    return number == SYS_ppoll || number == SYS_epoll_pwait;
  }
};

bool is_in_mpi_library(void* address) {
  static constexpr auto kPrefixes = std::to_array<std::string_view>(
      {"libmpi", "libopen-", "mca_", "libpmi", "libucs", "libfabric", "libpsm"});
  Dl_info owner{};
  if (dladdr(address, &owner) == 0) return false;
  const std::string file = std::filesystem::path(owner.dli_fname).filename();
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return file.starts_with(prefix); });
}

/// Neither a thread's age nor its system call tells MPI's event loops from the program's. Its start
/// routine does. glibc keeps that in the thread's descriptor, shortly after the robust futex list.
bool was_started_by_mpi(pid_t thread) {
  std::streamoff list = 0;
  std::size_t list_bytes = 0;
  if (syscall(SYS_get_robust_list, thread, &list, &list_bytes) != 0) return false;
  std::array<void*, 128> words{};
  std::ifstream memory;  // Not by a pointer, since the thread may end meanwhile.
  memory.rdbuf()->pubsetbuf(nullptr, 0);
  memory.open("/proc/self/mem");
  memory.seekg(list).read(reinterpret_cast<char*>(words.data()), sizeof words);
  return std::ranges::any_of(words, is_in_mpi_library);
}

bool is_watcher(pid_t thread) {
  std::string name;
  open_about(thread, "comm") >> name;
  return name == kWatcherThreadName;
}

std::string context_switches(pid_t thread) {
  std::ifstream file = open_about(thread, "status");
  std::string counts;
  for (std::string line; std::getline(file, line);) {
    if (line.find("ctxt_switches") != std::string::npos) counts += line;
  }
  return counts;
}

}  // namespace

ProgramThreads::ProgramThreads() : before_joining_(all_threads()) {}

void ProgramThreads::exclude_library_threads() const {
  const std::scoped_lock lock(library_threads_mutex);
  std::ranges::set_difference(all_threads(), before_joining_,
                              std::inserter(library_threads, library_threads.end()));
}

std::optional<std::string> ProgramThreads::parked(const std::set<pid_t>& waiting) const {
  const std::set<pid_t> threads = all_threads();
  if (threads.empty()) return std::nullopt;
  const std::scoped_lock lock(library_threads_mutex);
  std::string state;
  for (const pid_t thread : threads) {
    if (waiting.contains(thread) || library_threads.contains(thread)) continue;
    if (is_watcher(thread)) continue;
    const SystemCall call(thread);
    if (thread != getpid() && call.waits_for_events() && was_started_by_mpi(thread)) continue;
    if (!call.waits_for_another_thread()) return std::nullopt;
    state += context_switches(thread);
  }
  return state;
}

}  // namespace landfall
