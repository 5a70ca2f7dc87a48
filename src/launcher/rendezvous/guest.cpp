#include "launcher/rendezvous/guest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/format.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestPause = 250ms;
/// The kernel's own retries back off for minutes, so an unanswered call is made afresh.
constexpr Duration kLongestCall = 5s;
constexpr Duration kTurnOfADetour = 200ms;
constexpr Duration kEchoPoll = 10ms;

}  // namespace

Guest::Guest(Party party, Meeting meeting, EventLoop& loop)
    : party_(std::move(party)),
      meeting_(std::move(meeting)),
      loop_(loop),
      switchboard_(loop, meeting_.token, {meeting_.run, party_.node}),
      join_deadline_(clock_now() + party_.timeout),
      ticket_(draw_ticket()) {}

Guest::~Guest() {
  if (started_ && connection_) LinePulse::stop(*connection_);
}

Time Guest::give_up_time() const {
  return reached_host() ? join_deadline_ + kHostAllowance : join_deadline_;
}

Time Guest::deadline() const {
  if (started_)
    return std::min(
        {doubt_at_, part_ ? missed_at_ : kNever, reached_host() ? next_pulse_ : next_call_});
  return reached_host() ? give_up_time() : std::min(next_call_, give_up_time());
}

std::vector<Fields> Guest::advance(Time now) {
  std::vector<Fields> messages;
  next_pulse_ = kNever;
  if (connection_) {
    for (Fields& fields : connection_->take_messages()) {
      if (!pulse_.take(fields, *connection_)) messages.push_back(std::move(fields));
    }
    // Also before the start, or this end would never learn that node 0's has been reset.
    connection_->watch_while_idle(party_.longest_silence());
  }
  for (Fields& fields : messages) {
    has_succeeded_ |= is_message(fields, message::kSucceeded, 1);
    has_heard_failure_ |= is_message(fields, message::kFailed, 1);
    if (is_message(fields, message::kDetours, 1)) detours_ = meeting_.detours.accept(fields[1]);
    if (is_message(fields, message::kAnswer, 1)) ++answers_, part_.reset();
    if (is_message(fields, message::kReturn, 1) && fields[1].empty() && part_)
      connection_->send(*part_);
    const bool starts = is_message(fields, message::kStart, 2);
    if (starts || is_message(fields, message::kReturn, 1)) {
      is_lost_ = is_refused_ = false;
      doubt_at_ = missed_at_ = kNever;
    }
    if (!starts) continue;
    started_ = true;
    switchboard_.show_stage(Badge::Stage::closed);
    // Without a route of its own this launcher is on node 0's machine, and shares its route.
    if (std::string route = connection_->route(); !route.empty()) fields[1] = route;
  }
  for (const Badge& outsider : switchboard_.take_outsiders()) {
    if (started_) continue;
    if (outsider.has_begun()) join_deadline_ = now + party_.timeout;
    outsider_ = describe_outsider(outsider, meeting_.run);
    if (outsider.has_overtaken(meeting_.run)) messages.push_back({message::kFailed, outsider_});
  }
  if (const auto reason = obstacle(now)) messages.push_back({message::kFailed, *reason});
  if (connection_ && !connection_->ending().empty()) {
    if (started_) missed_at_ = std::min(missed_at_, now + party_.longest_gap());
    is_lost_ = started_;
    hang_up(connection_->ending(), now);
  }
  if (part_ && now >= missed_at_) {
    part_.reset();
    messages.push_back({message::kClosed, "lost node 0: " + last_ending_});
  }
  if (connection_) next_call_ = connection_->dialed_at() + kLongestCall;
  if (started_ && connection_ && now >= next_call_ && connection_->is_on_hold())
    next_call_ = now + kLongestCall;
  if (!reached_host() && now >= next_call_) call(now);
  if (started_ && !detours_.empty()) try_detours(now);
  return messages;
}

void Guest::excuse(Duration pause) {
  for (Time* deadline : {&join_deadline_, &missed_at_, &doubt_at_}) put_off(*deadline, pause);
}

void Guest::call(Time now) {
  connection_ = switchboard_.call(meeting_.endpoint);
  next_call_ = now + kLongestCall;
  if (started_) return ask_to_return();
  connection_->send({message::kTicket, ticket_});
  connection_->send({message::kJoin, std::to_string(party_.node), party_.layout,
                     format_duration(std::max<Duration>(join_deadline_ - now, 0s))});
}

void Guest::ask_to_return() {
  TlsConnection& connection = connection_.value();
  connection.send({message::kReturn, ticket_, std::to_string(answers_)});
  for (const Fields& fields : last_words_) connection.send(fields);
}

void Guest::try_detours(Time now) {
  if (reached_host() && !connection_.value().is_overdue()) return detour_.reset();
  if (detour_ && detour_->authenticated()) {
    if (connection_) connection_->abandon();
    connection_ = std::exchange(detour_, std::nullopt);
    is_lost_ = true;
    return ask_to_return();
  }
  const bool is_shaking_hands = detour_ && detour_->is_on_hold();
  if (is_shaking_hands || now < next_detour_) return;
  next_detour_ = now + kTurnOfADetour;
  std::rotate(detours_.begin(), detours_.begin() + 1, detours_.end());
  detour_ = switchboard_.call(SocketAddress(detours_.front(), meeting_.endpoint.address.port()));
}

void Guest::hang_up(const std::string& reason, Time now) {
  last_ending_ = reason;
  is_refused_ = connection_->fault() == TlsConnection::Fault::refused ||
                connection_->fault() == TlsConnection::Fault::other_run;
  connection_.reset();
  next_call_ = now + pause_;
  pause_ = std::min(pause_ * 2, kLongestPause);
}

std::optional<std::string> Guest::obstacle(Time now) const {
  if (now >= doubt_at_) return describe_doubt("lost node 0: " + last_ending_);
  if (started_) return std::nullopt;
  const std::string& place = meeting_.endpoint.name;
  if (connection_) {
    if (auto reason = describe_stranger(connection_->fault(), meeting_.endpoint)) return reason;
  }
  if (now < give_up_time()) return std::nullopt;
  const std::string what = fmt::format("cannot reach node 0 at {}", place);
  std::string cause = reached_host() ? "it stopped answering" : last_ending_;
  if (!outsider_.empty() && cause != outsider_) cause += "; earlier, " + outsider_;
  return fmt::format("{}: {}", describe_lateness(what, party_.timeout), cause);
}

void Guest::send(const Fields& fields) {
  // This node's ranks have succeeded, and its doubt about the others must end none of them.
  if (clock_now() >= doubt_at_) return;
  if (fields.front() == message::kPart) {
    part_ = fields;
    if (is_lost_) return;  // Until node 0 has taken this launcher back.
  } else {
    last_words_.push_back(fields);
  }
  if (connection_) connection_->send(fields);
}

bool Guest::agree_on_success(Time now) {
  if (!std::exchange(has_said_bye_, true)) send({message::kBye});
  if (reached_host())
    next_pulse_ = pulse_.ask(connection_.value(), 0, party_.longest_silence(), now);
  if (is_lost_) doubt_at_ = std::min(doubt_at_, now + party_.longest_absence());
  return has_succeeded_;
}

std::optional<int> Guest::unreachable_node() const {
  return connection_ && connection_->is_answered() ? std::nullopt : std::optional(0);
}

std::optional<int> Guest::silent_node(Duration limit) const {
  return reached_host() && connection_.value().silence() >= limit ? std::optional(0) : std::nullopt;
}

bool Guest::owes_failure() const {
  return !has_heard_failure_ && !is_refused_ &&
         std::ranges::any_of(last_words_, [](const Fields& fields) {
           return is_message(fields, message::kFailed, 1);
         });
}

void Guest::finish() {
  const Time deadline = clock_now() + kDrainTime;
  if (started_) {
    last_words_.push_back({has_succeeded_ ? message::kSucceeded : message::kBye});
    if (connection_) connection_->send(last_words_.back());
    // A proxy may take the bytes and drop them, and keep node 0's connection open.
    for (; owes_failure() && clock_now() < deadline; advance(clock_now()))
      loop_.wait({}, clock_now() + kEchoPoll);
    if (connection_) connection_->drain(loop_, deadline);
  }
  connection_.reset();
}

}  // namespace landfall
