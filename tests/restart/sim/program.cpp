#include "program.hpp"

#include <algorithm>

namespace restart_sim {

Program::Program(const landfall::JobLayout& layout, const landfall::AttemptPlan& plan, Judge& judge,
                 Contents& contents, JobFolderModel& folder)
    : layout_(layout.first_nodes(static_cast<int>(plan.members.size()))),
      shortfall_(layout.nodes() - layout_.nodes()),
      base_ranks_(layout.first_rank(layout.nodes() - plan.base.shortfall)),
      plan_(plan),
      judge_(judge),
      contents_(contents),
      folder_(folder),
      memory_(contents.size()),
      nodes_(layout_.nodes()),
      ranks_(layout_.ranks()),
      step_(plan.base.step) {
  contents.resize(memory_ + 4 * layout.ranks(), kGarbage);
}

void Program::start(int place, int machine, landfall::Ledger& ledger) {
  if (nodes_[place].machine >= 0) throw Violation("P8: two launchers ran one node");
  nodes_[place] = {machine, &ledger};
}

std::vector<int> Program::machines() const {
  std::vector<int> machines;
  for (const Node& node : nodes_) {
    if (node.ledger == nullptr) return {};
    machines.push_back(node.machine);
  }
  return machines;
}

int Program::first_to_ask() const {
  return std::ranges::min(
             nodes_, {},
             [](const Node& each) { return std::pair(!each.asked_to_move, each.machine); })
      .machine;
}

int Program::keeper_of(int rank) const {
  const int node = (layout_.node_of(rank) + 1) % layout_.nodes();
  const int first = layout_.first_rank(node);
  return first + rank % (layout_.first_rank(node + 1) - first);
}

std::uint64_t Program::offset_of(int rank, bool is_second_copy) const {
  return memory_ + 4 * rank + 2 * (sequence_ % 2) + (is_second_copy ? 1 : 0);
}

State Program::read_base() const {
  if (!plan_.base.exists() && folder_.newest != kBeginning) {
    judge_.on_going_back(folder_.newest);
    return folder_.newest;
  }
  std::vector<State> by_rank(base_ranks_, plan_.base.exists() ? kGarbage : kBeginning);
  for (const Node& node : nodes_) {
    for (const auto& [maker, deposit] : node.ledger->deposits_of(plan_.base.origin())) {
      for (const auto& [piece, file] : deposit) {
        if (contents_[piece.offset] == piece.checksum) by_rank.at(piece.rank) = piece.checksum;
      }
    }
  }
  judge_.on_read(by_rank);
  return by_rank.front();
}

void Program::begin_checkpoint(State state) {
  state_ = state;
  ++sequence_;
  for (int rank = 0; rank < layout_.ranks(); ++rank) {
    contents_[offset_of(rank, false)] = contents_[offset_of(rank, true)] = state;
  }
}

void Program::communicate(std::uint64_t last_step) {
  const auto all_have = [&](std::uint64_t Rank::*count) {
    return std::ranges::count(ranks_, sequence_, count) == std::ssize(ranks_);
  };
  if (has_finished_ || has_stopped_to_move_ || hangs_ || has_lost_checkpoint_) return;
  if (!has_joined()) {
    attempt_ = judge_.on_join(nodes());
    has_lost_checkpoint_ =
        !plan_.base.exists() && !plan_.base.names.empty() && folder_.newest == kBeginning;
    if (has_lost_checkpoint_) return;
    const State base = read_base();
    if (base != kBeginning) begin_checkpoint(base);
  } else if (committed_ < sequence_) {
    if (!all_have(&Rank::stored)) return;
    committed_ = sequence_;
    judge_.on_confirmed(attempt_, state_);
    judge_.on_confirmed_step(step_);
    // The writer skips some.
    if (folder_.exists && state_ % 3 == 2) folder_.newest = state_;
  } else if (all_have(&Rank::confirmed) && std::ranges::any_of(nodes_, &Node::asked_to_move)) {
    has_stopped_to_move_ = true;
    judge_.on_move();
  } else if (all_have(&Rank::confirmed) && step_ < last_step) {
    for (Node& node : nodes_) node.asked_to_move = node.wishes_to_move;
    ++step_;
    begin_checkpoint(judge_.on_checkpoint_call(attempt_));
  } else if (all_have(&Rank::confirmed)) {
    has_finished_ = true;
    judge_.on_ranks_left();
  }
}

void Program::compute(int place, Dice& dice) {
  if (nodes_[place].ledger == nullptr) return;
  landfall::Ledger& ledger = *nodes_[place].ledger;
  const landfall::CheckpointId id{plan_.ballot, sequence_};
  const std::uint64_t size =
      layout_.ranks();  // As its bytes, a piece tells how many belong together.
  for (int rank = layout_.first_rank(place); rank < layout_.first_rank(place + 1); ++rank) {
    Rank& mine = ranks_[rank];
    if (dice.chance(0.5)) continue;
    if (mine.stored < sequence_) {
      mine.stored = sequence_;
      landfall::Deposit pieces{{{rank, size, state_, offset_of(rank, false), rank}, nullptr}};
      for (int ward = 0; ward < layout_.ranks(); ++ward) {
        if (keeper_of(ward) == rank)
          pieces.push_back({{ward, size, state_, offset_of(ward, true), ward}, nullptr});
      }
      landfall::Checkpoint checkpoint{.id = id,
                                      .step = step_,
                                      .names = {0},
                                      .has_folder = folder_.exists,
                                      .shortfall = shortfall_};
      // Other ranks make other pieces.
      if (step_ == plan_.base.step && shortfall_ == plan_.base.shortfall)
        checkpoint.copy_of = plan_.base.origin();
      ledger.store(rank, checkpoint, pieces);
    } else if (mine.confirmed < committed_) {
      mine.confirmed = committed_;
      ledger.confirm(id);
    }
  }
}

}  // namespace restart_sim
