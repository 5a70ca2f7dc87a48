#pragma once

#include <map>
#include <set>

#include "checkpoint/disk/tenancy.hpp"

namespace landfall::disk {

/// Between two looks of a node that waits for others, unless the job is large.
inline constexpr Duration kLookPeriod = std::chrono::milliseconds(25);

/// One rank's image, in memory that a later checkpoint may overwrite.
struct Source {
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
  std::function<void(std::uint64_t offset, std::span<std::byte> into)> read;
};

/// What one node has of one checkpoint.
struct Snapshot {
  std::uint64_t sequence = 0;
  std::uint64_t step = 0;
  /// By node and rank: its own, and those of the nodes whose second copies it keeps.
  std::map<int, std::map<std::uint64_t, Source>> parts;
  std::set<Path> output_folders{};  ///< On the file systems where its ranks may have closed files.
};

/// Changes a claimed folder, in an order that may be cut off anywhere by a loss of power.
class Scribe {
 public:
  Scribe(const Tenancy& tenancy, int node, int nodes)
      : tenancy_(tenancy),
        folder_(tenancy.folder()),
        storage_(folder_.storage()),
        node_(node),
        nodes_(nodes) {}

  /// False if `is_wanted` has stopped it.
  bool write_part(const Snapshot& snapshot, int part, const std::function<bool()>& is_wanted);
  bool has_part(std::uint64_t sequence, int part) const;
  /// If all parts are there, waits for the record or for this node's turn to write it. True means
  /// that the checkpoint is on disk.
  bool seal(std::uint64_t sequence);
  /// Whether a node has gone on to `next` without leaving its part of `sequence`.
  bool is_overtaken(std::uint64_t sequence, std::uint64_t next) const;
  /// Whether some node has begun that part, or any, and it is still missing.
  bool has_open_draft(std::uint64_t sequence, std::optional<int> only = {}) const;
  void remove_drafts(const Key& key, std::optional<int> only = {});
  /// Whether more than two checkpoints before this one still take room.
  bool has_surplus(std::uint64_t sequence) const;
  /// Changes when a file of that checkpoint comes or goes, and as long as one of the parts in
  /// `held` is being written. On node 0, any part counts.
  std::uint64_t fingerprint(std::uint64_t sequence, const Snapshot& held) const;
  /// How often this node may list a checkpoint without keeping the file server from the others.
  Duration look_period() const;

  /// Makes and removes a file. That proves the right to write, and ends any cached listing.
  void probe(const Path& folder);
  /// A probe for the listing's sake alone.
  void refresh(const Path& folder);

  // Only node 0's word makes a checkpoint count as on disk. So one that another node seals just as
  // node 0 removes it was never promised. Any other node marks it as abandoned before it looks for
  // the record, and node 0 looks for that mark after the record, so one of them sees the other.

  /// Lets a later job tell the loss of this checkpoint from a write that was cut short.
  void mark_whole(const Key& key);
  /// Tells later writers, which read no pieces, that a restore has found it damaged.
  void mark_passed_over(const Key& key);
  bool is_passed_over(const Key& key) const;

  /// Of the earlier claims' checkpoints. A paused writer could yet finish one, whose output the
  /// restore is about to cut. Their room is freed by remove_before().
  void discard_after(const Key& restored, const std::set<Key>& damaged);

  using Leftovers = std::map<Path, DiskError>;
  /// Removes the checkpoints before `sealed`, those without a record before `unsealed`, and
  /// `damaged`. Gives those that must stay, which hold up no other.
  Leftovers remove_before(const Key& sealed, const Key& unsealed, const std::set<Key>& damaged);

 private:
  /// `names` is the listing of its folder, which may come from a cache.
  bool exists(const Path& file, const std::vector<std::string>& names = {}) const;
  void sync_output(const Snapshot& snapshot, int part);
  /// Renames it for sweep().
  void discard(const Path& path);
  /// Removes what has been renamed for that.
  void sweep(Leftovers& leftovers);
  /// The file gets its name only once all of it is synced. `fill` may give up by returning false.
  bool write_file(const Path& file, const std::function<bool(Storage::Output&)>& fill);
  Record gather_record(const Key& key) const;
  void write_record(const Key& key);
  /// How long this node leaves the record to others, given the checkpoint's files. Writing it opens
  /// every part, so all nodes at once would swamp the file server. Safety does not depend on it.
  Duration turn_for_record(const std::vector<std::string>& names) const;

  const Tenancy& tenancy_;
  const Folder& folder_;
  Storage& storage_;
  int node_;
  int nodes_;
};

}  // namespace landfall::disk
