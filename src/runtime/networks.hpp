#pragma once

#include <array>
#include <bitset>
#include <string>
#include <vector>

#include "settings/interface.hpp"

namespace landfall {

/// One of the addresses that a node offers to its job.
struct Card {
  Card() = default;
  explicit Card(const Interface& interface);

  IpAddress ip;
  std::array<char, 16> name = {};
  int prefix = 0;
  int mtu = 0;
  int megabits = 0;
  int hardware = 0;  ///< See Interface.
};

struct CardOffer {
  std::uint64_t host = 0;   ///< Nodes of one host have the same addresses.
  bool is_named = false;    ///< By --interface.
  int wanted_mtu = 0;       ///< By --mtu.
  std::vector<Card> cards;  ///< The likeliest first. Never empty.
};

/// A card of every node, which may become a rail.
struct Network {
  std::vector<Card> cards;  ///< By node.
  bool is_routed = false;   ///< The cards are not in one subnet.

  /// Of the slowest card, or 0 if some card does not tell.
  int megabits() const;
  int mtu() const;
};

inline constexpr std::size_t kMostNetworks = 32;
using NetworkSet = std::bitset<kMostNetworks>;

/// Chooses a job's rails. Every rank does so alike, from the same facts. See docs/networks.md.
class NetworkChoice {
 public:
  /// Throws Error(Code::startup) if the nodes have no family of addresses in common.
  explicit NetworkChoice(const std::vector<CardOffer>& offers);

  const std::vector<Network>& candidates() const { return candidates_; }
  /// Whether the choice depends on which candidates join all nodes.
  bool needs_probe() const { return !is_named_ && candidates_.size() > 1; }
  /// `joining` are the candidates that do.
  void settle(const NetworkSet& joining);

  /// The fastest first.
  const std::vector<Network>& rails() const { return rails_; }
  /// "eth0 (10.0.0.0/24, 25 Gbit/s) and eth1 (...)", and which were left out for joining nothing.
  std::string describe() const;

 private:
  /// Takes those of `wanted` that are of one family and share no card.
  void take_most(const NetworkSet& wanted);

  bool is_named_ = false;
  int least_mtu_ = 0;
  std::vector<Network> candidates_;  ///< Without a setting, the first has the likeliest cards.
  std::vector<Network> rails_;
  std::vector<Network> missed_;  ///< They would have been taken, had they joined all nodes.
};

}  // namespace landfall
