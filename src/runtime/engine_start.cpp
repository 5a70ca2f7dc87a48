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

#include "base/engine_exit.hpp"
#include "base/version.hpp"
#include "settings/interface.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

constexpr Duration kJoinLimit = std::chrono::seconds(20);

/// A link within the machine passes a train whole, and seven datagrams of this size fill one.
constexpr int kVirtualMtu = 9372;
/// No card or tunnel carries the largest IP packet.
constexpr int kLargestMtu = 65535;

std::filesystem::path find_helpers() {
  Dl_info library{};
  dladdr(reinterpret_cast<const void*>(&find_helpers), &library);
  std::error_code ignored;  // Starting it will fail with a better message.
  return std::filesystem::canonical(library.dli_fname, ignored).parent_path() / "landfall";
}

/// Found on loading, since the library's own path may be relative to a folder that the program
/// leaves.
const std::filesystem::path kHelperFolder = find_helpers();

}  // namespace

void start_helper(std::string_view name, std::vector<std::string> words,
                  const std::vector<int>& fds) {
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

  std::string path = kHelperFolder / name;
  std::string version = std::string(own_version());
  std::vector<char*> arguments = {path.data(), version.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t child = 0;
  const int error = posix_spawn(&child, path.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  checked(-error, "start " + path);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));  // It forks, and the parent exits at once.
  if (WIFEXITED(status) && WEXITSTATUS(status) == kEngineOfOtherVersion) {
    throw Error(
        Code::startup,
        fmt::format("{} is of another version than this library, which has {}", path, version));
  }
}

namespace {

/// A verdict's floods come in bursts that no credit limits, and only after a fault take any memory.
constexpr std::uint64_t kLeastControlBuffer = 4 << 20;

/// Binds the job's port number `index` of this machine, or any free one.
BoundSocket bind_socket(const Settings& settings, std::uint32_t host, int index,
                        std::uint64_t least_buffer = 0) {
  const int port = settings.port == 0 ? 0 : settings.port + index;
  if (port > 65535)
    throw Error(Code::startup, "the job's ports would pass 65535: lower LANDFALL_PORT");
  Fd fd(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "create a UDP socket"));
  const int buffer = static_cast<int>(
      std::clamp<std::uint64_t>(settings.socket_buffer_bytes, least_buffer, 1 << 29));
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    checked(setsockopt(fd.get(), SOL_SOCKET, option, &buffer, sizeof buffer),
            "size a socket's buffer");
  }
  sockaddr_in address{AF_INET, htons(port), {host}, {}};
  socklen_t size = sizeof address;
  const int bound = bind(fd.get(), reinterpret_cast<sockaddr*>(&address), size);
  if (bound < 0 && port == 0 && errno == EADDRINUSE) {
    throw Error(
        Code::startup,
        fmt::format("cannot bind a UDP socket: {}, or give --port (LANDFALL_PORT)", kNoFreePort));
  }
  checked(bound, fmt::format("bind UDP port {}", port));
  checked(getsockname(fd.get(), reinterpret_cast<sockaddr*>(&address), &size),
          "read a socket's port");
  return {std::move(fd), address.sin_port};
}

/// The kernel charges whole allocations, which only a train on loopback fills well.
std::uint64_t capacity_of(const Fd& socket, bool has_loopback_trains) {
  int granted = 0;
  socklen_t size = sizeof granted;
  checked(getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &granted, &size),
          "read the socket's buffer size");
  return has_loopback_trains ? granted / 4 * 3 : granted / 2;
}

long core_cache_bytes() { return std::max(sysconf(_SC_LEVEL2_CACHE_SIZE), 1L << 20); }

/// Writing past the cache saves reading each line first, but then the program must fetch it. That
/// pays once a core's receive areas are several times its own cache. A virtual machine's share of
/// the last level is unknown. See journal/streaming-stores.md.
std::uint64_t streaming_bytes(int crowding) { return 8 * core_cache_bytes() / crowding; }

/// Ranks that share a core fill their staging in turn, and push each other's out of its cache
/// before a lane has sent it. See journal/full-pipeline.md.
std::uint64_t staging_bytes(int cores, int ranks) {
  return ranks <= cores ? kStagingBuffers * kStagingBytes : cores * core_cache_bytes() / ranks;
}

Duration silence_of(const std::vector<Announcement>& nodes) {
  return std::ranges::max(nodes, {}, &Announcement::silence).silence;
}

}  // namespace

Duration join_limit(const Settings& settings, const std::vector<Announcement>& nodes) {
  // Always longer than the silence limit: the lease knows start-up by the difference.
  return std::max(silence_of(nodes) + std::chrono::seconds(1),
                  std::min(kJoinLimit, settings.startup_timeout));
}

BoundSocket bind_rank_socket(const Settings& settings, const Topology& topology,
                             std::uint32_t address) {
  return bind_socket(settings, address,
                     topology.machine_nodes * (topology.lanes + 1) + topology.machine_rank);
}

EngineStart::EngineStart(const Settings& settings, const Topology& topology)
    : settings_(settings), topology_(topology) {
  const Interface interface = choose_interface(settings.interface, topology.spans_hosts);
  if (settings.mtu > interface.mtu || interface.mtu < kSmallestMtu) {
    throw Error(Code::startup,
                fmt::format("interface {} has an MTU of {}, too small for datagrams of {}",
                            interface.name, interface.mtu, std::max(settings.mtu, kSmallestMtu)));
  }
  card_cpus_ = CpuSet(cpus_near(interface));
  const bool is_virtual = is_loopback(interface.address) || interface.mtu >= kLargestMtu;
  const int best_mtu = is_virtual && settings.offload ? kVirtualMtu : kLargestMtu;
  announcement_.mtu = settings.mtu != 0 ? settings.mtu : std::min(interface.mtu, best_mtu);
  announcement_.address.ip = interface.address;
  announcement_.radix = settings.radix;
  announcement_.driver = settings.driver;
  announcement_.silence = settings.silence;
  randombytes_buf(&announcement_.key, sizeof announcement_.key);
  randombytes_buf(&announcement_.job_id, sizeof announcement_.job_id);
  randombytes_buf(&announcement_.listener, sizeof announcement_.listener);
  listener_ = listen_locally(announcement_.listener);

  for (int i = 0; i <= topology.lanes; ++i) {
    BoundSocket bound =
        bind_socket(settings, interface.address, topology.machine_index * (topology.lanes + 1) + i,
                    i == 0 ? kLeastControlBuffer : 0);
    announcement_.address.ports[i == 0 ? kControl : i - 1] = bound.port;
    sockets_.push_back(std::move(bound.socket));
  }
  announcement_.socket_bytes =
      capacity_of(sockets_.back(), is_loopback(interface.address) && settings.offload);
}

void EngineStart::spawn(int node, const std::vector<Announcement>& nodes,
                        std::span<const std::uint16_t> rank_ports) {
  const Fd segment = Segment::create(topology_.local_ranks);
  const Segment mapped(segment);
  configure(mapped.config(), node, nodes);
  std::ranges::copy(rank_ports, mapped.config().rank_ports.begin());
  std::vector<int> fds = {segment.get(), listener_.get()};
  for (const Fd& each : sockets_) fds.push_back(each.get());
  start_helper("landfall-engine", {}, fds);
}

void EngineStart::configure(EngineConfig& config, int node,
                            const std::vector<Announcement>& nodes) const {
  JobMap& job = config.job;
  job.key = nodes[0].key;
  job.ranks = static_cast<int>(topology_.places.size());
  job.nodes = static_cast<int>(nodes.size());
  job.lanes = topology_.lanes;
  job.rails = 1;
  job.radix = nodes[0].radix;
  job.driver = nodes[0].driver;
  job.mtu = std::ranges::min(nodes, {}, &Announcement::mtu).mtu;
  job.heap_bytes = topology_.heap_bytes;
  job.socket_bytes = std::ranges::min(nodes, {}, &Announcement::socket_bytes).socket_bytes;
  job.crowding = topology_.crowding;
  job.silence = silence_of(nodes);
  job.join_limit = join_limit(settings_, nodes);
  std::ranges::copy(topology_.places, job.places.begin());
  std::ranges::transform(nodes, config.addresses.begin(), &Announcement::address);
  const std::vector<Candidate> interfaces = list_interfaces();
  for (int peer = 0; peer < job.nodes; ++peer) {
    config.cards[peer] = card_towards(interfaces, announcement_.address.ip, nodes[peer].address.ip);
    config.ends[peer][0] = {IpAddress(in_addr{nodes[peer].address.ip}), config.cards[peer]};
  }

  config.node = node;
  config.name = announcement_.listener;
  config.local_ranks = topology_.local_ranks;
  config.starter = getpid();
  config.network = settings_.network;
  config.seed = settings_.seed;
  config.offload = settings_.offload;
  config.cpus = topology_.cpus;
  config.card_cpus = card_cpus_;
  config.ranks_are_bound = topology_.ranks_are_bound;
  config.cpu_quota = topology_.cpu_quota;
  config.machine_ranks = topology_.machine_ranks;
  config.streaming_bytes = streaming_bytes(job.crowding);
  config.staging_bytes = staging_bytes(config.cpus.count(), topology_.machine_ranks);
  config.machine_nodes = topology_.machine_nodes;
  config.machine_index = topology_.machine_index;
}

}  // namespace landfall
