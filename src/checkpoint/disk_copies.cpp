#include "checkpoint/disk_copies.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "base/format.hpp"
#include "base/log.hpp"

namespace landfall {
namespace {

/// For the sockets of this node's writer and its backup. Another user can see one node's, and must
/// not be able to take the next one's first.
std::array<std::uint64_t, 2> draw_addresses(const Job& job) {
  std::array<std::uint64_t, 2> secret{};
  ::randombytes_buf(secret.data(), sizeof secret);
  job.world().allreduce(secret, Reduction::sum);
  const int node = job.node();
  std::array<std::uint64_t, 2> addresses{};
  ::crypto_generichash(reinterpret_cast<unsigned char*>(addresses.data()), sizeof addresses,
                       reinterpret_cast<const unsigned char*>(&node), sizeof node,
                       reinterpret_cast<const unsigned char*>(secret.data()), sizeof secret);
  return addresses;
}

bool may_pass(const WriterLine::Answer& answer) {
  if (answer.kind != disk::kFailed || answer.values.size() < 2) return false;
  return disk::DiskError(static_cast<int>(number_at(answer.values, 1)), "").may_pass();
}

}  // namespace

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
  const Fields arguments = fields_of(registration.checkpoint_dir, registration.name,
                                     registration.id, job.node(), job.nodes(), local_ranks);
  const auto addresses = draw_addresses(job);
  const auto or_give_up = [&](const auto& work) {
    try {
      work();
    } catch (const Error& error) {
      give_up(error.what());
    }
    job.world().barrier();
  };
  or_give_up([&] {
    line_.emplace(job, WriterLine::Setup{memory.file(), addresses[0], arguments, is_first_on_node_,
                                         disk::patience_of(settings_)});
    if (registration.has_launcher()) line_->add_backup(addresses[1]);
    if (is_first_on_node_) line_->pass_on_launcher();
  });
  or_give_up([&] {
    if (!is_first_on_node_) line_->connect();
    line_->await_greeting(settings_.silence);
  });
  if (!registration.has_launcher()) line_->end_at_exit();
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
  return fmt::format("{} has not answered node {} for {}", registration_.checkpoint_dir,
                     job_.node(), format_duration(waited));
}

void DiskCopies::open(Purpose purpose) {
  if (is_open_) {
    if (is_checked_) return;
    // The disk was full or slow when the job began.
    awaits_claim_ = on_any_rank(job_.rank() == 0 && line_->owes_answer());
    if (view_ == disk::kNoViewYet) share_view();
    if (on_any_rank(job_.rank() == 0 && line_->status().has_claim)) check_nodes(false);
    return;
  }
  // Node 0 may be a spare.
  view_ = job_.world().allreduce(holder_.numbers().folder_view, Reduction::max);
  if (purpose == Purpose::save) view_ = disk::kNoViewYet;
  inherits_next_ = purpose == Purpose::resume_from_memory;
  bool is_claimed = false;
  together_([&] { is_claimed = job_.rank() == 0 && claim(purpose); });
  awaits_claim_ = on_any_rank(job_.rank() == 0 && line_->owes_answer());
  share_view();
  if (on_any_rank(is_claimed)) check_nodes(purpose != Purpose::resume_from_memory);
  is_open_ = true;
}

void DiskCopies::share_view() {
  claimants_ = line_->claimants();
  std::array<std::uint64_t, 2> known{line_->view(), claimants_.size()};
  job_.world().allreduce(known, Reduction::max);
  const auto [answered, count] = known;
  claimants_.resize(count);
  if (count > 0) job_.world().allreduce(claimants_, Reduction::max);
  if (answered != 0) view_ = answered;
  holder_.note_folder(view_);
}

void DiskCopies::check_nodes(bool may_refuse) {
  const bool asks = is_first_on_node_ && job_.node() != 0 && !line_->status().has_claim;
  WriterLine::Answer found;
  if (asks && !line_->owes_answer()) found = line_->ask(disk::kFind, {}, settings_.silence);
  std::string problem;
  if (found.kind == disk::kFailed) {
    problem = found.values.at(0);
  } else if (found.kind == disk::kAnswer && !found.is_yes() && found.values.at(1) == "1") {
    problem = fmt::format(
        "{} on node {} is not the folder that node 0 has. It must lie on a file "
        "system that all nodes share",
        registration_.checkpoint_dir, job_.node());
  }
  together_([&] {
    if (may_refuse && !problem.empty()) refuse(Code::invalid_argument, problem);
  });
  const int first =
      job_.world().allreduce(problem.empty() ? job_.size() : job_.rank(), Reduction::min);
  if (first == job_.rank()) log_line("checkpoints cannot go to disk: {}", problem);
  if (first < job_.size() && job_.rank() == 0) line_->tell({disk::kUnshared});
  is_checked_ = first < job_.size() || !on_any_rank(asks && !found.is_yes());
  awaits_claim_ = false;
}

bool DiskCopies::claim(Purpose purpose) {
  const disk::Identity self = registration_.identity;
  const LauncherNumbers numbers = holder_.numbers();
  // Only a job that needs the disk's checkpoint has to wait for a disk that stalls.
  const Duration patience =
      purpose == Purpose::load ? settings_.startup_timeout : settings_.silence;
  const WriterLine::Answer answer = line_->ask(
      disk::kOpen,
      fields_of(purpose == Purpose::resume_from_memory, job_.size(), self.program, self.commands,
                self.command, numbers.run, numbers.attempt, view_, takes_any_ranks_),
      patience);
  if (answer.kind.empty() && purpose == Purpose::load)
    give_up(describe_stall(patience) + " (--startup-timeout)");
  if (answer.kind.empty() || answer.kind == disk::kAnswer) return answer.is_yes();
  if (purpose == Purpose::load && may_pass(answer)) give_up(answer.values[0]);
  // An error would lose what is in memory, or end a job over a disk that may recover.
  if (purpose == Purpose::resume_from_memory || may_pass(answer)) {
    log_line("checkpoints cannot go to disk: {}", answer.values.at(0));
    return false;
  }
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

std::optional<Offer> DiskCopies::load(bool takes_any_ranks) {
  if (loaded_) return loaded_;
  takes_any_ranks_ = takes_any_ranks;
  open(Purpose::load);
  bool has_met_damage = false;
  for (Fields key = fields_of(disk::kAfterAll.claim, 0, 0);; has_met_damage = true) {
    std::array<std::uint64_t, 6> newest{};
    if (job_.rank() == 0) {
      const WriterLine::Answer answer = read(disk::kNewest, key);
      if (answer.kind == disk::kDamaged) give_up(answer.values.at(0));
      for (std::size_t at = 0; at < answer.values.size(); ++at)
        newest.at(at) = number_at(answer.values, at);
    }
    job_.world().allreduce(newest, Reduction::max);
    const auto [damaged, claim, sequence, id, step, ranks] = newest;
    has_met_damage |= damaged != 0;
    has_found_nothing_ = claim == 0 && !has_met_damage;
    if (has_found_nothing_) return std::nullopt;
    if (claim == 0) {
      const std::string loss = fmt::format(
          "every checkpoint in {} is damaged or missing. To begin afresh, choose another folder",
          registration_.checkpoint_dir);
      holder_.note_refusal("found that " + loss);
      give_up(loss);
    }
    key = fields_of(claim, sequence, id);
    loaded_ = load_pieces(key, step, ranks);
    if (!loaded_) continue;
    if (job_.rank() == 0) {
      line_->ask(disk::kRestored, key, settings_.silence);
      log_line("going back to the {}checkpoint of step {} in {}", has_met_damage ? "older " : "",
               step, registration_.checkpoint_dir);
    }
    return loaded_;
  }
}

std::optional<Offer> DiskCopies::load_pieces(const Fields& key, std::uint64_t step,
                                             std::uint64_t ranks) {
  Offer offer{.step = step, .pieces = {}, .ranks = static_cast<int>(ranks)};
  WriterLine::Answer answer;
  const auto ask = [&](const char* kind, const CheckpointPiece& piece) {
    Fields arguments = key;
    arguments.insert(arguments.end(), {field_of(piece.rank), field_of(piece.offset)});
    answer = read(kind, arguments);
    return answer.kind == disk::kAnswer;
  };
  together_([&] {
    const auto first_of = [&](int rank) {
      return static_cast<std::int64_t>(divide_up(rank * ranks, job_.size()));
    };
    std::vector<CheckpointPiece> pieces;
    std::uint64_t bytes = 0;
    for (std::int64_t rank = first_of(job_.rank()); rank < first_of(job_.rank() + 1); ++rank) {
      if (!ask(disk::kDescribe, {rank})) return;
      pieces.push_back({rank, number_at(answer.values, 0), number_at(answer.values, 1), bytes});
      bytes += pieces.back().bytes;
    }
    aside_.resize(bytes);
    for (const CheckpointPiece& piece : pieces) {
      if (!ask(disk::kLoad, offer.pieces.emplace_back(aside_.place(piece, piece.offset)).piece))
        return;
    }
  });
  const int first_damaged = job_.world().allreduce(
      answer.kind == disk::kDamaged ? job_.rank() : job_.size(), Reduction::min);
  if (first_damaged == job_.rank())
    log_line("passing over the checkpoint of step {}: {}", step, answer.values.at(0));
  if (first_damaged < job_.size()) return std::nullopt;
  return offer;
}

void DiskCopies::send_orders() {
  const Duration wait = awaits_claim_ ? disk::patience_of(settings_) : Duration();
  if (is_first_on_node_) line_->tell(fields_of(disk::kOrders, target_, confirmed_, wait.count()));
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

void DiskCopies::sync_closed_files(const Fields& output_folders) {
  own_cache_.sync(output_folders);
}

void DiskCopies::abort_if_output_is_lost() {
  if (!line_->lost_output().empty()) job_.abort(line_->lost_output());
}

void DiskCopies::store(std::uint64_t sequence, const Offer& checkpoint,
                       const Fields& output_folders) {
  // Writers finish what they are given. A restart gives up a checkpoint that any launcher lacks,
  // and cuts its output away, so that one must never reach the disk.
  job_.world().barrier();
  line_->keep_only(confirmed_);
  if (!loaded_) line_->store(sequence, checkpoint.step, checkpoint.pieces, output_folders);
  stored_step_ = checkpoint.step;
}

void DiskCopies::forget_loaded() {
  if (std::exchange(loaded_, std::nullopt)) aside_.free();
}

void DiskCopies::confirm(std::uint64_t sequence) {
  if (loaded_) return forget_loaded();
  confirmed_ = sequence;
  // An earlier attempt's two copies must be gone before the next checkpoint takes its room.
  if (target_ == 0 || target_ == inherited_) target_ = sequence;
  if (std::exchange(inherits_next_, false)) inherited_ = sequence;
  line_->keep_only(confirmed_);
  send_orders();
  // mpirun and srun kill the ranks within a second of a failure, and the writers end with them.
  if (registration_.has_launcher()) return;
  // A disk that stalls holds up only one checkpoint.
  is_stalled_ = is_stalled_ && line_->owes_answer();
  if (!on_any_rank(is_stalled_)) wait(stored_step_);
}

std::optional<std::uint64_t> DiskCopies::step_on_disk() {
  const disk::DrainStatus status = line_->status();  // A new writer needs every rank's pieces.
  abort_if_output_is_lost();
  const auto step = job_.rank() == 0 ? status.step_on_disk : std::nullopt;
  std::array<std::uint64_t, 2> known{step.has_value(), step.value_or(0)};
  job_.world().allreduce(known, Reduction::max);
  return known[0] != 0 ? std::optional(known[1]) : std::nullopt;
}

std::uint64_t DiskCopies::sequence_on_disk() {
  const disk::DrainStatus status = line_->status();
  abort_if_output_is_lost();
  return job_.world().allreduce(job_.rank() == 0 ? status.sealed : 0, Reduction::max);
}

bool DiskCopies::wait(std::uint64_t step) {
  if (confirmed_ == 0) {
    // It came from there. Any answer shows that the writer has synced it.
    if (job_.rank() == 0) line_->ask(disk::kIsOnDisk, fields_of(0), disk::patience_of(settings_));
    return step_on_disk() == step;
  }
  target_ = confirmed_;
  for (std::uint64_t tries = 0; tries <= WriterLine::kMostLosses; ++tries) {
    const std::uint64_t losses = line_->losses();
    if (flush(step)) return true;
    abort_if_output_is_lost();
    if (!on_any_rank(line_->losses() != losses)) return false;
  }
  if (job_.rank() == 0)
    log_line("the checkpoint of step {} is not on disk: a writer keeps ending", step);
  return false;
}

bool DiskCopies::flush(std::uint64_t step) {
  const Duration patience = disk::patience_of(settings_);
  const auto tell_of_stall = [&] {
    log_line("the checkpoint of step {} is not on disk: {}", step, describe_stall(patience));
  };
  const auto fails = [&](const char* question) {
    const WriterLine::Answer answer = line_->ask(question, fields_of(confirmed_), patience);
    is_stalled_ = answer.kind.empty();
    if (is_stalled_) tell_of_stall();
    return !answer.is_yes();
  };
  const bool is_delivered = line_->deliver(patience);
  if (!is_delivered) tell_of_stall();
  if (on_any_rank(!is_delivered)) return false;
  send_orders();
  // A question might wait behind the removal of an old checkpoint.
  const auto is_open = [&] { return is_first_on_node_ && line_->status().sealed < confirmed_; };
  // The other nodes cannot write before node 0 has made up for a claim that failed.
  return !on_any_rank(job_.rank() == 0 && !line_->status().has_claim && fails(disk::kFlush)) &&
         !on_any_rank(is_open() && fails(disk::kFlush)) &&
         !on_any_rank(job_.rank() == 0 && is_open() && fails(disk::kIsOnDisk));
}

void DiskCopies::leave(bool is_finished) {
  line_->leave(is_finished);
  abort_if_output_is_lost();
}

}  // namespace landfall
