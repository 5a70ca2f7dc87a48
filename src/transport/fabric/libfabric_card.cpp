#include <fmt/format.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/random.h>

#include <map>
#include <unordered_map>

#include "base/log.hpp"
#include "base/scope_exit.hpp"
#include "transport/fabric/open_cards.hpp"
#include "transport/fabric/provider.hpp"
#include "transport/fabric/tcp_gate.hpp"

namespace landfall {
namespace {

/// What verbs;ofi_rxm pins beside the rings, with a margin. See journal/fabric.md.
constexpr std::size_t kPinnedPerLane = 2 << 20;
constexpr std::size_t kPinnedPerConnection = 256 << 10;
/// For what else a running engine opens, such as the calls of `landfall status`.
constexpr int kPassingDescriptors = 32;

std::span<std::byte> map_private(std::size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start != MAP_FAILED) return {static_cast<std::byte*>(start), bytes};
  throw Error(Code::startup, fmt::format("cannot map {} MiB for the fabric{}",
                                         divide_up(bytes, 1 << 20), address_limit_hint()));
}

/// Connections pin their part only when they are first used, which must not end a running job.
void check_locked_memory(const Provider& provider, std::size_t least) {
  const std::size_t bytes = round_up(least, 1 << 20);
  const std::span trial = map_private(bytes);
  const bool is_allowed = mlock2(trial.data(), bytes, MLOCK_ONFAULT) == 0;
  munmap(trial.data(), bytes);
  if (is_allowed) return;
  throw Error(Code::startup,
              fmt::format("libfabric's {} needs {} KiB of locked memory for this job: raise "
                          "ulimit -l, which is {}",
                          provider.name(), bytes >> 10, soft_limit(RLIMIT_MEMLOCK) >> 10));
}

/// The same for their descriptors.
void check_descriptors(int connections) {
  const int needed = connections + kPassingDescriptors;
  std::vector<Fd> trial;
  while (std::ssize(trial) < needed) {
    Fd each(eventfd(0, EFD_CLOEXEC));
    if (!each) break;
    trial.push_back(std::move(each));
  }
  if (std::ssize(trial) == needed) return;
  const rlim_t limit = soft_limit(RLIMIT_NOFILE);
  throw Error(Code::startup,
              fmt::format("an engine needs {} descriptors for this job on libfabric's tcp: raise "
                          "ulimit -Hn, which is {}",
                          limit + needed - trial.size(), limit));
}

/// Every second spare lives twice as long as the others, and so on, up to twice so many periods.
/// So some outlive the round trips of a long path, and at most five are open.
constexpr std::uint64_t kLongestLife = 8;
/// Far less than a heartbeat's period. See journal/bugs/lane-is-stuck-while-it-connects.md.
constexpr Duration kConnectingPerPass = std::chrono::milliseconds(20);

/// Its first endpoint is never closed, and its memory stays until the engine exits. Closing a
/// registration stops no write that is under way, and ofi_rxm crashes if an endpoint is closed
/// during one.
///
/// Peers write only to its first endpoint. The others are spares, and those that links have moved
/// to.
class LibfabricCard final : public SystemCard {
 public:
  LibfabricCard(Provider& provider, const Segment& segment, int lane, std::size_t memory_bytes,
                Time (*clock)())
      : provider_(provider),
        segment_(segment),
        lane_(lane),
        memory_(map_private(memory_bytes)),
        peers_(segment.config().job.nodes),
        clock_(clock) {
    const EngineConfig& config = segment.config();
    provider.set_port(config.fabric.has_fixed_ports ? config.addresses[config.node].ports[lane]
                                                    : 0);
    fi_info& info = provider.offer();
    open_domain(info);
    endpoints_.emplace(0, open_endpoint());
    register_memory(info);

    CardAddress& address = segment.card_addresses(config.node)[lane];
    std::size_t size = address.name.size();
    provider.check(fi_getname(&endpoints_[0].handle->fid, address.name.data(), &size),
                   "name an endpoint");
    const bool is_virtual = (info.domain_attr->mr_mode & FI_MR_VIRT_ADDR) != 0;
    address.base = is_virtual ? reinterpret_cast<std::uintptr_t>(memory_.data()) : 0;
    address.key = fi_mr_key(region_);
  }

  std::span<std::byte> memory() override { return memory_; }
  int fd() const override { return all_queues_.get(); }
  /// tcp is known to write, and its trial would only test the loopback device.
  bool needs_trial() const override { return !provider_.is_tcp(); }

  bool prepare_to_sleep() override {
    return unreported_.empty() && std::ranges::all_of(endpoints_, [&](const auto& entry) {
             fid* queue = &entry.second.queue->fid;
             return fi_trywait(fabric_, &queue, 1) == FI_SUCCESS;
           });
  }

  bool write(const Write& write) override {
    Peer& peer = peers_[write.peer];
    if (!peer.has_taken_write && !has_time_to_connect()) return false;
    const ssize_t result = post(write, peer.endpoint);
    peer.has_taken_write |= result == 0;
    // Such as an error of connect(). Nothing was posted, and the next try connects again.
    if (result != 0 && result != -FI_EAGAIN) {
      unreported_.push_back({Event::Kind::refused, write.peer, write.label,
                             Provider::describe_error(static_cast<int>(-result)),
                             write.connection});
    }
    return result == 0;
  }

  bool can_connect_anew() const override { return provider_.allows_spares(); }

  void open_spare() override {
    if (!can_connect_anew()) return;
    ++newest_;
    for (auto& [number, endpoint] : endpoints_)
      endpoint.is_spare &= newest_ - number < 2 * std::min(number & -number, kLongestLife);
    close_unused();
    try {
      endpoints_.emplace(newest_, open_endpoint()).first->second.is_spare = true;
    } catch (const Error&) {
      return;  // The old connections may still recover by themselves.
    }
  }

  bool write_anew(const Write& write, bool with_small_packets) override {
    connect_with_small_packets(with_small_packets);
    const ScopeExit restores([] { connect_with_small_packets(false); });
    std::uint64_t& present = peers_[write.peer].endpoint;
    for (auto each = endpoints_.rbegin(); each->first > present; ++each) {
      if (!each->second.is_spare || post(write, each->first) != 0) continue;
      present = each->first;
      return true;
    }
    return false;
  }

  void close_spares() override {
    for (auto& [number, endpoint] : endpoints_) endpoint.is_spare = false;
    close_unused();
  }

  std::span<const Event> poll() override {
    connects_until_ = kNever;
    events_.clear();
    events_.swap(unreported_);
    for (const auto& [number, endpoint] : endpoints_) read(endpoint.queue.get());
    return events_;
  }

 private:
  /// verbs sets up a connection within the first write to a peer. A lane that did so for all its
  /// peers in one pass could be taken for stuck. tcp only begins a connect().
  bool has_time_to_connect() {
    if (provider_.is_tcp()) return true;
    const Time now = clock_();
    connects_until_ = std::min(connects_until_, now + kConnectingPerPass);
    return now < connects_until_;
  }

  struct Closer {
    void operator()(auto* object) const { fi_close(&object->fid); }
  };

  struct Endpoint {
    /// Its own, since ofi_rxm crashes in a queue whose endpoint has been closed.
    std::unique_ptr<fid_cq, Closer> queue;
    std::unique_ptr<fid_ep, Closer> handle;
    bool is_spare = false;
    int writes = 0;  ///< That have yet to complete.
  };

  struct Peer {
    fi_addr_t address = FI_ADDR_NOTAVAIL;
    std::uint64_t endpoint = 0;  ///< The number of the one that writes to it.
    bool has_taken_write = false;
  };

  /// A write that has yet to complete. libfabric hands back its ticket, in place of a pointer.
  struct Posted {
    std::uint64_t endpoint;
    int peer;
    std::uint32_t label;
    std::uint32_t connection;
  };

  void open_domain(fi_info& info) {
    fabric_ = provider_.open_fabric();
    provider_.check(fi_domain(fabric_, &info, &domain_, nullptr), "open the card");
    fi_av_attr table{};
    table.type = FI_AV_TABLE;
    table.count = peers_.size();
    provider_.check(fi_av_open(domain_, &table, &table_, nullptr), "open a table of addresses");
  }

  Endpoint open_endpoint() {
    Endpoint endpoint;
    fi_cq_attr kind{};
    kind.format = FI_CQ_FORMAT_DATA;
    kind.wait_obj = FI_WAIT_FD;
    fid_cq* queue = nullptr;
    provider_.check(fi_cq_open(domain_, &kind, &queue, nullptr), "open a queue to sleep on");
    endpoint.queue.reset(queue);
    int fd = -1;
    provider_.check(fi_control(&queue->fid, FI_GETWAIT, &fd), "get a queue's descriptor");
    epoll_event readable{.events = EPOLLIN, .data = {}};
    checked(epoll_ctl(all_queues_.get(), EPOLL_CTL_ADD, fd, &readable), "watch a card's queue");

    fid_ep* handle = nullptr;
    provider_.check(fi_endpoint(domain_, &provider_.offer(), &handle, nullptr), "open an endpoint");
    endpoint.handle.reset(handle);
    provider_.check(fi_ep_bind(handle, &queue->fid, FI_TRANSMIT | FI_RECV), "bind a queue");
    provider_.check(fi_ep_bind(handle, &table_->fid, 0), "bind a table of addresses");
    provider_.check(fi_enable(handle), "enable an endpoint");
    return endpoint;
  }

  void close_unused() {
    std::erase_if(endpoints_, [&](const auto& entry) {
      const auto& [number, endpoint] = entry;
      return number != 0 && !endpoint.is_spare && endpoint.writes == 0 &&
             std::ranges::count(peers_, number, &Peer::endpoint) == 0;
    });
  }

  void register_memory(const fi_info& info) {
    // Anybody can connect to the endpoint, so the key is a secret if the provider lets us choose.
    std::uint64_t key = 0;
    checked(getrandom(&key, std::min(sizeof key, info.domain_attr->mr_key_size), 0), "draw a key");
    provider_.check(fi_mr_reg(domain_, memory_.data(), memory_.size(), FI_WRITE | FI_REMOTE_WRITE,
                              0, key, 0, &region_, nullptr),
                    fmt::format("register {} KiB", memory_.size() >> 10));
    if ((info.domain_attr->mr_mode & FI_MR_ENDPOINT) == 0) return;
    provider_.check(fi_mr_bind(region_, &endpoints_[0].handle->fid, 0), "bind registered memory");
    provider_.check(fi_mr_enable(region_), "enable registered memory");
  }

  ssize_t post(const Write& write, std::uint64_t number) {
    const CardAddress& target = segment_.card_addresses(write.peer)[lane_];
    fi_addr_t& peer = peers_[write.peer].address;
    if (peer == FI_ADDR_NOTAVAIL &&
        fi_av_insert(table_, target.name.data(), 1, &peer, 0, nullptr) != 1)
      return -FI_EADDRNOTAVAIL;
    Endpoint& endpoint = endpoints_.at(number);
    const ssize_t result = fi_writedata(
        endpoint.handle.get(), &memory_[write.from], write.bytes, fi_mr_desc(region_), write.label,
        peer, target.base + write.to, target.key, std::bit_cast<void*>(++last_ticket_));
    if (result != 0) return result;
    ++endpoint.writes;
    posted_.emplace(last_ticket_, Posted{number, write.peer, write.label, write.connection});
    return 0;
  }

  void read(fid_cq* queue) {
    std::array<fi_cq_data_entry, 64> entries;
    const ssize_t count = fi_cq_read(queue, entries.data(), entries.size());
    for (ssize_t i = 0; i < count; ++i) {
      const fi_cq_data_entry& entry = entries[i];
      if ((entry.flags & FI_REMOTE_WRITE) != 0) {
        events_.push_back({.label = static_cast<std::uint32_t>(entry.data)});
      } else {
        report(Event::Kind::sent, entry.op_context);
      }
    }
    // An incoming write that fails is its writer's to report.
    if (fi_cq_err_entry error{}; count == -FI_EAVAIL && fi_cq_readerr(queue, &error, 0) == 1)
      report(Event::Kind::failed, error.op_context, Provider::describe_error(error.err));
  }

  void report(Event::Kind kind, void* ticket, std::string_view reason = {}) {
    const auto found = posted_.extract(std::bit_cast<std::uintptr_t>(ticket));
    if (found.empty()) return;
    const Posted& write = found.mapped();
    --endpoints_.at(write.endpoint).writes;
    events_.push_back({kind, write.peer, write.label, reason, write.connection});
  }

  const Provider& provider_;
  const Segment& segment_;
  int lane_;
  std::span<std::byte> memory_;
  std::vector<Peer> peers_;
  Time (*clock_)();
  Time connects_until_ = kNever;
  std::map<std::uint64_t, Endpoint> endpoints_;  ///< Numbered as they were opened.
  std::uint64_t newest_ = 0;
  std::unordered_map<std::uintptr_t, Posted> posted_;
  std::uintptr_t last_ticket_ = 0;
  fid_fabric* fabric_ = nullptr;
  fid_domain* domain_ = nullptr;
  fid_av* table_ = nullptr;
  fid_mr* region_ = nullptr;
  Fd all_queues_{checked(epoll_create1(EPOLL_CLOEXEC), "watch a card")};
  std::vector<Event> events_;
  std::vector<Event> unreported_;
};

}  // namespace

SystemCards open_cards(const Segment& segment, std::size_t memory_bytes, Time (*clock)()) {
  EngineConfig& config = segment.config();
  const JobMap& job = config.job;
  // Kept beyond the exit handlers, since a leak checker would report what is never closed.
  static Provider& provider = *new Provider(config);
  static SystemCards& cards = *new SystemCards;
  if (provider.pins_memory()) {
    // With both ends of the trial's connection.
    const std::size_t connections = job.lanes * (job.nodes - 1) + 2;
    check_locked_memory(
        provider, job.lanes * (memory_bytes + kPinnedPerLane) + connections * kPinnedPerConnection);
  }
  if (provider.is_tcp()) guard_tcp_ports(segment);
  for (int lane = 0; lane < job.lanes; ++lane)
    cards[lane] = std::make_shared<LibfabricCard>(provider, segment, lane, memory_bytes, clock);
  provider.set_port(0);  // For the spares.
  // Two lanes may connect to each other at once.
  if (provider.is_tcp()) check_descriptors(2 * job.lanes * (job.nodes - 1));

  ProviderName& name = config.fabric.provider;
  if (name[0] == '\0' && config.node == 0) {
    log_line("data travels by libfabric's first provider for {}, {}; --provider names another",
             config.ends[0][0].name.data(), provider.name());
  }
  name = {};
  provider.name().copy(name.data(), name.size() - 1);
  return cards;
}

}  // namespace landfall
