#include "launcher/rendezvous/hub.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "landfall/error.hpp"
#include "launcher/layout.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

struct Join {
  int node;
  std::string layout;
  Duration time_left;
};

std::optional<Join> read_join(const Fields& fields) try {
  if (!is_message(fields, message::kJoin, 3)) return std::nullopt;
  return Join{static_cast<int>(parse_count(fields[1], 1, kMaxNodes)), fields[2],
              parse_duration(fields[3])};
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

std::string describe_lateness(std::string_view what, Duration timeout) {
  return fmt::format("{} within {} (--startup-timeout)", what, format_duration(timeout));
}

std::string describe_doubt(std::string_view loss) {
  return fmt::format("cannot tell whether all ranks succeeded: {}", loss);
}

std::string describe_disagreement(std::string_view node, std::string_view layout,
                                  const Party& own) {
  const auto options = [](std::string_view text) { return text.substr(0, text.find(" -- ")); };
  const bool is_command = layout != own.layout && options(layout) == options(own.layout);
  return fmt::format("the launchers disagree on the {}: node {} has {}, but node {} has {}{}",
                     is_command ? "command" : "layout", node, layout, own.node, own.layout,
                     is_command ? ". Give each run its own --run-id, or if this is one run, give "
                                  "all its launchers --different-commands"
                                : "");
}

Hub::Hub(Party party, Time now) : party_(std::move(party)), members_{{0, now + party_.timeout}} {
  start_if_complete();
}

Hub::Admission Hub::admit(const Fields& join_message, Time now) {
  const auto join = read_join(join_message);
  if (!join) return {{}, "node 0 did not understand this launcher"};
  // A node whose launcher has finished may be early for the next job at this address.
  if (finished_.contains(join->node) || (failed_ && !started_)) return {};
  // So may the successor of one that was lost, unless it is the same again.
  if (lost_.contains(join->node) && join->layout != party_.layout) return {};
  if (started_) {
    return {{},
            fmt::format("the job at this rendezvous is already running, and node {} cannot "
                        "join it late or again",
                        join->node)};
  }
  if (join->layout != party_.layout || join->node >= party_.nodes) {
    const std::string reason =
        describe_disagreement(std::to_string(join->node), join->layout, party_);
    fail(reason);
    return {{}, reason};
  }
  if (!members_.emplace(join->node, now + join->time_left).second) {
    return {{}, fmt::format("another launcher has already joined with --node-rank {}", join->node)};
  }
  start_if_complete();
  return {join->node, {}};
}

void Hub::start_if_complete() {
  if (std::ssize(members_) < party_.nodes) return;
  started_ = true;
  broadcasts_.push_back({message::kStart, ""});
}

void Hub::note_outsider(const Badge& outsider, const RunId& own) {
  if (!forming() || outsider.launcher >= party_.nodes || members_.contains(outsider.launcher))
    return;
  outsider_ = describe_outsider(outsider, own);
  // That node will not come, and the loops of the other machines must catch up with its loop.
  if (outsider.has_overtaken(own)) fail(outsider_);
}

void Hub::receive(int node, const Fields& fields, Time now) {
  if (!started_) return;
  if (is_message(fields, message::kPart, 1)) {
    add_part(node, fields[1], now + party_.timeout);
  } else if (is_message(fields, message::kPart, 2)) {
    add_part(node, fields[1], kNever);
  } else if (is_message(fields, message::kClosed, 1) || is_message(fields, message::kClosed, 2)) {
    close(fields);
  } else if (is_message(fields, message::kFailed, 1)) {
    fail(fields[1]);
  } else if (is_message(fields, message::kPartialJob, 3)) {
    const auto job = PartialJob::from(fields);
    if (job > partial_job_) broadcasts_.push_back(fields);
    partial_job_ = std::max(partial_job_, job);
  } else if (is_message(fields, message::kStopped, 0)) {
    has_stopped_ = true;
  } else if (is_message(fields, message::kBye, 0)) {
    if (finished_.insert(node).second && has_succeeded())
      broadcasts_.push_back({message::kSucceeded, has_stopped_ ? message::kStopped : ""});
  }
}

void Hub::add_part(int node, const std::string& bytes, Time deadline) {
  if (closed_) return;
  if (parts_.empty()) gather_deadline_ = deadline;
  parts_[node] = bytes;
  if (std::ssize(parts_) < party_.nodes) return;
  std::string answer;
  for (const auto& part : std::exchange(parts_, {})) answer += part.second;
  broadcasts_.push_back({message::kAnswer, std::move(answer)});
  gather_deadline_ = kNever;
}

void Hub::lose(int node, const std::string& reason) {
  if (started_) {
    miss(node);
    close({message::kClosed, fmt::format("lost node {}: {}", node, reason)});
  } else {
    members_.erase(node);  // It may come back.
  }
}

std::string Hub::name_missing(const auto& present) const {
  std::vector<int> missing;
  for (int node = 0; node < party_.nodes; ++node) {
    if (!present.contains(node)) missing.push_back(node);
  }
  return name_all("node", missing);
}

void Hub::check_deadline(Time now) {
  if (now < deadline()) return;
  if (forming()) {
    fail(describe_lateness(name_missing(members_) + " did not join", party_.timeout) +
         (outsider_.empty() ? "" : "; " + outsider_));
  } else {
    const std::string what = "the ranks of " + name_missing(parts_) + " did not join";
    close({message::kClosed, describe_lateness(what, party_.timeout)});
  }
}

void Hub::excuse(Duration pause) {
  for (auto& [node, deadline] : members_) put_off(deadline, pause);
  put_off(gather_deadline_, pause);
}

Time Hub::deadline() const {
  if (!forming()) return gather_deadline_;
  Time earliest = kNever;
  for (const auto& member : members_) earliest = std::min(earliest, member.second);
  return earliest;
}

void Hub::close(const Fields& fields) {
  gather_deadline_ = kNever;
  if (!std::exchange(closed_, true)) broadcasts_.push_back(fields);
}

void Hub::fail(const std::string& reason) {
  if (!std::exchange(failed_, true)) broadcasts_.push_back({message::kFailed, reason});
}

std::vector<Fields> Hub::take_broadcasts() { return std::exchange(broadcasts_, {}); }

}  // namespace landfall
