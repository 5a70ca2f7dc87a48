#pragma once

#include <mutex>
#include <variant>

#include "shm/node.hpp"
#include "transport/udp/put.hpp"

namespace landfall {

/// Part of a block, which a busy lane asks an idle one to carry.
struct Loan {
  int node = 0;
  Put put;
};

/// Tells a rank's own lane that bytes which it lent out have been acknowledged.
struct Flushed {
  Owner owner;
  std::uint64_t bytes = 0;
};

/// Tells the lane that expects them that bytes have landed by way of another.
struct Landed {
  std::uint16_t local = 0;
  std::uint16_t slot = 0;
  std::uint64_t ticket = 0;  ///< The slot may have been withdrawn and used again since.
  std::uint64_t bytes = 0;
};

using Note = std::variant<Loan, Flushed, Landed>;

/// What the lanes of one engine share, so that a slow or overloaded one does not decide the step.
/// Only blocks are lent: they need no order. Their accounts stay with the source rank's lane.
class Crew {
 private:
  friend class CrewMember;

  struct alignas(kCacheLine) Tray {
    std::atomic<bool> has_notes = false;
    std::mutex mutex;
    std::vector<Note> notes;
  };

  std::array<Tray, kMaxLanes> trays_;
  std::atomic<std::uint32_t> offers_ = 0;  ///< A bit for each lane that has nothing to send.
};

/// One lane's dealings with the others.
class CrewMember {
 public:
  CrewMember(Crew& crew, const Node& node, int lane) : crew_(crew), node_(node), lane_(lane) {}

  /// The note leaves with the next deliver().
  void tell(int lane, const Note& note) { unsent_[lane].push_back(note); }
  void deliver();
  /// Valid until the next call.
  std::span<const Note> take_notes();

  void offer_help(bool is_idle);
  /// Drops all offers and wakes the others, since one that sleeps may not have seen its own work.
  void ask_for_help();
  /// A bit for each of up to `most` lanes that have offered since.
  std::uint32_t take_offers(std::uint64_t most);

  /// Gives `helper` one of `parts` equal parts of what `backlog` can spare of its puts to `node`.
  template <class Backlog>
  void lend(int helper, int node, Backlog& backlog, int parts) {
    std::uint64_t share = backlog.spare() / parts;
    while (const std::optional<Put> put = backlog.lend(share)) {
      share -= put->bytes;
      tell(helper, Loan{node, *put});
    }
  }

 private:
  Crew& crew_;
  const Node& node_;
  int lane_;
  std::array<std::vector<Note>, kMaxLanes> unsent_;
  std::vector<Note> taken_;
};

}  // namespace landfall
