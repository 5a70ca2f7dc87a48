#pragma once

#include "checkpoint/disk/reporter.hpp"

namespace landfall::disk {

/// Decides which checkpoints count as on disk, and removes the others.
class Retention {
 public:
  /// It passes that checkpoint to count(), if all its parts are there.
  using Seal = std::function<void(std::uint64_t sequence)>;

  Retention(DrainHost& host, DrainStatus& status, Reporter& reporter, Tenancy& tenancy,
            Scribe& scribe, int node, Seal seal)
      : host_(host),
        status_(status),
        reporter_(reporter),
        tenancy_(tenancy),
        scribe_(scribe),
        node_(node),
        seal_(std::move(seal)) {}

  /// A restore has passed over this one. It stays until its room is needed.
  void note_damaged(const Key& key);
  void note_restored(const Key& key, std::uint64_t step);
  /// A restore goes back to that one, or with Key{} to the start.
  void give_up_after(const Key& key);
  void mark_whole(const Key& key, std::uint64_t step);
  void count(const Key& key, std::uint64_t step);
  /// At the end, frees the room that the owner of `part` has taken, or that node 0 should have
  /// freed.
  void remove_for_lost_nodes(std::uint64_t sequence, int part);
  /// Unless one counts already.
  void count_newest();
  /// Removes what is no longer needed. No unsealed one before `sequence` can still become whole.
  void tidy(std::uint64_t sequence);
  void tidy_again();
  /// For a job that has shut out the last one, but finds no room for its claim.
  void remove_for_claim();

 private:
  /// A restore from memory is written like a save, since the disk may lack it. If it has it, the
  /// older of the two goes, and not the checkpoint before.
  bool repeats_last(const Key& key, std::uint64_t step) const;
  void note_double(const Key& key);
  /// The newest before `limit` that is not known to be damaged.
  std::optional<std::pair<Key, Record>> find_sound(const Key& limit);
  /// It may be a fresh copy, or its writer may have been killed just after the record.
  void sync_again(const Key& key) const;
  void count_restored();
  /// Counts those that became whole unseen, or whose last sync failed. They would keep their room.
  void recount();
  void tell_of(const Scribe::Leftovers& leftovers);

  DrainHost& host_;
  DrainStatus& status_;
  Reporter& reporter_;
  Tenancy& tenancy_;
  Scribe& scribe_;
  int node_;
  Seal seal_;
  std::uint64_t oldest_wanted_ = 0;                        ///< The highest that tidy() was given.
  std::tuple<Key, std::uint64_t, bool> tidied_;            ///< The limits of the last removal.
  std::set<Key> damaged_;                                  ///< Or not known to be synced.
  std::optional<std::pair<Key, std::uint64_t>> restored_;  ///< With its step, until it counts.
  std::set<Key> doubles_;                                  ///< A later checkpoint repeats each.
  /// The two newest on disk. The second stays in case the first is found damaged.
  Key last_;
  Key last_but_one_;
  std::set<int> told_of_leftovers_;
  std::map<Path, std::uint64_t> busy_since_;  ///< Status::sealed when a leftover was first in use.
  bool has_told_of_marks_ = false;
};

}  // namespace landfall::disk
