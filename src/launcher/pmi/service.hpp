#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <string>

#include "bootstrap/launcher_link.hpp"
#include "launcher/descriptors.hpp"
#include "launcher/launch.hpp"
#include "launcher/pmi/mpi_files.hpp"

namespace landfall {

using Variables = std::map<std::string_view, std::string>;

/// Whether `name` is one of the variables by which srun, mpirun or mpiexec tell MPI its job.
bool is_pmi_variable(std::string_view name);

/// The process manager interface of one attempt, through which MPI_Init finds the job. It only
/// listens until a rank calls, and then starts landfall-pmi, so other programs pay nothing for it.
class PmiService {
 public:
  /// `tag` tells this attempt from all others. `sockets` becomes readable at the first call. Throws
  /// Error if it cannot listen.
  PmiService(const Launch& launch, const std::string& tag, LauncherLink link, const MpiFiles& files,
             const SocketSet& sockets);
  PmiService(const PmiService&) = delete;
  PmiService& operator=(const PmiService&) = delete;
  ~PmiService();

  Variables variables_of(int rank) const;
  std::array<int, 2> ports() const { return {pmix_.port, pmi1_.port}; }

  /// Starts landfall-pmi if a rank has called. Throws Error if that fails.
  void advance();
  /// Returns whether this child, which has been reaped, was a landfall-pmi that is still needed.
  bool loses_server(pid_t pid);
  /// The ranks are gone.
  void stop();

 private:
  struct Listener {
    Listener();

    Fd socket;
    int port = 0;
  };

  void start_server();
  void stop_listening();

  const Launch& launch_;
  LauncherLink link_;
  const MpiFiles& files_;
  const SocketSet& sockets_;
  std::string folder_;
  std::string job_name_;  ///< The same on all launchers.
  Listener pmix_;
  Listener pmi1_;
  pid_t server_ = 0;
};

}  // namespace landfall
