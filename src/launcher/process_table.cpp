#include "launcher/process_table.hpp"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/log.hpp"
#include "base/waiting.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

std::set<pid_t> abandoned;
std::map<pid_t, Fd> hidden;  // With their pidfds.

}  // namespace

std::set<std::string> list_open_files(pid_t pid, std::string_view kind, mode_t access) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code closed;
    const std::string name = std::filesystem::read_symlink(*entry, closed);
    struct stat link {};
    if (name.starts_with(kind) && ::lstat(entry->path().c_str(), &link) == 0 &&
        (link.st_mode & access) != 0)
      names.insert(name);
  }
  return names;
}

std::optional<Process> find_process(pid_t pid) {
  // "pid (name) state parent ...", where the name may hold any character.
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  char state = 0;
  pid_t parent = 0;
  if (!(std::istringstream(line.substr(line.rfind(')') + 1)) >> state >> parent))
    return std::nullopt;
  return Process{pid, state == 'T', line.substr(0, line.rfind(')')).substr(line.find('(') + 1),
                 parent};
}

bool is_stopped(pid_t pid) { return find_process(pid).value_or(Process{}).stopped; }

bool any_stopped(const std::vector<Process>& processes) {
  return std::ranges::any_of(processes, &Process::stopped);
}

bool is_unprepared_for(pid_t pid, int signal) {
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  const auto is_in_sigwait = [](const std::filesystem::path& thread) {
    long call = -1;
    return std::ifstream(thread / "syscall") >> call && call == SYS_rt_sigtimedwait;
  };
  const auto is_in_a_mask = [&] {
    std::map<std::string, std::uint64_t> masks;
    std::ifstream status(process / "status");
    for (std::string word; status >> word;) {
      if (word == "SigCgt:" || word == "SigBlk:") status >> std::hex >> masks[word];
    }
    const auto has = [&](const char* mask, int each) {
      return (masks[mask] >> (each - 1) & 1) != 0;
    };
    if (has("SigCgt:", signal)) return true;
    // A process that starts another, or a thread, blocks all signals for a moment.
    if (!has("SigBlk:", SIGSEGV)) return has("SigBlk:", signal);
    if (!list_open_files(pid, "anon_inode:[signalfd]", S_IRUSR).empty()) return true;
    std::error_code error;
    for (std::filesystem::directory_iterator thread(process / "task", error), end;
         !error && thread != end; thread.increment(error)) {
      if (is_in_sigwait(thread->path())) return true;
    }
    return false;
  };
  // That call unblocks its signals while it waits, and may end between two looks.
  return !is_in_a_mask() && !is_in_sigwait(process) && !is_in_a_mask();
}

bool is_filter(const Process& process) {
  const auto pipe_of = [](pid_t pid) -> ino_t {
    struct stat status {};
    const std::string link = fmt::format("/proc/{}/fd/0", pid);
    return ::stat(link.c_str(), &status) == 0 && S_ISFIFO(status.st_mode) ? status.st_ino : 0;
  };
  const ino_t own = pipe_of(process.pid);
  return own != 0 && own != pipe_of(process.parent);
}

bool reads_from(pid_t reader, pid_t writer) {
  const auto written = list_open_files(writer, "pipe:", S_IWUSR);
  return std::ranges::any_of(list_open_files(reader, "pipe:", S_IRUSR),
                             [&](const auto& pipe) { return written.contains(pipe); });
}

ProcessTable::ProcessTable() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    pid_t pid = 0;
    if (!(std::istringstream(entry.path().filename()) >> pid) || abandoned.contains(pid)) continue;
    const std::optional<Process> process = find_process(pid);
    if (!process) continue;
    by_pid_.emplace(pid, *process);
    by_parent_.emplace(process->parent, *process);
  }
  std::erase_if(hidden, [](const auto& each) { return wait_readable(each.second, Time()); });
  for (const auto& [pid, pidfd] : hidden) {
    const Process process{pid, false, "a hidden process", ::getpid()};
    if (!abandoned.contains(pid) && by_pid_.emplace(pid, process).second)
      by_parent_.emplace(process.parent, process);
  }
}

std::vector<Process> ProcessTable::children(pid_t parent) const {
  std::vector<Process> found;
  for (auto [child, end] = by_parent_.equal_range(parent); child != end; ++child) {
    found.push_back(child->second);
  }
  return found;
}

std::vector<Process> ProcessTable::family(pid_t root) const {
  std::vector<Process> found{by_pid_.contains(root) ? by_pid_.at(root) : Process{root}};
  for (std::size_t next = 0; next < found.size() && next < by_pid_.size(); ++next) {
    const auto more = children(found[next].pid);
    found.insert(found.end(), more.begin(), more.end());
  }
  return found;
}

bool ProcessTable::is_in_family(pid_t root, pid_t pid) const {
  return std::ranges::count(family(root), pid, &Process::pid) > 0;
}

std::uint64_t count_context_switches(pid_t pid) {
  std::uint64_t sum = 0;
  std::error_code error;
  // The process may end meanwhile.
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error)) {
    std::ifstream status(thread->path() / "status");
    for (std::string word; status >> word;) {
      if (std::uint64_t count = 0; word.ends_with("ctxt_switches:") && status >> count)
        sum += count;
    }
  }
  return sum;
}

void remember_if_hidden(pid_t pid) {
  if (find_process(pid)) return;
  if (Fd pidfd = pidfd_of(pid)) hidden[pid] = std::move(pidfd);
}

void abandon(pid_t pid) {
  abandoned.insert(pid);
  log_line(
      "process {} has not ended {} after SIGKILL, and is left behind; it may be waiting for "
      "a file server or a device",
      pid, format_duration(kKillPatience));
}

std::optional<ChildExit> reap_child() {
  siginfo_t ended{};
  if (::waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) < 0 || ended.si_pid == 0) {
    return std::nullopt;
  }
  ChildExit child{.pid = ended.si_pid};
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", child.pid)), child.name);
  ::waitpid(child.pid, &child.status, 0);
  abandoned.erase(child.pid);
  return child;
}

bool has_children() {
  siginfo_t unused{};
  if (::waitid(P_ALL, 0, &unused, WEXITED | WNOHANG | WNOWAIT) < 0) return false;
  return abandoned.empty() || !ProcessTable().children(::getpid()).empty();
}

void end_descendants(const std::vector<Process>& spared) {
  for (;;) {
    std::vector<pid_t> killed;
    for (const Process& child : ProcessTable().children(::getpid())) {
      if (std::ranges::count(spared, child.pid, &Process::pid) > 0) continue;
      // This fails for a child that changed its user, and waiting for that one might never end.
      if (::kill(child.pid, SIGKILL) == 0) killed.push_back(child.pid);
    }
    if (killed.empty()) return;
    const Time deadline = clock_now() + kKillPatience;
    for (const pid_t pid : killed) {
      while (::waitpid(pid, nullptr, WNOHANG) == 0) {
        if (clock_now() >= deadline) {
          abandon(pid);
          break;
        }
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    }
  }
}

}  // namespace landfall
