#include "size_rule.hpp"

#include <atomic>

#include "base/watcher_thread.hpp"
#include "mismatch.hpp"
#include "next_look.hpp"
#include "progress.hpp"
#include "settings/settings.hpp"

namespace landfall::mpi {
namespace {

constexpr std::size_t kPlaces = 256;
constexpr auto kFirstLook = std::chrono::milliseconds(500);
/// Each look shows the job as alive, so they must become rare enough for a deadlock to be found.
constexpr int kSilenceLimitsBetweenLooks = 8;

}  // namespace

SizeRule::SizeRule(Job& job, std::uint64_t least_block_bytes)
    : job_(job), least_block_bytes_(least_block_bytes) {
  if (least_block_bytes == 0) return;
  left_ = job.allocate_bytes(kPlaces, sizeof(std::uint64_t));
  began_ = Clock::now();
  watcher_ = Progress::in_background(kWatcherThreadName, [this] { look_until_stopped(); });
}

// Only in these calls does every member have room for every block.
bool SizeRule::applies_to(const Call& call) const {
  return least_block_bytes_ != 0 &&
         (call.operation == Operation::alltoall || call.operation == Operation::allgather);
}

std::uint64_t* SizeRule::place_of(std::uint64_t call) const {
  return reinterpret_cast<std::uint64_t*>(left_.bytes().data()) + call % kPlaces;
}

bool SizeRule::leaves(const Call& call, Communicator& communicator) {
  if (!applies_to(call) || call.room_for(0) >= least_block_bytes_) return false;
  const std::uint64_t name = communicator.name_of_next_call();
  std::atomic_ref(*place_of(name)).store(name);
  ++communicator.small_calls;
  return true;
}

std::shared_ptr<void> SizeRule::watch(const Call& call, const Communicator& communicator) {
  if (!applies_to(call)) return nullptr;
  const Team& team = communicator.series.team;
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  const auto doubt = doubts_.insert(
      doubts_.end(), {communicator.name_of_next_call(),
                      team.world_rank((team.rank() + 1) % team.size()), now, now + kFirstLook});
  lock.unlock();
  return {nullptr, [this, doubt](void* /*nothing*/) {
            const std::scoped_lock erasing(mutex_);
            doubts_.erase(doubt);
          }};
}

// A get throws only once the job is over, and nothing is then left to watch.
void SizeRule::look_until_stopped() {
  const Clock::duration longest_gap =
      kSilenceLimitsBetweenLooks * settings_from_environment().silence;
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
    for (const Doubt& doubt : due) {
      if (job_.atomic_fetch_add(place_of(doubt.call), 0, doubt.successor) == doubt.call)
        return job_.abort(kPartedWays);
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
