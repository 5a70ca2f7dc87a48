#include "launcher/pmi/service.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <spawn.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/cpu_set.hpp"
#include "base/hash.hpp"
#include "base/scope_exit.hpp"
#include "base/waiting.hpp"
#include "launcher/pmi/requests.hpp"
#include "launcher/process_table.hpp"
#include "launcher/spawn.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

std::string find_part(const char* name) {
  return std::filesystem::read_symlink("/proc/self/exe")
      .replace_filename(fmt::format(LANDFALL_BIN_TO_LIB "/landfall/{}", name))
      .lexically_normal();
}

/// The user's libraries come first. The loader has no way to quote its separators.
std::string list_preloads() {
  const std::string own = find_part("finalize-report.so");
  std::string users = environment_value("LD_PRELOAD").value_or("");
  if (own.find_first_of(" :$") != std::string::npos || users.ends_with(own)) return users;
  return users.empty() ? own : users + ":" + own;
}

}  // namespace

bool is_pmi_variable(std::string_view name) {
  constexpr auto kPrefixes = std::to_array<std::string_view>(
      {"PMI_", "PMIX_", "MPI_LOCALNRANKS", "MPI_LOCALRANKID", "OMPI_COMM_WORLD_", "OMPI_WORLD_",
       "OMPI_UNIVERSE_SIZE", "OMPI_APP_CTX_NUM_PROCS", "OMPI_NUM_APP_CTX", "OMPI_FIRST_RANKS",
       "OMPI_FILE_LOCATION", "OMPI_COMMAND", "OMPI_ARGV", "OMPI_MCA_num_procs", "OMPI_MCA_ess",
       "OMPI_MCA_orte_", "OMPI_MCA_pmix", "PRTE_LAUNCHED"});
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

PmiService::Listener::Listener()
    : socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                     "open a socket")) {
  // Programs without MPI must start even where the loopback interface is down.
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t length = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  checked(::bind(socket.get(), generic, length), "bind a local TCP port for MPI's start-up");
  checked(::listen(socket.get(), kMaxRanks), "listen on a local TCP port for MPI's start-up");
  ::getsockname(socket.get(), generic, &length);
  port = ntohs(address.sin_port);
}

PmiService::PmiService(const Launch& launch, const std::string& tag, LauncherLink link,
                       const MpiFiles& files, const SocketSet& sockets)
    : launch_(launch),
      link_(link),
      files_(files),
      sockets_(sockets),
      folder_(files.draw_folder()),
      job_name_(fmt::format("{}{:x}", kPmiJobPrefix, hash_text(tag))) {
  for (const Listener* listener : {&pmix_, &pmi1_}) sockets_.add(listener->socket.get());
}

PmiService::~PmiService() {
  // The keeper is giving up. Ranks that still ran could make the folder again.
  if (server_ != 0) end_descendants();
  files_.remove();
}

Variables PmiService::variables_of(int rank) const {
  const std::string uri = fmt::format("{}.0;tcp4://127.0.0.1:{}", kPmixServerName, pmix_.port);
  const bool is_crowded = launch_.own_ranks() > CpuSet::of_this_thread().count();
  return {
      // MPICH and its kin.
      {"PMI_PORT", fmt::format("127.0.0.1:{}", pmi1_.port)},
      {"PMI_ID", std::to_string(rank)},
      {"MPIR_CVAR_PMI_VERSION", "1"},  // MPICH 5 refuses to choose between PMI and PMIx.
      {"LD_PRELOAD", list_preloads()},
      // A program's own __asan_default_options hides that of the library above.
      {"ASAN_OPTIONS",
       "verify_asan_link_order=0:" + environment_value("ASAN_OPTIONS").value_or("")},
      // What PMIx_server_setup_fork would give, if the server ran yet.
      {"PMIX_NAMESPACE", job_name_},
      {"PMIX_RANK", std::to_string(rank)},
      {"PMIX_SERVER_URI3", uri},
      {"PMIX_SERVER_URI4", uri},
      {"PMIX_SERVER_URI41", uri},
      {"PMIX_SECURITY_MODE", "native"},
      {"PMIX_GDS_MODULE", "hash"},
      {"PMIX_BFROP_BUFFER_TYPE", "PMIX_BFROP_BUFFER_NON_DESC"},
      // Otherwise Open MPI 4 runs each rank alone under a launcher that it does not know.
      {"OMPI_MCA_schizo", "ompi"},
      {"OMPI_MCA_ess", "pmi"},
      // Otherwise it binds the ranks of every launcher on a machine to the same cores.
      {"OMPI_MCA_orte_externally_bound", "1"},
      {"OMPI_MCA_mpi_oversubscribe", is_crowded ? "1" : "0"},
      // A rank that is killed leaves these files behind.
      {"OMPI_MCA_btl_vader_backing_directory", folder_},
      {"OMPI_MCA_osc_sm_backing_directory", folder_},
      {"OMPI_MCA_osc_rdma_backing_directory", folder_},
      {"OMPI_MCA_osc_ucx_backing_directory", folder_},
  };
}

void PmiService::advance() {
  if (!pmix_.socket || !wait_any_readable({pmix_.socket.get(), pmi1_.socket.get()}, clock_now()))
    return;
  const ScopeExit hands_over([this] { stop_listening(); });
  start_server();
}

void PmiService::start_server() {
  // To MPI, all ranks of a launcher are one node.
  const auto sizes = launch_.seat ? launch_.layout.node_sizes() : std::vector{launch_.own_ranks()};
  std::vector<std::string> words = {find_part("landfall-pmi"),
                                    describe_link(link_.socket, link_.board),
                                    std::to_string(pmix_.socket.get()),
                                    std::to_string(pmi1_.socket.get()),
                                    job_name_,
                                    fmt::to_string(fmt::join(sizes, ",")),
                                    std::to_string(launch_.own_node())};
  // Other users can read arguments, and could take the folder's name first.
  std::vector<std::string> variables = {fmt::format("{}={}", kMpiFolderVariable, folder_)};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!is_pmi_variable(*entry)) variables.emplace_back(*entry);
  }
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  for (const int fd : {link_.socket, link_.board, pmix_.socket.get(), pmi1_.socket.get()})
    ::posix_spawn_file_actions_adddup2(&actions, fd, fd);
  // A batch system may signal every process of the job.
  sigset_t all{};
  ::sigfillset(&all);
  posix_spawnattr_t attributes{};
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &all);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const int error = ::posix_spawn(&server_, words[0].c_str(), &actions, &attributes,
                                  pointers_to(words).data(), pointers_to(variables).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  errno = error;
  checked(-error, "start " + words[0]);
}

void PmiService::stop_listening() {
  for (Listener* listener : {&pmix_, &pmi1_}) {
    if (listener->socket) sockets_.remove(listener->socket.get());
    listener->socket = Fd();
  }
}

bool PmiService::loses_server(pid_t pid) {
  return pid == server_ && std::exchange(server_, 0) != 0;
}

void PmiService::stop() {
  stop_listening();
  if (server_ != 0) ::kill(std::exchange(server_, 0), SIGKILL);
}

}  // namespace landfall
