#include "fabric.hpp"

#include "transport/fabric/ring_layout.hpp"

namespace landfall::sim {
namespace {

using Kind = FabricCard::Event::Kind;

}  // namespace

std::span<const FabricCard::Event> Fabric::Port::poll() {
  polled_.clear();
  for (int most = fabric_.stage_.dice.one_of({1, 8, 64}); most > 0 && has_events(); --most) {
    const Event& event = polled_.emplace_back(events_.front());
    events_.pop_front();
    if (event.kind == Kind::arrived)
      unread_.remove_if([&](const Unread& each) { return each.label == event.label; });
  }
  return polled_;
}

void Fabric::Port::report(const Event& event) {
  events_.push_back(event);
  on_event_();
}

Fabric::Port& Fabric::add_port(int node, int lane, std::size_t bytes,
                               const std::function<void()>& on_event) {
  return ports_.try_emplace({node, lane}, *this, node, lane, bytes, on_event).first->second;
}

void Fabric::act() {
  while (!deeds_.empty() && deeds_.begin()->first <= stage_.now())
    deeds_.extract(deeds_.begin()).mapped()();
  if (!deeds_.empty()) stage_.run_by(*this, deeds_.begin()->first);
}

void Fabric::after(Duration time, std::function<void()> deed) {
  deeds_.emplace(stage_.now() + time, std::move(deed));
  stage_.run_by(*this, stage_.now() + time);
}

Duration Fabric::draw_delay() {
  const Weather& weather = stage_.scenario.weather;
  return stage_.dice.chance(weather.reorder) ? stage_.dice.up_to(weather.jitter) / 2 : Duration{};
}

bool Fabric::post(Port& source, const FabricCard::Write& write) {
  Dice& dice = stage_.dice;
  const Time connected_at =
      source.connected_at_.try_emplace(write.peer, stage_.now() + dice.up_to(2ms)).first->second;
  if (stage_.now() < connected_at || dice.chance(stage_.scenario.weather.stall)) return false;
  start(source, write);
  return true;
}

/// A connection takes two round trips, and one that is begun during a cut never stands.
bool Fabric::post_anew(Port& source, const FabricCard::Write& write) {
  if (!stage_.scenario.cards_connect_anew) return false;
  const bool is_cut = network_.find_fabric_cut(source.node_, write.peer) != nullptr ||
                      network_.find_fabric_cut(write.peer, source.node_) != nullptr;
  const Time stands_at = is_cut ? kNever : stage_.now() + 4 * stage_.scenario.weather.delay;
  const auto stands = [&](auto& spare) {
    return spare.try_emplace(write.peer, stands_at).first->second <= stage_.now();
  };
  if (std::ranges::none_of(source.spares_, stands)) return false;
  for (auto& spare : source.spares_) spare[write.peer] = kNever;
  ++source.connection_[write.peer];
  start(source, write);
  return true;
}

void Fabric::start(Port& source, const FabricCard::Write& write) {
  stage_.record("node {} lane {} writes {} bytes to {} at {}: label {:x}", source.node_,
                source.lane_, write.bytes, write.peer, write.to, write.label);

  Port& target = ports_.at({write.peer, source.lane_});
  if (!fits(write.from, write.bytes, source.memory().size()) ||
      !fits(write.to, write.bytes, target.memory().size()))
    throw Violation("rings: node {} writes beyond a card's memory", source.node_);
  const Bytes bytes = source.memory().subspan(write.from, write.bytes);
  const int connection = source.connection_[write.peer];
  // A renewal may write a frame again, but only with the very same bytes and label.
  const Packet frame(bytes.begin(), bytes.end());
  const bool is_repeated =
      std::exchange(source.frames_[{write.peer, write.to}], frame) == frame && connection != 0;
  if (const Extent place{write.to, write.bytes}; place.bytes != RingLayout::kWordBytes) {
    for (const Port::Unread& unread : target.unread_) {
      if (overlap(unread.place, place) && (!is_repeated || unread.label != write.label))
        throw Violation("rings: node {} writes over what {} has yet to read", source.node_,
                        write.peer);
    }
    if (!is_repeated) target.unread_.push_back({place, write.label});
  }
  const Transfer transfer{&source,      &target,   write, {bytes.begin(), bytes.end()},
                          stage_.now(), connection};
  after(draw_delay(), [this, transfer] { depart(transfer); });
}

void Fabric::depart(const Transfer& transfer) {
  Port& source = *transfer.source;
  const FabricCard::Write& write = transfer.write;
  // Later writes wait for the same try as the first that was lost.
  Time& retry_at = source.retry_at_[{write.peer, transfer.connection}];
  if (const Fault* cut = network_.find_fabric_cut(source.node_, write.peer)) {
    if (cut->fails_writes && transfer.is_abandoned()) return;
    if (cut->fails_writes)
      return source.report({Kind::failed, write.peer, write.label, "cut", write.connection});
    if (retry_at <= stage_.now())
      retry_at = stage_.now() + std::clamp<Duration>(stage_.now() - transfer.posted, 10ms,
                                                     stage_.scenario.longest_retry);
  }
  if (stage_.now() < retry_at)
    return after(retry_at - stage_.now(), [this, transfer] { depart(transfer); });
  const Duration way = stage_.scenario.weather.delay;
  if (transfer.is_abandoned()) {
    Transfer late = transfer;
    if (stage_.dice.chance(0.5))
      std::memcpy(late.bytes.data(), &source.memory()[write.from], write.bytes);
    return after(way, [this, late] { land(late); });
  }
  // Some cards say so once they have read a write. Others may read it again until it is
  // acknowledged.
  after(stage_.dice.one_of({0, 2}) * way + draw_delay(), [transfer] { complete(transfer); });
  after(way, [this, transfer] { land(transfer); });
}

void Fabric::complete(const Transfer& transfer) {
  Port& source = *transfer.source;
  const FabricCard::Write& write = transfer.write;
  if (transfer.is_abandoned()) return;
  // A return may carry a later total than its label.
  if (write.bytes != RingLayout::kWordBytes &&
      std::memcmp(transfer.bytes.data(), &source.memory()[write.from], write.bytes) != 0)
    throw Violation("rings: node {} has changed what its card had yet to read", source.node_);
  source.report({Kind::sent, write.peer, write.label, {}, write.connection});
}

void Fabric::land(const Transfer& transfer) {
  Dice& dice = stage_.dice;
  const std::size_t size = transfer.bytes.size();
  const std::size_t middle = dice.below(size);
  const bool is_repeated = dice.chance(stage_.scenario.weather.duplicate);
  store(transfer, middle, size);
  after(draw_delay(), [transfer, middle, is_repeated] {
    store(transfer, 0, middle);
    for (int times = is_repeated ? 2 : 1; times > 0; --times)
      transfer.target->report({.label = transfer.write.label});
  });
  if (!is_repeated) return;
  after(dice.scale(500'000) * 10us,
        [transfer, from = dice.one_of({0UL, middle}), size] { store(transfer, from, size); });
}

void Fabric::store(const Transfer& transfer, std::size_t from, std::size_t to) {
  std::memcpy(&transfer.target->memory()[transfer.write.to + from], &transfer.bytes[from],
              to - from);
}

}  // namespace landfall::sim
