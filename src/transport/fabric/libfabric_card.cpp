#include <fmt/format.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <sys/random.h>

#include "base/log.hpp"
#include "transport/fabric/open_cards.hpp"
#include "transport/fabric/provider.hpp"

namespace landfall {
namespace {

/// What verbs;ofi_rxm pins beside the rings, with a margin. See journal/fabric.md.
constexpr std::size_t kPinnedPerLane = 2 << 20;
constexpr std::size_t kPinnedPerConnection = 256 << 10;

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

/// It is never closed, and its memory stays until the engine exits. Closing a registration stops
/// no write that is under way, and ofi_rxm crashes if an endpoint is closed during one.
class LibfabricCard final : public SystemCard {
 public:
  LibfabricCard(Provider& provider, const Segment& segment, int lane, std::size_t memory_bytes)
      : segment_(segment),
        lane_(lane),
        memory_(map_private(memory_bytes)),
        peers_(segment.config().job.nodes, FI_ADDR_NOTAVAIL) {
    const EngineConfig& config = segment.config();
    fi_info& info = provider.describe_endpoint(
        config.fabric.has_fixed_ports ? config.addresses[config.node].ports[lane] : 0);
    open_endpoint(provider, info);
    register_memory(provider, info);

    CardAddress& address = segment.card_addresses(config.node)[lane];
    std::size_t size = address.name.size();
    provider.check(fi_getname(&endpoint_->fid, address.name.data(), &size), "name an endpoint");
    const bool is_virtual = (info.domain_attr->mr_mode & FI_MR_VIRT_ADDR) != 0;
    address.base = is_virtual ? reinterpret_cast<std::uintptr_t>(memory_.data()) : 0;
    address.key = fi_mr_key(region_);
  }

  std::span<std::byte> memory() override { return memory_; }
  int fd() const override { return fd_; }

  bool prepare_to_sleep() override {
    fid* queue = &queue_->fid;
    return unreported_.empty() && fi_trywait(fabric_, &queue, 1) == FI_SUCCESS;
  }

  bool write(const Write& write) override {
    const ssize_t result = post(write);
    if (result == -FI_EAGAIN) return false;
    if (result != 0) {
      unreported_.push_back({Event::Kind::failed, write.peer, write.label,
                             Provider::describe_error(static_cast<int>(-result))});
    }
    return true;
  }

  std::span<const Event> poll() override {
    events_.clear();
    events_.swap(unreported_);
    std::array<fi_cq_data_entry, 64> entries;
    const ssize_t count = fi_cq_read(queue_, entries.data(), entries.size());
    for (ssize_t i = 0; i < count; ++i) {
      const fi_cq_data_entry& entry = entries[i];
      if ((entry.flags & FI_REMOTE_WRITE) != 0) {
        events_.push_back({.label = static_cast<std::uint32_t>(entry.data)});
      } else {
        report(Event::Kind::sent, entry.op_context);
      }
    }
    // An incoming write that fails is its writer's to report.
    if (fi_cq_err_entry error{}; count == -FI_EAVAIL && fi_cq_readerr(queue_, &error, 0) == 1)
      report(Event::Kind::failed, error.op_context, Provider::describe_error(error.err));
    return events_;
  }

 private:
  /// What libfabric hands back with a write's completion, in place of a pointer.
  struct Context {
    static constexpr std::uint16_t kMark = 0x4c46;

    std::uint32_t label;
    std::uint16_t peer;
    std::uint16_t mark;
  };

  void open_endpoint(const Provider& provider, fi_info& info) {
    fabric_ = provider.open_fabric();
    provider.check(fi_domain(fabric_, &info, &domain_, nullptr), "open the card");
    fi_cq_attr queue{};
    queue.format = FI_CQ_FORMAT_DATA;
    queue.wait_obj = FI_WAIT_FD;
    provider.check(fi_cq_open(domain_, &queue, &queue_, nullptr), "open a queue to sleep on");
    provider.check(fi_control(&queue_->fid, FI_GETWAIT, &fd_), "get a queue's descriptor");
    fi_av_attr table{};
    table.type = FI_AV_TABLE;
    table.count = peers_.size();
    provider.check(fi_av_open(domain_, &table, &table_, nullptr), "open a table of addresses");
    provider.check(fi_endpoint(domain_, &info, &endpoint_, nullptr), "open an endpoint");
    provider.check(fi_ep_bind(endpoint_, &queue_->fid, FI_TRANSMIT | FI_RECV), "bind a queue");
    provider.check(fi_ep_bind(endpoint_, &table_->fid, 0), "bind a table of addresses");
    provider.check(fi_enable(endpoint_), "enable an endpoint");
  }

  void register_memory(const Provider& provider, const fi_info& info) {
    // Anybody can connect to the endpoint, so the key is a secret if the provider lets us choose.
    std::uint64_t key = 0;
    checked(getrandom(&key, std::min(sizeof key, info.domain_attr->mr_key_size), 0), "draw a key");
    provider.check(fi_mr_reg(domain_, memory_.data(), memory_.size(), FI_WRITE | FI_REMOTE_WRITE, 0,
                             key, 0, &region_, nullptr),
                   fmt::format("register {} KiB", memory_.size() >> 10));
    if ((info.domain_attr->mr_mode & FI_MR_ENDPOINT) == 0) return;
    provider.check(fi_mr_bind(region_, &endpoint_->fid, 0), "bind registered memory");
    provider.check(fi_mr_enable(region_), "enable registered memory");
  }

  ssize_t post(const Write& write) {
    const CardAddress& target = segment_.card_addresses(write.peer)[lane_];
    fi_addr_t& peer = peers_[write.peer];
    if (peer == FI_ADDR_NOTAVAIL &&
        fi_av_insert(table_, target.name.data(), 1, &peer, 0, nullptr) != 1)
      return -FI_EADDRNOTAVAIL;
    const Context context{write.label, static_cast<std::uint16_t>(write.peer), Context::kMark};
    return fi_writedata(endpoint_, &memory_[write.from], write.bytes, fi_mr_desc(region_),
                        write.label, peer, target.base + write.to, target.key,
                        std::bit_cast<void*>(context));
  }

  void report(Event::Kind kind, void* pointer, std::string_view reason = {}) {
    const auto context = std::bit_cast<Context>(pointer);
    if (context.mark == Context::kMark)
      events_.push_back({kind, context.peer, context.label, reason});
  }

  const Segment& segment_;
  int lane_;
  std::span<std::byte> memory_;
  std::vector<fi_addr_t> peers_;
  fid_fabric* fabric_ = nullptr;
  fid_domain* domain_ = nullptr;
  fid_cq* queue_ = nullptr;
  fid_av* table_ = nullptr;
  fid_ep* endpoint_ = nullptr;
  fid_mr* region_ = nullptr;
  int fd_ = -1;
  std::vector<Event> events_;
  std::vector<Event> unreported_;
};

}  // namespace

SystemCards open_cards(const Segment& segment, std::size_t memory_bytes) {
  EngineConfig& config = segment.config();
  const JobMap& job = config.job;
  Provider provider(config);
  if (provider.pins_memory()) {
    check_locked_memory(provider, job.lanes * (memory_bytes + kPinnedPerLane +
                                               (job.nodes - 1) * kPinnedPerConnection));
  }
  // Kept beyond the exit handlers, since a leak checker would report what is never closed.
  static SystemCards& cards = *new SystemCards;
  for (int lane = 0; lane < job.lanes; ++lane)
    cards[lane] = std::make_shared<LibfabricCard>(provider, segment, lane, memory_bytes);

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
