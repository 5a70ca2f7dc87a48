#include "transport/fabric/provider.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <rdma/fi_errno.h>

#include <cstdlib>
#include <set>

#include "base/ip_address.hpp"

namespace landfall {
namespace {

constexpr std::uint32_t kVersion = FI_VERSION(1, 17);

template <class Pointer>
Pointer loaded(void* pointer) {
  if (pointer != nullptr) return reinterpret_cast<Pointer>(pointer);
  throw Error(Code::startup,
              fmt::format("cannot load libfabric for --transport fabric: {}", ::dlerror()));
}

void* library() {
  static auto* const kHandle = loaded<void*>(::dlopen("libfabric.so.1", RTLD_NOW));
  return kHandle;
}

// A call by name alone would get the newest layout of the structs, and not that of kVersion.
#define LANDFALL_FABRIC_FUNCTION(name, version) \
  loaded<decltype(&(name))>(::dlvsym(library(), #name, "FABRIC_" version))

/// The user's own values stand.
void set_defaults(int nodes) {
  const auto set = [](const char* variable, const std::string& value) {
    checked(::setenv(variable, value.c_str(), 0), "set libfabric's variables");
  };
  // Libraries that libfabric loads would otherwise end the engine at a SIGINT or SIGTERM.
  set("IPATH_NO_BACKTRACE", "1");
  // The rings are registered once, so the cache and its hooks in malloc are of no use.
  set("FI_MR_CACHE_MONITOR", "disabled");
  set("FI_UNIVERSE_SIZE", std::to_string(nodes));
  // ofi_rxm pins 128 buffers of 16 KiB for each connection's messages, and lanes send none.
  set("FI_OFI_RXM_BUFFER_SIZE", "256");
  // A lane that a new connection wakes spins for this many microseconds, by default 10,000.
  set("FI_OFI_RXM_CM_PROGRESS_INTERVAL", "200");
  // Otherwise cxi refuses writes with completion data, and efa has no descriptor to sleep on.
  set("FI_CXI_ENABLE_WRITEDATA", "1");
  set("FI_EFA_ENABLE_SHM_TRANSFER", "0");
  // Whatever the user has set, since io_uring would go round the calls of tcp_gate.cpp.
  checked(::setenv("FI_TCP_IO_URING", "0", 1), "set libfabric's variables");
}

fi_info* list_offers(int nodes) {
  set_defaults(nodes);
  fi_ep_attr endpoint{};
  endpoint.type = FI_EP_RDM;
  fi_domain_attr domain{};
  domain.threading = FI_THREAD_DOMAIN;
  domain.control_progress = FI_PROGRESS_MANUAL;
  domain.data_progress = FI_PROGRESS_MANUAL;
  domain.resource_mgmt = FI_RM_ENABLED;
  domain.mr_mode =
      FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_ENDPOINT;
  domain.cq_data_size = sizeof(std::uint32_t);
  // Without these an offer has every flag on by default, and FI_INJECT overruns tcp's buffers.
  fi_tx_attr sending{};
  fi_rx_attr receiving{};
  fi_info hints{};
  hints.tx_attr = &sending;
  hints.rx_attr = &receiving;
  hints.caps = FI_MSG | FI_RMA;
  hints.ep_attr = &endpoint;
  hints.domain_attr = &domain;

  fi_info* offers = nullptr;
  const int result =
      LANDFALL_FABRIC_FUNCTION(fi_getinfo, "1.3")(kVersion, nullptr, nullptr, 0, &hints, &offers);
  if (result == 0 || result == -FI_ENODATA) return offers;
  throw Error(Code::startup, fmt::format("cannot list the providers of libfabric 1.17 or later: {}",
                                         Provider::describe_error(-result)));
}

/// Cards such as EFA's and Slingshot's have none.
std::optional<IpAddress> ip_of(const fi_info& offer) {
  if (offer.src_addr == nullptr ||
      (offer.addr_format != FI_SOCKADDR_IN && offer.addr_format != FI_SOCKADDR_IN6))
    return std::nullopt;
  return SocketAddress(static_cast<const sockaddr*>(offer.src_addr)).ip();
}

/// ofi_rxd has crashed in trials, and net never lets a thread sleep. Shared memory has strings for
/// addresses. A verbs card counts only under its IP address, which tells it from the node's others.
bool is_usable(const fi_info& offer) {
  const std::string_view name = offer.fabric_attr->prov_name;
  return !name.ends_with(";ofi_rxd") && !name.starts_with("net") &&
         offer.addr_format != FI_ADDR_STR && offer.addr_format != FI_SOCKADDR_IB;
}

/// "tcp" means "tcp;ofi_rxm" only where there is no plain one. Otherwise libfabric's order holds.
fi_info* choose(fi_info* offers, const std::string& wanted, const IpAddress& ip) {
  fi_info* first = nullptr;
  for (fi_info* offer = offers; offer != nullptr; offer = offer->next) {
    if (!is_usable(*offer) || ip_of(*offer).value_or(ip) != ip) continue;
    const std::string_view name = offer->fabric_attr->prov_name;
    if (wanted.empty() || name == wanted) return offer;
    if (first == nullptr && name.starts_with(wanted + ';')) first = offer;
  }
  return first;
}

std::string describe(const fi_info* offers, int family) {
  std::set<std::string> names;
  for (const fi_info* offer = offers; offer != nullptr; offer = offer->next) {
    const std::optional<IpAddress> ip = ip_of(*offer);
    if (!is_usable(*offer) || (ip && ip->family() != family)) continue;
    names.insert(fmt::format("{} on {}", offer->fabric_attr->prov_name,
                             ip ? ip->text() : offer->domain_attr->name));
  }
  return names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

Provider::Provider(const EngineConfig& config)
    : offers_{list_offers(config.job.nodes), LANDFALL_FABRIC_FUNCTION(fi_freeinfo, "1.3")} {
  const std::string wanted = config.fabric.provider.data();
  const RailEnd& card = config.ends[config.node][0];
  chosen_ = choose(offers_.get(), wanted, card.ip);
  if (chosen_ != nullptr) return;
  throw Error(Code::startup,
              fmt::format("libfabric has no provider{} that writes by RMA on {} ({}). Check "
                          "--provider, --interface and FI_PROVIDER. It has: {}",
                          wanted.empty() ? "" : " '" + wanted + "'", card.name.data(),
                          card.ip.text(), describe(offers_.get(), card.ip.family())));
}

void Provider::set_port(std::uint16_t port) {
  if (const std::optional<IpAddress> ip = ip_of(*chosen_)) {
    const SocketAddress address(*ip, port);
    std::memcpy(chosen_->src_addr, address.get(), address.size());
  }
}

fid_fabric* Provider::open_fabric() const {
  fid_fabric* fabric = nullptr;
  check(LANDFALL_FABRIC_FUNCTION(fi_fabric, "1.1")(chosen_->fabric_attr, &fabric, nullptr),
        "open the fabric");
  return fabric;
}

const char* Provider::describe_error(int error) {
  return LANDFALL_FABRIC_FUNCTION(fi_strerror, "1.0")(error);
}

void Provider::check(long result, std::string_view action) const {
  if (result >= 0) return;
  const int error = static_cast<int>(-result);
  throw Error(Code::startup,
              fmt::format("cannot {} with libfabric's {} on {}: {}{}", action, name(),
                          chosen_->domain_attr->name, describe_error(error), limit_hint(error)));
}

}  // namespace landfall
