#include "launcher/hosts/endings.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "checkpoint/run_end.hpp"
#include "launcher/keeper.hpp"

namespace landfall {
namespace {

constexpr std::string_view kPrefix = "landfall: ";
constexpr std::string_view kFailed = "job failed";
constexpr std::string_view kInDoubt = "the job's outcome is unknown";
constexpr std::string_view kLeaves = "this launcher leaves";
/// Launchers that tell of one event do so within this time.
constexpr Duration kEchoTime = std::chrono::seconds(10);

}  // namespace

void Endings::note_line(int node, const std::string& line, Duration now) {
  const std::string text = line.substr(line.starts_with(kPrefix) ? kPrefix.size() : 0);
  if (text.starts_with(kFailed) || text.starts_with(kInDoubt) || text.starts_with(kLeaves)) {
    last_words_[node] = text;
  } else {
    print_once(node, "", text, now);
  }
}

void Endings::print_once(int node, const std::string& label, const std::string& text,
                         Duration now) {
  std::erase_if(recent_lines_, [&](const auto& each) { return now - each.second.at > kEchoTime; });
  if (recent_lines_.try_emplace(text, Speaker{node, now}).first->second.node == node)
    log_line("{}{}", label, text);
}

/// A launcher exits so only if the ranks of all machines have exited with 0, now or in an earlier
/// run. A rank's own status is a failure, which has last words.
bool Endings::has_succeeded(int node, int status) const {
  return status == 0 ||
         ((status == kStoppedStatus || status == kFinishedBeforeStatus) && !has_last_words(node));
}

void Endings::note_exit(int node, int status, Duration now) {
  last_exit_at_ = now;
  if (!has_last_words(node) || !last_words_.at(node).starts_with(kLeaves)) ended_at_ = now;
  if (has_succeeded(node, status)) {
    // A launcher that comes late finds the mark of this very run.
    if (!succeeded_at_ || status != kFinishedBeforeStatus) success_ = status;
    succeeded_at_ = succeeded_at_.value_or(now);
  } else if (has_last_words(node)) {
    failures_.push_back({last_words_.at(node), status, now});
  }
}

int Endings::conclude(int interrupt) const {
  if (succeeded_at_) return success_;
  const auto is_late = [&](const Failure& each) {
    return last_exit_at_.value_or(each.at) - each.at <= span_;
  };
  // Only the launcher of the rank that failed has its status.
  const auto best = std::ranges::max_element(failures_, {}, [&](const Failure& each) {
    return std::tuple(is_late(each), !each.line.starts_with(kLeaves),
                      each.line.starts_with(kFailed), each.status != 1);
  });
  // A launcher that left says nothing about those that went on without it, and were lost.
  const bool is_known =
      best != failures_.end() && (!best->line.starts_with(kLeaves) || best->at >= lost_heard_at_);
  Failure failure = is_known ? *best : Failure{fmt::format("{}: all hosts are lost", kFailed)};
  // A batch system signals the launchers themselves.
  if (interrupt == 0 && failure.line.starts_with(kLeaves)) interrupt = failure.status - 128;
  if (interrupt != 0) {
    failure.status = 128 + interrupt;
    if (!is_known || !failure.line.starts_with(kFailed))
      failure.line = fmt::format("{}: interrupted by {}", kFailed, signal_name(interrupt));
  }
  log_line("{}", failure.line);
  return failure.status;
}

}  // namespace landfall
