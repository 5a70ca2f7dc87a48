#include "launcher/spawn.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "base/cpu_set.hpp"
#include "base/fd.hpp"
#include "bootstrap/launcher_link.hpp"
#include "settings/interface.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Why `path` cannot be executed, or nothing.
std::string obstacle_to_running(const std::string& path) {
  if (::access(path.c_str(), X_OK) != 0) return std::generic_category().message(errno);
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored) ? "it is a directory" : "";
}

std::string find_program(const std::string& name) {
  std::string obstacle = "no such program on PATH";
  if (name.find('/') != std::string::npos) {
    obstacle = obstacle_to_running(name);
    if (obstacle.empty()) return name;
  } else {
    const std::string search_path = environment_value("PATH").value_or("/usr/bin:/bin");
    for (const std::string_view directory : split(search_path, ':')) {
      std::string path = fmt::format("{}/{}", directory.empty() ? "." : directory, name);
      if (obstacle_to_running(path).empty()) return path;
    }
    if (obstacle_to_running(name).empty()) obstacle += fmt::format("; did you mean ./{}?", name);
  }
  throw Error(Code::invalid_argument, fmt::format("cannot run '{}': {}", name, obstacle));
}

void set_variable(const char* variable, const std::string& value) {
  if (::setenv(variable, value.c_str(), 1) < 0) std::abort();
}

void close_standard_input() {
  const Fd nothing(::open("/dev/null", O_RDONLY));
  ::dup2(nothing.get(), STDIN_FILENO);
}

}  // namespace

Spawner::Spawner(const Launch& launch, const Settings& settings)
    : program_(find_program(launch.command.at(0))),
      engine_cpus_(settings.engine_cpus.empty() ? CpuSet::of_this_thread().list()
                                                : settings.engine_cpus),
      launcher_group_(::getpgrp()) {
  ::getrlimit(RLIMIT_NOFILE, &user_descriptor_limit_);
}

std::optional<Error> Spawned::failure(const Launch& launch) const {
  int reason = 0;
  if (::read(failures.get(), &reason, sizeof reason) <= 0) return std::nullopt;
  const std::array of_the_program = {ENOENT, EACCES, ENOTDIR, ELOOP, ELIBBAD, EISDIR};
  return Error(
      std::ranges::count(of_the_program, reason) != 0 ? Code::invalid_argument : Code::startup,
      fmt::format("cannot run '{}': {}", launch.command.front(),
                  std::generic_category().message(reason)));
}

Spawned Spawner::start_ranks(const Launch& launch, const Inheritance& inheritance) const {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "open a pipe");
  Fd failures(ends[0]);
  const Fd failures_in(ends[1]);
  const pid_t keeper = ::getpid();
  std::vector<pid_t> pids;
  for (int rank = launch.first_rank(); rank < launch.end_rank(); ++rank) {
    pids.push_back(checked(::fork(), fmt::format("start rank {}", rank)));
    if (pids.back() != 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() == keeper) become_rank(launch, rank, inheritance);
    const int reason = errno;
    ::_exit(::write(failures_in.get(), &reason, sizeof reason) < 0 ? 126 : 127);
  }
  return {std::move(pids), std::move(failures)};
}

void Spawner::become_rank(const Launch& launch, int rank, const Inheritance& inheritance) const {
  // Only the child changes its environment: the keeper has a thread that reads it to look up names.
  set_variable(kSizeVariable, std::to_string(launch.layout.ranks()));
  set_variable(kRankVariable, std::to_string(rank));
  set_variable("LANDFALL_NODE", std::to_string(launch.layout.node_of(rank)));
  set_variable(kLinkVariable, describe_link(inheritance.socket, inheritance.board));
  set_variable("LANDFALL_ENGINE_CPUS", format_ranges(engine_cpus_));
  if (!inheritance.route.empty()) set_variable(kRouteVariable, inheritance.route);
  ::unsetenv(kRestartsVariable);
  if (inheritance.restarts) set_variable(kRestartsVariable, std::to_string(*inheritance.restarts));
  ::setpgid(0, launcher_group_);  // The keeper has left it if this is a restart.
  ::dup2(inheritance.input, STDIN_FILENO);
  if (rank != 0) close_standard_input();
  ::fcntl(inheritance.socket, F_SETFD, 0);
  ::fcntl(inheritance.board, F_SETFD, 0);
  ::setrlimit(RLIMIT_NOFILE, &user_descriptor_limit_);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);

  std::vector<std::string> words = launch.command;
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execvp(program_.c_str(), arguments.data());
}

}  // namespace landfall
