#include "collective/slots.hpp"

namespace landfall {

Slot& SlotTable::acquire(std::uint64_t context, Lease room) {
  std::vector<Retired>& retired = retired_[context % kSlotBuckets];
  const auto unused = std::ranges::find_if(retired, [](const Retired& each) {
    return std::ranges::all_of(each.readers, [&](const Slot* reader) {
      return reader == nullptr || reader->retired.load() != 0 ||
             reader->context.load() != each.slot->context.load();
    });
  });
  if (unused != retired.end()) {
    Slot& slot = *unused->slot;
    retired.erase(unused);
    slot.retired.store(0);
    slot.context.store(context);
    return slot;
  }
  if (!room) room = Lease(memory_, sizeof(Slot));
  std::atomic<std::uint64_t>& first =
      node_.ranks[local_].queues->slot_buckets[context % kSlotBuckets];
  Slot& slot = *new (room.data()) Slot{};
  slot.context.store(context);
  slot.next.store(first.load());
  first.store(room.keep());
  return slot;
}

void SlotTable::retire(Slot& slot, std::vector<const Slot*> readers) {
  slot.retired.store(1);
  retired_[slot.context.load() % kSlotBuckets].push_back({&slot, std::move(readers)});
}

const Slot* SlotTable::find(int local, std::uint64_t context) const {
  std::uint64_t offset = node_.ranks[local].queues->slot_buckets[context % kSlotBuckets].load();
  while (offset != 0) {
    const auto* slot =
        reinterpret_cast<const Slot*>(memory_.view(local, {offset, sizeof(Slot)}).data());
    if (slot == nullptr || slot->context.load() == context) return slot;
    offset = slot->next.load();
  }
  return nullptr;
}

Neighbourhood::Neighbourhood(const Node& node, SlotTable& table, std::uint64_t context,
                             std::shared_ptr<const Membership> team, Lease room)
    : node_(node),
      table_(table),
      team_(std::move(team)),
      own_(table.acquire(context, std::move(room))),
      slots_(team_->neighbours().size()) {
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

void Neighbourhood::wake_all() const {
  for (int index = 0; index < size(); ++index) {
    if (Bell* bell = bell_of(index)) node_.waker.wake_rank(*bell);
  }
}

void Neighbourhood::wake_leader_if_all_reached(Stamp Slot::*stamp, const StepId& id) {
  Bell* bell = bell_of(0);
  if (bell != nullptr && all_reached(stamp, id)) node_.waker.wake_rank(*bell);
}

}  // namespace landfall
