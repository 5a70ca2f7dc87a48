#include "transport/udp/speed_meter.hpp"

#include <utility>

namespace landfall {
namespace {

/// Kernels and cards delay a train by about this much at will. So it is added to each delay,
constexpr Duration kDelayNoise = std::chrono::microseconds(100);
/// and only a train that takes this long has stood in a queue.
constexpr Duration kShortestQueue = 2 * kDelayNoise;
/// A report follows once a link has been busy for so long,
constexpr Duration kBusyPerReport = std::chrono::milliseconds(10);
/// or after this time.
constexpr Duration kLongestReportGap = std::chrono::milliseconds(100);
/// What is left of the older measurements after each report.
constexpr float kKept = 0.75F;

/// Returns by how much the time from `from` to `until` lengthens the link's busy time. Sockets are
/// read in any order, so it may lie before the newest stretch.
Duration add_busy_time(LinkEvidence::Inward& link, Time from, Time until) {
  if (from > link.busy_until.get()) {
    link.idle_from.set(link.busy_until.get());
    link.idle_until.set(from);
    link.busy_until.set(from);
  }
  from = std::max(from, link.idle_from.get());
  const Duration earlier = std::max(std::min(until, link.idle_until.get()) - from, Duration{});
  const Duration later = std::max(until - link.busy_until.get(), Duration{});
  link.idle_until.set(link.idle_until.get() - earlier);
  link.busy_until.set(link.busy_until.get() + later);
  return earlier + later;
}

SpeedReport report_of(const LinkEvidence& evidence) {
  const auto delay_of = [](const LinkEvidence::Inward& link) {
    return link.delays.get() / (link.bytes.get() + 1);
  };
  const auto& busiest = *std::ranges::max_element(
      evidence.inward, {}, [](const LinkEvidence::Inward& link) { return link.bytes.get(); });
  const float usual = delay_of(busiest);
  SpeedReport report;
  for (int rail = 0; rail < kMaxRails; ++rail) {
    const LinkEvidence::Inward& link = evidence.inward[rail];
    std::uint16_t& flags = report.flags[rail];
    report.speeds[rail] = link.bytes.get() / (link.busy.get() + 1);
    if (link.unreported.get() != Duration{}) flags |= SpeedReport::kFresh;
    if (2 * link.queued.get() < link.busy.get() || 2 * delay_of(link) < usual)
      flags |= SpeedReport::kHasRoom;
    if (std::min(delay_of(link), link.worst_delay.get()) < usual && &link != &busiest)
      flags |= SpeedReport::kIsTimely;
  }
  return report;
}

}  // namespace

void SpeedMeter::on_arrival(int node, const Header& header, Time arrived) {
  const int rail = header.feedback.route().rail;
  const std::uint32_t stamp = header.stamp + header.address.held;
  if (header.sender != batch_.peer || rail != batch_.rail || stamp != batch_.stamp) count_batch();
  if (batch_.bytes == 0) batch_ = {node, header.sender, rail, stamp, arrived};
  batch_.last_arrived = arrived;
  batch_.bytes += sizeof header + header.length;
  batch_.ends_trial |= header.kind == Kind::probe && (header.flags & kEndsPut) != 0;
}

void SpeedMeter::count_batch() {
  if (batch_.bytes == 0) return;
  LinkEvidence& evidence = status_.link_evidence[batch_.node];
  LinkEvidence::Inward& link = evidence.inward[batch_.rail];
  const Time now = batch_.last_arrived;
  const Time sent = batch_.first_arrived -
                    evidence.way_in.excess(stamp_of(batch_.first_arrived) - batch_.stamp, now);
  const Duration busy = add_busy_time(link, sent, now + kDelayNoise);
  const auto bytes = static_cast<float>(std::exchange(batch_.bytes, 0));
  link.bytes.add(bytes);
  const auto delay = static_cast<float>((now - sent).count());
  link.delays.add(bytes * delay);
  link.worst_delay.set(std::max(link.worst_delay.get(), delay));
  link.busy.add(static_cast<float>(busy.count()));
  if (now - sent > kShortestQueue) link.queued.add(static_cast<float>(busy.count()));
  link.unreported.add(busy + Duration(1));
  if (link.unreported.get() < kBusyPerReport && !batch_.ends_trial &&
      now - evidence.reported_at.get() < kLongestReportGap)
    return;

  evidence.reported_at.set(now);
  SpeedReport report = report_of(evidence);
  if (batch_.ends_trial) report.flags[batch_.rail] |= SpeedReport::kEndsTrial;
  due_.push_back({batch_.peer, report});
  for (LinkEvidence::Inward& each : evidence.inward) {
    each.unreported.set({});
    each.worst_delay.set(0);
    for (Relaxed<float>* sum : {&each.bytes, &each.busy, &each.queued, &each.delays})
      sum->set(sum->get() * kKept);
  }
}

std::vector<SpeedMeter::Due> SpeedMeter::take_reports() {
  count_batch();
  return std::exchange(due_, {});
}

}  // namespace landfall
