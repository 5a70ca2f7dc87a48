#include "launcher/rendezvous/host.hpp"

#include <utility>

#include "base/clock.hpp"

namespace landfall {

Host::Host(const Party& party, const std::optional<Meeting>& meeting, EventLoop& loop)
    : hub_(party, clock_now()), loop_(loop) {
  // It listens on while the job runs, to tell a restarted node why it cannot join.
  if (meeting) switchboard_.emplace(loop, meeting->token).listen(meeting->endpoint, 0, party.nodes);
}

Time Host::deadline() const { return own_messages_.empty() ? hub_.deadline() : Time(); }

std::vector<Fields> Host::advance(Time now) {
  if (switchboard_) {
    for (TlsConnection& caller : switchboard_->take_callers())
      callers_.push_back({std::move(caller)});
  }
  callers_.remove_if([&](Caller& caller) { return !serve(caller, now); });
  hub_.check_deadline(now);
  broadcast();
  return std::exchange(own_messages_, {});
}

bool Host::serve(Caller& caller, Time now) {
  for (const Fields& fields : caller.connection.take_messages()) {
    if (caller.node) {
      hub_.receive(*caller.node, fields, now);
    } else if (!admit(caller, fields, now)) {
      return false;
    }
  }
  const std::string& ending = caller.connection.ending();
  if (!ending.empty() && caller.node) hub_.lose(*caller.node, ending);
  return ending.empty();
}

bool Host::admit(Caller& caller, const Fields& join, Time now) {
  const Hub::Admission admission = hub_.admit(join, now);
  caller.node = admission.node;
  if (caller.node && route_.empty()) route_ = caller.connection.route();
  if (!admission.refusal.empty()) caller.connection.send({message::kFailed, admission.refusal});
  return caller.node.has_value();
}

void Host::send(const Fields& fields) {
  hub_.receive(0, fields, clock_now());
  broadcast();
}

void Host::broadcast() {
  for (Fields& fields : hub_.take_broadcasts()) {
    if (is_message(fields, message::kStart, 1)) fields[1] = route_;
    for (Caller& caller : callers_) {
      if (caller.node) caller.connection.send(fields);
    }
    own_messages_.push_back(std::move(fields));
  }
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
