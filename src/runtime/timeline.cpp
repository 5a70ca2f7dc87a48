#include "runtime/timeline.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>

#include "base/clock.hpp"
#include "base/log.hpp"

namespace landfall {
namespace {

constexpr int kMostTracks = 64;

/// It has one event, so that every later one can start with its comma.
constexpr std::string_view kOpening =
    R"([{"ph":"M","name":"process_name","pid":1,"args":{"name":"node 0"}})";

Duration thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

// Readings of thread_cpu_time().
thread_local std::optional<Duration> step_ended;
thread_local std::optional<Duration> wait_began;

thread_local Time blocked_since = kNever;

/// What this thread has used since its last step, without the wait that has just ended.
Duration take_work() {
  const Duration now = thread_cpu_time();
  const Duration until = std::exchange(wait_began, {}).value_or(now);
  return until - std::exchange(step_ended, now).value_or(until);
}

}  // namespace

Timeline::Timeline(const std::string& path, int restarts, int rank)
    : rank_(rank),
      to_wall_clock_(std::chrono::system_clock::now().time_since_epoch() -
                     clock_now().time_since_epoch()) {
  if (path.empty()) return;
  std::filesystem::path own = path;
  if (restarts != 0)
    own.replace_extension(fmt::format(".restart{}{}", restarts, own.extension().c_str()));
  const std::string action = "write the timeline " + own.string();
  // All ranks write the same opening at the same place, whether or not they share the file.
  file_ = Fd(checked(open(own.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666), action));
  checked(write(file_.get(), kOpening.data(), kOpening.size()), action);
  checked(ftruncate(file_.get(), kOpening.size()), action);
  checked(fcntl(file_.get(), F_SETFL, O_APPEND), action);
}

void Timeline::begin_wait() const {
  if (!file_) return;
  wait_began = thread_cpu_time();
  blocked_since = clock_now();
}

void Timeline::record(int node, std::uint64_t context, Operation operation, Time start,
                      const StepReport& report) {
  if (!file_) return;
  const auto out = std::back_inserter(unwritten_);
  const auto thread_of = [&](int number) { return 1 + rank_ * kMostTracks + number; };
  const auto unused = std::ranges::find_if(track_ends_, [&](Time end) { return end <= start; });
  const int track = std::min<int>(unused - track_ends_.begin(), kMostTracks - 1);
  if (track == std::ssize(track_ends_)) {
    track_ends_.emplace_back();
    fmt::format_to(
        out,
        ",\n"
        R"({{"ph":"M","name":"process_name","pid":{0},"args":{{"name":"node {1}"}}}})"
        ",\n"
        R"({{"ph":"M","name":"thread_name","pid":{0},"tid":{2},"args":{{"name":"rank {3}"}}}})",
        node + 1, node, thread_of(track), rank_);
  }
  track_ends_[track] = start + report.ready + report.transfer + report.commit;
  const Duration work = take_work();
  const Time end = track_ends_[track];
  const Duration blocked = end - std::min(end, std::exchange(blocked_since, kNever));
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
  if (unwritten_.size() > 64 << 10) flush();
}

void Timeline::flush() {
  if (unwritten_.empty()) return;
  if (write(file_.get(), unwritten_.data(), unwritten_.size()) != std::ssize(unwritten_)) {
    log_line("rank {} cannot write its timeline, and gives it up", rank_);
    file_ = {};
  }
  unwritten_.clear();
}

}  // namespace landfall
