#pragma once

#include <set>

#include "checkpoint/disk/scribe.hpp"

namespace landfall::disk {

/// What a node's ranks have asked for. Checkpoints are known by their sequence.
struct Orders {
  /// All nodes write this one, and keep it in memory until they have. A slow disk skips
  /// checkpoints, and nodes that chose for themselves might never finish the same one.
  std::uint64_t target = 0;
  std::uint64_t confirmed = 0;
  bool is_closing = false;  ///< A rank has ended, so the job has.
  /// Those that all ranks of the node have handed over.
  std::map<std::uint64_t, std::shared_ptr<const Snapshot>> held;
  /// At the end. It is zero unless node 0's disk had yet to answer at the last checkpoint.
  Duration wait_for_claim{};
  bool is_unshared = false;  ///< On node 0. Another node has not seen the claim.

  bool wants(std::uint64_t sequence) const {
    return sequence >= confirmed || (sequence == target && !is_closing);
  }
};

/// The target once every node has dealt with all up to `done`. 0 stands for the next checkpoint.
constexpr std::uint64_t next_target(std::uint64_t target, std::uint64_t confirmed,
                                    std::uint64_t done) {
  if (done >= confirmed) return 0;
  return done >= target ? confirmed : target;
}

/// Decides what one node writes and removes, and when. It owns no file, thread or clock, and a
/// failure of the disk only makes it say so.
class Drain {
 public:
  struct Status {
    std::uint64_t done = 0;  ///< The newest whose part this node has written, or failed to.
    bool has_claim = false;  ///< It has made or seen the job's claim.
    // Only node 0's count.
    std::uint64_t sealed = 0;  ///< The newest of this Job's that is on disk.
    std::optional<std::uint64_t> step_on_disk;

    bool operator==(const Status&) const = default;
  };

  class Host {
   public:
    virtual ~Host() = default;
    virtual Orders orders() = 0;
    /// orders() may lag behind what the ranks have sent.
    virtual void await_sent_orders() {}
    virtual void show(const Status& status) = 0;
    virtual void say(const std::string& line) = 0;
  };

  Drain(Host& host, Tenancy& tenancy, int node, int nodes)
      : host_(host), tenancy_(tenancy), scribe_(tenancy, node, nodes), node_(node) {}

  /// On node 0, before anything is written. Throws Refusal or DiskError. If the disk is only full
  /// or failing, it says so instead, and advance() tries again.
  void open(Tenancy::Right right, const Tenancy::Patience& patience);
  /// On the other nodes, once node 0 has its claim. Whether this one sees it, or nothing if the
  /// disk is failing. Throws DiskError if it may not write there.
  std::optional<bool> join();
  /// A restore has passed over this one. It stays until its room is needed.
  void note_damaged(const Key& key);
  void note_restored(const Key& key, std::uint64_t step);

  /// Call it when the orders change. While it returns true, call it again after a pause.
  bool advance();
  Duration look_period() const { return scribe_.look_period(); }
  /// Writes the node's part now, even if that has failed before.
  bool flush(std::uint64_t sequence);
  /// After flush() on all nodes.
  bool is_on_disk(std::uint64_t sequence);
  /// Once the job has ended: brings the newest checkpoint that may be confirmed to the disk.
  void close();
  /// On node 0, after close().
  void release(bool is_finished);

 private:
  /// Runs `work`, and says what it throws. Returns whether it threw nothing. `sequence` is the
  /// checkpoint that it is about, if any.
  bool guarded(const std::string& failure, const std::function<void()>& work,
               std::uint64_t sequence = UINT64_MAX);
  /// Node 0 removes a checkpoint that a newer one has overtaken, whoever is still writing it.
  bool may_be_removed(std::uint64_t sequence);
  /// A restore from memory is written like a save, since the disk may lack it. If it has it, the
  /// older of the two goes, and not the checkpoint before.
  bool repeats_last(const Key& key, std::uint64_t step) const;
  void note_double(const Key& key);
  bool attach();
  void take();
  /// The newest before `limit` that is not known to be damaged.
  std::optional<std::pair<Key, Record>> find_sound(const Key& limit);
  void write(const Orders& orders, std::uint64_t sequence, int part);
  /// Runs `work` a second time if the disk is full, once node 0 has removed what it can.
  void with_room(std::uint64_t sequence, int part, const std::function<void()>& work);
  /// At the end, frees the room that the owner of `part` has taken, or that node 0 should have
  /// freed.
  void remove_for_lost_nodes(std::uint64_t sequence, int part);
  void look();
  /// Counts it, if all its parts are there.
  void seal(std::uint64_t sequence, std::optional<std::uint64_t> step);
  void mark_whole(const Key& key, std::uint64_t step);
  void count(const Key& key, std::uint64_t step);
  void count_restored();
  /// Unless one counts already.
  void count_newest();
  /// Counts those that became whole unseen, or whose last sync failed. They would keep their room.
  void recount();
  /// Removes what is no longer needed. No unsealed one before `sequence` can still become whole.
  void tidy(std::uint64_t sequence);
  void tidy_again();
  void tell_of(const Scribe::Leftovers& leftovers);
  /// Gives that one up if another node has, since it has seen the next confirmed or has failed.
  bool skips(std::uint64_t sequence);
  /// Writes this node's part, and those of its second copies that no other node does.
  void finish(const Orders& orders, std::uint64_t sequence);
  /// Returns once that one is on disk, or its fingerprint has not changed for `quiet`. With a draft
  /// among its files, that must last for `longest_sync` too.
  void await_others(const Snapshot& snapshot, Duration quiet, Duration longest_sync = {});

  Host& host_;
  Tenancy& tenancy_;
  Scribe scribe_;
  int node_;
  std::optional<std::pair<Tenancy::Right, Tenancy::Patience>> opening_;
  bool is_refused_ = false;
  bool has_waited_in_vain_ = false;  ///< For room, since the last part was written.
  bool is_shared_ = false;           ///< Every node has written a part that this one has seen.
  std::uint64_t tried_ = 0;          ///< As Status::done, without those whose pieces had not come.
  Status status_;
  /// The steps, by sequence, of those whose part is written here, but that are not yet on disk.
  std::map<std::uint64_t, std::uint64_t> awaited_;
  std::uint64_t oldest_wanted_ = 0;                        ///< The highest that tidy() was given.
  std::tuple<Key, std::uint64_t, bool> tidied_;            ///< The limits of the last removal.
  std::set<Key> damaged_;                                  ///< Or not known to be synced.
  std::optional<std::pair<Key, std::uint64_t>> restored_;  ///< With its step, until it counts.
  std::set<Key> doubles_;                                  ///< A later checkpoint repeats each.
  /// The two newest on disk. The second stays in case the first is found damaged.
  Key last_;
  Key last_but_one_;
  std::set<int> told_;         ///< The errors that have been printed since the last success.
  std::uint64_t excused_ = 0;  ///< The one that may_be_removed(), since the last part was written.
  std::set<int> told_of_leftovers_;
  std::map<Path, std::uint64_t> busy_since_;  ///< Status::sealed when a leftover was first in use.
  bool has_told_of_marks_ = false;
};

}  // namespace landfall::disk
