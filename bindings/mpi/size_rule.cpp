#include "size_rule.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <string>

#include "base/watcher_thread.hpp"
#include "mismatch.hpp"
#include "next_look.hpp"
#include "settings/settings.hpp"

namespace landfall::mpi {
namespace {

constexpr auto kFirstLook = std::chrono::milliseconds(500);
/// Each look shows the job as alive, so they must become rare enough for a deadlock to be found.
constexpr int kSilenceLimitsBetweenLooks = 8;

/// The upper half names the next call to be carried, and the lower counts those that were left.
std::uint64_t standing_of(const Communicator& communicator) {
  return communicator.name_of_next_call() << 32 |
         static_cast<std::uint32_t>(communicator.small_calls);
}

bool has_left_more(std::uint64_t other, std::uint64_t own) {
  return other >> 32 == own >> 32 && static_cast<std::int32_t>(other - own) > 0;
}

}  // namespace

SizeRule::SizeRule(Job& job, Progress& progress, std::uint64_t least_block_bytes)
    : job_(job), progress_(progress), least_block_bytes_(least_block_bytes) {
  if (least_block_bytes == 0) return;
  left_ = job.allocate_bytes(1 + 2 * kPlaces, sizeof(std::uint64_t));
  began_ = Clock::now();
  // Here, since the program may call setenv as soon as MPI_Init has returned.
  const Clock::duration gap = kSilenceLimitsBetweenLooks * settings_from_environment().silence;
  watcher_ = Progress::in_background(kWatcherThreadName, [this, gap] { look_until_stopped(gap); });
}

// Only in these calls does every member have room for every block.
bool SizeRule::applies_to(const Call& call) const {
  return least_block_bytes_ != 0 &&
         (call.operation == Operation::alltoall || call.operation == Operation::allgather);
}

// Of every kind: any call that succeeded would move the standing on, and so hide the parting.
void SizeRule::mark(Call& call, const Communicator& communicator) const {
  if (least_block_bytes_ == 0) return;
  call.history = standing_of(communicator);
  call.tag = Tag(std::to_string(call.history));
}

std::uint64_t* SizeRule::words() const {
  return reinterpret_cast<std::uint64_t*>(left_.bytes().data());
}

/// A standing has only half of it, which among so many places may be another call's by chance.
std::uint64_t* SizeRule::whole_name(std::size_t place) const {
  return words() + 1 + kPlaces + place;
}

/// A communicator has its own, so that calls on others cannot hide one that is pending. That
/// call may outlast the communicator, so places are taken in turn, and only a second round takes
/// one whose request seems pending: its end may have been unseen.
std::size_t SizeRule::take_place(const std::shared_ptr<Communicator>& communicator) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t tried = 0; tried < 2 * kPlaces; ++tried) {
    const std::size_t place = turn_ % kPlaces;
    if (place == places_.size()) places_.emplace_back();
    ++turn_;
    if (!places_[place].owner.expired()) continue;
    if (tried < kPlaces && progress_.is_pending(places_[place].last_request)) continue;
    places_[place] = {communicator};
    std::atomic_ref(words()[0]).store(places_.size());
    return place;
  }
  return kPlaces - 1;
}

void SizeRule::show(const std::shared_ptr<Communicator>& communicator) {
  const std::size_t place = communicator->place.value_or(0);
  std::atomic_ref(*whole_name(place)).store(communicator->name_of_next_call());
  std::atomic_ref(words()[1 + place]).store(standing_of(*communicator));
}

std::vector<std::uint64_t> SizeRule::shown_by(int rank) const {
  std::vector<std::uint64_t> standings(job_.atomic_fetch_add(words(), 0, rank));
  // A word that changes meanwhile may be torn, so the caller fetches any that matters again.
  job_.get_bytes(standings.data(), words() + 1, std::span(standings).size_bytes(), rank);
  return standings;
}

bool SizeRule::leaves(const Call& call, const std::shared_ptr<Communicator>& communicator) {
  if (!applies_to(call) || call.room_for(0) >= least_block_bytes_) return false;
  if (!communicator->place) communicator->place = take_place(communicator);
  ++communicator->small_calls;
  show(communicator);
  return true;
}

void SizeRule::note_failure(int status, const std::shared_ptr<Communicator>& communicator) {
  static constexpr std::array kRefusals = {MPI_ERR_ARG,  MPI_ERR_BUFFER,  MPI_ERR_COUNT,
                                           MPI_ERR_TYPE, MPI_ERR_REQUEST, MPI_ERR_NO_MEM};
  int kind = MPI_ERR_OTHER;
  PMPI_Error_class(status, &kind);
  if (std::ranges::count(kRefusals, kind) == 0) return;
  --communicator->small_calls;
  show(communicator);
}

void SizeRule::note_begun(MPI_Request request, const Communicator& communicator) {
  const std::scoped_lock lock(mutex_);
  places_[communicator.place.value_or(0)].last_request = request;
}

std::shared_ptr<void> SizeRule::watch(const Call& call, const Communicator& communicator) {
  if (!applies_to(call)) return nullptr;
  const Team& team = communicator.series.team;
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  const auto doubt = doubts_.insert(
      doubts_.end(), {standing_of(communicator), communicator.name_of_next_call(),
                      team.world_rank((team.rank() + 1) % team.size()), now, now + kFirstLook});
  lock.unlock();
  return {nullptr, [this, doubt](void* /*nothing*/) {
            const std::scoped_lock erasing(mutex_);
            doubts_.erase(doubt);
          }};
}

// A get throws only once the job is over, and nothing is then left to watch.
void SizeRule::look_until_stopped(Clock::duration longest_gap) {
  std::unique_lock lock(mutex_);
  while (!stopped_.wait_for(lock, kFirstLook, [&] { return is_stopped_; })) {
    const Clock::time_point now = Clock::now();
    std::vector<Doubt> due;
    for (Doubt& doubt : doubts_) {
      if (doubt.due > now) continue;
      doubt.due = began_ + next_look(doubt.began - began_, now - began_, longest_gap);
      due.push_back(doubt);
    }
    lock.unlock();
    std::map<int, std::vector<std::uint64_t>> shown;
    for (const Doubt& doubt : due) {
      if (doubt.successor == job_.rank()) continue;
      if (!shown.contains(doubt.successor)) shown[doubt.successor] = shown_by(doubt.successor);
      const std::vector<std::uint64_t>& standings = shown[doubt.successor];
      for (std::size_t place = 0; place < standings.size(); ++place) {
        if (has_left_more(standings[place], doubt.standing) &&
            has_left_more(job_.atomic_fetch_add(words() + 1 + place, 0, doubt.successor),
                          doubt.standing) &&
            job_.atomic_fetch_add(whole_name(place), 0, doubt.successor) == doubt.name)
          return job_.abort(kPartedWays);
      }
    }
    lock.lock();
  }
}

void SizeRule::stop_watching() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  stopped_.notify_one();
  if (watcher_.valid()) watcher_.wait();
}

}  // namespace landfall::mpi
