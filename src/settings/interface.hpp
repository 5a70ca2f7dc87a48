#pragma once

#include <string>
#include <vector>

#include "base/ip_address.hpp"

namespace landfall {

/// One address of one of this machine's interfaces.
struct Interface {
  std::string name;
  IpAddress address;
  int prefix = 0;  ///< The length of its subnet's.
  int mtu = 0;
  int megabits = 0;  ///< The link's speed, or 0 if unknown.
  int index = 0;
  int hardware = 0;  ///< The index of the lowest device under it, which a card's VLANs share.
  bool is_up = true;
  bool has_carrier = true;
  bool is_loopback = false;      ///< The device, which may have other addresses than 127.0.0.1.
  bool is_local_bridge = false;  ///< It leads only to this machine's containers or guests.
  bool is_tunnel = false;
  bool is_dummy = false;    ///< It only holds an address, and drops what it is given.
  bool is_passing = false;  ///< The address is temporary or deprecated.
  bool has_default_route = false;
  bool has_strict_rp_filter = false;  ///< It drops what comes from where no route would send.

  bool shares_subnet_with(const IpAddress& other) const {
    return other.is_v6() == address.is_v6() && other.masked(prefix) == address.masked(prefix);
  }
};

/// Without IPv6 addresses that are link-local, or that cannot be bound yet.
std::vector<Interface> list_interfaces();

/// The real cards under a bond, VLAN or bridge. For any other interface, itself.
std::vector<std::string> hardware_under(const std::string& name);

/// net.ipv4.conf.`name`.`setting`, or that of `all` if it is higher.
int ipv4_setting(const std::string& name, const char* setting);

/// Runs a command of <linux/ethtool.h>, and says whether the driver has answered.
bool ask_driver(const std::string& name, void* command);

/// The CPUs of the card's NUMA node. A virtual interface has none.
std::vector<int> cpus_near(const std::string& name);

}  // namespace landfall
