#include "shm/port_room.hpp"

#include <algorithm>

namespace landfall {
namespace {

constexpr std::uint64_t kSampleBytes = 1 << 20;
constexpr std::uint64_t kFirstRoom = 128 << 10;
constexpr std::uint64_t kLeastRoom = 32 << 10;
/// By then the windows and credit hold back as much.
constexpr std::uint64_t kMostRoom = 8 << 20;

/// Without a limit, it takes two dropped trains in different samples to set one.
constexpr double kToleratedWithout = 0.005;
constexpr double kMostExcessWithout = 0.08;
constexpr double kToleratedWithin = 0.005;
constexpr double kMostExcessWithin = 0.02;
/// Senders that keep a link busy get some marks.
constexpr double kToleratedMarks = 0.125;

// What a sample adds to the room. Each overflow costs a part of a step, so it nears one slowly.
constexpr std::uint64_t kQuickGrowth = 16;
constexpr std::uint64_t kSlowGrowth = 256;
/// The queue that overflowed would have done so again by then.
constexpr int kSlowSamples = 128;

}  // namespace

void PortRoom::add(const Tally& tally) {
  dropped_ += tally.dropped;
  queued_ += tally.queued;
  if ((all_ += tally.all) < kSampleBytes) return;
  const auto all = static_cast<double>(std::max(all_.exchange(0), kSampleBytes));
  const auto take = [&](std::atomic<std::uint64_t>& bytes) {
    return std::min(static_cast<double>(bytes.exchange(0)) / all, 1.0);
  };
  const Sample sample{take(dropped_), take(marked_), take(queued_)};
  const std::uint64_t old = room();
  const std::uint64_t next = old == 0 ? judge_unlimited(sample) : judge_limited(sample, old);
  if (next != old) room_.store(next);
}

/// No one sample is enough, since a short cut of the link would make such a one.
bool PortRoom::loses_over(double tolerated, double most_excess, const Sample& sample) {
  const double more = std::min(sample.dropped - tolerated - 1.5 * chance_, most_excess * 0.75);
  excess_ = std::max(excess_ + more, 0.0);
  return excess_ > most_excess;
}

std::uint64_t PortRoom::start_afresh(std::uint64_t room) {
  excess_ = 0;
  samples_ = 0;
  return room;
}

std::uint64_t PortRoom::judge_unlimited(const Sample& sample) {
  if (!loses_over(kToleratedWithout, kMostExcessWithout, sample) && sample.marked < kToleratedMarks)
    return 0;
  was_cut_ = false;
  mean_loss_ = chance_.load();
  return start_afresh(kFirstRoom);
}

std::uint64_t PortRoom::judge_limited(const Sample& sample, std::uint64_t room) {
  // The first samples still have the losses of the room before.
  if (++samples_ <= (was_cut_ ? 1 : 2)) return room;
  mean_loss_ = mean_loss_ + (sample.dropped - mean_loss_) / 8;
  if (mean_loss_ < chance_ / 2) chance_ = 2 * mean_loss_;

  const bool is_lossy = loses_over(kToleratedWithin, kMostExcessWithin, sample);
  if (is_lossy && room < kLeastRoom * 5 / 4) {
    // Sending less has not helped, so this loss is no overflow.
    chance_ = mean_loss_.load();
    return start_afresh(0);
  }
  if (is_lossy || sample.marked >= kToleratedMarks) {
    was_cut_ = true;
    const double cut = is_lossy ? 0.25 : sample.marked / 4;
    return start_afresh(
        std::max(static_cast<std::uint64_t>(static_cast<double>(room) * (1 - cut)), kLeastRoom));
  }
  if (excess_ != 0) return room;
  const bool is_near = (was_cut_ || sample.queued > 0.5) && samples_ < kSlowSamples;
  room += room / (is_near ? kSlowGrowth : kQuickGrowth);
  return room > kMostRoom ? start_afresh(0) : room;
}

}  // namespace landfall
