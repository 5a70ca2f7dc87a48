#pragma once

#include <sys/resource.h>
#include <sys/types.h>
#include <unistd.h>

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "landfall/error.hpp"
#include "launcher/launch.hpp"
#include "launcher/pmi/service.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// As exec() takes them.
std::vector<char*> pointers_to(std::vector<std::string>& words);

/// What the ranks inherit besides the launcher's environment.
struct Inheritance {
  int socket = -1;
  int board = -1;
  std::string route;            ///< The local address that reached the rendezvous, or nothing.
  std::optional<int> restarts;  ///< So far, if the job may have any.
  int input = STDIN_FILENO;     ///< For rank 0.
  const PmiService* pmi = nullptr;
  std::uint32_t retry = 0;
  bool keeps_build = false;  ///< The ranks run the file that had the command's name at the start.
};

struct Spawned {
  /// Once a rank has exited: why it never ran the program, if so. The code is invalid_argument if
  /// the program is at fault.
  std::optional<Error> failure(const Launch& launch) const;

  std::vector<pid_t> pids;  ///< By rank.
  Fd failures;              ///< A pipe, which carries an errno from each that failed.
};

/// Starts this machine's ranks.
class Spawner {
 public:
  /// Throws Error(Code::invalid_argument) if the program cannot be run.
  Spawner(const Launch& launch, const Settings& settings);

  /// Does not wait for the program to be opened, which a file server may take long for.
  Spawned start_ranks(const Launch& launch, const Inheritance& inheritance) const;
  /// The process group in which ranks start.
  pid_t group() const { return launcher_group_; }
  const MpiFiles& mpi_files() const { return mpi_files_; }

 private:
  std::vector<std::string> environment_of(const Launch& launch, int rank,
                                          const Inheritance& inheritance) const;
  /// Runs in the child, and returns only on failure. It must not allocate: another of the keeper's
  /// threads may have held the allocator's lock at the fork.
  void become_rank(int rank, const Inheritance& inheritance, char* const* arguments,
                   char* const* environment) const;

  std::string program_;
  Fd first_build_;  ///< The file that had that name at the start. A linker makes a new one.
  std::vector<int> engine_cpus_;
  rlimit user_descriptor_limit_{};
  pid_t launcher_group_;
  MpiFiles mpi_files_;
};

}  // namespace landfall
