#include "settings/interface.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <memory>
#include <set>
#include <sstream>
#include <tuple>

#include "base/fd.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

fs::path sysfs_of(const std::string& name) { return fs::path("/sys/class/net") / name; }

bool has_hardware_below(const fs::path& device) {
  std::error_code ignored;
  if (fs::exists(device / "device", ignored)) return true;
  const fs::directory_iterator entries(device, ignored);
  return std::any_of(begin(entries), end(entries), [](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with("lower_") && has_hardware_below(entry);
  });
}

bool is_local_bridge(const std::string& name) {
  std::error_code ignored;
  return fs::exists(sysfs_of(name) / "bridge", ignored) && !has_hardware_below(sysfs_of(name));
}

long megabits_of(const std::string& name) {
  long megabits = 0;
  std::ifstream(sysfs_of(name) / "speed") >> megabits;
  return std::max(megabits, 0L);
}

std::set<std::string> interfaces_with_default_route() {
  std::set<std::string> names;
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string name;
    std::string destination;
    std::istringstream(line) >> name >> destination;
    if (destination == "00000000") names.insert(name);
  }
  return names;
}

int mtu_of(const std::string& name) {
  const Fd probe(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  // An interface that has just vanished is no reason to fail: it is never the one in use.
  return ::ioctl(probe.get(), SIOCGIFMTU, &request) == 0 ? request.ifr_mtu : 0;
}

bool has_strict_rp_filter(const std::string& name) {
  int mode = 0;
  for (const std::string& scope : {name, std::string("all")}) {
    int value = 0;
    std::ifstream(fs::path("/proc/sys/net/ipv4/conf") / scope / "rp_filter") >> value;
    mode = std::max(mode, value);
  }
  return mode == 1;
}

std::uint32_t address_in(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr;
}

bool is_link_local(std::uint32_t address) { return ntohl(address) >> 16 == 0xa9fe; }

std::string describe(const std::vector<Candidate>& candidates) {
  std::vector<std::string> names;
  names.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    names.push_back(fmt::format("{} ({})", candidate.interface.name,
                                format_address(candidate.interface.address)));
  }
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

Interface find_wanted(const std::vector<Candidate>& candidates, const std::string& wanted,
                      bool spans_machines) {
  bool is_only_local = false;
  for (const Candidate& candidate : candidates) {
    const Interface& interface = candidate.interface;
    if (interface.name != wanted && format_address(interface.address) != wanted) continue;
    if (!is_loopback(interface.address) || !spans_machines) return interface;
    is_only_local = true;
  }
  if (is_only_local) {
    throw Error(Code::startup,
                fmt::format("interface '{}' is loopback, but the job spans machines", wanted));
  }
  throw Error(Code::startup,
              fmt::format("no interface '{}' is up with an IPv4 address; this machine has: {}",
                          wanted, describe(candidates)));
}

}  // namespace

std::vector<int> cpus_near(const Interface& interface) {
  std::string list;
  std::ifstream(sysfs_of(interface.name) / "device/local_cpulist") >> list;
  return list.empty() ? std::vector<int>() : parse_cpus(list);
}

std::string format_address(std::uint32_t address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &address, text.data(), text.size());
}

bool is_loopback(std::uint32_t address) {
  return ntohl(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::vector<Candidate> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(::getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  const auto default_routes = interfaces_with_default_route();
  std::vector<Candidate> candidates;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if ((entry->ifa_flags & IFF_UP) == 0) continue;
    const std::string name = entry->ifa_name;
    const auto address = address_in(entry->ifa_addr);
    candidates.push_back({.interface = {name, address, mtu_of(name)},
                          .loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0,
                          .carrier = (entry->ifa_flags & IFF_RUNNING) != 0,
                          .local_bridge = is_local_bridge(name),
                          .default_route = default_routes.contains(name),
                          .megabits = megabits_of(name),
                          .index = static_cast<int>(::if_nametoindex(name.c_str())),
                          .netmask = address_in(entry->ifa_netmask),
                          .strict_rp_filter = has_strict_rp_filter(name)});
  }
  // Routed fabrics keep a host's address on loopback, and its datagrams leave through the cards.
  int cards_mtu = 0;
  for (const Candidate& each : candidates) {
    if (!each.loopback) cards_mtu = std::max(cards_mtu, each.interface.mtu);
  }
  for (Candidate& each : candidates) {
    if (each.loopback && !is_loopback(each.interface.address) && cards_mtu != 0)
      each.interface.mtu = cards_mtu;
  }
  return candidates;
}

Interface choose_among(const std::vector<Candidate>& candidates, const std::string& wanted,
                       bool spans_machines, std::uint32_t route) {
  if (!wanted.empty()) return find_wanted(candidates, wanted, spans_machines);
  if (!spans_machines) return find_wanted(candidates, "127.0.0.1", false);

  const auto merit = [route](const Candidate& candidate) {
    const bool proven = candidate.interface.address == route && !is_loopback(route);
    const std::uint32_t address = candidate.interface.address;
    const bool usable = !is_loopback(address) && !candidate.local_bridge && candidate.carrier;
    return std::tuple(proven || usable, proven, !is_link_local(address), !candidate.loopback,
                      candidate.default_route, candidate.megabits);
  };
  const auto best = std::ranges::max_element(candidates, {}, merit);
  if (best != candidates.end() && std::get<0>(merit(*best))) return best->interface;
  throw Error(Code::startup, fmt::format("no interface seems to reach other machines; set "
                                         "LANDFALL_INTERFACE if one of these does: {}",
                                         describe(candidates)));
}

int card_towards(const std::vector<Candidate>& candidates, std::uint32_t own, std::uint32_t peer) {
  const auto address_of = [](const Candidate& each) { return each.interface.address; };
  const auto card = std::ranges::find(candidates, own, address_of);
  if (card == candidates.end() || card->loopback ||
      std::ranges::count(candidates, peer, address_of) != 0)
    return 0;
  const auto reaches_peer = [&](const Candidate& each) {
    return ((address_of(each) ^ peer) & each.netmask) == 0;
  };
  const auto is_rival = [&](const Candidate& each) {
    return each.index != card->index && reaches_peer(each);
  };
  // With a strict filter the answers would be dropped, unless policy routes already pick the card.
  const bool steers =
      reaches_peer(*card) && !card->strict_rp_filter && std::ranges::any_of(candidates, is_rival);
  return steers ? card->index : 0;
}

Interface choose_interface(const std::string& wanted, bool spans_machines) {
  std::uint32_t route = 0;
  if (const auto text = environment_value(kRouteVariable)) {
    ::inet_pton(AF_INET, text->c_str(), &route);
  }
  return choose_among(list_interfaces(), wanted, spans_machines, route);
}

}  // namespace landfall
