#pragma once

#include "transport/udp/connection.hpp"

namespace landfall {

/// One step's blocks at one socket: its regions, what has come early for them, and which peers it
/// serves at once.
class StepTraffic {
 public:
  StepTraffic(RegionId id, SocketState& socket) : id_(id), socket_(socket) {}

  RegionId id() const { return id_; }
  void open(int target, int targets, Region& region);
  void write(Connection& to, const Block& block);
  void close(int target, Closing closing);
  BlocksOut blocks_out() const;
  /// A block, an ask, a notice or a cancel.
  void receive(Connection& from, const Datagram& piece);
  // The two halves of that for a block, of which a train needs the second only once.
  /// False if its region is not open. One that does not fit is lost, and the vote finds out why.
  bool land(const Datagram& block);
  /// Blocks of that `cost` have come, so as much may go back.
  void trade(Connection& from, std::uint64_t cost);

  /// Hands the connections the queues that may send, and sends the notices that are due.
  void advance();
  /// Whether advance() may have something to do.
  bool needs_attention() const { return has_news_ || is_crowded_ || deadline() != kNever; }
  Time deadline() const { return std::min(notice_due_, rests_at_); }
  bool is_open() const { return open_now_ != 0; }
  bool is_open(std::size_t target) const {
    return target < regions_.size() && regions_[target] != nullptr;
  }
  /// Whether its one region is open, and no call here waits for it.
  bool is_unawaited() const { return is_open(0) && !regions_[0]->is_awaited(); }
  /// Whether it holds nothing.
  bool is_over() const { return !is_open() && early_.empty() && askers_.empty() && pairs_.empty(); }

  bool is_attended = false;  ///< By its endpoint.

 private:
  struct Pair {
    Connection& connection;
    BlockQueue queue;
    bool is_written = false;
  };

  bool is_all_open() const { return opened_ != 0 && opened_ == targets_; }
  Pair& pair_for(Connection& connection);
  void receive_block(Connection& from, const Datagram& block);
  void receive_notice(Connection& from, const Datagram& notice);
  void receive_cancel(Connection& from);
  void notify(Connection& asker);
  void admit();
  void on_traffic();
  void report_misses();

  RegionId id_;
  SocketState& socket_;

  std::vector<Region*> regions_;  ///< By target. Null unless it is open.
  Targets open_;
  int targets_ = 0;
  int opened_ = 0;
  int open_now_ = 0;
  /// It has been acknowledged, so it stays until its region opens or its sender cancels it.
  std::vector<KeptDatagram> early_;
  std::vector<Connection*> askers_;
  Time notice_due_ = kNever;
  Time rests_at_ = kNever;  ///< Unless more blocks come.

  std::map<int, Pair> pairs_;  ///< By peer.
  std::vector<Pair*> order_;   ///< Those with blocks, as they were first written to.
  Pair* last_pair_ = nullptr;  ///< Blocks come in runs.
  std::uint64_t seen_stopped_ = 0;
  bool has_news_ = false;
  bool is_crowded_ = false;  ///< Some queues wait to be admitted.
};

}  // namespace landfall
