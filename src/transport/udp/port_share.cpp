#include "transport/udp/port_share.hpp"

namespace landfall {
namespace {

/// A share leaves in two halves, which keep the link busy in turn, unless they would be shorter.
constexpr std::uint64_t kLeastTrain = 9 << 10;
constexpr Duration kLongestPause = std::chrono::milliseconds(20);

}  // namespace

void PortShares::review(const Credit& credit, std::uint64_t on_wire) {
  if (tally_.all >= PortRoom::kLeastReport) port_.add(std::exchange(tally_, {}));
  room_ = port_.room();
  on_wire_ = on_wire;
  const int known = credit.senders();
  const int active = room_ == 0 ? 0 : credit.active_senders();
  if (known != known_ || active != active_)
    port_.count_senders(known - std::exchange(known_, known),
                        active - std::exchange(active_, active));
}

/// A sender begins with no more than all could have. Its share grows by what arrives of it, so that
/// the first of a step do not take the room of those that follow.
std::uint64_t PortShares::divide(const Credit::Account& account) const {
  const auto among = [&](int of_node, int of_socket) {
    return room_ / std::max(of_node, 1) + on_wire_ / std::max(of_socket, 1);
  };
  const std::uint64_t first = among(port_.known_senders(), known_);
  if (account.has_all()) return first;
  return std::min(among(port_.active_senders(), active_),
                  first + (account.received - account.began) / 2);
}

std::uint64_t PortShare::largest_train() const {
  return is_limited() ? std::max(share_ / 2, std::min(share_, kLeastTrain)) : kTrainBytes;
}

Time PortShare::next_train_at(std::uint64_t in_flight) const {
  if (!is_limited()) return {};
  if (undelivered_ == 0) return free_at_;
  return in_flight + train_ * 3 / 4 <= share_ ? Time{} : kNever;
}

/// A share of a third of a train is a train that is in the queue for a third of the time.
Duration PortShare::pause(Duration queueing) const {
  if (!is_limited() || 2 * train_ < 3 * share_) return {};
  const auto excess = static_cast<std::int64_t>(train_ - share_);
  return std::min(queueing * excess / static_cast<std::int64_t>(share_), kLongestPause);
}

void PortShare::on_start(Time now, Random& random) {
  const Duration spread = pause(usual_queueing_);
  if (spread != Duration{})
    free_at_ = now + std::chrono::duration_cast<Duration>(spread * random.fraction());
}

}  // namespace landfall
