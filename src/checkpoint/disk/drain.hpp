#pragma once

#include "checkpoint/disk/retention.hpp"

namespace landfall::disk {

/// Decides what one node writes, and when. It owns no file, thread or clock, and a
/// failure of the disk only makes it say so.
class Drain {
 public:
  Drain(DrainHost& host, Tenancy& tenancy, int node, int nodes)
      : host_(host), tenancy_(tenancy), scribe_(tenancy, node, nodes), node_(node) {}
  Drain(const Drain&) = delete;
  Drain& operator=(const Drain&) = delete;

  /// On node 0, before anything is written. Throws Refusal or DiskError. If the disk is only full
  /// or failing, it says so instead, and advance() tries again.
  void open(Tenancy::Right right, const Tenancy::Patience& patience);
  /// On the other nodes, once node 0 has its claim. Whether this one sees it, or nothing if the
  /// disk is failing. Throws DiskError if it may not write there.
  std::optional<bool> join();
  /// For a restore, to say what it has found.
  Retention& retention() { return retention_; }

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
  bool attach();
  void take();
  void write(const Orders& orders, std::uint64_t sequence, int part);
  /// Runs `work` a second time if the disk is full, once node 0 has removed what it can.
  void with_room(std::uint64_t sequence, int part, const std::function<void()>& work);
  void look();
  /// Counts it, if all its parts are there.
  void seal(std::uint64_t sequence, std::optional<std::uint64_t> step);
  /// Gives that one up if another node has, since it has seen the next confirmed or has failed.
  bool skips(std::uint64_t sequence);
  /// Writes this node's part, and those of its second copies that no other node does.
  void finish(const Orders& orders, std::uint64_t sequence);
  /// Returns once that one is on disk, or its fingerprint has not changed for `quiet`. With a draft
  /// among its files, that must last for `longest_sync` too.
  void await_others(const Snapshot& snapshot, Duration quiet, Duration longest_sync = {});

  DrainHost& host_;
  Tenancy& tenancy_;
  Scribe scribe_;
  int node_;
  DrainStatus status_;
  Reporter reporter_{host_, status_, node_};
  Retention retention_{
      host_, status_, reporter_, tenancy_, scribe_, node_, [this](std::uint64_t sequence) {
        seal(sequence, std::nullopt);
      }};
  std::optional<std::pair<Tenancy::Right, Tenancy::Patience>> opening_;
  bool has_waited_in_vain_ = false;  ///< For room, since the last part was written.
  bool is_shared_ = false;           ///< Every node has written a part that this one has seen.
  std::uint64_t tried_ = 0;  ///< As DrainStatus::done, without those whose pieces had not come.
  /// The steps, by sequence, of those whose part is written here, but that are not yet on disk.
  std::map<std::uint64_t, std::uint64_t> awaited_;
};

}  // namespace landfall::disk
