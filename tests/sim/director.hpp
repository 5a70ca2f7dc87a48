#pragma once

#include "script.hpp"
#include "stage.hpp"
#include "transport/udp/wire.hpp"

namespace landfall::sim {

/// Steers one schedule by what happens in it. tests/directed has the only one.
class Director {
 public:
  /// What it may see of the job and do to it.
  struct Controls {
    Stage* stage = nullptr;
    std::function<void(const Fault&)> strike;
    std::function<const NodeStatus&(int node)> status;
  };
  enum class Fate : std::uint8_t { pass, drop, hold };

  virtual ~Director() = default;

  /// Stands in for the one that the scenario would draw.
  virtual Script script() const = 0;
  virtual void begin(Controls controls) = 0;
  /// Called wherever a fault may strike.
  virtual void on_moment() = 0;
  /// Called for each datagram that no cut has lost. `from` and `to` are nodes.
  virtual Fate on_send(int from, int to, int thread, const Outgoing& datagram) = 0;
  /// Follows Fate::hold. The datagram sets out when `release` is called.
  virtual void hold(std::function<void()> release) = 0;
  /// A rank whose instruction is to think, with a cue for its subject, goes on until this is true.
  virtual bool has_given(int cue) const = 0;
};

}  // namespace landfall::sim
