#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "settings/interface.hpp"

namespace landfall {

/// The further addresses by which launchers reach each other while the card that they met on is
/// dead. Only a machine that offers the job several cards has any, or takes any.
class Detours {
 public:
  Detours() = default;
  /// `wanted` is --interface.
  explicit Detours(const std::string& wanted);

  const std::vector<Interface>& own() const { return own_; }
  /// This machine's, for another launcher. `route` is the address that reached the rendezvous.
  std::string offer(std::string_view route) const;
  /// Those of another's offer that may be called: on a subnet of this machine, or known to be
  /// routed. Any other address might lead to a stranger.
  std::vector<IpAddress> accept(std::string_view offer) const;
  /// The speed of the own card on the subnet of `peer`, or 0.
  int megabits_towards(const IpAddress& peer) const;

 private:
  std::vector<Interface> own_;
  bool are_named_ = false;
};

}  // namespace landfall
