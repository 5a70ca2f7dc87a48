#pragma once

#include "collective/mover.hpp"
#include "collective/sources.hpp"

namespace landfall {

/// Moves blocks on the rank's own socket. It writes only the rank's own memory, of any kind. It
/// sends either its own blocks, or as a carrier those of all its neighbours for some targets.
///
/// It may write past the cache, so call finish_streaming() after each read of the socket.
class RankMover final : public Mover, private Region {
 public:
  RankMover(const StepParts& parts, const Membership& team, const Schedule& schedule,
            Sources& sources, RegionId region);

  void send_own(const BlockPart& part) override { send(team_.index(), team_.remote(), part); }
  void carry(int index) override { gathered_.push_back(index); }
  void advance(bool all_are_ready, Time now) override;
  Time deadline() const override { return carry_at_; }
  bool has_landed() const override { return landed_ == schedule_.socket_bytes(); }
  void close(Closing closing) override { parts_.transport.close(region_, 0, closing); }

 private:
  bool write(std::uint32_t source, std::uint64_t offset, Bytes bytes) override;
  void send(int index, Membership::Members targets, const BlockPart& part = {});

  const StepParts& parts_;
  const Membership& team_;
  const Schedule& schedule_;
  Sources& sources_;
  RegionId region_;

  std::vector<int> gathered_;  ///< Neighbours whose blocks wait for the others', to fill trains.
  Duration patience_;
  Time carry_at_ = kNever;
  std::uint64_t landed_ = 0;
};

}  // namespace landfall
