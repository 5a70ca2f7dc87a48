#pragma once

#include <memory>

#include "shm/segment.hpp"
#include "transport/fabric/card.hpp"

namespace landfall {

/// A card that a real thread can sleep on.
class SystemCard : public FabricCard {
 public:
  /// Must precede each sleep. False if the card may have events already, and must be polled first.
  virtual bool prepare_to_sleep() = 0;
  /// Then becomes readable at the next event.
  virtual int fd() const = 0;
  /// Whether only a write can show that it takes any.
  virtual bool needs_trial() const = 0;
};

/// By thread. The control thread has none.
using SystemCards = std::array<std::shared_ptr<SystemCard>, kMaxLanes + 1>;

/// Loads libfabric, and opens a card with `memory_bytes` for each lane. It enters their addresses
/// and their provider in the segment. Call it before other threads start, since it sets variables.
SystemCards open_cards(const Segment& segment, std::size_t memory_bytes, Time (*clock)());

}  // namespace landfall
