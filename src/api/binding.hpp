#pragma once

#include "collective/membership.hpp"
#include "runtime/session.hpp"

namespace landfall {

/// An exchange, checked and tied to memory that the engine can reach.
class Binding {
 public:
  /// Only a single use can go through copies of buffers that the engine cannot reach.
  enum class Use { once, repeatedly };

  Binding(Session& session, const Membership& team, const Exchange& exchange, Use use);

  Blueprint& blueprint() { return blueprint_; }
  /// After a successful step: copies what arrived to a caller's buffer outside the heap.
  void deliver() const;

 private:
  struct Bound {
    Side callers;  ///< The caller's layout, if the engine works on a copy.
    Lease copy;
    Lease table;
    Placement placement;
  };

  Bound bind(Side& side, Bytes buffer, const char* argument, Use use);

  Memory& memory_;
  Shape shape_;
  std::byte* destination_;
  Bound send_;
  Bound receive_;
  Blueprint blueprint_;
};

}  // namespace landfall
