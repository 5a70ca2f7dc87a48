#include "base/program_threads.hpp"

#include <execinfo.h>
#include <fmt/format.h>
#include <link.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <locale>
#include <span>
#include <sstream>
#include <string_view>

#include "base/elf_object.hpp"
#include "base/watcher_thread.hpp"

namespace landfall {
namespace {

/// Linux lists a main thread that has ended, but no longer shows its executable.
bool main_thread_has_ended() {
  char first = 0;
  return readlink("/proc/self/exe", &first, 1) < 0 && errno == ENOENT;
}

/// Empty without /proc.
std::set<pid_t> all_threads() {
  std::set<pid_t> threads;
  std::error_code no_proc;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", no_proc))
    threads.insert(std::stoi(entry.path().filename()));
  if (main_thread_has_ended()) threads.erase(getpid());
  return threads;
}

std::ifstream open_about(pid_t thread, const char* topic) {
  std::ifstream file(fmt::format("/proc/self/task/{}/{}", thread, topic));
  file.imbue(std::locale::classic());
  return file;
}

bool is_in_private_memory(std::uint64_t address) {
  std::ifstream maps = open_about(gettid(), "maps");
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  char dash = 0;
  std::string access;
  for (std::string rest; std::getline(maps >> std::hex >> start >> dash >> end >> access, rest);) {
    if (start <= address && address < end) return access.ends_with('p');
  }
  return false;
}

struct SystemCall {
  long number = -1;
  std::array<std::uint64_t, 6> arguments = {};
  void* stack = nullptr;

  explicit SystemCall(pid_t thread) {
    std::ifstream file = open_about(thread, "syscall");
    file >> number >> std::hex;
    for (std::uint64_t& argument : arguments) file >> argument;
    file >> stack;
    if (!file) number = -1;
  }

  /// As in a join, on a condition variable, or in an idle pool of OpenMP. In shared memory another
  /// process may end the wait.
  bool waits_for_another_thread() const {
    return number == SYS_futex && arguments[3] == 0 &&
           ((arguments[1] & FUTEX_PRIVATE_FLAG) != 0 || is_in_private_memory(arguments[0]));
  }

  bool waits_for_the_program() const;

  bool waits_for_events() const {
#ifdef SYS_poll
    if (number == SYS_poll || number == SYS_epoll_wait) return true;
    // A poll that a signal has interrupted. A sleep would name a clock, and a futex its timeout.
    if (number == SYS_restart_syscall) return arguments[0] > CLOCK_TAI && arguments[3] == 0;
#endif
    return number == SYS_ppoll || number == SYS_epoll_pwait;
  }
};

/// The name of the file that holds the code at `address`, or "" if that is no code. Not by dladdr,
/// whose lock a thread holds for as long as it waits in a plugin's constructor or destructor.
std::string library_of(void* address) {
  struct Search {
    std::uintptr_t address;
    std::array<char, 32> name;
  } search{reinterpret_cast<std::uintptr_t>(address), {}};
  const auto holds = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    Search& wanted = *static_cast<Search*>(data);
    const std::uintptr_t place = wanted.address - object->dlpi_addr;
    for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if ((header.p_flags & PF_X) == 0 || place - header.p_vaddr >= header.p_memsz) continue;
      const std::string_view path = *object->dlpi_name != 0 ? object->dlpi_name : "the program";
      path.substr(path.rfind('/') + 1).copy(wanted.name.data(), wanted.name.size() - 1);
      return 1;
    }
    return 0;
  };
  if (address != nullptr) dl_iterate_phdr(holds, &search);
  return search.name.data();
}

/// Not by a pointer, since a thread may end meanwhile. Zeros where nothing can be read.
template <std::size_t Count>
std::array<void*, Count> words_at(void* address) {
  std::array<void*, Count> words{};
  std::ifstream memory;
  memory.rdbuf()->pubsetbuf(nullptr, 0);
  memory.open("/proc/thread-self/mem");
  memory.seekg(reinterpret_cast<std::streamoff>(address))
      .read(reinterpret_cast<char*>(words.data()), sizeof words);
  return words;
}

/// Neither a thread's age nor its system call tells a library's loop from the program's. Its start
/// routine does. glibc keeps that and its argument in the thread's descriptor, among these words.
std::array<void*, 128> descriptor_of(pid_t thread) {
  void* list = nullptr;
  std::size_t list_bytes = 0;
  if (syscall(SYS_get_robust_list, thread, &list, &list_bytes) != 0) return {};
  return words_at<128>(list);
}

bool lies_beside_mpi_init(void* code) {
  bool is_found = false;
  ElfObject::for_each([&](const ElfObject& object) {
    is_found |= object.contains(code) && object.definition("PMPI_Init") != nullptr;
  });
  return is_found;
}

/// Not its data: Open MPI's handles point there, and the program's threads hold them.
bool is_in_mpi(void* code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"libopen-pal", "libopen-rte", "libopen-orte", "mca", "libpmi", "libpmix", "libucs",
       "libfabric", "libpsm", "libpsmx"});
  const std::string file = library_of(code);
  if (file.starts_with("libmpi.") || file.starts_with("libmpich.")) return true;
  // No name tells a vendor's libmpi_cray from a user's libmpi_helpers.
  if (file.starts_with("libmpi")) return lies_beside_mpi_init(code);
  // A letter makes it another word, as in libpsmile.
  return std::ranges::any_of(kNames, [&](std::string_view name) {
    return file.starts_with(name) && !std::isalpha(file[name.size()], std::locale::classic());
  });
}

/// A call of PMIx's sleeps until its event loop brings another process's answer. Its return address
/// follows the C library's frames, which take 31 words in glibc 2.36.
bool SystemCall::waits_for_the_program() const {
  return waits_for_another_thread() && std::ranges::none_of(words_at<40>(stack), [](void* word) {
           return library_of(word).starts_with("libpmix");
         });
}

/// A sanitizer's runtime may be part of the executable, and need not export a name of its own
/// there. It is then known by two of the calls that it replaces: pthread_create and `call`.
template <class Call>
bool is_in_sanitizer(void* code, std::string_view library, Call* call) {
  const std::string file = library_of(code);
  const auto supplies = [&](auto* function) {
    return file == library_of(reinterpret_cast<void*>(function));
  };
  return file.starts_with(library) || (!file.empty() && !file.starts_with("libc.") &&
                                       supplies(&pthread_create) && supplies(call));
}

/// AddressSanitizer starts every thread itself, and its argument holds the true start routine.
bool was_started_by_mpi(pid_t thread) {
  const std::array words = descriptor_of(thread);
  return std::ranges::any_of(words, is_in_mpi) ||
         std::ranges::adjacent_find(words, [](void* routine, void* argument) {
           return is_in_sanitizer(routine, "libasan", &atoi) && is_in_mpi(words_at<2>(argument)[1]);
         }) != words.end();
}

/// ThreadSanitizer starts the program's threads too, but passes each an argument.
bool is_of_thread_sanitizer(pid_t thread) {
  const std::array words = descriptor_of(thread);
  return std::ranges::adjacent_find(words, [](void* routine, void* argument) {
           return argument == nullptr && is_in_sanitizer(routine, "libtsan", &pthread_spin_trylock);
         }) != words.end();
}

bool is_watcher(pid_t thread) {
  std::string name;
  open_about(thread, "comm") >> name;
  return name == kWatcherThreadName;
}

/// Linux still lists a thread for a moment after pthread_join has returned.
bool is_ending(pid_t thread) {
  constexpr unsigned long kExiting = 4;  // PF_EXITING, in the ninth field.
  std::string line;
  if (!std::getline(open_about(thread, "stat"), line, '\0'))
    return errno == ENOENT || errno == ESRCH;
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string flags;
  for (int field = 3; field <= 9; ++field) fields >> flags;
  return (std::strtoul(flags.c_str(), nullptr, 10) & kExiting) != 0;
}

std::string context_switches(pid_t thread) {
  std::ifstream file = open_about(thread, "status");
  std::string counts;
  for (std::string line; std::getline(file, line);) {
    if (line.find("ctxt_switches") != std::string::npos) counts += line;
  }
  return counts;
}

/// Whether it only serves the program's own threads.
bool is_of_a_library(pid_t thread) {
  if (thread == getpid()) return false;
  if (is_watcher(thread) || is_of_thread_sanitizer(thread)) return true;
  return SystemCall(thread).waits_for_events() && was_started_by_mpi(thread);
}

std::optional<std::string> threads_in(bool (SystemCall::*is_in_wait)() const,
                                      const std::set<pid_t>& waiting) {
  const std::set<pid_t> threads = all_threads();
  if (threads.empty()) return std::nullopt;
  // A closer look reads memory through /proc, and so waits for as long as a thread is in mmap.
  const auto works = [&](pid_t thread) {
    if (waiting.contains(thread) || is_watcher(thread)) return false;
    std::string call;
    open_about(thread, "syscall") >> call;
    return call == "running" || call == std::to_string(SYS_mmap);
  };
  if (std::ranges::any_of(threads, works)) return std::nullopt;
  std::string state;
  for (const pid_t thread : threads) {
    if (waiting.contains(thread) || is_of_a_library(thread)) continue;
    if ((SystemCall(thread).*is_in_wait)()) {
      state += context_switches(thread);
      continue;
    }
    // One that has ended since the listing does not count, unless it has started another.
    const std::set<pid_t> now = all_threads();
    if (now.contains(thread) || !std::ranges::includes(threads, now)) return std::nullopt;
  }
  return state;
}

}  // namespace

std::optional<std::string> parked_threads(const std::set<pid_t>& waiting) {
  return threads_in(&SystemCall::waits_for_another_thread, waiting);
}

std::optional<std::string> stuck_threads(const std::set<pid_t>& waiting) {
  return threads_in(&SystemCall::waits_for_the_program, waiting);
}

std::optional<bool> is_only_program_thread() {
  // The number in /proc, which may belong to an outer PID namespace.
  std::error_code no_proc;
  const auto self = std::filesystem::read_symlink("/proc/thread-self", no_proc);
  if (no_proc) return std::nullopt;
  return std::ranges::all_of(all_threads(), [&](pid_t thread) {
    return std::to_string(thread) == self.filename() || is_watcher(thread) || is_ending(thread) ||
           (thread != getpid() && (is_of_thread_sanitizer(thread) || was_started_by_mpi(thread)));
  });
}

bool is_called_by_mpi() {
  std::array<void*, 64> callers{};
  backtrace(callers.data(), callers.size());
  return std::ranges::any_of(callers, is_in_mpi);
}

bool all_program_threads_have_ended() {
  if (!main_thread_has_ended()) return false;
  const std::set<pid_t> threads = all_threads();
  // A thread that ends during the first look may have started one that only the second shows.
  return !threads.empty() && std::ranges::all_of(threads, is_of_a_library) &&
         threads == all_threads();
}

}  // namespace landfall
