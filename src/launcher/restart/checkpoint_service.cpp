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
void trim(const Fd& file, std::vector<Piece> pieces) {
  std::ranges::sort(pieces, {}, &Piece::offset);
  pieces.push_back({.offset = static_cast<std::uint64_t>(::lseek(file.get(), 0, SEEK_END))});
  std::uint64_t from = 0;
  for (const Piece& piece : pieces) {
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

}  // namespace

void CheckpointService::begin_attempt(const AttemptPlan& plan, const Launch& launch) {
  launch_ = &launch;
  ballot_ = plan.ballot;
  restarts_ = plan.restarts;
  base_ = plan.base;
  jobs_joined_.clear();
  ledger_.begin_attempt(launch.seat ? launch.seat->node : 0);
}

void CheckpointService::end_attempt() {
  discard(ledger_.end_attempt());
  using Kept = std::pair<std::shared_ptr<Fd>, std::vector<Piece>>;
  std::map<std::shared_ptr<Fd>, std::vector<Piece>> kept;
  for (const Holding& holding : ledger_.holdings()) {
    for (const auto& [rank, deposit] : ledger_.deposits_of(holding.id)) {
      if (deposit.file) std::ranges::copy(deposit.pieces, std::back_inserter(kept[deposit.file]));
    }
  }
  spread(std::vector<Kept>(kept.begin(), kept.end()), freeing_,
         [](const Kept& each) { trim(*each.first, each.second); });
}

void CheckpointService::discard(std::vector<Deposit> deposits) {
  // Most often the next checkpoint lies in the same file, and there is nothing to close.
  std::vector<std::shared_ptr<Fd>> last;
  for (Deposit& deposit : deposits) {
    std::shared_ptr<Fd> file = std::move(deposit.file);
    if (file.use_count() == 1) last.push_back(std::move(file));
  }
  spread(std::move(last), freeing_, [](const std::shared_ptr<Fd>&) {});
}

bool CheckpointService::is_freeing() {
  freeing_.remove_if([](const std::future<void>& future) {
    return future.wait_for(Duration::zero()) == std::future_status::ready;
  });
  return !freeing_.empty();
}

bool CheckpointService::serve(int rank, const Fields& request, Fd attached) {
  if (is_message(request, kStoredRequest, 4)) {
    const Checkpoint checkpoint{name(rank, request[2]), parse_count(request[3], 0, UINT64_MAX)};
    std::vector<Piece> pieces = unpack_pieces(request[4]);
    std::erase_if(pieces, [&](const Piece& piece) {
      return piece.rank < 0 || piece.rank >= launch_->layout.ranks();
    });
    ledger_.store(rank, checkpoint, {std::move(pieces), share(std::move(attached))});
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

std::shared_ptr<Fd> CheckpointService::share(Fd file) {
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) return nullptr;
  std::shared_ptr<Fd> shared = files_[status.st_ino].lock();
  if (shared) return shared;
  std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
  files_[status.st_ino] = shared = std::make_shared<Fd>(std::move(file));
  return shared;
}

void CheckpointService::answer_fetch(int rank, const Fd& socket) {
  const std::uint32_t job = jobs_joined_[rank];
  if (!base_.exists() || base_.id.job < job) {
    send_packet(socket.get(), pack({kNothingAnswer}));
    return;
  }
  if (base_.id.job > job) {
    const std::string reason =
        fmt::format("this is the program's Job number {}, but the checkpoint is of number {}", job,
                    base_.id.job);
    send_packet(socket.get(), pack({kRefusalAnswer, reason}));
    return;
  }
  // A rank gets every copy of its own piece. The pieces of other machines' ranks are shared out.
  const int first = launch_->first_rank();
  const int count = launch_->end_rank() - first;
  std::map<std::shared_ptr<Fd>, std::vector<Piece>> mine;
  for (const auto& [maker, deposit] : ledger_.deposits_of(base_.id)) {
    for (const Piece& piece : deposit.pieces) {
      if (deposit.file && (piece.rank - rank) % count == 0) mine[deposit.file].push_back(piece);
    }
  }
  send_packet(socket.get(),
              pack({kCheckpointAnswer, std::to_string(base_.step), std::to_string(mine.size())}));
  for (const auto& [file, pieces] : mine)
    send_packet(socket.get(), pack_pieces(pieces), file->get());
}

}  // namespace landfall
