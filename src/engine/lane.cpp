#include "engine/lane.hpp"

namespace landfall {
namespace {

/// What one pass copies within the node before it looks at its socket again.
constexpr std::size_t kCopyBytesPerPass = 64 << 10;
/// Copies fill the gaps that the network leaves, since only the network has a latency to hide.
constexpr std::size_t kCopyBytesPerBusyPass = 8 << 10;
/// No longer, since a lane that yields to a computing rank loses a whole time slice.
constexpr Duration kEntryTime = std::chrono::microseconds(1500);
/// A nap brings about a sixteenth of what is on its way, so it then hardly delays the last block.
constexpr std::uint64_t kLeastAwaitedToNap = 1 << 20;
/// If no block has come for so many naps, the next arrival is as likely a vote or a put.
constexpr int kMostIdleNaps = 16;

}  // namespace

Lane::Lane(const Node& node, int index, const Uplink& uplink, std::uint64_t first_number,
           Rings* rings)
    : node_(node),
      status_(node.status.threads[index]),
      landing_(node, index),
      shm_(landing_),
      udp_(node, status_.counts, uplink,
           {node.index, index, first_number, &landing_,
            [this](int peer, Bytes message) { return teller_.receive(peer, message); },
            [this](int peer, Bytes message) { return teller_.stake_of(peer, message); },
            [this](int peer, Bytes datagram) {
              if (fabric_ != nullptr) fabric_->on_detour(peer, datagram, now_);
            }}),
      fabric_(rings == nullptr
                  ? nullptr
                  : std::make_unique<FabricEndpoint>(
                        node, *rings, udp_.egress(), uplink,
                        UdpEndpoint::Config{node.index, index, first_number, &landing_})),
      data_(fabric_ == nullptr ? udp_ : fabric_->protocol()),
      origin_(node, index, shm_, data_),
      ordinary_(node, index),
      teller_(node, udp_),
      orders_(node, index, data_, ordinary_, teller_) {}

void Lane::halt() {
  halted_ = true;
  status_.halted.store(1);
  node_.waker.wake_thread(kControl);
}

void Lane::begin(Time now) {
  if (!halted_ && node_.status.halt.load() != 0) halt();
  now_ = now;
  if (halted_) return;
  status_.ran_at.store(now, std::memory_order_relaxed);
  if (std::exchange(resends_, false)) status_.resends.store(0);
  udp_.begin(now);
  if (fabric_ != nullptr) data_.begin(now);
  has_orders_ = orders_.carry_out_orders();
}

void Lane::receive(Bytes bytes, Duration waited) {
  if (halted_) return udp_.measure(bytes, now_ - waited);
  udp_.receive(bytes, waited);
}

void Lane::read_rings() {
  if (fabric_ == nullptr || halted_) return;
  for (const Bytes bytes : fabric_->read(now_)) {
    ordinary_.borrow(bytes);
    data_.receive(bytes, {});  // A card does not say how long a write has lain in its ring.
  }
  ordinary_.flush();
}

void Lane::write_rings() {
  if (fabric_ != nullptr && !halted_) fabric_->write(now_);
}

bool Lane::finish() {
  if (halted_) return false;
  // A rank that has yet to see this has yet to post its commit. See OrderWriter::is_closed.
  resends_ = data_.may_resend();
  if (resends_) status_.resends.store(1);
  has_orders_ |= orders_.carry_out_orders();
  if (has_orders_ && node_.job.crowding > 1) entering_until_ = now_ + kEntryTime;
  report();
  const bool has_votes = teller_.advance(now_);
  const bool has_requests = origin_.post_requests();
  const bool has_answers = landing_.collect_answers();
  bool is_busy = udp_.finish();
  if (fabric_ != nullptr) is_busy |= fabric_->finish(now_);
  // A wait that has been shown is withdrawn as soon as it ends.
  if (now_ >= next_showing_ || (!is_busy && status_.longest_wait.get().since != Time{})) {
    next_showing_ = now_ + kBeatPeriod / 2;
    status_.longest_wait.set(longest_wait());
    udp_.show_delays();
  }
  const bool has_copied = shm_.progress(is_busy ? kCopyBytesPerBusyPass : kCopyBytesPerPass);
  report();
  return has_orders_ || has_votes || has_requests || has_answers || is_busy || has_copied;
}

Time Lane::deadline() const {
  if (halted_) return kNever;
  const Time deadline = std::min(udp_.deadline(), teller_.deadline());
  return fabric_ == nullptr ? deadline : std::min(deadline, fabric_->deadline());
}

Duration Lane::nap() const {
  const Duration nap = udp_.longest_nap();
  const bool is_amid_step = nap != Duration{} && now_ < landed_at_ + kMostIdleNaps * nap &&
                            orders_.awaits_at_least(kLeastAwaitedToNap);
  return is_amid_step ? nap : Duration{};
}

Unanswered Lane::longest_wait() const {
  Unanswered longest = udp_.longest_wait();
  if (fabric_ != nullptr) longest.keep_longer(fabric_->longest_wait(now_));
  return longest;
}

void Lane::report() {
  if (orders_.report_landings()) landed_at_ = now_;
  landing_.wake_watchers();
  origin_.report_completions();
}

}  // namespace landfall
