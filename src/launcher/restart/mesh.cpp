#include "launcher/restart/mesh.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launcher/restart/mesh_messages.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using mesh_messages::number_in;
using Fault = TlsConnection::Fault;

constexpr Duration kShortestPause = 5ms;
constexpr Duration kLongestPause = 250ms;
/// Between a coordinator's calls to a follower. The follower calls more often, and is called back.
constexpr Duration kUnhurriedPause = 1s;
/// The kernel's own retries back off for minutes, so an unanswered call is made afresh.
constexpr Duration kLongestCall = 3s;
/// The same, if the launcher has a further address.
constexpr Duration kTurnOfAWay = 500ms;
/// Shorter than the gap between two cuts that count apart, which TCP's retries may miss.
constexpr Duration kProbingPeriod = 200ms;
/// Every launcher asks the name server this often while launcher 0 is silent.
constexpr Duration kLookUpPeriod = 500ms;
/// A line outlasts its use by this long, so that the last status on it arrives.
constexpr Duration kLingering = 3s;
/// After this a launcher whose twin is heard is no longer called. If it lives, it calls.
constexpr Duration kLongestSearch = 1min;

SocketAddress address_of(const TcpEndpoint& rendezvous, const IpAddress& host, int launcher) {
  // All listen on a local rendezvous such as 127.0.0.2, but their calls come from 127.0.0.1.
  return {rendezvous.is_local() && host.is_loopback() ? rendezvous.address.ip() : host,
          htons(ntohs(rendezvous.address.port()) + launcher)};
}

TcpEndpoint listening_endpoint(const TcpEndpoint& rendezvous, int launcher) {
  if (launcher == 0) return rendezvous;
  const SocketAddress address = address_of(rendezvous, rendezvous.address.ip(), launcher);
  return {fmt::format("port {}", ntohs(address.port())), address, !rendezvous.is_local()};
}

/// To close it would tell the other side that this process has ended.
void abandon(std::optional<TlsConnection>& connection) {
  if (connection) connection->abandon();
  connection.reset();
}

}  // namespace

void Mesh::Dialer::hang_up() {
  if (call) was_answered = call->is_answered();
  abandon(call);
  number = 0;
}

void Mesh::Dialer::hang_up_unless_connected() {
  if (call && !call->is_connected()) hang_up();
}

Duration Mesh::longest_handshake() const { return kLongestCall + party_.nodes * kHandshakeShare; }

bool Mesh::Line::is_heard(Time now) const { return incoming && now < heard_at + kLongestCall; }

Mesh::Mesh(Party party, std::uint64_t incarnation, Meeting meeting, EventLoop& loop)
    : party_(std::move(party)),
      own_{party_.node, incarnation},
      meeting_(std::move(meeting)),
      loop_(loop),
      switchboard_(loop, meeting_.token, {.run = meeting_.run, .launcher = party_.node}) {
  switchboard_.listen(listening_endpoint(meeting_.endpoint, party_.node), party_.node, party_.nodes,
                      meeting_.detours);
}

Mesh::Line& Mesh::line_to(const LauncherId& id, Time now) {
  const auto [entry, is_new] = lines_.try_emplace(id);
  if (is_new) entry->second.answered_at = entry->second.wanted_at = entry->second.useful_at = now;
  return entry->second;
}

bool Mesh::is_heard(int launcher, Time now) const {
  return launcher == party_.node ||
         std::ranges::any_of(entries_of(lines_, launcher),
                             [&](const auto& entry) { return entry.second.is_heard(now); });
}

bool Mesh::has_vacancy(Time now) const {
  return may_be_ending_ && std::ranges::any_of(lines_, [&](const auto& entry) {
           const auto& [id, line] = entry;
           return line.heard_at != Time() && !line.incoming && !is_heard(id.launcher, now);
         });
}

Mesh::News Mesh::receive(Time now) {
  News news;
  for (auto& [id, line] : lines_) read(id, line, now, news);
  switchboard_.show_vacancy(has_vacancy(now));
  for (TlsConnection& caller : switchboard_.take_callers()) callers_.push_back({std::move(caller)});
  callers_.remove_if([&](Caller& caller) { return admit(caller, now); });
  for (auto& [id, line] : lines_) follow_call(id, line.dialer, now, news);
  follow_call({}, by_name_, now, news);
  for (const LauncherId& id : news.displaced) {
    Line& line = lines_.at(id);
    if (line.has_closed) news.dead.push_back(id);
    // If it lives, it shares its address with a twin, and can never be called.
    if (line.incoming) {
      line.incoming->send(
          {message::kFailed,
           fmt::format("another launcher has already joined with --node-rank {}", id.launcher)});
    }
    abandon(line.outgoing);
    lines_.erase(id);
    addresses_.erase(id);
  }
  news.outsiders = switchboard_.take_outsiders();
  return news;
}

void Mesh::read(const LauncherId& id, Line& line, Time now, News& news) {
  if (line.outgoing && !line.outgoing->ending().empty()) {
    for (const Fields& fields : line.outgoing->take_messages()) {
      if (is_message(fields, message::kFailed, 1)) news.refusal = fields[1];
    }
    line.outgoing.reset();
    line.dialer.was_answered = false;
  }
  if (!line.incoming) return;
  for (Fields& fields : line.incoming->take_messages()) {
    line.heard_at = now;
    if (is_message(fields, mesh_messages::kWant, 1)) {
      line.is_wanted_there = fields[1] == "1";
    } else if (!fields.empty() && fields.front() == mesh_messages::kDirectory) {
      learn_addresses(fields, host_of(id));
    } else {
      news.messages.emplace_back(id, std::move(fields));
    }
  }
  if (line.incoming->ending().empty()) return;
  line.has_closed = line.incoming->fault() == Fault::hung_up;
  line.incoming.reset();
}

bool Mesh::admit(Caller& caller, Time now) {
  TlsConnection& connection = caller.connection;
  const auto refuse = [&](const std::string& reason) {
    connection.send({message::kFailed, reason});
    return true;
  };
  std::ranges::move(connection.take_messages(), std::back_inserter(caller.unread));
  // A launcher without restarts begins so. Its join tells how its options differ.
  std::erase_if(caller.unread,
                [](const Fields& fields) { return is_message(fields, message::kTicket, 1); });
  if (caller.unread.empty()) return !connection.ending().empty();
  const Fields& join = caller.unread.front();
  const bool is_join = is_message(join, message::kJoin, 3);
  if (is_join && join[2] != party_.layout) {
    disagreement_ = describe_disagreement(join[1], join[2], party_);
    return has_vacancy(now) || refuse(disagreement_);  // It may be early for the next run.
  }
  if (is_join && caller.unread.size() < 2) return !connection.ending().empty();
  const Fields& call = caller.unread.back();
  const LauncherId id = is_join && is_message(call, mesh_messages::kCall, 4)
                            ? LauncherId{number_in(join[1], -1), number_in(call[1])}
                            : LauncherId{};
  if (id.incarnation == 0 || id.launcher < 0 || id.launcher >= party_.nodes)
    return refuse(fmt::format("node {} did not understand this launcher", party_.node));
  connection.send({mesh_messages::kWelcome, std::to_string(own_.incarnation),
                   std::to_string(addresses_.size())});
  if (id == own_) return true;  // It has called its predecessor's address.
  Line& line = line_to(id, now);
  // A call that its maker has replaced would bring old news.
  if (number_in(call[2]) < line.incoming_number) return true;
  // A call from this machine may have come through a proxy.
  const IpAddress source = connection.peer_address();
  const bool is_local = source.is_loopback() || source == connection.own_address();
  addresses_[id] = {is_local ? IpAddress::parse(call[3]).value_or(source) : source, call[4]};
  line.incoming = std::move(connection);
  line.incoming_number = number_in(call[2]);
  line.heard_at = line.wanted_at = now;
  line.has_closed = false;
  add_entry(unspread_, id, now);
  // The way is open now, whatever has become of earlier calls.
  line.dialer.hang_up_unless_connected();
  line.dialer.next_call = now;
  line.dialer.tries = 0;
  return true;
}

void Mesh::follow_call(const LauncherId& id, Dialer& dialer, Time now, News& news) {
  if (!dialer.call) return;
  TlsConnection& call = *dialer.call;
  const bool is_by_name = id.incarnation == 0;
  call.watch_while_idle(party_.longest_silence());
  if (call.authenticated() && dialer.number == 0) {
    dialer.number = ++calls_;
    call.send({message::kJoin, std::to_string(party_.node), party_.layout,
               format_duration(party_.timeout)});
    if (first_route_.empty()) first_route_ = call.route();
    call.send({mesh_messages::kCall, std::to_string(own_.incarnation),
               std::to_string(dialer.number), call.own_address().text(),
               meeting_.detours.offer(first_route_)});
    if (id.launcher == 0) node_0_trouble_.clear();
  }
  for (const Fields& fields : call.take_messages()) {
    if (is_message(fields, message::kFailed, 1) && !dialer.is_on_detour) news.refusal = fields[1];
    if (!is_message(fields, mesh_messages::kWelcome, 2)) continue;
    const LauncherId found{id.launcher, number_in(fields[1])};
    news.has_lost_name |= is_by_name && party_.node == 0 && found != own_;
    if (dialer.is_on_detour && found != id) return dialer.hang_up();
    if (!is_by_name && found != id) news.displaced.push_back(id);
    return take_answer(found, dialer, number_in(fields[2]) + 1 < addresses_.size(), now, news);
  }
  const bool was_heard = !is_by_name && lines_.at(id).heard_at != Time();
  const Duration limit = call.is_connected() ? longest_handshake()
                         : dialer.has_choice ? kTurnOfAWay
                                             : kLongestCall;
  if (call.ending().empty() && (now < call.dialed_at() + limit || (was_heard && call.is_on_hold())))
    return;

  if (is_by_name && !node_0_trouble_.empty() && !call.ending().empty()) {
    // The agreement names a launcher of another run.
    node_0_trouble_ = call.fault() == Fault::other_run ? "another run is there" : call.ending();
    if (auto reason = describe_stranger(call.fault(), meeting_.endpoint)) news.refusal = *reason;
  }
  // A detour may lead to another machine, so what answers there proves nothing.
  if (!is_by_name && !dialer.is_on_detour &&
      (call.fault() == Fault::other_run ||
       (call.fault() == Fault::refused && lines_.at(id).has_closed))) {
    news.dead.push_back(id);
  }
  dialer.hang_up();
}

void Mesh::take_answer(const LauncherId& id, Dialer& dialer, bool knows_few, Time now, News& news) {
  if (id == own_ || id.incarnation == 0 || dialer.number < line_to(id, now).outgoing_number)
    return dialer.hang_up();
  Line& line = lines_.at(id);
  abandon(line.outgoing);
  line.outgoing = std::exchange(dialer.call, std::nullopt);
  line.outgoing_number = std::exchange(dialer.number, 0);
  line.is_stalled = false;
  dialer.pause = {};
  dialer.tries = 0;
  TlsConnection& connection = line.outgoing.value();
  // Without the kernel's probes, a launcher that wakes would find every peer unanswered. The limit
  // also ends a connection that a stopped peer has let fill up, and that TCP probes ever less.
  connection.watch_while_idle(party_.silence);
  // Echoes are answered where local calls come from.
  const bool is_local = meeting_.endpoint.is_local() && connection.peer_address().is_loopback();
  addresses_[id].host = is_local ? connection.own_address() : connection.peer_address();
  addresses_[id].is_recalled = false;
  connection.send({mesh_messages::kWant, line.is_wanted_here ? "1" : "0"});
  if (wants_all_ || knows_few) {
    Fields directory{mesh_messages::kDirectory};
    for (const auto& [each, address] : addresses_) add_entry(directory, each, now);
    connection.send(directory);
  }
  news.reached.push_back(id);
}

void Mesh::connect(const Wanted& wanted, Time now) {
  wants_all_ = wanted.is_all;
  if (wanted.is_all && lines_.size() < addresses_.size()) {
    for (const auto& [id, address] : addresses_) line_to(id, now);
  }
  // As an outage ends, the handshakes of a search would crowd out those with the coordinators.
  const bool is_getting_through = std::ranges::any_of(lines_, [&](const auto& entry) {
    const std::optional<TlsConnection>& call = entry.second.dialer.call;
    return call && call->is_connected() && now < call->dialed_at() + longest_handshake() &&
           wanted.urgent.contains(entry.first.launcher);
  });
  std::set<int> urgent = wanted.urgent;
  if (!is_getting_through) urgent.insert(wanted.sought.begin(), wanted.sought.end());
  for (const int launcher : urgent) {
    for (const auto& [id, address] : entries_of(addresses_, launcher)) line_to(id, now);
  }
  const bool checks_stalls = now >= next_stall_check_;
  if (checks_stalls) next_stall_check_ = now + kProbingPeriod / 2;
  deadline_ = meeting_.detours.own().empty() ? kNever : next_stall_check_;
  std::vector<LauncherId> needless;
  for (auto& [id, line] : lines_) {
    const bool is_urgent = urgent.contains(id.launcher);
    const bool is_wanted = wanted.is_all || is_urgent;
    if (std::exchange(line.is_wanted_here, is_wanted) != is_wanted)
      send(id, {mesh_messages::kWant, is_wanted ? "1" : "0"});
    if (is_wanted || (line.incoming && line.is_wanted_there)) line.wanted_at = now;
    if (line.is_heard(now) || !is_heard(id.launcher, now)) line.useful_at = now;
    if (checks_stalls) {
      // TCP resends nothing through a card that is down, and so does not stall.
      line.is_stalled =
          line.outgoing && (meeting_.detours.own().empty() ? line.outgoing->is_stalled()
                                                           : line.outgoing->is_overdue());
    }
    if (checks_stalls && !line.is_heard(now) && !is_unanswered(id))
      line.answered_at =
          now - (line.outgoing ? std::min(line.outgoing->silence(), party_.silence) : Duration());
    const bool is_forgotten = !line.outgoing && now > line.useful_at + kLongestSearch;
    if (is_forgotten) addresses_.erase(id);
    if (is_forgotten || now > line.wanted_at + kLingering) {
      line.dialer.hang_up();
      abandon(line.outgoing);
      needless.push_back(id);
    } else if (is_wanted || line.incoming) {
      keep_calling(id, line, is_urgent, now);
    } else {
      line.dialer.hang_up_unless_connected();
    }
  }
  for (const LauncherId& id : needless) lines_.erase(id);
  follow_name(now);
  spread_addresses(now);
}

/// A stalled connection stays until a new one is made, since the network may only be slow.
void Mesh::keep_calling(const LauncherId& id, Line& line, bool is_urgent, Time now) {
  Dialer& dialer = line.dialer;
  if (line.outgoing && !line.is_stalled) {
    // Once it has been introduced, the other side gives up the older connection.
    if (dialer.number == 0) dialer.hang_up();
    return;
  }
  if (now >= dialer.next_call) {
    if (line.outgoing && dialer.call && (!dialer.call->is_connected() || dialer.call->is_stalled()))
      dialer.hang_up();
    if (dialer.call) return;
    const std::vector<IpAddress> ways = ways_to(id);
    const IpAddress host =
        ways.empty() ? IpAddress::loopback() : ways[dialer.tries++ % ways.size()];
    dialer.has_choice = ways.size() > 1;
    dialer.is_on_detour = host != host_of(id);
    const bool is_recalled = addresses_.contains(id) && addresses_.at(id).is_recalled;
    dialer.call = switchboard_.call(address_of(meeting_.endpoint, host, id.launcher),
                                    is_recalled ? recalled_run_ : 0);
    const Duration longest = is_urgent ? kLongestPause : kUnhurriedPause;
    dialer.pause = std::clamp(2 * dialer.pause, kShortestPause, longest);
    const Duration probing = is_urgent ? kProbingPeriod : kUnhurriedPause;
    dialer.next_call = now + (line.outgoing ? probing : dialer.pause);
  }
  deadline_ = std::min(deadline_, dialer.next_call);
}

/// A paused launcher 0 keeps its connections, and a successor knows no address to call. Between
/// attempts launcher 0 watches its own name too, or each of two might keep some of the others.
void Mesh::follow_name(Time now) {
  // After a reset its line calls again. A second call would take a place in its listen queue.
  const auto is_live = [&](const auto& entry) {
    const Line& line = entry.second;
    return line.is_heard(now) ||
           (line.is_wanted_here && !line.has_closed && now < line.heard_at + kLongestCall);
  };
  if (by_name_.call || (party_.node == 0 && !may_be_ending_) ||
      std::ranges::any_of(entries_of(lines_, 0), is_live))
    return;
  if (now >= by_name_.next_call) {
    std::set<IpAddress> held;
    if (party_.node == 0) held.insert(meeting_.endpoint.address.ip());
    for (const auto& [id, line] : entries_of(lines_, 0)) {
      if (line.outgoing || (line.dialer.call && line.dialer.call->is_connected()))
        held.insert(host_of(id));
    }
    const auto has_moved = [&] {
      const std::set<IpAddress> named = switchboard_.look_up(meeting_.endpoint);
      return !named.empty() && std::ranges::none_of(named, [&](const IpAddress& each) {
        return held.contains(each);
      });
    };
    if (held.empty() || has_moved()) by_name_.call = switchboard_.call(meeting_.endpoint);
    by_name_.pause = std::clamp(2 * by_name_.pause, kShortestPause, kLongestPause);
    by_name_.next_call = now + (held.empty() ? by_name_.pause : kLookUpPeriod);
  }
  deadline_ = std::min(deadline_, by_name_.next_call);
}

void Mesh::send(const LauncherId& to, const Fields& fields) {
  const auto found = lines_.find(to);
  if (found == lines_.end()) return;
  if (auto& outgoing = found->second.outgoing) outgoing->send(fields);
}

std::vector<LauncherId> Mesh::listeners() const {
  std::vector<LauncherId> listeners;
  for (const auto& [id, line] : lines_) {
    if (line.outgoing) listeners.push_back(id);
  }
  return listeners;
}

bool Mesh::owes_news(Time now) const {
  return std::ranges::any_of(lines_, [&](const auto& entry) {
    const auto& [id, line] = entry;
    // What waits behind a dead card can still take a detour.
    return line.is_heard(now) &&
           (!line.outgoing || (!line.outgoing->is_drained() && ways_to(id).size() > 1));
  });
}

void Mesh::finish() {
  switchboard_.stop_listening();
  const Time deadline = clock_now() + kDrainTime;
  for (auto& [id, line] : lines_) {
    if (line.outgoing) line.outgoing->drain(loop_, deadline);
  }
}

bool Mesh::is_unanswered(const LauncherId& id) const {
  if (!lines_.contains(id) || !lines_.at(id).is_wanted_here) return false;
  const Line& line = lines_.at(id);
  if (line.outgoing) return !line.outgoing->is_answered();
  return !(line.dialer.call ? line.dialer.call->is_answered() : line.dialer.was_answered);
}

bool Mesh::is_unanswered_since(const LauncherId& id, Time since) const {
  return is_unanswered(id) && std::max(lines_.at(id).heard_at, lines_.at(id).answered_at) <= since;
}

std::string Mesh::route() const {
  if (!meeting_.detours.own().empty()) return first_route_;
  for (const auto& [id, line] : lines_) {
    if (line.outgoing && !line.outgoing->route().empty()) return line.outgoing->route();
  }
  return "";
}

std::string Mesh::trouble_meeting() const {
  if (!disagreement_.empty()) return disagreement_;
  if (party_.node == 0 || node_0_trouble_.empty()) return "";
  return fmt::format("cannot reach node 0 at {}: {}", meeting_.endpoint.name, node_0_trouble_);
}

}  // namespace landfall
