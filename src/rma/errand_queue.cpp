#include "rma/errand_queue.hpp"

namespace landfall {

void ErrandQueue::push(const Errand& errand, Bytes written, LocalHeaps::Answer answer) {
  answers_.push(std::move(answer));
  if (backlog_.empty() && has_room()) return ask(errand, written);
  backlog_.push({errand, {written.begin(), written.end()}});
}

void ErrandQueue::ask(const Errand& errand, Bytes written) {
  const std::size_t slot = Errands::slot_of(node_.job, lane_, asked_);
  errands_.errands[slot] = errand;
  std::ranges::copy(written, errands_.data[slot].begin());
  errands_.lanes[lane_].asked.store(++asked_);
  node_.waker.wake_rank(errands_.owner_bell);
}

bool ErrandQueue::collect() {
  const std::uint64_t answered = errands_.lanes[lane_].answered.load();
  if (collected_ == answered) return false;
  for (; collected_ != answered; ++collected_)
    answers_.pop()(errands_.data[Errands::slot_of(node_.job, lane_, collected_)]);
  while (!backlog_.empty() && has_room()) {
    const KeptErrand next = backlog_.pop();
    ask(next.errand, next.written);
  }
  return true;
}

}  // namespace landfall
