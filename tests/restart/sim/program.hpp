#pragma once

#include <map>
#include <memory>
#include <vector>

#include "dice.hpp"
#include "judge.hpp"
#include "launcher/restart/ledger.hpp"

namespace restart_sim {

/// The bytes behind every Piece, by its offset. They change when a rank reuses the memory.
using Contents = std::vector<State>;

/// The job's --checkpoint-dir.
struct JobFolderModel {
  bool exists = false;
  State newest = kBeginning;
};

/// A model of one attempt's ranks, which restore and then write checkpoints as the library does:
/// each stores by itself, all commit, and each learns of that by itself.
class Program {
 public:
  Program(const landfall::JobLayout& layout, const landfall::AttemptPlan& plan, Judge& judge,
          Contents& contents, JobFolderModel& folder);

  void start(int place, int machine, landfall::Ledger& ledger);
  void kill(int place) { nodes_[place].ledger = nullptr; }
  void exit_well() { judge_.on_node_succeeded(attempt_); }

  /// The machines by place, or nothing unless every node's ranks are alive.
  std::vector<int> machines() const;
  /// What needs all ranks. `last_step` is where the program ends.
  void communicate(std::uint64_t last_step);
  /// What the ranks of a node do without the others.
  void compute(int place, Dice& dice);

  /// The ranks stop after the next checkpoint that begins while any launcher wishes that.
  void wish_to_move(int place, bool wishes) { nodes_[place].wishes_to_move = wishes; }
  bool asked_to_move(int place) const { return nodes_[place].asked_to_move; }
  /// The lowest of those machines, which is the one that the job leaves.
  int first_to_ask() const;
  bool has_stopped_to_move() const { return has_stopped_to_move_; }
  /// The ranks live, and make no more steps.
  void hang() { hangs_ = true; }

  /// Their restore has found neither memory nor a checkpoint in the folder.
  bool has_lost_checkpoint() const { return has_lost_checkpoint_; }
  int nodes() const { return layout_.nodes(); }
  bool has_joined() const { return attempt_ != 0; }
  bool has_finished() const { return has_finished_; }
  std::uint64_t commits() const { return committed_; }

 private:
  struct Node {
    int machine = -1;
    landfall::Ledger* ledger = nullptr;
    bool wishes_to_move = false;
    bool asked_to_move = false;
  };
  struct Rank {
    std::uint64_t stored = 0;
    std::uint64_t confirmed = 0;
  };

  State read_base() const;
  void begin_checkpoint(State state);
  int keeper_of(int rank) const;
  std::uint64_t offset_of(int rank, bool is_second_copy) const;

  landfall::JobLayout layout_;
  int shortfall_;
  int base_ranks_;
  landfall::AttemptPlan plan_;
  Judge& judge_;
  Contents& contents_;
  JobFolderModel& folder_;
  std::uint64_t memory_;  ///< Where its part of the contents begins.
  std::vector<Node> nodes_;
  std::vector<Rank> ranks_;
  int attempt_ = 0;
  std::uint64_t step_;
  std::uint64_t sequence_ = 0;
  std::uint64_t committed_ = 0;
  State state_ = kBeginning;
  bool has_finished_ = false;
  bool has_stopped_to_move_ = false;
  bool has_lost_checkpoint_ = false;
  bool hangs_ = false;
};

}  // namespace restart_sim
