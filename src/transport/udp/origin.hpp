#pragma once

#include "shm/node.hpp"
#include "transport/udp/put.hpp"

namespace landfall {

/// Takes the puts that a lane must carry to a node, which may be its own.
class Carrier {
 public:
  Carrier() = default;
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  virtual ~Carrier() = default;

  virtual void carry(int node, const Put& put) = 0;
};

/// The sending side of one lane: turns its ranks' commands into puts, and tells each rank when they
/// have landed.
class Origin {
 public:
  Origin(const Node& node, int lane, Carrier& carrier);

  /// Takes new commands. True if there were any.
  bool collect();
  /// `bytes` of what `owner` sent have taken effect.
  void on_done(Owner owner, std::uint64_t bytes);
  /// False unless a cell waits for this reply.
  bool on_reply(const Datagram& reply);
  /// Wakes the ranks that have new completions.
  void publish();

 private:
  struct CellState {
    std::uint32_t unfinished = 0;  ///< Bytes to be acknowledged, and bytes of the reply.
    std::uint32_t reply_left = 0;
  };

  struct Source {
    std::vector<CellState> cells;
    bool has_news = false;
  };

  Source& source(int local) { return sources_[local / node_.job.lanes]; }
  void post_cell(int local, std::uint16_t index);
  void advance_cell(int local, std::uint16_t index, std::uint64_t bytes);

  const Node& node_;
  int lane_;
  Carrier& carrier_;
  std::vector<Source> sources_;
};

}  // namespace landfall
