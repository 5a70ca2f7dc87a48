#pragma once

#include "transport/udp/tuning.hpp"

namespace landfall {

/// The sender's side of Credit: what one peer allows us to send, and what we have asked it for.
/// All is in units of credit.
class Allowance {
 public:
  explicit Allowance(std::uint64_t standing) : standing_(standing) {}

  /// What may be in flight without any grant.
  std::uint64_t standing() const { return standing_; }
  std::uint64_t in_flight() const { return in_flight_; }
  bool has_grant() const { return spent_ < granted_; }
  /// A grant may be overdrawn by part of a datagram. Standing credit may not, as all peers have it.
  bool covers(std::uint64_t cost) const { return has_grant() || in_flight_ + cost <= standing_; }
  /// False if it is better to wait: with data in flight more credit is on its way, and a short
  /// train costs as much as a long one.
  bool is_worth_a_train(std::uint64_t cost) const {
    // A receiver with little room waits until the rest of its grant is used.
    if (has_grant() && in_flight_ < 2 * kTrainCost) return true;
    return in_flight_ == 0 || spent_ + cost <= granted_ || in_flight_ + cost <= standing_;
  }

  void spend(std::uint64_t cost) {
    spent_ += cost;
    in_flight_ += cost;
  }
  void on_delivered(std::uint64_t cost) { in_flight_ -= cost; }
  void set_standing(std::uint64_t standing) { standing_ = standing; }
  /// Takes the low bits of the peer's total. True if that has grown.
  bool on_granted(std::uint32_t total) {
    // No grant exceeds the demand, which tells a late copy from a wrapped total.
    const std::uint32_t growth = total - static_cast<std::uint32_t>(granted_);
    if (growth == 0 || growth > demand_ - granted_) return false;
    granted_ += growth;
    return true;
  }

  /// The total that we want to have been allowed.
  std::uint64_t demand() const { return demand_; }
  std::uint64_t unspent_demand() const { return demand_ - std::min(demand_, spent_); }
  /// The peer sets aside what it grants, so demand looks only as far ahead as keeps grants coming.
  std::uint64_t lookahead() const {
    const bool needs_grants = in_flight_ + 2 * kTrainCost > standing_;
    return needs_grants ? in_flight_ + kDemandAhead : kTrainBytes + kCostPerPut;
  }
  void want(std::uint64_t cost) { demand_ = std::max(demand_, spent_ + cost); }
  /// A piece or a probe has carried the demand. The peer takes none from an acknowledgment.
  void on_demand_sent() { sent_demand_ = demand_; }
  /// Whether the peer needs no probe to learn that we want `cost` more. With data out, its
  /// acknowledgment brings another turn.
  bool has_asked_for(std::uint64_t cost) const {
    return (in_flight_ == 0 ? sent_demand_ : demand_) >= spent_ + cost;
  }

 private:
  std::uint64_t standing_;
  std::uint64_t in_flight_ = 0;
  // Totals, which only grow.
  std::uint64_t spent_ = 0;
  std::uint64_t granted_ = 0;
  std::uint64_t demand_ = 0;
  std::uint64_t sent_demand_ = 0;
};

}  // namespace landfall
