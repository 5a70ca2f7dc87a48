#include "launcher/restart/checkpoint_service.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "bootstrap/packet.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// One thread frees a few GiB a second.
constexpr std::size_t kFreeingThreads = 16;

/// Frees all of a file but `pieces`.
void trim(const Fd& file, std::vector<CheckpointPiece> pieces) {
  std::ranges::sort(pieces, {}, &CheckpointPiece::offset);
  pieces.push_back({.offset = static_cast<std::uint64_t>(::lseek(file.get(), 0, SEEK_END))});
  std::uint64_t from = 0;
  for (const CheckpointPiece& piece : pieces) {
    if (piece.offset > from) {
      ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(from),
                  static_cast<off_t>(piece.offset - from));
    }
    from = std::max(from, piece.offset + piece.bytes);
  }
}

/// Starts `work` on each item, and destroys the item, on a few threads.
template <class Item, class Work>
void spread(std::vector<Item> items, std::list<std::future<void>>& futures, Work work) {
  std::vector<std::vector<Item>> shares(std::min(items.size(), kFreeingThreads));
  for (std::size_t index = 0; index < items.size(); ++index) {
    shares[index % shares.size()].push_back(std::move(items[index]));
  }
  for (std::vector<Item>& share : shares) {
    futures.push_back(std::async(std::launch::async, [work, mine = std::move(share)]() mutable {
      for (const Item& item : std::exchange(mine, {})) work(item);
    }));
  }
}

std::uint32_t count_of(const JobName& job, std::uint64_t command) {
  return job.counts.contains(command) ? job.counts.at(command) : 0;
}

/// The answer to `asker`, unless it is to get `checkpoint`. Only a Job that is sure to come after
/// the checkpoint's own may start from the beginning. `was_refused` if an earlier Job of the
/// asker's command was, which may have been the owner under a lower count.
std::optional<Fields> deny(const JobName& asker, bool was_refused, const Checkpoint& checkpoint) {
  if (!checkpoint.exists()) return Fields{kNothingAnswer};
  const auto refuse = [&](const char* reason) {
    return Fields{kRefusalAnswer, fmt::format("cannot have the checkpoint of step {}: {}",
                                              checkpoint.step, reason)};
  };
  const JobName& owner = checkpoint.owner;
  const bool is_at_or_past_owner = count_of(asker, owner.command) >= count_of(owner, owner.command);
  if (count_of(asker, asker.command) > count_of(owner, asker.command)) {
    if (is_at_or_past_owner || checkpoint.successor != Successor::none)
      return Fields{kNothingAnswer};
    return refuse("a program with another command line made it");
  }
  if (asker.command != owner.command || !is_at_or_past_owner) return refuse("a later Job made it");
  if (checkpoint.successor == Successor::same_command) {
    return refuse("its Job has finished, and this may be the next one of the same command line");
  }
  if (was_refused) return refuse("an earlier Job of the same command line may have made it");
  return std::nullopt;
}

}  // namespace

void CheckpointService::begin_attempt(const AttemptPlan& plan, const Launch& launch) {
  launch_ = &launch;
  ballot_ = plan.ballot;
  restarts_ = plan.restarts;
  base_ = plan.base;
  jobs_joined_.clear();
  jobs_ = 0;
  job_ = {};
  refused_.clear();
  ledger_.begin_attempt(launch.seat ? launch.seat->node : 0);
}

void CheckpointService::end_attempt() {
  arriving_.clear();
  discard(ledger_.end_attempt());
  using Kept = std::pair<std::shared_ptr<const Fd>, std::vector<CheckpointPiece>>;
  std::map<std::shared_ptr<const Fd>, std::vector<CheckpointPiece>> kept;
  for (const Holding& holding : ledger_.holdings()) {
    for (const auto& [rank, deposit] : ledger_.deposits_of(holding.id)) {
      for (const auto& [piece, file] : deposit) kept[file].push_back(piece);
    }
  }
  spread(std::vector<Kept>(kept.begin(), kept.end()), freeing_,
         [](const Kept& each) { trim(*each.first, each.second); });
}

void CheckpointService::discard(std::vector<Deposit> deposits) {
  // Most often the next checkpoint lies in the same file, and there is nothing to close.
  std::vector<std::shared_ptr<const Fd>> last;
  for (Deposit& deposit : deposits) {
    for (HeldPiece& held : deposit) {
      std::shared_ptr<const Fd> file = std::move(held.file);
      if (file.use_count() == 1) last.push_back(std::move(file));
    }
  }
  spread(std::move(last), freeing_, [](const std::shared_ptr<const Fd>&) {});
}

bool CheckpointService::is_freeing() {
  freeing_.remove_if([](const std::future<void>& future) {
    return future.wait_for(Duration::zero()) == std::future_status::ready;
  });
  return !freeing_.empty();
}

void CheckpointService::note_join(int rank, std::uint64_t command, bool is_nested) {
  if (++jobs_joined_[rank] <= jobs_) return;
  ++jobs_;
  job_.command = command;
  ++job_.counts[command];
  if (!is_nested) ledger_.note_successor(command);
}

bool CheckpointService::serve(int rank, const Fields& request, Fd attached) {
  if (is_message(request, kPiecesRequest, 2)) {
    unpack_pieces(request[2], share(std::move(attached)), arriving_[rank]);
  } else if (is_message(request, kStoredRequest, 3)) {
    const Checkpoint checkpoint{name(rank, request[2]), parse_count(request[3], 0, UINT64_MAX),
                                job_};
    Deposit deposit = std::exchange(arriving_[rank], {});
    // It counts as stored even if a file could not be taken, since the ranks go on to confirm it.
    const auto unusable = std::erase_if(deposit, [&](const HeldPiece& held) {
      return !held.file || held.piece.rank < 0 || held.piece.rank >= launch_->layout.ranks();
    });
    ledger_.store(rank, checkpoint, std::move(deposit));
    if (unusable > 0) throw Error(Code::startup, "its checkpoint cannot be held (see ulimit -n)");
  } else if (is_message(request, kConfirmedRequest, 2)) {
    discard(ledger_.confirm(name(rank, request[2])));
  } else if (is_message(request, kFetchRequest, 1)) {
    answer_fetch(rank, attached);
  } else {
    return false;
  }
  return true;
}

CheckpointId CheckpointService::name(int rank, const std::string& sequence) {
  return {ballot_, jobs_joined_[rank], parse_count(sequence, 1, UINT64_MAX)};
}

std::shared_ptr<const Fd> CheckpointService::share(Fd file) {
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) return nullptr;
  std::shared_ptr<const Fd> shared = files_[status.st_ino].lock();
  if (shared) return shared;
  std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
  files_[status.st_ino] = shared = std::make_shared<Fd>(std::move(file));
  return shared;
}

void CheckpointService::answer_fetch(int rank, const Fd& socket) {
  if (const auto denial = deny(job_, refused_.contains(job_.command), base_)) {
    if (denial->front() == kRefusalAnswer) refused_.insert(job_.command);
    send_packet(socket.get(), pack(*denial));
    return;
  }
  // On a node that has kept its place, each rank gets what it stored itself.
  const int count = launch_->end_rank() - launch_->first_rank();
  Deposit mine;
  for (const auto& [maker, deposit] : ledger_.deposits_of(base_.id)) {
    if ((maker - rank) % count == 0) mine.insert(mine.end(), deposit.begin(), deposit.end());
  }
  send_packet(socket.get(),
              pack({kCheckpointAnswer, std::to_string(base_.step), std::to_string(mine.size())}));
  pack_by_file(
      mine, [&](const std::string& packed, int file) { send_packet(socket.get(), packed, file); });
}

}  // namespace landfall
