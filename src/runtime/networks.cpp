#include "runtime/networks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "landfall/error.hpp"
#include "shm/job_map.hpp"
#include "shm/rails.hpp"

namespace landfall {
namespace {

auto subnet_of(const Card& card) { return std::pair(card.ip.masked(card.prefix), card.prefix); }

bool is_v6(const Network& network) { return network.cards.front().ip.is_v6(); }

/// Whether the two are equal in `field` on every node.
bool agree_in(const Network& one, const Network& other, auto field) {
  return std::ranges::equal(one.cards, other.cards, {}, field, field);
}

/// Whether the two are equal in `field` on some node.
bool overlap_in(const Network& one, const Network& other, auto field) {
  return !std::ranges::equal(one.cards, other.cards, std::not_equal_to(), field, field);
}

/// Removes the first card that `fits` from every offer, unless some offer has none.
std::optional<Network> draw(std::vector<CardOffer>& offers, const auto& fits) {
  const auto has_one = [&](const CardOffer& offer) {
    return std::ranges::any_of(offer.cards, fits);
  };
  if (!std::ranges::all_of(offers, has_one)) return std::nullopt;
  Network network;
  for (CardOffer& offer : offers) {
    const auto card = std::ranges::find_if(offer.cards, fits);
    network.cards.push_back(*card);
    network.is_routed |= subnet_of(*card) != subnet_of(network.cards.front());
    offer.cards.erase(card);
  }
  return network;
}

/// Pairs cards by their subnets, and in a subnet with several by their speeds.
std::vector<Network> draw_subnets(std::vector<CardOffer>& offers) {
  std::vector<Network> networks;
  for (const Card& model : std::vector(offers.front().cards)) {
    const auto fits = [&](const Card& card) { return subnet_of(card) == subnet_of(model); };
    if (auto network = draw(offers, fits)) networks.push_back(std::move(*network));
  }
  return networks;
}

/// Pairs cards by their places in the offers.
std::vector<Network> draw_in_order(std::vector<CardOffer> offers, bool prefers_v6) {
  std::vector<Network> networks;
  for (const bool wants_v6 : {prefers_v6, !prefers_v6}) {
    const auto fits = [&](const Card& card) { return card.ip.is_v6() == wants_v6; };
    while (auto network = draw(offers, fits)) networks.push_back(std::move(*network));
  }
  return networks;
}

/// Every machine may have the same address on a network of its own, as on docker0.
bool repeats_an_address(const Network& network, const std::vector<CardOffer>& offers) {
  std::map<IpAddress, std::uint64_t> hosts;
  for (std::size_t node = 0; node < offers.size(); ++node) {
    const std::uint64_t host = offers[node].host;
    if (hosts.try_emplace(network.cards[node].ip, host).first->second != host) return true;
  }
  return false;
}

[[noreturn]] void refuse_families(const std::vector<CardOffer>& offers) {
  const auto first_with_only = [&](bool v6) {
    const auto has_only = [&](const CardOffer& offer) {
      return std::ranges::all_of(offer.cards,
                                 [&](const Card& card) { return card.ip.is_v6() == v6; });
    };
    return std::ranges::find_if(offers, has_only) - offers.begin();
  };
  throw Error(Code::startup,
              fmt::format("node {} offers only IPv4 addresses, and node {} only IPv6, but a job "
                          "uses one of the two; see --interface (LANDFALL_INTERFACE)",
                          first_with_only(false), first_with_only(true)));
}

std::string describe_one(const Network& network) {
  constexpr std::size_t kMostNames = 3;
  std::vector<std::string_view> names;
  for (const Card& card : network.cards) {
    if (names.size() <= kMostNames && std::ranges::count(names, card.name.data()) == 0)
      names.emplace_back(names.size() == kMostNames ? "..." : card.name.data());
  }
  const Card& first = network.cards.front();
  std::string facts = network.is_routed
                          ? fmt::format("routed, {} on node 0", first.ip.text())
                          : fmt::format("{}/{}", subnet_of(first).first.text(), first.prefix);
  if (network.megabits() != 0) facts += fmt::format(", {:g} Gbit/s", network.megabits() / 1000.0);
  return fmt::format("{} ({})", fmt::join(names, "/"), facts);
}

std::string describe_all(const std::vector<Network>& networks) {
  std::vector<std::string> each(networks.size());
  std::ranges::transform(networks, each.begin(), describe_one);
  return fmt::format("{}", fmt::join(each, " and "));
}

}  // namespace

Card::Card(const Interface& interface)
    : ip(interface.address),
      prefix(interface.prefix),
      mtu(interface.mtu),
      megabits(interface.has_carrier ? interface.megabits : 0),
      hardware(interface.hardware) {
  interface.name.copy(name.data(), name.size() - 1);
}

int Network::megabits() const { return std::ranges::min(cards, {}, &Card::megabits).megabits; }

int Network::mtu() const { return std::ranges::min(cards, {}, &Card::mtu).mtu; }

NetworkChoice::NetworkChoice(const std::vector<CardOffer>& offers)
    : is_named_(std::ranges::any_of(offers, &CardOffer::is_named)), least_mtu_(kSmallestMtu) {
  for (const CardOffer& offer : offers) least_mtu_ = std::max(least_mtu_, offer.wanted_mtu);
  const bool prefers_v6 = offers.front().cards.front().ip.is_v6();
  const std::vector<Network> in_order = draw_in_order(offers, prefers_v6);
  if (in_order.empty()) refuse_families(offers);
  const Network& likeliest = in_order.front();

  std::vector<CardOffer> rest = offers;
  for (CardOffer& offer : rest) {
    // Which card of a subnet reached the rendezvous may differ by node, but their names do not.
    const auto order = [](const Card& card) { return std::pair(-card.megabits, card.name); };
    if (!offer.is_named) std::ranges::stable_sort(offer.cards, {}, order);
  }
  candidates_ = draw_subnets(rest);
  std::erase_if(candidates_, [&](const Network& each) { return repeats_an_address(each, offers); });
  if (std::ranges::all_of(offers, &CardOffer::is_named))
    std::ranges::move(draw_in_order(rest, prefers_v6), std::back_inserter(candidates_));

  if (is_named_) {
    std::ranges::stable_sort(candidates_, {}, is_v6);
  } else {
    const auto is_same = [&](const Network& each) { return agree_in(each, likeliest, &Card::ip); };
    const auto is_on_same_cards = [&](const Network& each) {
      return agree_in(each, likeliest, &Card::name);
    };
    std::erase_if(candidates_, is_same);
    if (std::ranges::all_of(candidates_, is_on_same_cards)) candidates_.clear();
  }
  if (!is_named_ || candidates_.empty()) candidates_.insert(candidates_.begin(), likeliest);
  if (!needs_probe()) take_most(NetworkSet().set());
}

void NetworkChoice::settle(const NetworkSet& joining) {
  // A card that tells no speed, as most virtual ones, is not known to be slower than any.
  const bool compares_speeds = candidates_.front().megabits() != 0 || !joining[0];
  const auto merit = [&](const Network& each) {
    return std::tuple(each.mtu() >= least_mtu_, compares_speeds ? each.megabits() : 0, each.mtu(),
                      !each.is_routed);
  };
  // If nothing has answered, the engines try for longer, and their error names the silent node.
  const NetworkSet usable = joining.any() ? joining : NetworkSet(1);
  decltype(merit(Network())) best;
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    if (usable[index]) best = std::max(best, merit(candidates_[index]));
  }
  NetworkSet wanted;
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    if (merit(candidates_[index]) < best) continue;
    wanted[index] = usable[index];
    if (!joining[index]) missed_.push_back(candidates_[index]);
  }
  take_most(wanted);
}

void NetworkChoice::take_most(const NetworkSet& wanted) {
  // Each candidate may lead, since the first can share a card with each of two that share none.
  for (std::size_t first = 0; first < candidates_.size(); ++first) {
    std::vector<Network> taken;
    for (std::size_t index = first; index < candidates_.size(); ++index) {
      const Network& each = candidates_[index];
      const auto is_rival = [&](const Network& other) {
        return is_v6(each) != is_v6(other) ||
               (!is_named_ && overlap_in(each, other, &Card::hardware));
      };
      if (wanted[index] && std::ranges::none_of(taken, is_rival)) taken.push_back(each);
    }
    if (taken.size() > rails_.size()) rails_ = std::move(taken);
  }
  std::ranges::stable_sort(rails_, std::greater(), &Network::megabits);
  rails_.resize(std::min<std::size_t>(rails_.size(), kMaxRails));
}

std::string NetworkChoice::describe() const {
  if (missed_.empty()) return describe_all(rails_);
  return fmt::format("{}; not all nodes answered on {}", describe_all(rails_),
                     describe_all(missed_));
}

}  // namespace landfall
