#include "launcher/restart/mesh.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "landfall/error.hpp"
#include "settings/interface.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Follows the join. Fields: the caller's ticket, and the number of its call.
constexpr const char* kCall = "call";
/// Fields: for each launcher, the addresses of its lines, each with a comma after it.
constexpr const char* kDirectory = "directory";
/// After an address at which the sender now reaches a process, and before its ticket if known.
constexpr char kLiveMark = '+';
/// At start-up the directory changes with every call.
constexpr Duration kSpreadingPeriod = 500ms;

constexpr Duration kShortestPause = 5ms;
constexpr Duration kLongestPause = 250ms;
/// The kernel's own retries back off for minutes, so an unanswered call is made afresh.
constexpr Duration kLongestCall = 3s;
/// Shorter than the gap between two cuts that count apart, which TCP's retries may miss.
constexpr Duration kProbingPeriod = 200ms;
/// At start-up all handshakes come at once, and giving up on the slow ones would only add more.
constexpr Duration kHandshakeShare = 40ms;
/// What a launcher sent before it ended has arrived by this long after its successor's call.
constexpr Duration kStragglingTime = 1s;
/// Every launcher asks the name server this often while launcher 0 is silent.
constexpr Duration kLookUpPeriod = 500ms;

sockaddr_in address_of(const TcpEndpoint& rendezvous, std::uint32_t host, int launcher) {
  sockaddr_in address = rendezvous.address;
  address.sin_addr.s_addr = host;
  address.sin_port = htons(ntohs(address.sin_port) + launcher);
  return address;
}

TcpEndpoint listening_endpoint(const TcpEndpoint& rendezvous, int launcher) {
  if (launcher == 0) return rendezvous;
  const std::uint32_t host = rendezvous.address.sin_addr.s_addr;
  const sockaddr_in address = address_of(rendezvous, host, launcher);
  return {fmt::format("port {}", ntohs(address.sin_port)), address,
          rendezvous.listen_everywhere || !is_loopback(host)};
}

int launcher_in(const Fields& join, int launchers) try {
  if (!is_message(join, message::kJoin, 3)) return -1;
  return static_cast<int>(parse_count(join[1], 0, launchers - 1));
} catch (const Error&) {
  return -1;
}

std::uint64_t number_in(const Fields& call) try {
  return is_message(call, kCall, 2) ? parse_count(call[2], 1, INT64_MAX) : 0;
} catch (const Error&) {
  return 0;
}

}  // namespace

bool Mesh::Peer::has_fallen_silent(Time now) const {
  return heard_at != Time() && now > heard_at + kLongestCall;
}

Mesh::Mesh(Party party, Meeting meeting, Duration silence, EventLoop& loop)
    : party_(std::move(party)),
      meeting_(std::move(meeting)),
      silence_(silence),
      loop_(loop),
      switchboard_(loop, meeting_.token, {meeting_.run, party_.node}),
      peers_(party_.nodes) {
  switchboard_.listen(listening_endpoint(meeting_.endpoint, party_.node), party_.node,
                      party_.nodes);
  for (int line = 0; line < lines(); ++line) peers_[line].launcher = line;
  if (party_.node != 0) peers_[0].address = meeting_.endpoint.address.sin_addr.s_addr;
}

Mesh::News Mesh::advance(Time now) {
  News news;
  for (int line = 0; line < lines(); ++line) {
    std::optional<TlsConnection>& incoming = peers_[line].incoming;
    if (!incoming) continue;
    read(line, incoming->take_messages(), now, news);
    peers_[line].has_closed = incoming->fault() == TlsConnection::Fault::hung_up;
    if (!incoming->ending().empty()) incoming.reset();
  }
  switchboard_.show_vacancy(has_vacancy());
  for (TlsConnection& caller : switchboard_.take_callers())
    callers_.push_back({std::move(caller), now});
  callers_.remove_if([&](Caller& caller) { return admit(caller, now, news); });
  for (int line = 0; line < lines(); ++line) {
    keep_probing(line, now);
    avoid_twin(peers_[line], now);
    keep_calling(line, now, news);
  }
  follow_name(now);
  spread_addresses(now);
  news.outsiders = switchboard_.take_outsiders();
  return news;
}

int Mesh::find_line(int launcher, const auto& fits) const {
  for (int line = launcher; line < lines(); line = std::max(line + 1, party_.nodes)) {
    if (line != party_.node && peers_[line].launcher == launcher && fits(peers_[line])) return line;
  }
  return -1;
}

int Mesh::add_line(int launcher) {
  peers_.resize(peers_.size() + 1);
  peers_.back().launcher = launcher;
  return lines() - 1;
}

int Mesh::line_for(int launcher, const std::string& ticket, std::uint32_t source) {
  int line = find_line(launcher, [&](const Peer& each) { return each.ticket == ticket; });
  if (line < 0) {
    line = find_line(launcher, [&](const Peer& each) {
      return source == (each.source != 0 ? each.source : each.address);
    });
  }
  if (line < 0)
    line =
        find_line(launcher, [](const Peer& each) { return each.ticket.empty() || each.is_gone; });
  return line >= 0 ? line : add_line(launcher);
}

/// Whether that launcher has several lines, and is heard on any.
bool Mesh::has_twins(int launcher, Time now) const {
  const auto is_further = [&](const Peer& each) { return &each != &peers_[launcher]; };
  const auto is_heard = [&](const Peer& each) {
    return each.incoming && !each.has_fallen_silent(now);
  };
  return find_line(launcher, is_further) >= 0 && find_line(launcher, is_heard) >= 0;
}

bool Mesh::has_vacancy() const {
  return may_be_ending_ && std::ranges::any_of(peers_, &Peer::has_hung_up);
}

bool Mesh::admit(Caller& caller, Time now, News& news) {
  const auto refuse = [&](const std::string& reason) {
    caller.connection.send({message::kFailed, reason});
    return true;
  };
  std::ranges::move(caller.connection.take_messages(), std::back_inserter(caller.unread));
  // A launcher without restarts begins so. Its join tells how its options differ.
  std::erase_if(caller.unread,
                [](const Fields& fields) { return is_message(fields, message::kTicket, 1); });
  if (caller.unread.empty()) return !caller.connection.ending().empty();
  const Fields& join = caller.unread.front();
  if (is_message(join, message::kJoin, 3) && join[2] != party_.layout) {
    // It may be early for the next run.
    if (has_vacancy()) return true;
    disagreement_ =
        fmt::format("the launchers disagree on the layout: node {} has {}, but node {} has {}",
                    join[1], join[2], party_.node, party_.layout);
    return refuse(disagreement_);
  }
  const int launcher = launcher_in(join, party_.nodes);
  if (launcher >= 0 && caller.unread.size() < 2) return !caller.connection.ending().empty();
  const std::uint64_t number = launcher < 0 ? 0 : number_in(caller.unread[1]);
  if (number == 0)
    return refuse(fmt::format("node {} did not understand this launcher", party_.node));
  const std::string& ticket = caller.unread[1][1];
  if (ticket == ticket_) {
    // A directory still had this launcher's predecessor at its address.
    for (Peer& each : peers_) {
      if (each.launcher == party_.node && each.own_call_number == number) each.address = 0;
    }
    return true;
  }
  const std::uint32_t source = caller.connection.peer_address();
  const int line = line_for(launcher, ticket, source);
  Peer& peer = peers_[line];
  // A call that its maker has replaced would bring old news.
  if (ticket == peer.ticket && number < peer.call_number) return true;
  if (peer.incoming && ticket != peer.ticket) {
    // Of two at one address, only one could be called.
    if (peer.heard_at > caller.since + kStragglingTime)
      return refuse(
          fmt::format("another launcher has already joined with --node-rank {}", launcher));
    // A machine that was reset never closed its old connection.
    if (now < peer.heard_at + std::min(silence_, kLongestCall)) return false;
  }
  if (!peer.is_reached || peer.address != source) {
    peer.address = source;
    if (!peer.outgoing) peer.next_call = now;
  }
  peer.incoming = std::move(caller.connection);
  peer.ticket = ticket;
  peer.call_number = number;
  peer.source = source;
  peer.has_closed = peer.is_gone = false;
  caller.unread.erase(caller.unread.begin(), caller.unread.begin() + 2);
  peer.heard_at = now;
  read(line, std::move(caller.unread), now, news);
  return true;
}

void Mesh::read(int line, std::vector<Fields> messages, Time now, News& news) {
  Peer& peer = peers_[line];
  for (Fields& fields : messages) {
    peer.heard_at = now;
    if (is_message(fields, kDirectory, party_.nodes)) {
      learn_addresses(fields, peer.address);
    } else {
      news.messages.emplace_back(line, std::move(fields));
    }
  }
}

void Mesh::learn_addresses(const Fields& directory, std::uint32_t sender_address) {
  for (int launcher = 0; launcher < party_.nodes; ++launcher) {
    for (const std::string_view entry : split(directory[launcher + 1], ',')) {
      const std::size_t mark = entry.find(kLiveMark);
      in_addr parsed{};
      if (::inet_aton(std::string(entry.substr(0, mark)).c_str(), &parsed) == 0) continue;
      // The sender's loopback is the sender's machine.
      const std::uint32_t address = is_loopback(parsed.s_addr) ? sender_address : parsed.s_addr;
      if (mark != std::string_view::npos) {
        learn_live_address(launcher, entry.substr(mark + 1), address);
      } else if (launcher != party_.node && peers_[launcher].address == 0) {
        peers_[launcher].address = address;
      }
    }
  }
}

void Mesh::learn_live_address(int launcher, std::string_view ticket, std::uint32_t address) {
  if (ticket == ticket_) return;
  if (find_line(launcher, [&](const Peer& each) { return each.address == address; }) >= 0) return;
  int line = find_line(launcher, [&](const Peer& each) { return each.ticket == ticket; });
  if (line < 0) {
    line = find_line(launcher, [](const Peer& each) { return each.ticket.empty(); });
  }
  if (line < 0 && ticket.empty()) return;
  Peer& peer = peers_[line >= 0 ? line : add_line(launcher)];
  peer.ticket = ticket;
  if (!peer.is_reached) peer.address = address;
}

Fields Mesh::directory() const {
  Fields directory(party_.nodes + 1);
  directory.front() = kDirectory;
  for (const Peer& each : peers_) {
    if (each.address == 0) continue;
    directory[each.launcher + 1] +=
        format_address(each.address) + (each.is_reached ? kLiveMark + each.ticket : "") + ',';
  }
  return directory;
}

void Mesh::spread_addresses(Time now) {
  if (now < next_spreading_) return;
  next_spreading_ = now + kSpreadingPeriod;
  Fields current = directory();
  if (current == spread_directory_) return;
  spread_directory_ = std::move(current);
  for (Peer& peer : peers_) {
    if (peer.outgoing) peer.outgoing->send(spread_directory_);
  }
}

/// The rendezvous name, or another launcher's directory, may lead one twin's line to the other.
void Mesh::avoid_twin(Peer& peer, Time now) const {
  if (!has_twins(peer.launcher, now) || (peer.source == 0 && !peer.ticket.empty())) return;
  peer.address = peer.source;
  if (peer.outgoing && peer.outgoing->is_connected() &&
      peer.outgoing->peer_address() != peer.source) {
    peer.outgoing->abandon();
    peer.outgoing.reset();
    peer.is_reached = false;
    peer.next_call = now;
  }
}

void Mesh::keep_calling(int line, Time now, News& news) {
  Peer& peer = peers_[line];
  if (peer.outgoing) {
    TlsConnection& connection = *peer.outgoing;
    for (const Fields& fields : connection.take_messages()) {
      if (is_message(fields, message::kFailed, 1)) news.refusal = fields[1];
    }
    // Without the kernel's probes, a launcher that wakes would find every peer unanswered. The
    // short limit ends a connection that a stopped peer has let fill up, and that TCP probes ever
    // less.
    connection.watch_while_idle(connection.authenticated() ? silence_ : silence_ + party_.timeout);
    if (connection.authenticated() && !std::exchange(peer.is_reached, true)) {
      peer.pause = {};
      if (peer.launcher != party_.node) peer.address = connection.peer_address();
      if (peer.launcher == 0) node_0_trouble_.clear();
      news.reached.push_back(line);
    }
    peer.next_call = std::max(peer.next_call, connection.dialed_at() + longest_call());
    if (peer.has_fallen_silent(now) && connection.is_on_hold())
      peer.next_call = now + longest_call();
    if (connection.ending().empty() && (peer.is_reached || now < peer.next_call)) return;

    const bool has_lost_its_port = connection.fault() == TlsConnection::Fault::other_run &&
                                   connection.peer_address() == peer.address;
    if (has_lost_its_port ||
        (connection.fault() == TlsConnection::Fault::refused && peer.has_closed)) {
      peer.is_gone = true;
      news.gone.push_back(line);
    }
    if (line == 0 && !node_0_trouble_.empty() && !connection.ending().empty()) {
      // The agreement names a launcher of another run.
      node_0_trouble_ = connection.fault() == TlsConnection::Fault::other_run
                            ? "another run is there"
                            : connection.ending();
      news.refusal = describe_stranger(connection.fault(), meeting_.endpoint).value_or("");
    }
    peer.was_answered = connection.is_answered();
    peer.outgoing.reset();
    peer.is_reached = false;
    peer.pause = std::clamp(2 * peer.pause, kShortestPause, kLongestPause);
    peer.next_call = now + peer.pause;
  }
  if (can_call(line) && now >= peer.next_call) call(line, now);
}

bool Mesh::can_call(int line) const {
  return line != party_.node && (line == 0 || peers_[line].address != 0);
}

void Mesh::call(int line, Time now) {
  Peer& peer = peers_[line];
  peer.next_call = now + longest_call();
  const bool may_use_name = !has_twins(0, now);
  if (peer.address == 0 && !may_use_name) return;
  // By name and by address in turn, since the name server may be what has failed.
  if (line == 0)
    called_node_0_by_name_ = may_use_name && (!called_node_0_by_name_ || peer.address == 0);
  TlsConnection& connection = peer.outgoing.emplace(
      line == 0 && called_node_0_by_name_
          ? switchboard_.call(meeting_.endpoint)
          : switchboard_.call(address_of(meeting_.endpoint, peer.address, peer.launcher)));
  peer.own_call_number = introduce(connection);
}

Duration Mesh::longest_call() const { return kLongestCall + party_.nodes * kHandshakeShare; }

/// The stalled connection stays until a new one is made, since the network may only be slow.
void Mesh::keep_probing(int line, Time now) {
  Peer& peer = peers_[line];
  if (!peer.outgoing || peer.heard_at == Time() || !peer.outgoing->is_stalled())
    return peer.probe.reset();
  if (peer.probe && peer.probe->authenticated()) {
    peer.outgoing->abandon();
    peer.outgoing = std::exchange(peer.probe, std::nullopt);
    peer.is_reached = false;
    peer.own_call_number = introduce(*peer.outgoing);
    return;
  }
  if (now < peer.next_probe) return;
  peer.next_probe = now + kProbingPeriod;
  const bool is_under_way = peer.probe && peer.probe->is_connected() &&
                            peer.probe->ending().empty() && !peer.probe->is_stalled();
  if (!is_under_way)
    peer.probe = switchboard_.call(address_of(meeting_.endpoint, peer.address, peer.launcher));
}

/// A paused launcher 0 keeps its connection, and a successor knows no address to call. The scout
/// only tells it this one's. Its call back then gets a line.
void Mesh::follow_name(Time now) {
  const Peer& peer = peers_[0];
  const auto recall_scout = [&] {
    if (scout_) scout_->abandon();
    scout_.reset();
  };
  if (!peer.has_fallen_silent(now) || !peer.outgoing || !peer.outgoing->is_connected() ||
      has_twins(0, now))
    return recall_scout();
  if (now < next_look_up_) return;
  next_look_up_ = now + kLookUpPeriod;
  const std::set<std::uint32_t> addresses = switchboard_.look_up(meeting_.endpoint);
  if (addresses.empty() || addresses.contains(peer.outgoing->peer_address())) return recall_scout();
  if (scout_ && scout_->ending().empty()) {
    scout_->watch_while_idle(silence_);
    const bool is_under_way = scout_->is_connected() ? addresses.contains(scout_->peer_address())
                                                     : now < scout_->dialed_at() + longest_call();
    if (is_under_way) return;
  }
  recall_scout();
  introduce(scout_.emplace(switchboard_.call(meeting_.endpoint)));
}

std::uint64_t Mesh::introduce(TlsConnection& connection) {
  connection.send({message::kJoin, std::to_string(party_.node), party_.layout,
                   format_duration(party_.timeout)});
  connection.send({kCall, ticket_, std::to_string(++calls_)});
  connection.send(directory());
  return calls_;
}

Time Mesh::deadline() const {
  Time earliest = kNever;
  for (int line = 0; line < lines(); ++line) {
    const Peer& peer = peers_[line];
    if (can_call(line) && !peer.is_reached) earliest = std::min(earliest, peer.next_call);
    if (peer.probe) earliest = std::min(earliest, peer.next_probe);
  }
  return earliest;
}

void Mesh::send(int line, const Fields& fields) {
  Peer& peer = peers_[line];
  if (peer.outgoing && peer.is_reached) peer.outgoing->send(fields);
}

bool Mesh::owes_news(Time now) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return peer.incoming && !peer.is_reached && now < peer.heard_at + kLongestCall;
  });
}

void Mesh::finish() {
  switchboard_.stop_listening();
  const Time deadline = clock_now() + kDrainTime;
  for (Peer& peer : peers_) {
    if (peer.outgoing && peer.is_reached) peer.outgoing->drain(loop_, deadline);
  }
}

bool Mesh::is_answered(int line) const {
  const Peer& peer = peers_[line];
  return peer.outgoing ? peer.outgoing->is_answered() : peer.was_answered;
}

std::string Mesh::route() const {
  for (const Peer& peer : peers_) {
    if (peer.outgoing && peer.is_reached && !peer.outgoing->route().empty()) {
      return peer.outgoing->route();
    }
  }
  return "";
}

std::string Mesh::trouble_meeting() const {
  if (!disagreement_.empty()) return disagreement_;
  if (party_.node == 0 || node_0_trouble_.empty()) return "";
  return fmt::format("cannot reach node 0 at {}: {}", meeting_.endpoint.name, node_0_trouble_);
}

}  // namespace landfall
