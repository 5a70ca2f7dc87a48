#include "collective/slots.hpp"

#include <bit>

namespace landfall {

std::atomic<std::uint64_t>& SlotTable::bucket_of(int local, std::uint64_t context) const {
  return node_.ranks[local].queues->slot_buckets[context % kSlotBuckets];
}

Slot* SlotTable::take_unused() {
  // Sweeps grow rarer with the slots that they must pass over, so that each call pays for few.
  constexpr std::size_t kPassedForEach = 16;
  if (++taken_since_sweep_ * kPassedForEach > left_by_sweep_ && unused_.empty()) {
    unused_.reserve(retired_.size());  // The sweep must not fail halfway.
    std::erase_if(retired_, [&](const Retired& each) {
      const bool is_unused = std::ranges::all_of(each.readers, [&](const Slot* reader) {
        return reader == nullptr || reader->retired.load() != 0 ||
               reader->context.load() != each.slot->context.load();
      });
      if (is_unused) unused_.push_back(each.slot);
      return is_unused;
    });
    taken_since_sweep_ = 0;
    left_by_sweep_ = retired_.size();
  }
  if (unused_.empty()) return nullptr;
  Slot* slot = unused_.back();
  unused_.pop_back();
  std::atomic<std::uint64_t>* link = &bucket_of(local_, slot->context.load());
  while (link->load() != slot->offset)
    link = &reinterpret_cast<Slot*>(memory_.at({link->load(), sizeof(Slot)}))->next;
  link->store(slot->next.load());
  ++node_.ranks[local_].queues->slot_moves;
  return slot;
}

Slot& SlotTable::acquire(std::uint64_t context, Workspace room) {
  Slot* slot = take_unused();
  if (slot == nullptr) {
    if (!room) room = Workspace(memory_, sizeof(Slot));
    retired_.reserve(std::bit_ceil(++made_));  // A destructor retires it, and cannot fail.
    slot = new (room.data()) Slot{};
    slot->offset = room.keep();
  }
  std::atomic<std::uint64_t>& first = bucket_of(local_, context);
  slot->retired.store(0);
  slot->context.store(context);
  slot->next.store(first.load());
  first.store(slot->offset);
  return *slot;
}

void SlotTable::retire(Slot& slot, std::vector<const Slot*> readers) {
  slot.retired.store(1);
  retired_.push_back({&slot, std::move(readers)});
}

const Slot* SlotTable::find(int local, std::uint64_t context) const {
  const std::atomic<std::uint64_t>& moves = node_.ranks[local].queues->slot_moves;
  for (;;) {
    const std::uint64_t moves_before = moves.load();
    for (std::uint64_t offset = bucket_of(local, context).load(); offset != 0;) {
      const auto* slot =
          reinterpret_cast<const Slot*>(memory_.view(local, {offset, sizeof(Slot)}).data());
      if (slot == nullptr || slot->context.load() == context) return slot;
      offset = slot->next.load();
    }
    if (moves.load() == moves_before) return nullptr;
  }
}

Neighbourhood::Neighbourhood(const Node& node, SlotTable& table, std::uint64_t context,
                             std::shared_ptr<const Membership> team, Workspace room)
    : node_(node),
      table_(table),
      team_(std::move(team)),
      meetings_(team_->position_of(team_->member()), team_->nodes()),
      slots_(team_->neighbours().size()),
      own_(table.acquire(context, std::move(room))) {
  slots_[team_->index()] = &own_;
}

/// After a decision nobody reads a member's slot, but a slow member has yet to read the leader's.
Neighbourhood::~Neighbourhood() {
  if (team_->index() != 0) slots_.clear();
  table_.retire(own_, std::move(slots_));
}

const Slot* Neighbourhood::reached(int index, Stamp Slot::*stamp, const StepId& id) {
  const Slot*& slot = slots_[index];
  if (slot == nullptr) slot = table_.find(local_of(index), id.context);
  return slot != nullptr && (slot->*stamp).load() == id.stamp() ? slot : nullptr;
}

bool Neighbourhood::all_reached(Stamp Slot::*stamp, const StepId& id) {
  for (int index = 0; index < size(); ++index) {
    if (reached(index, stamp, id) == nullptr) return false;
  }
  return true;
}

Bell* Neighbourhood::bell_of(int index) const {
  Bell& bell = node_.ranks[local_of(index)].queues->caller_bell;
  return index != team_->index() && bell.has_dozers() ? &bell : nullptr;
}

void Neighbourhood::wake(int index) const {
  if (Bell* bell = bell_of(index)) node_.waker.wake_rank(*bell);
}

void Neighbourhood::wake_all() const {
  for (int index = 0; index < size(); ++index) wake(index);
}

void Neighbourhood::wake_leader_if_all_reached(Stamp Slot::*stamp, const StepId& id) {
  Bell* bell = bell_of(0);
  if (bell != nullptr && all_reached(stamp, id)) node_.waker.wake_rank(*bell);
}

}  // namespace landfall
