#include "launcher/spawn.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/cpu_set.hpp"
#include "bootstrap/launcher_link.hpp"
#include "launcher/descriptors.hpp"
#include "settings/interface_choice.hpp"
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

bool is_at(const Fd& file, const std::string& path) {
  struct stat held {};
  struct stat named {};
  return ::fstat(file.get(), &held) == 0 && ::stat(path.c_str(), &named) == 0 &&
         held.st_dev == named.st_dev && held.st_ino == named.st_ino;
}

}  // namespace

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

Spawner::Spawner(const Launch& launch, const Settings& settings)
    : program_(find_program(launch.command.at(0))),
      first_build_(::open(program_.c_str(), O_PATH | O_CLOEXEC)),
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
  Pipe failures(O_NONBLOCK);
  const pid_t keeper = ::getpid();
  std::vector<std::string> words = launch.command;
  const std::vector<char*> arguments = pointers_to(words);
  std::vector<pid_t> pids;
  for (int rank = launch.first_rank(); rank < launch.end_rank(); ++rank) {
    std::vector<std::string> variables = environment_of(launch, rank, inheritance);
    const std::vector<char*> environment = pointers_to(variables);
    const pid_t child = ::fork();
    if (child != 0) {
      pids.push_back(checked(child, fmt::format("start rank {}", rank)));
      continue;
    }
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() == keeper) become_rank(rank, inheritance, arguments.data(), environment.data());
    const int reason = errno;
    ::_exit(::write(failures.in.get(), &reason, sizeof reason) < 0 ? 126 : 127);
  }
  return {std::move(pids), std::move(failures.out)};
}

std::vector<std::string> Spawner::environment_of(const Launch& launch, int rank,
                                                 const Inheritance& inheritance) const {
  Variables own = {{kSizeVariable, std::to_string(launch.layout.ranks())},
                   {kRankVariable, std::to_string(rank)},
                   {"LANDFALL_NODE", std::to_string(launch.layout.node_of(rank))},
                   {kLinkVariable, describe_link(inheritance.socket, inheritance.board)},
                   {"LANDFALL_ENGINE_CPUS", format_ranges(engine_cpus_)}};
  if (!inheritance.route.empty()) own[kRouteVariable] = inheritance.route;
  if (inheritance.restarts) own[kRestartsVariable] = std::to_string(*inheritance.restarts);
  if (inheritance.retry != 0) own[kRetryVariable] = std::to_string(inheritance.retry);
  own.merge(inheritance.pmi->variables_of(rank));
  std::vector<std::string> entries;
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view name = entry.substr(0, entry.find('='));
    if (!own.contains(name) && name != kRestartsVariable && !is_pmi_variable(name))
      entries.emplace_back(entry);
  }
  for (const auto& [name, value] : own) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

void Spawner::become_rank(int rank, const Inheritance& inheritance, char* const* arguments,
                          char* const* environment) const {
  ::setpgid(0, launcher_group_);  // The keeper has left it if this is a restart.
  ::dup2(inheritance.input, STDIN_FILENO);
  if (rank != 0) ::dup2(Fd(::open("/dev/null", O_RDONLY)).get(), STDIN_FILENO);
  ::fcntl(inheritance.socket, F_SETFD, 0);
  ::fcntl(inheritance.board, F_SETFD, 0);
  ::setrlimit(RLIMIT_NOFILE, &user_descriptor_limit_);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  // That fails for a script, whose interpreter needs the name.
  if (inheritance.keeps_build && !is_at(first_build_, program_))
    ::fexecve(first_build_.get(), arguments, environment);
  ::execvpe(program_.c_str(), arguments, environment);
}

}  // namespace landfall
