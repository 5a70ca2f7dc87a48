#include "launcher/rendezvous/host.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/clock.hpp"

namespace landfall {

Host::Host(const Party& party, const std::optional<Meeting>& meeting, EventLoop& loop)
    : party_(party), hub_(party, clock_now()), loop_(loop) {
  if (!meeting) return;
  run_ = meeting->run;
  detours_ = meeting->detours;
  // It listens on while the job runs, to tell a restarted node why it cannot join.
  switchboard_.emplace(loop, meeting->token, Badge{run_})
      .listen(meeting->endpoint, 0, party.nodes, detours_);
}

Host::~Host() {
  for (Caller& caller : callers_) {
    if (caller.node) LinePulse::stop(caller.connection);
  }
}

Time Host::deadline() const {
  if (!own_messages_.empty()) return {};
  Time earliest = std::min({hub_.deadline(), give_up_at_, next_pulse_});
  for (const auto& [node, due] : absent_)
    earliest = std::min(earliest, hub_.is_gathering() ? due : kNever);
  return earliest;
}

std::vector<Fields> Host::advance(Time now) {
  next_pulse_ = kNever;
  if (switchboard_) {
    for (TlsConnection& caller : switchboard_->take_callers())
      callers_.push_back({std::move(caller)});
  }
  callers_.remove_if([&](Caller& caller) { return !serve(caller, now); });
  if (switchboard_) {
    for (const Badge& outsider : switchboard_->take_outsiders()) hub_.note_outsider(outsider, run_);
    switchboard_->show_vacancy(hub_.has_vacancy());
    if (hub_.has_started()) switchboard_->show_stage(Badge::Stage::closed);
  }
  for (const auto& [node, due] : absent_) {
    if (now >= due && hub_.is_gathering()) hub_.lose(node, losses_.at(node));
  }
  hub_.check_deadline(now);
  broadcast();
  return std::exchange(own_messages_, {});
}

void Host::excuse(Duration pause) {
  hub_.excuse(pause);
  for (auto& [node, due] : absent_) put_off(due, pause);
  put_off(give_up_at_, pause);
  put_off(leave_at_, pause);
}

bool Host::serve(Caller& caller, Time now) {
  if (caller.is_replaced) return false;
  for (const Fields& fields : caller.connection.take_messages()) {
    if (caller.pulse.take(fields, caller.connection)) continue;
    if (!caller.node && is_message(fields, message::kTicket, 1)) {
      caller.ticket = fields[1];
    } else if (caller.node && is_message(fields, message::kSucceeded, 0)) {
      informed_.insert(*caller.node);
    } else if (caller.node) {
      hub_.receive(*caller.node, fields, now);
    } else if (is_message(fields, message::kReturn, 2)) {
      if (!take_back(caller, fields[1], fields[2])) return false;
    } else if (!admit(caller, fields, now)) {
      return false;
    }
  }
  const std::string& ending = caller.connection.ending();
  if (ending.empty()) return true;
  if (!caller.node) return false;
  losses_[*caller.node] = ending;
  if (hub_.has_started()) {
    hub_.miss(*caller.node);
    absent_[*caller.node] = now + party_.longest_gap();
  } else {
    forget(caller);
  }
  return false;
}

void Host::forget(Caller& caller) {
  hub_.lose(*caller.node, "");
  tickets_.erase(caller.ticket);
  caller.is_replaced = true;
}

bool Host::admit(Caller& caller, const Fields& join, Time now) {
  if (hub_.has_started() && tickets_.contains(caller.ticket)) {
    broadcast();
    caller.connection.send(
        {message::kStart, route_, tag_});  // It was lost with the last connection.
    return take_back(caller, caller.ticket, "0");
  }
  // A reset may have reached only the guest's end.
  for (Caller& old : callers_) {
    if (old.node && !old.is_replaced && old.ticket == caller.ticket) forget(old);
  }
  const Hub::Admission admission = hub_.admit(join, now);
  caller.node = admission.node;
  if (caller.node) tickets_[caller.ticket] = *caller.node;
  if (caller.node && route_.empty()) route_ = caller.connection.route();
  if (caller.node) caller.connection.watch_while_idle(party_.longest_silence());
  if (caller.node && !detours_.own().empty())
    caller.connection.send({message::kDetours, detours_.offer(caller.connection.route())});
  if (!admission.refusal.empty()) caller.connection.send({message::kFailed, admission.refusal});
  return caller.node.has_value();
}

bool Host::take_back(Caller& caller, const std::string& ticket, const std::string& answers) {
  if (!tickets_.contains(ticket)) return false;  // It belongs to an earlier job at this address.
  const int node = tickets_.at(ticket);
  broadcast();  // So that it gets each answer either from there or from here.
  for (Caller& old : callers_) old.is_replaced |= old.node == node;
  caller.node = node;
  caller.ticket = ticket;
  absent_.erase(node);
  caller.connection.watch_while_idle(party_.longest_silence());
  // No gather ends without it, so it can have missed only the last answer.
  if (answers != std::to_string(answers_)) caller.connection.send(last_answer_);
  caller.connection.send({message::kReturn, hub_.has_part(node) ? "kept" : ""});
  if (closing_) caller.connection.send(*closing_);
  if (verdict_) caller.connection.send(*verdict_);
  return true;
}

bool Host::agree_on_success(Time now) {
  send({message::kBye});
  if (!hub_.has_succeeded()) {
    await_lost_guests(now);
    return false;
  }
  // A guest whose connection has just broken must still find somebody to ask.
  leave_at_ = std::min(leave_at_, now + party_.longest_absence());
  give_up_at_ = leave_at_;
  return std::ssize(informed_) == party_.nodes - 1 || now >= leave_at_;
}

void Host::await_lost_guests(Time now) {
  const Time patient_until =
      std::min(std::exchange(give_up_at_, kNever), now + party_.longest_absence());
  for (Caller& caller : callers_) {
    if (!caller.node || hub_.has_finished(*caller.node)) continue;
    next_pulse_ = std::min(next_pulse_, caller.pulse.ask(caller.connection, *caller.node,
                                                         party_.longest_silence(), now));
  }
  if (next_pulse_ != kNever) return;
  for (const auto& [node, reason] : losses_) {
    if (hub_.has_finished(node)) continue;
    give_up_at_ = patient_until;
    if (now < give_up_at_) return;
    return send({message::kFailed, describe_doubt(fmt::format("lost node {}: {}", node, reason))});
  }
}

void Host::send(const Fields& fields) {
  hub_.receive(0, fields, clock_now());
  broadcast();
}

void Host::broadcast() {
  for (Fields& fields : hub_.take_broadcasts()) {
    if (is_message(fields, message::kStart, 1)) fields = {message::kStart, route_, tag_};
    if (fields.front() == message::kFailed || fields.front() == message::kSucceeded)
      verdict_ = fields;
    if (fields.front() == message::kClosed) closing_ = fields;
    if (fields.front() == message::kAnswer) ++answers_, last_answer_ = fields;
    for (Caller& caller : callers_) {
      if (caller.node) caller.connection.send(fields);
    }
    own_messages_.push_back(std::move(fields));
  }
}

std::optional<int> Host::unreachable_node() const {
  std::set<int> reached;
  for (const Caller& caller : callers_) {
    if (caller.node && caller.connection.is_answered()) reached.insert(*caller.node);
  }
  for (int node = 1; node < party_.nodes; ++node) {
    if (!reached.contains(node) && !hub_.has_finished(node)) return node;
  }
  return std::nullopt;
}

std::optional<int> Host::silent_node(Duration limit) const {
  for (const Caller& caller : callers_) {
    if (caller.node && !caller.is_replaced && !hub_.has_finished(*caller.node) &&
        caller.connection.silence() >= limit)
      return caller.node;
  }
  return std::nullopt;
}

void Host::finish() {
  if (switchboard_) switchboard_->stop_listening();
  const Time deadline = clock_now() + kDrainTime;
  for (Caller& caller : callers_) {
    if (caller.node) caller.connection.drain(loop_, deadline);
  }
  callers_.clear();
}

}  // namespace landfall
