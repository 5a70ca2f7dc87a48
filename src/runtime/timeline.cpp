#include "runtime/timeline.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "status/links.hpp"

namespace landfall {
namespace {

constexpr int kMostTracks = 64;
constexpr Duration kLinksPeriod = std::chrono::seconds(1);

Duration thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

// Readings of thread_cpu_time().
thread_local std::optional<Duration> step_ended;
thread_local std::optional<Duration> wait_began;
thread_local std::optional<Duration> other_wait_began;

thread_local Duration other_waits{};
thread_local Time blocked_since = kNever;
thread_local Time in_other_wait_since = kNever;
thread_local bool has_recorded = false;

/// What this thread has used since its last step, without its waits.
Duration take_work() {
  const Duration now = thread_cpu_time();
  const Duration until = std::exchange(wait_began, {}).value_or(now);
  if (other_wait_began) other_waits += until - std::exchange(*other_wait_began, now);
  const Duration used = until - std::exchange(step_ended, now).value_or(until);
  return std::max(used - std::exchange(other_waits, {}), Duration::zero());
}

/// Each has the totals since start-up, so that a reader needs only the last.
std::string links_event(const Segment& segment, Time start, Time now) {
  const EngineConfig& config = segment.config();
  std::vector<std::string> links;
  for (const LinkReport& link :
       LinkSample(config.job, segment.status(), now).since({config.job, start})) {
    links.push_back(
        fmt::format(R"({{"rail":{},"to":{},"peers":{},"sent":{},"received":{},"wait":{},"loss":{},)"
                    R"("speed":{}}})",
                    link.rail, link.peer, link.peers, link.sent, link.received, link.wait,
                    link.loss, link.speed));
  }
  const NodeNames names = names_of(config, config.node);
  return fmt::format(
      ",\n"
      R"({{"ph":"M","name":"links","pid":{},"args":{{"host":"{}","cards":["{}"],)"
      R"("may_wait_elsewhere":{},"links":[{}]}}}})",
      config.node + 1, names.host, fmt::join(names.cards, R"(",")"),
      segment.queues(0).activity.may_wait_elsewhere.load(), fmt::join(links, ","));
}

}  // namespace

Timeline::Waiting::Waiting(const Timeline& timeline)
    : counts_(timeline.is_on() && !wait_began && !other_wait_began) {
  if (!counts_) return;
  other_wait_began = thread_cpu_time();
  in_other_wait_since = clock_now();
}

Timeline::Waiting::~Waiting() {
  if (!counts_ || !other_wait_began) return;
  other_waits += thread_cpu_time() - *other_wait_began;
  other_wait_began.reset();
  in_other_wait_since = kNever;
}

Timeline::Timeline(int rank, int ranks)
    : rank_(rank),
      ranks_(ranks),
      to_wall_clock_(std::chrono::system_clock::now().time_since_epoch() -
                     clock_now().time_since_epoch()) {}

void Timeline::open(const std::string& path, int restarts, std::uint64_t job_id) {
  if (!path.empty()) file_.emplace(path, restarts, job_id, rank_);
}

void Timeline::speak_for(const Segment& node) {
  node_ = &node;
  joined_at_ = clock_now();
}

void Timeline::begin_wait() const {
  if (!file_) return;
  wait_began = thread_cpu_time();
  blocked_since = clock_now();
}

void Timeline::record(int node, std::uint64_t context, Operation operation, Time start,
                      const StepReport& report) {
  if (!file_) return;
  std::string events;
  const auto out = std::back_inserter(events);
  const auto thread_of = [&](int number) { return 1 + rank_ * kMostTracks + number; };
  const auto unused = std::ranges::find_if(track_ends_, [&](Time end) { return end <= start; });
  const int track = std::min<int>(unused - track_ends_.begin(), kMostTracks - 1);
  if (track == std::ssize(track_ends_)) {
    track_ends_.emplace_back();
    fmt::format_to(out,
                   ",\n"
                   R"({{"ph":"M","name":"process_name","pid":{0},"args":{{"name":"node {1}"}}}})"
                   ",\n"
                   R"({{"ph":"M","name":"thread_name","pid":{0},"tid":{2},)"
                   R"("args":{{"name":"rank {3}","ranks":{4},{5}}}}})",
                   node + 1, node, thread_of(track), rank_, ranks_, TimelineFile::mark());
  }
  track_ends_[track] = start + report.ready + report.transfer + report.commit;
  const Duration work = take_work();
  const Time end = track_ends_[track];
  const Duration blocked =
      end - std::min({end, std::exchange(blocked_since, kNever), in_other_wait_since});
  Duration at = start.time_since_epoch() + to_wall_clock_;
  for (const auto& [phase, length] : {std::pair{"ready", report.ready},
                                      {"transfer", report.transfer},
                                      {"commit", report.commit}}) {
    if (length == Duration::zero()) continue;
    fmt::format_to(out,
                   ",\n"
                   R"({{"ph":"X","name":"{} {}","pid":{},"tid":{},"ts":{},"dur":{},)"
                   R"("args":{{"context":"{:x}","step":{},"last_rank":{},"cpu_us":{},)"
                   R"("wait_us":{}}}}})",
                   to_string(operation), phase, node + 1, thread_of(track), at.count() / 1000,
                   length.count() / 1000, context, report.step, report.last_rank,
                   work.count() / 1000, blocked.count() / 1000);
    at += length;
  }
  if (node_ != nullptr && (end >= links_due_ || operation == Operation::parting)) {
    events += links_event(*node_, joined_at_, end);
    // Sooner at first, or a short job that fails would show only its start-up.
    links_due_ = end + std::min(kLinksPeriod, end - joined_at_);
  }
  file_->append(events);
  has_recorded = true;
}

void Timeline::settle() const {
  if (file_ && std::exchange(has_recorded, false)) file_->settle();
}

void Timeline::finish() {
  if (file_) file_->finish();
}

}  // namespace landfall
