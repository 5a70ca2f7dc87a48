#pragma once

#include <map>

#include "checkpoint/disk/tenancy.hpp"

namespace landfall::disk {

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
  /// Writes the record if all parts are there. True means that the checkpoint is on disk.
  bool seal(std::uint64_t sequence);
  /// Whether more than two checkpoints before this one still take room.
  bool has_surplus(std::uint64_t sequence) const;
  /// Changes as long as any node is writing that checkpoint.
  std::uint64_t fingerprint(std::uint64_t sequence) const;

  // Only node 0 removes, and only its word makes a checkpoint count as on disk. So one that another
  // node seals just as it is removed was never promised.

  /// Removes the checkpoints before `sealed`, those without a record before `unsealed`, and
  /// `damaged`.
  void remove_before(const Key& sealed, const Key& unsealed, const std::set<Key>& damaged);

 private:
  /// The file gets its name only once all of it is synced. `fill` may give up by returning false.
  bool write_file(const Path& file, const std::function<bool(Storage::Output&)>& fill);
  Record gather_record(const Key& key) const;

  const Tenancy& tenancy_;
  const Folder& folder_;
  Storage& storage_;
  int node_;
  int nodes_;
};

}  // namespace landfall::disk
