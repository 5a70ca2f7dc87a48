#include "settings/interface.hpp"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/if_addr.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <set>
#include <sstream>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// IFF_LOWER_UP, which <net/if.h> lacks. IFF_RUNNING follows it up to a second later.
constexpr unsigned kLowerUp = 1U << 16;

fs::path sysfs_of(const std::string& name) { return fs::path("/sys/class/net") / name; }

/// The names of the real cards at or under `device`.
std::set<std::string> find_hardware(const std::string& device) {
  constexpr std::string_view kLink = "lower_";
  std::error_code ignored;
  if (fs::exists(sysfs_of(device) / "device", ignored)) return {device};
  std::set<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(sysfs_of(device), ignored)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kLink)) names.merge(find_hardware(name.substr(kLink.size())));
  }
  return names;
}

bool ask_kernel(const std::string& name, unsigned long question, ifreq& request) {
  const Fd asker(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ::ioctl(asker.get(), question, &request) == 0;
}

int mtu_of(const std::string& name) {
  ifreq request{};
  // An interface that has just vanished is no reason to fail: it is never the one in use.
  return ask_kernel(name, SIOCGIFMTU, request) ? request.ifr_mtu : 0;
}

int megabits_of(const std::string& name) {
  ethtool_cmd link{};
  link.cmd = ETHTOOL_GSET;
  return ask_driver(name, &link) ? std::max(static_cast<int>(ethtool_cmd_speed(&link)), 0) : 0;
}

std::string driver_of(const std::string& name) {
  ethtool_drvinfo about{};
  about.cmd = ETHTOOL_GDRVINFO;
  return ask_driver(name, &about) ? about.driver : "";
}

bool is_tunnel(std::string_view driver, unsigned flags) {
  return (flags & (IFF_POINTOPOINT | IFF_NOARP)) != 0 || driver == "tun" || driver == "vxlan" ||
         driver == "geneve";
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
  if (!names.empty()) return names;
  const std::string everywhere = std::string(32, '0') + " 00 ";
  routes = std::ifstream("/proc/net/ipv6_route");
  for (std::string line; std::getline(routes, line);) {
    if (line.starts_with(everywhere)) names.insert(line.substr(line.rfind(' ') + 1));
  }
  return names;
}

/// The IFA_F_ flags, which getifaddrs() leaves out.
std::map<IpAddress, unsigned> flags_of_ipv6_addresses() {
  std::map<IpAddress, unsigned> flags;
  std::ifstream table("/proc/net/if_inet6");
  std::string digits;
  std::string unused;
  for (unsigned own = 0;
       table >> digits >> unused >> unused >> unused >> std::hex >> own >> unused;) {
    for (std::size_t at = 4; at < digits.size(); at += 5) digits.insert(at, ":");
    flags[IpAddress::parse(digits).value_or(IpAddress())] = own;
  }
  return flags;
}

int prefix_of(const sockaddr* netmask) {
  const IpAddress mask = SocketAddress(netmask).ip();
  int ones = 0;
  for (const std::byte each : bytes_of(mask).last(mask.bits() / 8))
    ones += std::popcount(std::to_integer<unsigned>(each));
  return ones;
}

/// All that does not depend on the address.
Interface describe_device(const std::string& label, unsigned flags) {
  const std::string name = label.substr(0, label.find(':'));  // Of an alias such as eth0:1.
  const auto index = static_cast<int>(::if_nametoindex(name.c_str()));
  const std::set<std::string> hardware = find_hardware(name);
  const std::string driver = driver_of(name);
  std::error_code ignored;
  return {.name = label,
          .address = {},
          .mtu = mtu_of(name),
          .megabits = megabits_of(name),
          .index = index,
          .hardware = hardware.empty()
                          ? index
                          : static_cast<int>(::if_nametoindex(hardware.begin()->c_str())),
          .is_up = (flags & IFF_UP) != 0,
          .has_carrier = (flags & (IFF_RUNNING | kLowerUp)) != 0,
          .is_loopback = (flags & IFF_LOOPBACK) != 0,
          .is_local_bridge = hardware.empty() && fs::exists(sysfs_of(name) / "bridge", ignored),
          .is_tunnel = is_tunnel(driver, flags),
          .is_dummy = driver == "dummy",
          .has_strict_rp_filter = ipv4_setting(name, "rp_filter") == 1};
}

}  // namespace

std::vector<std::string> hardware_under(const std::string& name) {
  const std::set<std::string> names = find_hardware(name);
  return names.empty() ? std::vector{name} : std::vector(names.begin(), names.end());
}

int ipv4_setting(const std::string& name, const char* setting) {
  int highest = 0;
  for (const std::string& scope : {name, std::string("all")}) {
    int value = 0;
    std::ifstream(fs::path("/proc/sys/net/ipv4/conf") / scope / setting) >> value;
    highest = std::max(highest, value);
  }
  return highest;
}

bool ask_driver(const std::string& name, void* command) {
  ifreq request{};
  request.ifr_data = static_cast<char*>(command);
  return ask_kernel(name, SIOCETHTOOL, request);
}

std::vector<int> cpus_near(const std::string& name) {
  std::string list;
  std::ifstream(sysfs_of(name) / "device/local_cpulist") >> list;
  return list.empty() ? std::vector<int>() : parse_cpus(list);
}

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(::getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  const auto default_routes = interfaces_with_default_route();
  auto ipv6_flags = flags_of_ipv6_addresses();
  std::map<std::string, Interface> devices;
  std::vector<Interface> all;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    const IpAddress address = SocketAddress(entry->ifa_addr).ip();
    const unsigned flags = ipv6_flags[address];
    if ((address.is_v6() && address.is_link_local()) || (flags & IFA_F_TENTATIVE) != 0) continue;
    const std::string name = entry->ifa_name;
    if (!devices.contains(name)) devices[name] = describe_device(name, entry->ifa_flags);
    Interface& each = all.emplace_back(devices[name]);
    each.address = address;
    each.prefix = prefix_of(entry->ifa_netmask);
    each.is_passing = (flags & (IFA_F_TEMPORARY | IFA_F_DEPRECATED)) != 0;
    each.has_default_route = default_routes.contains(name);
    each.has_strict_rp_filter &= !address.is_v6();
  }
  // Routed fabrics keep a host's address on loopback, and its datagrams leave through the cards.
  int cards_mtu = 0;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const bool has_ip = entry->ifa_addr != nullptr && entry->ifa_addr->sa_family != AF_PACKET;
    if (has_ip && (entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP)
      cards_mtu = std::max(cards_mtu, mtu_of(entry->ifa_name));
  }
  for (Interface& each : all) {
    if (each.is_loopback && !each.address.is_loopback() && cards_mtu != 0) each.mtu = cards_mtu;
  }
  return all;
}

}  // namespace landfall
