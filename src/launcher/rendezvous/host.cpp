#include "launcher/rendezvous/host.hpp"

#include <sys/socket.h>

#include "base/clock.hpp"

namespace landfall {
namespace {

/// Connections that have not shown the token, beyond one for each node.
constexpr std::size_t kSpareStrangers = 256;
constexpr int kAcceptsPerTurn = 64;

}  // namespace

Host::Host(const Party& party, const std::optional<Meeting>& meeting)
    : hub_(party, clock_now()), most_strangers_(party.nodes + kSpareStrangers) {
  if (!meeting) return;
  token_ = meeting->token;
  // It stays open while the job runs, to tell a restarted node why it cannot join.
  listener_ = listen_at(meeting->endpoint);
  poller_.watch(listener_.get());
}

Time Host::deadline() const { return own_messages_.empty() ? hub_.deadline() : Time(); }

std::vector<Fields> Host::advance(Time now) {
  for (const int socket : poller_.changed()) {
    if (socket == listener_.get()) accept_callers(now);
    const auto caller = callers_.find(socket);
    if (caller != callers_.end() && !serve(caller->second, now)) callers_.erase(caller);
  }
  hub_.check_deadline(now);
  broadcast();
  return std::exchange(own_messages_, {});
}

void Host::accept_callers(Time now) {
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    const int socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket >= 0) {
      drop_oldest_stranger(most_strangers_);
      callers_.emplace(socket,
                       Caller{{Fd(socket), SecureChannel::Role::host, token_, poller_}, now});
    } else if (errno == EAGAIN || (errno == EMFILE && !drop_oldest_stranger(0))) {
      return;
    }
  }
  poller_.watch(listener_.get());
}

bool Host::drop_oldest_stranger(std::size_t keep) {
  std::size_t strangers = 0;
  auto oldest = callers_.end();
  for (auto caller = callers_.begin(); caller != callers_.end(); ++caller) {
    if (caller->second.node) continue;
    if (strangers++ == 0 || caller->second.since < oldest->second.since) oldest = caller;
  }
  if (strangers <= keep) return false;
  callers_.erase(oldest);
  return true;
}

bool Host::serve(Caller& caller, Time now) {
  for (const Fields& fields : caller.connection.advance()) {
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
  if (caller.node && route_.empty()) route_ = route_of(caller.connection.fd());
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
    for (auto& [socket, caller] : callers_) {
      if (caller.node) caller.connection.send(fields);
    }
    own_messages_.push_back(std::move(fields));
  }
}

void Host::finish() {
  listener_ = Fd();
  const Time deadline = clock_now() + kDrainTime;
  for (auto& [socket, caller] : callers_) {
    if (caller.node) caller.connection.drain(deadline);
  }
  callers_.clear();
}

}  // namespace landfall
