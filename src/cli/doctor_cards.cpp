#include "cli/doctor_cards.hpp"

#include <fmt/format.h>
#include <linux/ethtool.h>

#include <algorithm>
#include <fstream>

#include "landfall/error.hpp"
#include "settings/interface_choice.hpp"
#include "shm/job_map.hpp"
#include "shm/rails.hpp"

namespace landfall {
namespace {

constexpr int kJumboMtu = 9000;

bool carries_a_job(const Interface& interface, const Settings& settings) {
  return interface.mtu >= std::max(settings.mtu, kSmallestMtu);
}

Checkup check_mtu(const Interface& interface, const Settings& settings) {
  Checkup finding{"MTU", fmt::format("{} on {}", interface.mtu, interface.name)};
  if (interface.mtu < kSmallestMtu) {
    finding.fix = fmt::format("ip link set {} mtu {}, or name another interface with --interface",
                              interface.name, kSmallestMtu);
  } else if (settings.mtu > interface.mtu) {
    finding.fix = fmt::format("lower LANDFALL_MTU from {} to {}", settings.mtu, interface.mtu);
  } else if (interface.mtu < kJumboMtu) {
    finding.fix =
        fmt::format("if every switch and machine takes jumbo frames: ip link set {} mtu {}",
                    interface.name, kJumboMtu);
  }
  return finding;
}

Checkup check_device_offload(const Interface& card) {
  std::vector<std::string> states;
  std::string fix;
  for (const auto& [name, command] : {std::pair{"tx", ETHTOOL_GTXCSUM}, {"gro", ETHTOOL_GGRO}}) {
    ethtool_value value{static_cast<std::uint32_t>(command), 0};
    const bool known = ask_driver(card.name, &value);
    const char* state = value.data != 0 ? "on" : "off";
    states.push_back(fmt::format("{} {}", name, known ? state : "unknown"));
    if (known && value.data == 0) fix += fmt::format(" {} on", name);
  }
  return {"device offload", fmt::format("{} on {}", fmt::join(states, ", "), card.name),
          fix.empty() ? "" : "ethtool -K " + card.name + fix};
}

/// Many cards pick a receive queue for UDP by the addresses alone. One core then takes all that a
/// peer sends, whatever the number of lanes.
Checkup check_hashing(const std::string& device, bool is_v6) {
  constexpr std::uint64_t kBothPorts = RXH_L4_B_0_1 | RXH_L4_B_2_3;
  ethtool_rxnfc hashing{};
  hashing.cmd = ETHTOOL_GRXFH;
  hashing.flow_type = is_v6 ? UDP_V6_FLOW : UDP_V4_FLOW;
  if (!ask_driver(device, &hashing)) return {"UDP hashing", device + " does not tell"};
  if (hashing.data == 0) return {"UDP hashing", device + " does no hashing of its own"};
  if ((hashing.data & kBothPorts) == kBothPorts)
    return {"UDP hashing", device + " picks a receive queue by addresses and ports"};
  return {"UDP hashing", device + " ignores ports, so one queue takes all from a peer",
          fmt::format("ethtool -N {} rx-flow-hash udp{} sdfn", device, is_v6 ? 6 : 4)};
}

/// Each card needs an entry for each other node of its subnet, and a full table refuses datagrams.
Checkup check_neighbours(bool is_v6, int cards) {
  constexpr int kForOtherUses = 128;
  const char* family = is_v6 ? "ipv6" : "ipv4";
  const std::string setting = fmt::format("net.{}.neigh.default.gc_thresh", family);
  int entries = 0;
  if (!(std::ifstream(fmt::format("/proc/sys/net/{}/neigh/default/gc_thresh3", family)) >> entries))
    return {"neighbour table", setting + "3 is not visible from this network namespace"};
  const int nodes = std::max(entries - kForOtherUses, 0) / cards;
  Checkup finding{"neighbour table",
                  fmt::format("{} entries, enough for {} nodes on a subnet", entries, nodes)};
  if (nodes < kMaxNodes) {
    finding.fix = fmt::format("for larger jobs: sysctl -w {0}2={1} {0}3={2}", setting,
                              2 * cards * kMaxNodes, 4 * cards * kMaxNodes);
  }
  return finding;
}

/// By default Linux answers ARP for any of its addresses on any card, so peers may send all to one.
Checkup check_shared_subnet(const Interface& card) {
  Checkup finding{"shared subnet", card.name + " has another card on its subnet"};
  if (card.has_strict_rp_filter)
    finding.fix += fmt::format(" net.ipv4.conf.{}.rp_filter=2", card.name);
  if (ipv4_setting(card.name, "arp_ignore") == 0)
    finding.fix += fmt::format(" net.ipv4.conf.{}.arp_ignore=1", card.name);
  if (!finding.fix.empty()) finding.fix.insert(0, "unless policy routes part them: sysctl -w");
  return finding;
}

/// One address of each card that this machine offers to a job between machines.
std::vector<Interface> offered_cards(const Settings& settings) {
  std::vector<Interface> cards;
  for (const Interface& each : offer_interfaces(settings.interface, true)) {
    if (std::ranges::count(cards, each.index, &Interface::index) == 0) cards.push_back(each);
  }
  return cards;
}

Checkup describe_card(const Interface& card) {
  Checkup finding{"interface", describe_interfaces({card}) + " between machines"};
  if (!card.has_carrier) {
    finding.state += ", without a link";
    finding.fix = fmt::format("ip link set {} up, and check its cable", card.name);
  } else if (card.megabits != 0) {
    finding.state += fmt::format(", {:g} Gbit/s", card.megabits / 1000.0);
  }
  return finding;
}

}  // namespace

std::vector<Checkup> check_cards(const Settings& settings) {
  std::vector<Checkup> findings;
  std::vector<Interface> cards;
  try {
    cards = offered_cards(settings);
    std::ranges::transform(cards, std::back_inserter(findings), describe_card);
    const int fastest = std::ranges::max(cards, {}, &Interface::megabits).megabits;
    std::erase_if(cards, [&](const Interface& each) {
      return settings.interface.empty() && each.megabits != 0 && each.megabits < fastest;
    });
  } catch (const Error& error) {
    findings.push_back({"interface", error.what(),
                        "to span machines, bring up an interface, or name one with --interface"});
  }
  std::optional<Interface> inner;
  try {
    inner = offer_interfaces(settings.interface, false).front();
  } catch (const Error& error) {
    if (cards.empty()) findings.pop_back();
    findings.push_back({cards.empty() ? "interface" : "loopback", error.what(),
                        "ip link set lo up, or name an interface that is up with --interface"});
  }

  const auto carries = [&](const Interface& each) { return carries_a_job(each, settings); };
  for (const Interface& card : cards) findings.push_back(check_mtu(card, settings));
  if (inner && std::ranges::count(cards, inner->name, &Interface::name) == 0 &&
      (cards.empty() || !carries(*inner)))
    findings.push_back(check_mtu(*inner, settings));
  findings.back().fatal = std::ranges::none_of(cards, carries) && !(inner && carries(*inner));

  if (cards.empty() && inner) findings.push_back(check_device_offload(*inner));
  for (const Interface& card : cards) {
    findings.push_back(check_device_offload(card));
    for (const std::string& device : hardware_under(card.name))
      findings.push_back(check_hashing(device, card.address.is_v6()));
    const auto shares = [&](const Interface& each) {
      return card.shares_subnet_with(each.address);
    };
    if (!card.address.is_v6() && std::ranges::count_if(cards, shares) > 1)
      findings.push_back(check_shared_subnet(card));
  }
  if (!cards.empty()) {
    findings.push_back(check_neighbours(cards.front().address.is_v6(),
                                        std::min(static_cast<int>(cards.size()), kMaxRails)));
  }
  return findings;
}

}  // namespace landfall
