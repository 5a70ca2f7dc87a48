#pragma once

#include "base/block_part.hpp"
#include "base/time.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// One rank's part in moving a step's blocks between nodes. Its region is open from the start.
class Mover {
 public:
  Mover() = default;
  Mover(const Mover&) = delete;
  Mover& operator=(const Mover&) = delete;
  virtual ~Mover() = default;

  /// Sends that part of the rank's own blocks. Parts follow each other without a gap.
  virtual void send_own(const BlockPart& part) = 0;
  /// The blocks of this neighbour, or of the rank itself, may be carried from now on.
  virtual void carry(int /*index*/) {}
  virtual void advance(bool /*all_are_ready*/, Time /*now*/) {}
  /// When advance() next has something to do unprompted.
  virtual Time deadline() const { return kNever; }
  /// Whether all the blocks that other nodes have for this rank are in place.
  virtual bool has_landed() const = 0;

  /// Call it once, and nothing but is_closed() afterwards.
  virtual void close(Closing closing) = 0;
  /// Whether nothing will be read or written any more.
  virtual bool is_closed() const { return true; }
};

}  // namespace landfall
