#include "launcher/rendezvous/detours.hpp"

#include <algorithm>

#include "landfall/error.hpp"
#include "settings/interface_choice.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Precedes an address that others may reach through a router.
constexpr char kRoutedMark = '+';

}  // namespace

Detours::Detours(const std::string& wanted) : are_named_(!wanted.empty()) {
  try {
    own_ = offer_among(list_interfaces(), wanted, true, {});
  } catch (const Error&) {
    return;  // The job may need no card. If it does, its ranks say so.
  }
  const auto is_on_first = [&](const Interface& each) { return each.index == own_.front().index; };
  if (std::ranges::all_of(own_, is_on_first)) own_.clear();
}

std::string Detours::offer(std::string_view route) const {
  std::string text;
  for (const Interface& each : own_) {
    if (are_named_ || each.address.text() == route) text += kRoutedMark;
    text += each.address.text() + ",";
  }
  return text;
}

std::vector<IpAddress> Detours::accept(std::string_view offer) const {
  std::vector<IpAddress> accepted;
  for (const std::string_view word : split(offer, ',')) {
    const bool is_routed = word.starts_with(kRoutedMark);
    const std::optional<IpAddress> address = IpAddress::parse(word.substr(is_routed ? 1 : 0));
    if (!address || std::ranges::count(own_, *address, &Interface::address) != 0) continue;
    const auto leads_there = [&, peer = *address](const Interface& each) {
      return is_routed || each.shares_subnet_with(peer);
    };
    if (std::ranges::any_of(own_, leads_there)) accepted.push_back(*address);
  }
  return accepted;
}

int Detours::megabits_towards(const IpAddress& peer) const {
  const auto card = std::ranges::find_if(
      own_, [&](const Interface& each) { return each.shares_subnet_with(peer); });
  return card == own_.end() ? 0 : card->megabits;
}

}  // namespace landfall
