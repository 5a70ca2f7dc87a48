#include "launcher/restart/checkpoint_service.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/clock.hpp"
#include "base/limit_hint.hpp"
#include "bootstrap/packet.hpp"
#include "checkpoint/aside.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

/// One thread frees a few GiB a second.
constexpr std::size_t kFreeingThreads = 16;
constexpr Duration kLookPeriod = std::chrono::milliseconds(250);
constexpr Duration kFreeingPoll = std::chrono::milliseconds(2);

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

/// Leaves a lock on the open file that `file` shares with the ranks, and makes it an open file of
/// its own. The lock lasts as long as any process has that file open or mapped, be it a rank's
/// child.
bool part_from_users(const Fd& file) {
  const Fd own(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDWR | O_CLOEXEC));
  return own && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0 &&
         ::dup3(own.get(), file.get(), O_CLOEXEC) >= 0;
}

bool has_no_users(const Fd& file) { return ::flock(file.get(), LOCK_EX | LOCK_NB) == 0; }

/// Starts `work` on each item, and destroys the item, on a few threads.
template <class Item, class Work>
void spread(std::vector<Item> items, std::list<std::future<void>>& futures, Work work) {
  std::vector<std::vector<Item>> shares(std::min(items.size(), kFreeingThreads));
  for (std::size_t index = 0; index < items.size(); ++index) {
    shares[index % shares.size()].push_back(std::move(items[index]));
  }
  for (std::vector<Item>& share : shares) {
    const auto mine = std::make_shared<std::vector<Item>>(std::move(share));
    futures.push_back(begin_aside([work, mine] {
      for (const Item& item : std::exchange(*mine, {})) work(item);
    }));
  }
}

InputMark mark_of(const InputDigest& input) {
  return {2 * input.bytes + (input.has_ended ? 1 : 0), input.hash};
}

InputDigest digest_in(const InputMark& mark) { return {mark[0] / 2, mark[0] % 2 == 1, mark[1]}; }

Owner owner_in(const Fields& request) {
  return {request[3], number_at(request, 4), number_at(request, 5), number_at(request, 6),
          number_at(request, 7)};
}

}  // namespace

void CheckpointService::begin_attempt(const AttemptPlan& plan, const Launch& launch,
                                      bool coordinates) {
  attempt_ = {plan, &launch, coordinates, whole_.layout.nodes() - launch.layout.nodes()};
  for (const auto& [rank, deposit] : ledger_.deposits_of(attempt_.plan.base.origin())) {
    for (const HeldPiece& held : deposit) attempt_.files_of_base.insert(held.file);
  }
  ledger_.begin_attempt(launch.seat ? launch.seat->node : 0, plan.base);
}

void CheckpointService::end_attempt() {
  arriving_.clear();
  awaiting_room_.clear();
  sender_ = {};
  discard(ledger_.end_attempt());
  in_use_.clear();
  next_look_ = kNever;
  trim_if([](const File&) { return true; });
}

void CheckpointService::trim_if(const std::function<bool(const File&)>& is_unused) {
  std::map<File, std::vector<CheckpointPiece>> kept;
  for (const Holding& holding : ledger_.holdings()) {
    for (const auto& [rank, deposit] : ledger_.deposits_of(holding.origin)) {
      for (const auto& [piece, file] : deposit) kept[file].push_back(piece);
    }
  }
  std::erase_if(kept, [&](const auto& each) { return !is_unused(each.first); });
  using Kept = std::pair<File, std::vector<CheckpointPiece>>;
  spread(std::vector<Kept>(kept.begin(), kept.end()), freeing_,
         [](const Kept& each) { trim(*each.first, each.second); });
}

void CheckpointService::inherit(const std::vector<Bequest>& bequests) {
  ledger_.inherit(bequests);
  if (bequests.empty()) return;
  const File& arrived = bequests.front().held.file;
  // A restore hands the file back, and it must then be known as the same.
  struct stat status {};
  ::fstat(arrived->get(), &status);
  files_[status.st_ino] = arrived;
  trim_if([&](const File& file) { return file == arrived; });
}

void CheckpointService::note_handed_back(int place, std::vector<Bequest> bequests) {
  std::vector<Deposit> removed;
  removed.push_back(ledger_.note_handed_back(place, std::exchange(bequests, {})));
  trim_if(
      [&](const File& file) { return std::ranges::count(removed[0], file, &HeldPiece::file) > 0; });
  discard(std::move(removed));
}

void CheckpointService::watch_files(const CheckpointId& origin) {
  for (const auto& [rank, deposit] : ledger_.deposits_of(origin)) {
    for (const auto& [piece, file] : deposit) {
      if (!in_use_.contains(file) && part_from_users(*file)) in_use_.insert(file);
    }
  }
  next_look_ = clock_now() + kLookPeriod;
}

Time CheckpointService::deadline() const {
  return awaiting_room_.empty() && sender_.is_done() ? next_look_ : clock_now() + kFreeingPoll;
}

void CheckpointService::advance(Time now) {
  sender_.advance(now);
  if (is_making_room_ && !is_freeing()) {
    is_making_room_ = false;
    for (const auto& [rank, socket] : std::exchange(awaiting_room_, {}))
      answer_newest(rank, socket);
  }
  if (now < next_look_) return;
  trim_if([&](const File& file) {
    return in_use_.contains(file) && has_no_users(*file) && in_use_.erase(file) != 0;
  });
  std::erase_if(in_use_, [](const std::weak_ptr<const Fd>& file) { return file.expired(); });
  next_look_ = in_use_.empty() ? kNever : now + kLookPeriod;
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
  is_freeing();  // Forgets the work that is done, which would pile up.
  spread(std::move(last), freeing_, [](const std::shared_ptr<const Fd>&) {});
}

bool CheckpointService::is_freeing() {
  freeing_.remove_if([](const std::future<void>& future) {
    return future.wait_for(Duration::zero()) == std::future_status::ready;
  });
  return !freeing_.empty();
}

bool CheckpointService::serve(int rank, const Fields& request, pid_t sender, Fd attached) {
  Checkpoint& last = ledger_.stored();
  // The kernel drops a descriptor that the receiver has no room for.
  const auto require_attached = [&] {
    if (attached) return;
    throw CannotHold(fmt::format("the launcher cannot hold the checkpoint of {}{}",
                                 attempt_.launch->layout.name_rank(rank), limit_hint(EMFILE)));
  };
  if (is_message(request, kJobJoinedRequest, 2)) {
    attempt_.ownership.note_join(number_at(request, 2), last);
    attempt_.refusal.clear();
  } else if (is_message(request, kJobLeftRequest, 2)) {
    // One rank's word is enough: none has left before all have called for it.
    if (number_at(request, 2) == last.id.job && !std::exchange(last.sequel.has_left, true)) {
      watch_files(last.origin());
      folder_keeper_.keep();  // A run that has left unfinished may yet restart.
    }
  } else if (is_message(request, kOwnCommandRequest, 1)) {
    require_attached();
    answer(rank, fields_of(sender == started_[rank]), attached);
  } else if (is_message(request, kClaimRequest, 7)) {
    require_attached();
    answer(rank, claim(request), attached);
  } else if (is_message(request, kNewestRequest, 1)) {
    require_attached();
    // A checkpoint asks this before it takes memory.
    if (is_making_room_) {
      awaiting_room_.emplace_back(rank, std::move(attached));
    } else {
      answer_newest(rank, attached);
    }
  } else if (is_message(request, kMovingRequest, 1)) {
    attempt_.have_stopped_to_move = true;
  } else if (is_message(request, kFolderRequest, 4)) {
    names_with_folders_.insert(request[3]);
    folder_keeper_.note_use({request[2], request[3], attempt_.plan.run, attempt_.plan.ballot});
    if (const std::uint64_t view = number_at(request, 4); view != 0) folder_view_ = view;
  } else if (is_message(request, kRefusedRequest, 2)) {
    // Of the ranks that give one reason, the lowest is named, as in their own error.
    if (!attempt_.refusal.ends_with(request[2]) || rank < attempt_.refused_rank) {
      attempt_.refusal = fmt::format("rank {} {}", rank, request[2]);
      attempt_.refused_rank = rank;
    }
  } else if (is_message(request, kPiecesRequest, 2)) {
    unpack_pieces(request[2], share(std::move(attached)), arriving_[rank]);
  } else if (is_message(request, kStoredRequest, 8)) {
    if (arriving_[rank].size() != number_at(request, 8))
      throw Error(Code::startup, "some pieces of its checkpoint have not arrived");
    if (!std::ranges::all_of(arriving_[rank],
                             [](const HeldPiece& held) { return held.file != nullptr; })) {
      attached = Fd();
    }
    require_attached();
    store(rank, request);
    answer(rank, {kHeldAnswer}, attached);
  } else if (is_message(request, kConfirmedRequest, 3)) {
    confirm(request);
  } else if (is_message(request, kUnheldRequest, 6)) {
    const Owner owner{.name = request[2], .first_program = number_at(request, 6)};
    note_unheld_(
        attempt_.ownership.describe_unheld(attempt_.plan.ballot, owner, number_at(request, 3)));
    note_input(request, 4);
    attempt_.jobs_with_checkpoints.insert(request[2]);
    attempt_.refusal.clear();
  } else if (is_message(request, kFetchRequest, 7)) {
    require_attached();
    // Before its first restart, others may run beside a Job of only some ranks unbeknown.
    attempt_.may_move |= !request[2].empty() || attempt_.shortfall > 0;
    // A Job of only some ranks has no number here, and goes by its name.
    attempt_.jobs_with_checkpoints.insert(request[request[2].empty() ? 3 : 2]);
    answer_fetch(rank, request, std::move(attached));
  } else {
    return false;
  }
  return true;
}

void CheckpointService::answer_newest(int rank, const Fd& socket) {
  const InputMark input = rank == 0 ? mark_of(input_.state().digest) : mark_of({});
  const AttemptPlan& plan = attempt_.plan;
  const auto& seat = attempt_.launch->seat;
  const int least = whole_.restarts.min_nodes;
  const bool may_shrink = least != 0 && least < whole_.layout.nodes();
  answer(rank,
         fields_of(plan.run, plan.ballot, seat ? plan.members[seat->node].launcher : 0,
                   folder_view_, attempt_.coordinates, attempt_.newest, input[0], input[1],
                   attempt_.wants_to_move, may_shrink, !plan.headway.unheld.empty()),
         socket);
  attempt_.asked_to_move |= attempt_.wants_to_move;
}

Fields CheckpointService::claim(const Fields& request) {
  if (attempt_.needed_descriptors == 0) attempt_.needed_descriptors = count_descriptors();
  // A refusal in a later attempt would lose the checkpoint that it is meant to keep.
  if (!attempt_.plan.base.exists() && attempt_.needed_descriptors > attempt_.most_descriptors) {
    return {kRefusalAnswer,
            fmt::format("could not be restarted, since its launcher would need {} descriptors{}, "
                        "or leave out --max-restarts",
                        attempt_.needed_descriptors, limit_hint(EMFILE))};
  }
  return attempt_.ownership.claim(number_at(request, 2), owner_in(request), ledger_.stored());
}

/// It then has each old rank's file and each new one's.
std::uint64_t CheckpointService::count_descriptors() const {
  constexpr int kPassing = 4;
  std::error_code ignored;
  const auto open =
      std::distance(std::filesystem::directory_iterator("/proc/self/fd", ignored), {});
  const auto held =
      std::ranges::count_if(files_, [](const auto& each) { return !each.second.expired(); });
  return std::max<std::int64_t>(open - held, 0) + 2 * attempt_.launch->own_ranks() + kPassing;
}

void CheckpointService::store(int rank, const Fields& request) {
  const CheckpointId id{attempt_.plan.ballot, number_at(request, 3), number_at(request, 2)};
  Deposit deposit = std::exchange(arriving_[rank], {});
  for (const auto& [piece, file] : deposit) {
    if (piece.launched_as < 0 || piece.launched_as >= attempt_.launch->layout.ranks()) {
      throw Error(Code::startup, "its checkpoint names no rank of the job");
    }
  }
  Checkpoint checkpoint = attempt_.ownership.describe(id, number_at(request, 4));
  if (number_at(request, 7) != 0) checkpoint.copy_of = attempt_.plan.base.origin();
  checkpoint.has_folder = names_with_folders_.contains(checkpoint.owner.name);
  ledger_.store(rank, checkpoint, std::move(deposit));
  note_input(request, 5);
  attempt_.jobs_with_checkpoints.insert(request[2]);
  attempt_.newest = std::max(attempt_.newest, id.sequence);
}

void CheckpointService::confirm(const Fields& request) {
  const CheckpointId id{attempt_.plan.ballot, number_at(request, 3), number_at(request, 2)};
  discard(ledger_.confirm(id));
  // A restore leaves some pieces where they lie, beside others that are now needless.
  if (const auto earlier = std::exchange(attempt_.files_of_base, {}); !earlier.empty()) {
    trim_if([&](const File& file) { return earlier.contains(file); });
    is_making_room_ = true;
  }
  attempt_.ownership.note_confirmation();
  attempt_.refusal.clear();
}

void CheckpointService::note_input(const Fields& request, std::size_t at) {
  stored_input_ =
      std::max(stored_input_, digest_in({number_at(request, at), number_at(request, at + 1)}));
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

void CheckpointService::answer(int rank, const Fields& fields, const Fd& socket) {
  if (fields[0] == kRefusalAnswer && attempt_.refusal.empty())
    attempt_.refusal = fmt::format("rank {} {}", rank, fields[1]);
  send_packet(socket.get(), pack(fields));
}

void CheckpointService::answer_fetch(int rank, const Fields& request, Fd socket) {
  const auto job = request[2].empty() ? std::nullopt : std::optional(number_at(request, 2));
  const Fields verdict = attempt_.ownership.judge(job, owner_in(request), ledger_.stored());
  if (verdict[0] != kCheckpointAnswer) return answer(rank, verdict, socket);
  // On a node that has kept its place, each rank gets what it stored itself.
  const int count = attempt_.launch->end_rank() - attempt_.launch->first_rank();
  Deposit mine;
  for (const auto& [maker, deposit] : ledger_.deposits_of(attempt_.plan.base.origin())) {
    if ((maker - rank) % count == 0) mine.insert(mine.end(), deposit.begin(), deposit.end());
  }
  const Checkpoint& base = attempt_.plan.base;
  const int ranks = whole_.layout.first_rank(whole_.layout.nodes() - base.shortfall);
  answer(rank, fields_of(kCheckpointAnswer, base.step, mine.size(), ranks), socket);
  sender_.send(std::move(socket), mine, clock_now());
}

}  // namespace landfall
