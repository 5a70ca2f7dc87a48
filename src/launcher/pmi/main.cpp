// landfall-pmi: tells the MPI libraries in one launcher's ranks of their job. PmiService starts it.

#include <sys/prctl.h>

#include <climits>
#include <csignal>

#include "base/log.hpp"
#include "base/waiting.hpp"
#include "launcher/pmi/mpi_files.hpp"
#include "launcher/pmi/own_user.hpp"
#include "launcher/pmi/pmi1_server.hpp"
#include "launcher/pmi/pmix_server.hpp"
#include "launcher/pmi/requests.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

int number_in(std::string_view text) { return static_cast<int>(parse_count(text, 0, INT_MAX)); }

/// An error on any thread, PMIx's too, ends the process. The launcher then fails the job.
[[noreturn]] void give_up() {
  try {
    if (const auto error = std::current_exception()) std::rethrow_exception(error);
  } catch (const std::exception& error) {
    log_line("cannot serve MPI: {}", error.what());
  }
  ::_exit(1);
}

/// Any user's call starts this program, and its end fails the job. So a folder that cannot be made
/// ends it only once a rank calls.
Fd create_folder_for_ranks(const std::string& folder, int pmix_listener, int pmi1_listener) try {
  return create_mpi_folder(folder);
} catch (const Error&) {
  while (accept_own_user(pmix_listener, nullptr, nullptr, 0) < 0 &&
         accept_own_user(pmi1_listener, nullptr, nullptr, 0) < 0) {
    wait_any_readable({pmix_listener, pmi1_listener}, kNever);
  }
  throw;
}

[[noreturn]] void serve(const std::vector<std::string>& arguments) {
  const auto folder = environment_value(kMpiFolderVariable);
  if (arguments.size() != 6 || !folder)
    throw Error(Code::invalid_argument, "landfall-pmi is started by `landfall run`, not by hand");
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const LauncherLink link = open_link(arguments[0]);
  int pmix_listener = number_in(arguments[1]);
  const int pmi1_listener = number_in(arguments[2]);
  std::vector<int> node_sizes;
  for (const std::string_view size : split(arguments[4], ','))
    node_sizes.push_back(number_in(size));
  const ServedJob job(link, arguments[3], node_sizes, number_in(arguments[5]));
  [[maybe_unused]] const Fd folder_in_use =
      create_folder_for_ranks(*folder, pmix_listener, pmi1_listener);
  Pmi1Server pmi1(job, pmi1_listener, *folder);

  for (;;) {
    std::vector<pollfd> sockets = pmi1.sockets();
    sockets.insert(sockets.begin(), {{link.socket, 0, 0}, {pmix_listener, POLLIN, 0}});
    ::poll(sockets.data(), sockets.size(), -1);
    for (const pollfd& socket : sockets) {
      if (socket.revents == 0) continue;
      if (socket.fd == link.socket) ::_exit(1);  // The launcher was killed before the prctl().
      if (socket.fd == pmix_listener) {
        start_pmix_server(job, std::exchange(pmix_listener, -1), *folder);
      } else {
        pmi1.serve(socket.fd);
      }
    }
  }
}

}  // namespace
}  // namespace landfall

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): give_up() takes them.
  std::set_terminate(landfall::give_up);
  landfall::serve({argv + 1, argv + argc});
}
