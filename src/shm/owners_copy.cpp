#include "shm/owners_copy.hpp"

#include "base/clock.hpp"
#include "base/silence.hpp"
#include "base/spinner.hpp"

namespace landfall {
namespace {

using Fault = ProcessMemory::Fault;
using Stretch = ProcessMemory::Stretch;
using State = CopyRequest::State;

thread_local Spinner spinner;

class Asker {
 public:
  Asker(const Node& node, int local, ThreadStatus* status)
      : node_(node), request_(node.ranks[local].queues->copy_request), status_(status) {}

  /// For as many `stretches` as fit in one request.
  std::optional<Fault> ask(Use use, ProcessMemory::Stretches stretches) const {
    const Fault halted{stretches.front().address, ECANCELED};
    if (!take_once(State::free)) return halted;
    request_.use = use;
    request_.count = 0;
    for (std::byte* next = request_.bytes.data(); const auto& [address, local] : stretches) {
      request_.parts[request_.count++] = {address, local.size()};
      if (use == Use::write) std::memcpy(next, local.data(), local.size());
      next += local.size();
    }
    request_.state.store(State::asked);
    node_.waker.wake_rank(request_.owner_bell);
    if (!take_once(State::answered)) return halted;
    const std::size_t copied = request_.copied;
    for (const std::byte* next = request_.bytes.data();
         const auto& [address, local] : stretches.first(use == Use::read ? copied : 0)) {
      std::memcpy(local.data(), next, local.size());
      next += local.size();
    }
    request_.state.store(State::free);
    request_.borrower_bell.ring();
    if (copied == stretches.size()) return std::nullopt;
    return Fault{stretches[copied].address, EFAULT};
  }

 private:
  /// False if the node halts first.
  bool take_once(State state) const {
    spinner.expect_work(clock_now());
    for (;;) {
      const std::uint32_t rings = request_.borrower_bell.rings();
      State expected = state;
      const Time now = clock_now();
      if (request_.state.compare_exchange_strong(expected, State::taken)) {
        spinner.on_work(now, request_.borrower_bell.rung_at());
        return true;
      }
      if (node_.has_halted()) return false;
      if (status_ != nullptr && now - status_->ran_at.load() > kBeatPeriod)
        status_->held_at.store(now);
      if (!spinner.spin(now)) request_.borrower_bell.wait(rings, kUrgentBeatPeriod);
    }
  }

  const Node& node_;
  CopyRequest& request_;
  ThreadStatus* status_;
};

}  // namespace

std::optional<Fault> have_owner_copy(const Node& node, int local, Use use,
                                     ProcessMemory::Stretches stretches, ThreadStatus* status) {
  const Asker asker(node, local, status);
  std::array<Stretch, CopyRequest::kMostParts> some;
  std::size_t count = 0;
  std::size_t room = CopyRequest::kMostBytes;
  for (Stretch rest : stretches) {
    while (!rest.local.empty()) {
      const std::size_t bytes = std::min(rest.local.size(), room);
      some[count++] = {rest.address, rest.local.first(bytes)};
      rest = {rest.address + bytes, rest.local.subspan(bytes)};
      room -= bytes;
      if (room != 0 && count != some.size()) continue;
      if (const auto fault = asker.ask(use, {some.data(), std::exchange(count, 0)})) return fault;
      room = CopyRequest::kMostBytes;
    }
  }
  return count == 0 ? std::nullopt : asker.ask(use, {some.data(), count});
}

}  // namespace landfall
