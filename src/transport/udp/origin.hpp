#pragma once

#include "shm/node.hpp"
#include "transport/udp/crew.hpp"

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
  Origin(const Node& node, int lane, Carrier& carrier, CrewMember& crew);

  /// Takes new commands, and expands the steps that have become ready. True if there were any.
  bool collect();
  /// `bytes` of what `owner` sent have taken effect.
  void on_done(Owner owner, std::uint64_t bytes);
  /// False unless a cell waits for this reply.
  bool on_reply(const Datagram& reply);
  /// Wakes the ranks that have new completions.
  void publish();

 private:
  struct CellState {
    std::uint64_t serial = 0;
    std::uint32_t unfinished = 0;  ///< Bytes to be acknowledged, and bytes of the reply.
    std::uint32_t reply_left = 0;
  };

  struct Step {
    std::uint64_t ticket;
    std::uint64_t serial;      ///< It also flushes the cells with lower serials.
    std::uint64_t unfinished;  ///< Bytes of its blocks, and 1 for each of those cells.
    std::uint32_t slot;
    bool expanded;
  };

  struct Source {
    std::vector<CellState> cells;
    std::vector<Step> steps;
    std::uint64_t serial = 0;
    std::uint64_t open_cells = 0;
    bool has_news = false;
  };

  Source& source(int local) { return sources_[local / node_.job.lanes]; }
  void post_cell(int local, std::uint16_t index);
  bool expand_ready_steps(int local);
  void expand(int local, Step& step);
  void advance_cell(int local, std::uint16_t index, std::uint64_t bytes);
  void finish_steps(int local);

  const Node& node_;
  int lane_;
  Carrier& carrier_;
  CrewMember& crew_;
  std::vector<Source> sources_;
};

/// Stores `ticket` in one of the slot's words, and wakes the rank if that lets it vote.
void report_transfer(std::atomic<std::uint64_t>& word, std::uint64_t ticket, const Slot& slot,
                     RankQueues& queues, Waker& waker);

}  // namespace landfall
