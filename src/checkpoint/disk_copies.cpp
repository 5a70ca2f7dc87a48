#include "checkpoint/disk_copies.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"
#include "checkpoint/exit_status.hpp"

namespace landfall {

using disk::fields_of;
using disk::number_at;

DiskCopies::DiskCopies(Job& job, Memory& memory, const Registration& registration,
                       const Holder& holder, Together together)
    : job_(job),
      registration_(registration),
      holder_(holder),
      together_(std::move(together)),
      aside_(memory) {
  int local_ranks = 0;
  for (int rank = 0; rank < job.size(); ++rank) {
    if (job.node_of(rank) != job.node()) continue;
    ++local_ranks;
    is_first_on_node_ &= rank >= job.rank();
  }
  const Fields arguments = fields_of(registration.checkpoint_dir(), registration.name(),
                                     registration.id(), job.node(), job.nodes(), local_ranks);
  const auto or_give_up = [&](const auto& work) {
    try {
      work();
    } catch (const Error& error) {
      give_up(error.what());
    }
    job.world().barrier();
  };
  or_give_up([&] {
    line_.emplace(job, memory.file(), hash_of(registration.id(), job.node()),
                  is_first_on_node_ ? arguments : Fields(), disk::patience_of(settings_));
  });
  or_give_up([&] {
    if (!is_first_on_node_) line_->connect();
  });
  if (!registration.has_launcher()) line_->outlast_sigterm();
}

bool DiskCopies::on_any_rank(bool holds) const {
  return job_.world().allreduce(holds ? 1 : 0, Reduction::max) != 0;
}

void DiskCopies::refuse(Code code, const std::string& reason) const {
  const std::string text = "cannot use its checkpoint folder: " + reason;
  holder_.note_refusal(text);
  throw Error(code, text);
}

void DiskCopies::give_up(const std::string& reason) const {
  job_.abort(reason);
  throw Error(Code::startup, reason);
}

std::string DiskCopies::describe_stall(Duration waited) const {
  return fmt::format("{} has not answered node {} for {}", registration_.checkpoint_dir(),
                     job_.node(), format_duration(waited));
}

void DiskCopies::open(Purpose purpose) {
  if (is_open_) return;
  // Node 0 may be a spare.
  view_ = job_.world().allreduce(holder_.numbers().folder_view, Reduction::max);
  bool is_claimed = false;
  together_([&] { is_claimed = job_.rank() == 0 && claim(purpose); });
  is_claimed_ = on_any_rank(is_claimed);
  holder_.note_folder(job_.world().allreduce(view_, Reduction::max));
  if (is_claimed_) {
    together_([&] {
      if (!is_first_on_node_ || job_.node() == 0) return;
      const WriterLine::Answer found = line_->ask(disk::kFind, {}, settings_.silence);
      if (found.kind != disk::kAnswer || found.is_yes()) return;
      refuse(Code::invalid_argument,
             fmt::format("{} on node {} is not the folder that node 0 has. It must lie on a file "
                         "system that all nodes share",
                         registration_.checkpoint_dir(), job_.node()));
    });
  }
  is_open_ = true;
}

bool DiskCopies::claim(Purpose purpose) {
  const disk::Identity self = registration_.identity();
  const LauncherNumbers numbers = holder_.numbers();
  // Only a job that needs the disk's checkpoint has to wait for a disk that stalls.
  const Duration patience = purpose == Purpose::load   ? settings_.startup_timeout
                            : purpose == Purpose::save ? settings_.silence
                                                       : Duration();
  const WriterLine::Answer answer =
      line_->ask(disk::kOpen,
                 fields_of(purpose == Purpose::resume_from_memory, job_.size(), self.program,
                           self.commands, self.command, self.folder, self.input, numbers.run,
                           numbers.attempt, self.input_hash.value_or(0), view_),
                 patience);
  if (answer.kind.empty() && purpose == Purpose::load)
    give_up(describe_stall(patience) + " (--startup-timeout)");
  if (answer.kind == disk::kAnswer) view_ = number_at(answer.values, 1);
  if (answer.kind.empty() || answer.kind == disk::kAnswer) return answer.is_yes();
  refuse(answer.kind == disk::kRefused ? Code::mismatch : Code::invalid_argument,
         answer.values.at(0));
}

WriterLine::Answer DiskCopies::read(const char* kind, const Fields& arguments) {
  WriterLine::Answer answer = line_->ask(kind, arguments, settings_.startup_timeout);
  if (answer.kind == disk::kAnswer || answer.kind == disk::kDamaged) return answer;
  give_up("the checkpoint on disk cannot be read: " +
          (answer.kind.empty() ? describe_stall(settings_.startup_timeout) + " (--startup-timeout)"
                               : answer.values.at(0)));
}

std::optional<Offer> DiskCopies::load() {
  if (loaded_) return loaded_;
  open(Purpose::load);
  bool has_met_damage = false;
  for (Fields key = fields_of(disk::kAfterAll.claim, 0, 0);; has_met_damage = true) {
    std::array<std::uint64_t, 5> newest{};
    if (job_.rank() == 0) {
      const WriterLine::Answer answer = read(disk::kNewest, key);
      if (answer.kind == disk::kDamaged) give_up(answer.values.at(0));
      for (std::size_t at = 0; at < answer.values.size(); ++at)
        newest.at(at) = number_at(answer.values, at);
    }
    job_.world().allreduce(newest, Reduction::max);
    const auto [damaged, claim, sequence, id, step] = newest;
    has_met_damage |= damaged != 0;
    if (claim == 0 && !has_met_damage) return std::nullopt;
    if (claim == 0) {
      const std::string loss = fmt::format(
          "every checkpoint in {} is damaged or missing. To begin afresh, remove the folder or "
          "choose another",
          registration_.checkpoint_dir());
      holder_.note_refusal("found that " + loss);
      give_up(loss);
    }
    key = fields_of(claim, sequence, id);
    const std::optional<HeldPiece> own = load_piece(key, step);
    if (!own) continue;
    if (job_.rank() == 0) {
      line_->ask(disk::kRestored, key, settings_.silence);
      log_line("going back to the {}checkpoint of step {} in {}", has_met_damage ? "older " : "",
               step, registration_.checkpoint_dir());
    }
    return loaded_ = Offer{step, {*own}};
  }
}

std::optional<HeldPiece> DiskCopies::load_piece(const Fields& key, std::uint64_t step) {
  CheckpointPiece piece{.rank = job_.rank()};
  WriterLine::Answer answer;
  together_([&] {
    answer = read(disk::kDescribe, key);
    if (answer.kind != disk::kAnswer) return;
    aside_.resize(number_at(answer.values, 0));
    piece = {job_.rank(), aside_.bytes().size(), number_at(answer.values, 1),
             aside_.offset_in_file()};
    Fields where = key;
    where.push_back(disk::field_of(piece.offset));
    answer = read(disk::kLoad, where);
  });
  const int first_damaged = job_.world().allreduce(
      answer.kind == disk::kDamaged ? job_.rank() : job_.size(), Reduction::min);
  if (first_damaged == job_.rank())
    log_line("passing over the checkpoint of step {}: {}", step, answer.values.at(0));
  if (first_damaged < job_.size()) return std::nullopt;
  return HeldPiece{piece, {std::shared_ptr<void>(), &aside_.file()}};
}

void DiskCopies::send_orders() {
  if (is_first_on_node_) line_->tell(fields_of(disk::kOrders, target_, confirmed_));
}

void DiskCopies::vacate(Area& own, std::uint64_t sequence) {
  if (confirmed_ == 0) return;
  const std::uint64_t done =
      job_.world().allreduce(is_first_on_node_ ? line_->status().done : UINT64_MAX, Reduction::min);
  target_ = disk::next_target(target_, confirmed_, done);
  if (target_ == 0) return;
  send_orders();
  if (target_ != sequence) return;
  try {
    aside_.resize(own.bytes().size());
    std::swap(own, aside_);
  } catch (const Error& error) {
    // Without the memory this checkpoint does not reach the disk, and the writer says so.
    if (error.ends_job()) throw;
  }
}

void DiskCopies::store(std::uint64_t sequence, const Offer& checkpoint) {
  if (!loaded_) line_->store(sequence, checkpoint.step, checkpoint.pieces);
}

void DiskCopies::forget_loaded() {
  if (std::exchange(loaded_, std::nullopt)) aside_.free();
}

void DiskCopies::confirm(std::uint64_t sequence) {
  if (loaded_) return forget_loaded();
  confirmed_ = sequence;
  if (target_ == 0) target_ = sequence;
  send_orders();
}

std::optional<std::uint64_t> DiskCopies::step_on_disk() {
  const auto step = job_.rank() == 0 ? line_->status().step_on_disk : std::nullopt;
  std::array<std::uint64_t, 2> known{step.has_value(), step.value_or(0)};
  job_.world().allreduce(known, Reduction::max);
  return known[0] != 0 ? std::optional(known[1]) : std::nullopt;
}

bool DiskCopies::wait(const Offer& last) {
  if (confirmed_ == 0) return step_on_disk() == last.step;  // It came from there.
  // A writer that has been replaced, or was paused, may lack it.
  store(confirmed_, last);
  job_.world().barrier();
  target_ = confirmed_;
  send_orders();
  const Duration patience = disk::patience_of(settings_);
  const auto fails = [&](const char* question) {
    const WriterLine::Answer answer = line_->ask(question, fields_of(confirmed_), patience);
    if (answer.kind.empty()) {
      log_line("the checkpoint of step {} is not on disk: {}", last.step, describe_stall(patience));
    }
    return !answer.is_yes();
  };
  // A question might wait behind the removal of an old checkpoint.
  const auto is_open = [&] { return is_first_on_node_ && line_->status().sealed < confirmed_; };
  // The other nodes cannot write before node 0 has made up for a claim that failed.
  is_claimed_ = is_claimed_ || !on_any_rank(job_.rank() == 0 && is_open() && fails(disk::kFlush));
  return is_claimed_ && !on_any_rank(is_open() && fails(disk::kFlush)) &&
         !on_any_rank(job_.rank() == 0 && is_open() && fails(disk::kIsOnDisk));
}

void DiskCopies::end(bool is_finished) noexcept try {
  if (std::exchange(has_ended_, true)) return;
  line_->end(is_finished);
  watch_exit_status({is_finished ? registration_.checkpoint_dir() : "", registration_.name(),
                     registration_.id(), disk::patience_of(settings_)});
} catch (const std::bad_alloc&) {
  // The run then counts as finished whatever the exit status.
}

}  // namespace landfall
