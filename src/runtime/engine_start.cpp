#include "runtime/engine_start.hpp"

#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "settings/interface.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

constexpr Duration kJoinLimit = std::chrono::seconds(20);

/// Loopback passes a train whole, and seven datagrams of this size fill one.
constexpr int kLoopbackMtu = 9372;

std::string find_engine() {
  Dl_info library{};
  dladdr(reinterpret_cast<const void*>(&find_engine), &library);
  std::error_code ignored;  // Starting it will fail with a better message.
  return std::filesystem::canonical(library.dli_fname, ignored).parent_path() /
         "landfall/landfall-engine";
}

/// Found on loading, since the library's own path may be relative to a folder that the program
/// leaves.
const std::string kEnginePath = find_engine();

/// Gives the engine `fds` from kSegmentFd on, stderr, and no other descriptor.
void start_process(const std::vector<int>& fds) {
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  const int end = kSegmentFd + static_cast<int>(fds.size());
  std::vector<Fd> out_of_the_way;
  for (const int fd : fds) {
    out_of_the_way.emplace_back(checked(fcntl(fd, F_DUPFD_CLOEXEC, end), "copy a descriptor"));
    posix_spawn_file_actions_adddup2(&actions, out_of_the_way.back().get(),
                                     kSegmentFd + static_cast<int>(out_of_the_way.size()) - 1);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, end);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);

  std::string path = kEnginePath;
  std::string version = LANDFALL_VERSION;
  const std::array<char*, 3> arguments = {path.data(), version.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, path.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  checked(-error, "start " + path);
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));  // It forks, and the parent exits at once.
}

}  // namespace

EngineStart::EngineStart(const Settings& settings, const Topology& topology)
    : settings_(settings), topology_(topology) {
  const Interface interface = choose_interface(settings.interface, topology.spans_hosts);
  if (settings.mtu > interface.mtu || interface.mtu < kSmallestMtu) {
    throw Error(Code::startup,
                fmt::format("interface {} has an MTU of {}, too small for datagrams of {}",
                            interface.name, interface.mtu, std::max(settings.mtu, kSmallestMtu)));
  }
  const int best_mtu = is_loopback(interface.address) && settings.offload ? kLoopbackMtu : 65535;
  announcement_.mtu = settings.mtu != 0 ? settings.mtu : std::min(interface.mtu, best_mtu);
  announcement_.endpoint.address = interface.address;
  announcement_.radix = settings.radix;
  announcement_.silence = settings.silence;
  randombytes_buf(&announcement_.key, sizeof announcement_.key);
  randombytes_buf(&announcement_.listener, sizeof announcement_.listener);
  listener_ = listen_locally(announcement_.listener);

  const int first_port = settings.port + topology.machine_index * (topology.lanes + 1);
  for (int i = 0; i <= topology.lanes; ++i) {
    announcement_.endpoint.ports[i == 0 ? kControl : i - 1] =
        bind_socket(settings.port == 0 ? 0 : first_port + i);
  }
}

std::uint16_t EngineStart::bind_socket(int port) {
  if (port > 65535)
    throw Error(Code::startup, "the engines' ports would pass 65535: lower LANDFALL_PORT");
  const int fd = checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "create a UDP socket");
  sockets_.emplace_back(fd);
  const int buffer =
      static_cast<int>(std::min<std::uint64_t>(settings_.socket_buffer_bytes, 1 << 29));
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    checked(setsockopt(fd, SOL_SOCKET, option, &buffer, sizeof buffer), "size a socket's buffer");
  }
  sockaddr_in address{AF_INET, htons(port), {announcement_.endpoint.address}, {}};
  socklen_t size = sizeof address;
  checked(bind(fd, reinterpret_cast<sockaddr*>(&address), size),
          fmt::format("bind UDP port {}", port));
  checked(getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size), "read a socket's port");
  return address.sin_port;
}

void EngineStart::spawn(int node, const std::vector<Announcement>& nodes) {
  const Fd segment = Segment::create(topology_.local_ranks);
  configure(Segment(segment).config(), node, nodes);
  std::vector<int> fds = {segment.get(), listener_.get()};
  for (const Fd& each : sockets_) fds.push_back(each.get());
  start_process(fds);
}

void EngineStart::configure(EngineConfig& config, int node,
                            const std::vector<Announcement>& nodes) const {
  JobMap& job = config.job;
  job.key = nodes[0].key;
  job.ranks = static_cast<int>(topology_.places.size());
  job.nodes = static_cast<int>(nodes.size());
  job.lanes = topology_.lanes;
  job.radix = nodes[0].radix;
  job.mtu = std::ranges::min(nodes, {}, &Announcement::mtu).mtu;
  job.heap_bytes = topology_.heap_bytes;
  job.silence = std::ranges::max(nodes, {}, &Announcement::silence).silence;
  job.join_limit = std::max(job.silence, std::min(kJoinLimit, settings_.startup_timeout));
  std::ranges::copy(topology_.places, job.places.begin());
  std::ranges::transform(nodes, config.endpoints.begin(), &Announcement::endpoint);

  config.node = node;
  config.local_ranks = topology_.local_ranks;
  config.network = settings_.network;
  config.seed = settings_.seed;
  config.offload = settings_.offload;
  config.loopback = is_loopback(announcement_.endpoint.address);
  config.cpus = topology_.engine_cpus;
  const int cores = CPU_COUNT(&config.cpus);
  config.engine_spins = cores > 2 && topology_.machine_nodes * topology_.lanes <= 2 * cores;
  config.ranks_spin = config.engine_spins && topology_.machine_ranks <= cores;
  config.machine_nodes = topology_.machine_nodes;
  config.machine_index = topology_.machine_index;
}

}  // namespace landfall
