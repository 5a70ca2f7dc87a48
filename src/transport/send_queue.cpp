#include "transport/send_queue.hpp"

#include <utility>

namespace landfall {
namespace {

/// What a stream may start in one turn: a copy or a send of some tens of microseconds.
constexpr std::uint64_t kTurnBytes = 56 << 10;
/// So that a turn of tiny accesses takes no longer.
constexpr std::uint64_t kLeastCharge = 1 << 10;

template <class T>
T& grown_to(std::vector<T>& items, std::size_t index) {
  if (items.size() <= index) items.resize(index + 1);
  return items[index];
}

}  // namespace

void AccessTable::add(const Access& access) {
  grown_to(grown_to(senders_, access.id.sender), access.id.index) = {access};
}

OpenAccess* AccessTable::find(AccessId id) {
  const bool exists = id.sender < senders_.size() && id.index < senders_[id.sender].size();
  return exists ? &(*this)[id] : nullptr;
}

bool AccessTable::finish(OpenAccess& access, std::uint64_t bytes) {
  access.finished += bytes;
  if (access.finished != access.local.size()) return false;
  completions_.push(access.id);
  return true;
}

void SendQueue::push(const Access& access) {
  table_.add(access);
  Stream& joined = grown_to(grown_to(streams_, access.id.sender), access.target);
  (joined.size++ == 0 ? joined.first : table_[{access.id.sender, joined.last}].next) =
      access.id.index;
  joined.last = access.id.index;
  ++queued_;
  wake({access.id.sender, access.target});
}

void SendQueue::wake(StreamId id) {
  if (stream(id).size != 0 && !std::exchange(stream(id).has_turn, true)) fresh_.push(id);
}

OpenAccess* SendQueue::first_of(StreamId id) {
  const Stream& from = stream(id);
  if (from.size == 0) return nullptr;
  OpenAccess& access = table_[{id.sender, from.first}];
  const bool waits = access.order == Order::fence && access.started == 0 && from.open_reads != 0;
  const bool would_overtake =
      access.order != Order::any && from.open_errands != 0 && !is_errand(access.offset);
  return waits || would_overtake ? nullptr : &access;
}

OpenAccess* SendQueue::front() {
  for (;;) {
    if (current_) {
      OpenAccess* access = first_of(*current_);
      if (access != nullptr && turn_bytes_ < kTurnBytes) return access;
      // Even an empty stream queues once more, or streams that come and go could starve the rest.
      if (access != nullptr || (current_is_fresh_ && !busy_.empty())) {
        busy_.push(*current_);
      } else {
        stream(*current_).has_turn = false;
      }
      current_.reset();
    }
    if (fresh_.empty() && busy_.empty()) return nullptr;
    current_is_fresh_ = !fresh_.empty();
    current_ = (current_is_fresh_ ? fresh_ : busy_).pop();
    turn_bytes_ = 0;
  }
}

void SendQueue::advance(std::uint64_t bytes) {
  const StreamId id = current_.value();
  Stream& from = stream(id);
  OpenAccess& access = table_[{id.sender, from.first}];
  if (access.started == 0 && is_errand(access.offset)) {
    ++from.open_errands;
  } else if (access.started == 0 && access.opcode == Opcode::read) {
    ++from.open_reads;
  }
  access.started += bytes;
  turn_bytes_ += std::max(bytes, kLeastCharge);
  if (access.unstarted() != 0) return;
  from.first = access.next;
  --from.size;
  --queued_;
}

void SendQueue::on_answered(const Access& access) {
  const StreamId id{access.id.sender, access.target};
  if (!is_errand(access.offset) && access.opcode != Opcode::read) return;
  Stream& from = stream(id);
  if (--(is_errand(access.offset) ? from.open_errands : from.open_reads) == 0) wake(id);
}

}  // namespace landfall
