#pragma once

#include <string_view>

#include "base/bytes.hpp"

namespace landfall {

/// One lane's end of an RDMA fabric. It writes from its memory to that of the same lane of other
/// nodes, and tells the target of each write that has landed.
///
/// Writes land in any order, and also while the target's engine is stopped. A card that resends may
/// store a write's bytes again at any later time, over whatever lies there by then.
class FabricCard {
 public:
  struct Write {
    int peer = 0;
    std::size_t from = 0;  ///< In this card's memory,
    std::size_t to = 0;    ///< and in the peer's.
    std::size_t bytes = 0;
    std::uint32_t label = 0;       ///< What both ends are told. Verbs carry no more than 32 bits.
    std::uint32_t connection = 0;  ///< Only for this end, which is told it with the outcome.
  };

  struct Event {
    enum class Kind {
      arrived,  ///< A peer's write has landed. Only the label is known.
      sent,     ///< The card has finished reading a write, which may not have landed yet.
      failed,   ///< A write may or may not have landed, and so may others to that peer.
      refused,  ///< Why write() has returned false, if that was for an error. Nothing is lost.
    };

    Kind kind = Kind::arrived;
    int peer = 0;
    std::uint32_t label = 0;
    std::string_view reason = {};  ///< Of a failure or a refusal.
    std::uint32_t connection = 0;
  };

  FabricCard() = default;
  FabricCard(const FabricCard&) = delete;
  FabricCard& operator=(const FabricCard&) = delete;
  virtual ~FabricCard() = default;

  /// All that the card can touch. It belongs to the engine, and no rank sees it.
  virtual std::span<std::byte> memory() = 0;
  /// False if the card cannot take the write yet, as while it connects. Otherwise it will report
  /// the write as sent or as failed.
  virtual bool write(const Write& write) = 0;
  /// Some of what has happened, without waiting. Valid until the next call.
  virtual std::span<const Event> poll() = 0;

  // After a cut, a connection tries again only at ever longer intervals, or has given up. A new one
  // tries at once.

  virtual bool can_connect_anew() const = 0;
  /// Opens a spare endpoint if it can. It keeps a few older ones, whose connections may be slow.
  virtual void open_spare() = 0;
  /// Like write(), but on a new connection from a spare. If that takes it, all later writes to the
  /// peer follow. Earlier ones may be read, land and be reported at any time, or never.
  /// A connection that it begins `with_small_packets` passes a path that drops large ones.
  virtual bool write_anew(const Write& write, bool with_small_packets) = 0;
  /// Ends the connections that write_anew() has begun in vain.
  virtual void close_spares() = 0;
};

}  // namespace landfall
