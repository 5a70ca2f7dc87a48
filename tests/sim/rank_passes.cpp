#include "rank.hpp"

namespace landfall::sim {

void Rank::wake_worker() {
  woken_ = true;
  run_worker_after(stage_.now());
}

void Rank::run_worker_after(Time reason) {
  if (part_ == Pass::asleep && reason != kNever) stage_.run_by(worker_, reason + lag_);
}

/// Drives Progress as RankDriver does, but never spins. A pass can be paused or killed after it has
/// received, before it sends, between any two of its datagrams, and before and after it copies.
void Rank::run_worker() {
  if (part_ <= Pass::receive && !receive()) return;
  if (part_ == Pass::advance) {
    part_ = Pass::send;
    worked_ = progress_->advance();
    note_votes();
    if (worked_ && !is_prompted_) throw Violation("P7: nobody woke rank {} for its work", rank_);
    if (worked_ && !passes_moment()) return;
  }
  if (part_ == Pass::send) {
    if (sent_ == 0) check_sources(pending_ = progress_->pending());
    while (sent_ < pending_.size()) {
      busy_for_ += 300ns + Duration(pending_[sent_].size() / 8);
      network_.send(job_.places[rank_].node, kRankSocket, pending_[sent_++]);
      if (!passes_moment()) return;
    }
    sent_ = 0;
    part_ = Pass::rest;
    const bool copied = progress_->finish();
    worked_ |= copied;
    if (copied && !passes_moment()) return;
  }
  rest();
}

/// False if a fault has struck.
bool Rank::receive() {
  is_prompted_ = std::exchange(woken_, false) || part_ == Pass::receive ||
                 progress_->deadline() <= engine_.clock();
  worked_ = false;
  part_ = progress_->begin(engine_.clock()) ? Pass::advance : Pass::rest;
  if (!progress_->reads_socket()) return true;
  const std::uint64_t most = stage_.dice.one_of({1, 8, 64, 64});
  std::uint64_t count = 0;
  for (; count < most; ++count) {
    const std::optional<Packet> packet = socket_.read(stage_.now());
    if (!packet) break;
    busy_for_ += 300ns + Duration(packet->size() / 8);
    progress_->receive(*packet, stage_.now() - socket_.arrived());
  }
  is_prompted_ |= count != 0;
  has_more_ = count == most;
  return count == 0 || passes_moment();
}

void Rank::rest() {
  if (std::exchange(caller_is_blocked_, false) || (worked_ && std::exchange(listens_, false)))
    stage_.run_by(caller_, stage_.now());
  const Time done = stage_.now() + std::exchange(busy_for_, 1us);
  if (worked_ || woken_ || std::exchange(has_more_, false)) {
    part_ = Pass::receive;
    return stage_.run_by(worker_, done);
  }
  part_ = Pass::asleep;
  lag_ = stage_.draw_lag();
  const Time deadline = progress_->deadline();
  if (deadline != kNever)
    run_worker_after(std::max(stage_.now() + (deadline - engine_.clock()), done));
  if (progress_->needs_socket()) run_worker_after(std::max(socket_.readable_at(), done));
}

bool Rank::passes_moment() {
  stage_.on_moment(job_.places[rank_].node);
  if (process.runs_at(stage_.now())) return true;
  stage_.run_by(worker_, stage_.now());
  return false;
}

/// Once its steps are decided a rank reads no heap. What the profile has delayed is a copy.
void Rank::check_sources(std::span<const Outgoing> datagrams) const {
  if (steps_.has_started_step()) return;
  for (const Outgoing& datagram : datagrams) {
    if (!overlap(extent_of(datagram.payload), extent_of(memory_))) continue;
    if (steps_.sends_early_from(extent_of(datagram.payload))) continue;
    throw Violation("P2: rank {} sends from its buffer after the step", rank_);
  }
}

void Rank::check_lane_may_read(RegionId region) const {
  for (const auto& [call, request] : requests_) {
    const VoteHeader& vote = request.step->vote();
    if (vote.id.region(vote.arguments) == region && request.step->state() != Step::State::decided)
      return;
  }
  throw Violation("P2: a lane reads the buffer of rank {} after the step", rank_);
}

void Rank::note_votes() {
  for (const auto& [call, request] : requests_) {
    if (request.step->state() >= Step::State::voted) judges_.steps.on_vote(call, request.member);
  }
}

}  // namespace landfall::sim
