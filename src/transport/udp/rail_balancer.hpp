#pragma once

#include "shm/links.hpp"
#include "transport/udp/speed_meter.hpp"

namespace landfall {

/// Deals one socket's trains for one node among the rails, by the shares of their links, and sets
/// those shares together with the node's other sockets. See journal/several-cards.md.
class RailBalancer {
 public:
  struct Trial {
    enum Kind { probe, padding, last_padding };

    int rail;
    Kind kind;
  };

  /// Sockets should differ in their `first` rail, or all would send their first train on one.
  RailBalancer(Links& links, LinkEvidence& evidence, int rails, int first);

  int rails() const { return rails_; }
  Link& link(int rail) const { return links_.rails[rail]; }
  LinkEvidence& evidence() const { return evidence_; }
  bool carries(int rail) const { return rails_ == 1 || weights()[rail] != 0; }

  /// For a train of about so many `bytes`, after which the socket has `more` to send.
  int deal(std::uint64_t bytes, std::uint64_t more) const;
  /// For small datagrams: the first rail that is about as good as any.
  int preferred() const;
  /// For a piece that `last` has lost.
  int for_resend(int last) const;
  void on_send(int rail, std::uint64_t bytes, std::uint32_t datagrams);
  /// They have arrived, or are lost.
  void on_gone(int rail, std::uint64_t bytes) { out_[rail] -= bytes; }

  void on_report(const SpeedReport& report, Time now);
  /// A datagram that left at `sent` is lost, though later ones on its rail have arrived.
  /// False if another rail loses nothing, so that the network is not overloaded.
  bool on_loss(int rail, std::uint32_t bytes, Time sent, Time now);
  void on_delivery(int rail, std::uint32_t bytes);
  /// It is still missing, though one that left much later, at `passed`, has arrived by another.
  /// True if that has taken the rail down.
  bool on_overtaken(int rail, Time sent, Time passed);
  /// One that left at `sent` has arrived by a rail that is down.
  void on_return(int rail, Time sent, Time now);

  /// A rail that carries nothing, if this socket should try it now.
  /// Its speed matters only if the socket `has_data`.
  std::optional<Trial> take_trial(bool has_data, Time now);

 private:
  using Weights = std::array<float, kMaxRails>;

  Weights weights() const;
  int suspicion(int rail) const;
  void strike(int rail, std::uint32_t bytes, Time now);
  void judge_losses(int rail, Time now);
  void judge_trial(int rail, float due, bool has_ended, Time now);
  void set_shares(const Weights& weights);

  Links& links_;
  LinkEvidence& evidence_;
  int rails_;
  std::array<std::uint64_t, kMaxRails> out_ = {};
  Weights owed_ = {};  ///< The bytes by which each rail is behind its share.
};

}  // namespace landfall
