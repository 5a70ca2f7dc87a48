#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace landfall {

struct Interface {
  std::string name;
  std::uint32_t address = 0;  ///< IPv4, in network byte order.
  int mtu = 0;
};

/// Through this variable `landfall run` tells ranks which local address reached the rendezvous.
inline constexpr const char* kRouteVariable = "LANDFALL_RENDEZVOUS_ROUTE";

/// An interface that is up, with one of its addresses.
struct Candidate {
  Interface interface;
  bool loopback = false;
  bool carrier = true;
  bool local_bridge = false;  ///< It leads only to this machine's containers or guests.
  bool default_route = false;
  long megabits = 0;  ///< The link's speed, or 0 if unknown.
  int index = 0;
  std::uint32_t netmask = UINT32_MAX;
  bool strict_rp_filter = false;  ///< It drops what comes from where the routes would not send.
};

std::vector<Candidate> list_interfaces();

/// The rule behind choose_interface. `route` is the address that reached the rendezvous, or 0.
Interface choose_among(const std::vector<Candidate>& candidates, const std::string& wanted,
                       bool spans_machines, std::uint32_t route);

/// The index of the card that has the address `own`, if `peer` is on its subnet and so is another
/// card, which Linux might pick whatever the source address. Otherwise 0.
int card_towards(const std::vector<Candidate>& candidates, std::uint32_t own, std::uint32_t peer);

/// The CPUs of the card's NUMA node. A virtual interface has none.
std::vector<int> cpus_near(const Interface& interface);

/// Dotted form of an address in network byte order.
std::string format_address(std::uint32_t address);
bool is_loopback(std::uint32_t address);

/// The interface called `wanted`. If that is empty: loopback for a job on one machine, and
/// otherwise the one most likely to reach other machines. Throws Error(Code::startup) if there is
/// none.
Interface choose_interface(const std::string& wanted, bool spans_machines);

}  // namespace landfall
