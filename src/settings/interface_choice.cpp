#include "settings/interface_choice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <tuple>

#include "landfall/error.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Every node reads what every other offers.
constexpr std::size_t kMostOffers = 16;

/// An entry of the list in --interface. An address is the smallest subnet.
struct Wish {
  std::string_view name;
  std::optional<IpAddress> subnet;
  int prefix = 0;

  bool matches(const Interface& interface) const {
    if (!subnet) return interface.name == name;
    return interface.address.is_v6() == subnet->is_v6() &&
           interface.address.masked(prefix) == subnet->masked(prefix);
  }
};

Wish parse_wish(std::string_view word) {
  const std::size_t slash = word.find('/');
  const std::optional<IpAddress> address = IpAddress::parse(word.substr(0, slash));
  if (slash == std::string_view::npos) return {word, address, address ? address->bits() : 0};
  const std::string complaint = fmt::format("'{}' is not a subnet, such as 10.1.0.0/16", word);
  if (!address) throw Error(Code::invalid_argument, complaint);
  try {
    return {word, address,
            static_cast<int>(parse_count(word.substr(slash + 1), 0, address->bits()))};
  } catch (const Error& error) {
    throw Error(Code::invalid_argument, fmt::format("{}: {}", complaint, error.what()));
  }
}

std::vector<Wish> parse_wishes(std::string_view text) {
  std::vector<Wish> wishes;
  for (const std::string_view entry : split(text, ',')) {
    if (entry.empty() || entry.find(' ') != std::string_view::npos) {
      throw Error(Code::invalid_argument,
                  fmt::format("'{}' is not a list of interfaces, such as eth0,eth1", text));
    }
    wishes.push_back(parse_wish(entry));
  }
  return wishes;
}

/// Orders the addresses of one card.
auto merit_of_address(const Interface& each) {
  return std::tuple(!each.address.is_link_local(), !each.address.is_v6(), !each.is_passing);
}

/// A card that is down is offered too, since the job uses it once it is back.
std::vector<Interface> find_wanted(std::vector<Interface> all, const std::string& wanted,
                                   bool spans_machines) {
  std::vector<Interface> found = find_named(all, wanted);
  if (!spans_machines) std::erase_if(found, std::not_fn(&Interface::is_up));
  if (std::ranges::any_of(found, &Interface::is_up)) {
    if (!spans_machines || !found.front().address.is_loopback()) return found;
    throw Error(Code::startup,
                fmt::format("interface '{}' is loopback, but the job spans machines", wanted));
  }
  std::erase_if(all, std::not_fn(&Interface::is_up));
  throw Error(Code::startup,
              fmt::format("no interface '{}' is up with an address; this machine has: {}", wanted,
                          describe_interfaces(all)));
}

std::vector<Interface> find_likely(std::vector<Interface> all, const IpAddress& route) {
  std::erase_if(all, std::not_fn(&Interface::is_up));
  const auto is_proven = [&](const Interface& each) {
    return each.address == route && !route.is_loopback();
  };
  std::vector<Interface> found;
  std::ranges::copy_if(all, std::back_inserter(found), [&](const Interface& each) {
    return is_proven(each) ||
           (!each.address.is_loopback() && !each.is_local_bridge && each.has_carrier);
  });
  if (found.empty()) {
    throw Error(Code::startup, fmt::format("no interface seems to reach other machines; set "
                                           "LANDFALL_INTERFACE if one of these does: {}",
                                           describe_interfaces(all)));
  }
  std::ranges::stable_sort(found, std::greater(), [&](const Interface& each) {
    return std::tuple(is_proven(each), merit_of_address(each), !each.is_loopback,
                      each.has_default_route, each.megabits);
  });
  // The others serve only if all nodes share their subnet. A tunnel's hides a routed network.
  const auto is_routed = [](const Interface& each) {
    return each.is_tunnel || each.is_loopback || each.prefix == each.address.bits();
  };
  found.erase(std::remove_if(found.begin() + 1, found.end(), is_routed), found.end());
  return found;
}

}  // namespace

std::string parse_interface_list(std::string_view text) {
  parse_wishes(text);
  return std::string(text);
}

std::vector<Interface> find_named(std::vector<Interface> all, const std::string& wanted) {
  std::ranges::stable_sort(all, std::greater(), merit_of_address);
  std::vector<Interface> found;
  for (const bool is_local : {false, true}) {
    for (const Wish& wish : parse_wishes(wanted)) {
      for (const Interface& each : all) {
        const auto is_alike = [&](const Interface& other) {
          return other.address == each.address ||
                 (other.name == each.name && other.address.is_v6() == each.address.is_v6());
        };
        if (each.address.is_loopback() == is_local && wish.matches(each) &&
            std::ranges::none_of(found, is_alike))
          found.push_back(each);
      }
    }
    if (!found.empty()) break;
  }
  return found;
}

std::vector<Interface> offer_among(const std::vector<Interface>& all, const std::string& wanted,
                                   bool spans_machines, const IpAddress& route) {
  std::vector<Interface> offers =
      spans_machines && wanted.empty()
          ? find_likely(all, route)
          : find_wanted(all, wanted.empty() ? "127.0.0.1,::1" : wanted, spans_machines);
  offers.resize(std::min(offers.size(), spans_machines ? kMostOffers : 1));
  return offers;
}

std::vector<Interface> offer_interfaces(const std::string& wanted, bool spans_machines) {
  const auto route = IpAddress::parse(environment_value(kRouteVariable).value_or(""));
  return offer_among(list_interfaces(), wanted, spans_machines, route.value_or(IpAddress()));
}

int card_towards(const std::vector<Interface>& all, const IpAddress& own, const IpAddress& peer,
                 bool keeps_to_cards) {
  const auto card = std::ranges::find(all, own, &Interface::address);
  if (card == all.end() || card->is_loopback || card->is_dummy ||
      std::ranges::count(all, peer, &Interface::address) != 0)
    return 0;
  if (std::ranges::count(all, own, &Interface::address) > 1) return 0;  // The routes choose one.
  if (card->is_local_bridge && !card->shares_subnet_with(peer)) return 0;
  const auto is_rival = [&](const Interface& each) {
    return each.index != card->index && each.shares_subnet_with(peer);
  };
  const bool has_rival = card->shares_subnet_with(peer) && std::ranges::any_of(all, is_rival);
  // With a strict filter the answers would be dropped, unless policy routes already pick the card.
  const bool steers = has_rival ? !card->has_strict_rp_filter : keeps_to_cards;
  return steers ? card->index : 0;
}

std::string describe_interfaces(const std::vector<Interface>& interfaces) {
  std::vector<std::string> names;
  names.reserve(interfaces.size());
  for (const Interface& each : interfaces)
    names.push_back(fmt::format("{} ({})", each.name, each.address.text()));
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace landfall
