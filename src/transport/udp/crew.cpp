#include "transport/udp/crew.hpp"

#include <utility>

namespace landfall {

void CrewMember::deliver() {
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    if (unsent_[lane].empty()) continue;
    Crew::Tray& tray = crew_.trays_[lane];
    {
      const std::scoped_lock lock(tray.mutex);
      tray.notes.insert(tray.notes.end(), unsent_[lane].begin(), unsent_[lane].end());
      tray.has_notes.store(true);
    }
    unsent_[lane].clear();
    node_.waker.wake_thread(lane);
  }
}

std::span<const Note> CrewMember::take_notes() {
  Crew::Tray& tray = crew_.trays_[lane_];
  if (!tray.has_notes.load()) return {};
  taken_.clear();
  const std::scoped_lock lock(tray.mutex);
  tray.has_notes.store(false);
  std::swap(taken_, tray.notes);
  return taken_;
}

void CrewMember::offer_help(bool is_idle) {
  const std::uint32_t own = 1U << lane_;
  if (((crew_.offers_.load() & own) != 0) == is_idle) return;
  if (is_idle) {
    crew_.offers_ |= own;
  } else {
    crew_.offers_ &= ~own;
  }
}

void CrewMember::ask_for_help() {
  for (std::uint32_t lanes = take_offers(kMaxLanes); lanes != 0; lanes &= lanes - 1) {
    node_.waker.wake_thread(std::countr_zero(lanes));
  }
}

std::uint32_t CrewMember::take_offers(std::uint64_t most) {
  std::uint32_t wanted = crew_.offers_.load();
  while (std::cmp_greater(std::popcount(wanted), most)) wanted &= wanted - 1;
  return wanted == 0 ? 0 : crew_.offers_.fetch_and(~wanted) & wanted;
}

}  // namespace landfall
