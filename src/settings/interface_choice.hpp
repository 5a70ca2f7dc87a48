#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "settings/interface.hpp"

namespace landfall {

/// Through this variable `landfall run` tells ranks which local address reached the rendezvous.
inline constexpr const char* kRouteVariable = "LANDFALL_RENDEZVOUS_ROUTE";

/// Gives `text` if it is a list of names, addresses and subnets. Throws
/// Error(Code::invalid_argument) if not.
std::string parse_interface_list(std::string_view text);

/// Those of `all` that the list names, in its order, and with one address of each family for a
/// card. Loopback addresses count only if there is no other.
std::vector<Interface> find_named(std::vector<Interface> all, const std::string& wanted);

/// Those of `all` that this machine offers to a job, the likeliest first: the ones in the list
/// `wanted`, or else all that may reach other machines. A job on one machine gets just one, which
/// by default is loopback. `route` is the address that reached the rendezvous, if any. Throws
/// Error(Code::startup) if there is none.
std::vector<Interface> offer_among(const std::vector<Interface>& all, const std::string& wanted,
                                   bool spans_machines, const IpAddress& route);
std::vector<Interface> offer_interfaces(const std::string& wanted, bool spans_machines);

/// The index of the card that has the address `own`, if datagrams for `peer` must keep to it. They
/// must if another card is on the same subnet, or if the job `keeps_to_cards`: it has several, or
/// was told which. Otherwise 0, and the routes decide.
int card_towards(const std::vector<Interface>& all, const IpAddress& own, const IpAddress& peer,
                 bool keeps_to_cards);

/// "eth0 (10.0.0.1), eth1 (10.1.0.1)"
std::string describe_interfaces(const std::vector<Interface>& interfaces);

}  // namespace landfall
