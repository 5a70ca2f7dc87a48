#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "bootstrap/launcher_checkpoints.hpp"
#include "launcher/layout.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// What one rank stored for one checkpoint: its own piece, and those that it keeps for others.
using Deposit = std::vector<HeldPiece>;

/// The places whose copies of a piece a launcher stands in for: the piece's own, and its keeper's.
/// Either may be -1.
struct Homes {
  std::array<int, 2> places{-1, -1};

  bool has(int place) const { return places[0] == place || places[1] == place; }
};

/// A piece, with what another launcher must know to hold it.
struct Bequest {
  struct Label {
    CheckpointId origin;
    int place = 0;  ///< As Holding::own_place.
    int maker = 0;  ///< The rank that stored it.
    Homes homes{};
  };

  Label label;
  HeldPiece held;
};

/// The checkpoints that one launcher holds.
class Ledger {
 public:
  /// `places` is the layout's nodes, or 1 if one launcher runs them all.
  Ledger(const JobLayout& layout, int places) : layout_(layout), places_(places) {}

  void begin_attempt(int place, const Checkpoint& base = {});
  /// It is called before the rank hears that its piece is held.
  void on_store(std::function<void(const Checkpoint&)> note) { note_stored_ = std::move(note); }
  void on_confirm(std::function<void(const Checkpoint&)> note) {
    note_confirmed_ = std::move(note);
  }
  void store(int rank, const Checkpoint& checkpoint, Deposit deposit);
  /// Gives up all earlier checkpoints, and returns what they held.
  std::vector<Deposit> confirm(const CheckpointId& id);
  /// Gives up what only some of the ranks stored, and returns it.
  std::vector<Deposit> end_attempt();
  /// One copy of each piece.
  std::vector<Bequest> bequeath() const;
  /// Takes the pieces that it lacks, or whose copy here is damaged.
  void inherit(const std::vector<Bequest>& bequests);
  /// The inherited pieces of `base` that have no home at `own_place`, by the places of their homes.
  std::map<int, std::vector<Bequest>> list_surplus(const Checkpoint& base, int own_place) const;
  /// That place has taken its part of the surplus. Gives up what no other is owed, and returns it.
  Deposit note_handed_back(int place, const std::vector<Bequest>& bequests);
  /// The job has only so many places now, so no piece is owed to a further one.
  void drop_homes_from(int places);
  /// Does nothing unless it holds that very copy.
  void note_damaged(const Bequest& copy);

  /// The newest checkpoint that all of the current attempt's ranks stored, or else its base.
  const Checkpoint& stored() const { return stored_; }
  Checkpoint& stored() { return stored_; }
  std::vector<Holding> holdings() const;
  /// Of all checkpoints with that origin, by the rank that made them.
  std::map<int, Deposit> deposits_of(const CheckpointId& origin) const;

 private:
  /// With whether the ranks here stored it. What is inherited goes by its origin.
  using Key = std::pair<CheckpointId, bool>;
  struct Entry {
    CheckpointId origin;
    int place = 0;
    std::map<int, Deposit> by_rank;
    std::set<std::int64_t> damaged{};       ///< By CheckpointPiece::rank.
    std::map<std::int64_t, Homes> homes{};  ///< By the same.
  };

  int ranks_at(int place) const;
  int place_of(const CheckpointPiece& piece) const;
  Homes home_at(int place, const CheckpointPiece& piece) const;
  Homes homes_of(const CheckpointId& origin, std::int64_t rank) const;
  bool is_whole(const Entry& entry) const;
  std::vector<Deposit> remove_if(const auto& is_unwanted);
  void for_each_copy_of(const Bequest& bequest, const auto& visit);

  const JobLayout& layout_;
  int places_;
  int place_ = 0;
  Checkpoint stored_;
  std::function<void(const Checkpoint&)> note_stored_;
  std::function<void(const Checkpoint&)> note_confirmed_;
  std::map<Key, Entry> entries_;
};

}  // namespace landfall
