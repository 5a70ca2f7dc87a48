#include "runtime/engine_start.hpp"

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
#include "runtime/fabric_start.hpp"
#include "settings/interface_choice.hpp"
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

/// A port that is free on one rail may be taken on another.
constexpr int kMostPortTries = 100;

BoundRails bind_rails(const std::vector<Network>& rails, int node, int port) {
  for (int tries = 1;; ++tries) {
    BoundRails bound{{}, htons(port)};
    try {
      for (std::size_t rail = 0; rail < rails.size(); ++rail) {
        BoundSocket each = bind_udp(rails[rail].cards[node].ip, ntohs(bound.port));
        bound.sockets[rail] = std::move(each.socket);
        bound.port = each.port;
      }
      return bound;
    } catch (const Error&) {
      if (port != 0 || !bound.sockets[0] || tries == kMostPortTries) throw;
    }
  }
}

/// `index` is as for job_port().
BoundRails bind_socket(const Settings& settings, const std::vector<Network>& rails, int node,
                       int index, std::uint64_t least_buffer = 0) {
  BoundRails bound = bind_rails(rails, node, job_port(settings, index));
  const int buffer = static_cast<int>(
      std::clamp<std::uint64_t>(settings.socket_buffer_bytes, least_buffer, 1 << 29));
  for (const Fd& socket : std::span(bound.sockets).first(rails.size())) {
    for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
      checked(setsockopt(socket.get(), SOL_SOCKET, option, &buffer, sizeof buffer),
              "size a socket's buffer");
    }
  }
  return bound;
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

/// Until the links are measured. Otherwise a slow card would get half of the first step.
void presume_reported_speeds(const EngineConfig& config, NodeStatus& status) {
  for (int peer = 0; peer < config.job.nodes && config.job.rails > 1; ++peer) {
    std::vector<float> speeds(config.job.rails);
    for (int rail = 0; rail < config.job.rails; ++rail)
      speeds[rail] = static_cast<float>(
          std::min(config.ends[config.node][rail].megabits, config.ends[peer][rail].megabits));
    const auto [slowest, fastest] = std::ranges::minmax(speeds);
    for (int rail = 0; rail < config.job.rails && slowest > 0; ++rail)
      status.links[peer].rails[rail].set_share(speeds[rail] / fastest);
  }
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

BoundRails bind_rank_socket(const Settings& settings, const Topology& topology,
                            const std::vector<Network>& rails, int node) {
  return bind_socket(settings, rails, node, topology.rank_port());
}

EngineStart::EngineStart(const Settings& settings, const Topology& topology,
                         const std::vector<Network>& rails, int node)
    : settings_(settings), topology_(topology), rails_(rails), node_(node) {
  int mtu = kLargestMtu;
  for (const Network& rail : rails) {
    const Card& card = rail.cards[node];
    if (settings.mtu > card.mtu || card.mtu < kSmallestMtu) {
      throw Error(Code::startup,
                  fmt::format("interface {} has an MTU of {}, too small for datagrams of {}",
                              card.name.data(), card.mtu, std::max(settings.mtu, kSmallestMtu)));
    }
    mtu = std::min(mtu, card.mtu);
    card_cpus_ |= CpuSet(cpus_near(card.name.data()));
  }
  const IpAddress& ip = rails.front().cards[node].ip;
  const bool is_virtual = ip.is_loopback() || mtu == kLargestMtu;
  if (is_virtual && settings.offload) mtu = std::min(mtu, kVirtualMtu);
  announcement_.mtu = settings.mtu != 0 ? settings.mtu : mtu;
  gethostname(announcement_.host.data(), announcement_.host.size() - 1);
  announcement_.radix = settings.radix;
  announcement_.driver = settings.driver;
  announcement_.silence = settings.silence;
  randombytes_buf(&announcement_.key, sizeof announcement_.key);
  randombytes_buf(&announcement_.listener, sizeof announcement_.listener);
  listener_ = listen_locally(LocalName(announcement_.listener));

  for (int i = 0; i <= topology.lanes; ++i) {
    BoundRails bound = bind_socket(settings, rails, node, topology.first_engine_port() + i,
                                   i == 0 ? kLeastControlBuffer : 0);
    announcement_.address.ports[i == 0 ? kControl : i - 1] = bound.port;
    std::ranges::move(std::span(bound.sockets).first(rails.size()), std::back_inserter(sockets_));
  }
  announcement_.socket_bytes = capacity_of(sockets_.back(), ip.is_loopback() && settings.offload);
  announce_transport(settings, announcement_);
}

void EngineStart::spawn(const std::vector<Announcement>& nodes,
                        std::span<const std::uint16_t> rank_ports) {
  const int cards = settings_.uses_fabric ? topology_.lanes * static_cast<int>(nodes.size()) : 0;
  const Fd segment = Segment::create(topology_.local_ranks, cards);
  const Segment mapped(segment);
  configure(mapped.config(), nodes);
  presume_reported_speeds(mapped.config(), mapped.status());
  std::ranges::copy(rank_ports, mapped.config().rank_ports.begin());
  std::vector<int> fds = {segment.get(), listener_.get()};
  for (const Fd& each : sockets_) fds.push_back(each.get());
  start_helper("landfall-engine", {}, fds);
}

void EngineStart::configure_rails(EngineConfig& config) const {
  const std::vector<Interface> interfaces =
      topology_.spans_hosts ? list_interfaces() : std::vector<Interface>();
  const bool keeps_to_cards = rails_.size() > 1 || !settings_.interface.empty();
  config.job.rails = static_cast<int>(rails_.size());
  config.job.is_ipv6 = rails_[0].cards[node_].ip.is_v6();
  config.job.may_have_many_paths = !rails_[0].cards[node_].ip.is_loopback();
  for (std::size_t rail = 0; rail < rails_.size(); ++rail) {
    const std::vector<Card>& cards = rails_[rail].cards;
    for (std::size_t peer = 0; peer < cards.size(); ++peer) {
      const Card& card = cards[peer];
      config.ends[peer][rail] = {card.ip,
                                 card_towards(interfaces, cards[node_].ip, card.ip, keeps_to_cards),
                                 card.megabits, card.name};
    }
  }
}

void EngineStart::configure(EngineConfig& config, const std::vector<Announcement>& nodes) const {
  JobMap& job = config.job;
  job.key = nodes[0].key;
  job.ranks = static_cast<int>(topology_.places.size());
  job.nodes = static_cast<int>(nodes.size());
  job.lanes = topology_.lanes;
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
  std::ranges::transform(nodes, config.hosts.begin(), &Announcement::host);
  configure_rails(config);

  config.node = node_;
  config.name = announcement_.listener;
  config.local_ranks = topology_.local_ranks;
  config.starter = getpid();
  config.network = settings_.network;
  config.seed = settings_.seed;
  config.offload = settings_.offload;
  config.dscp = settings_.dscp;
  config.fabric = fabric_config_of(settings_);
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
