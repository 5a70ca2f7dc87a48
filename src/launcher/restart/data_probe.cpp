#include "launcher/restart/data_probe.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/bound_socket.hpp"
#include "settings/interface_choice.hpp"
#include "shm/job_map.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuestionPeriod = 1s;
constexpr Duration kRetryPeriod = 50ms;
/// They take a second. A path that loses 30% each way fails them all about once in a million times.
constexpr int kTries = 20;
/// Targets are asked in groups, so that the answers fit into the socket's buffer.
constexpr std::size_t kTargetsPerGroup = 24;
constexpr Duration kGroupGap = 10ms;
/// So that no sender can keep the launcher to itself.
constexpr int kMostDatagramsPerTurn = 4096;
/// What the engines need on every path, less the headers of IPv4 and UDP.
constexpr int kLeastSize = kLeastRouteMtu - 28;

/// Incarnations are random, and travel otherwise only over TLS, so a stranger gets no answer.
struct Datagram {
  std::uint64_t asker = 0;
  std::uint64_t answerer = 0;
  int megabits = 0;  ///< Of the asker's card, or 0 if that is unknown or does not matter.
  std::array<std::byte, kSmallestMtu> padding{};
};

}  // namespace

DataProbe::DataProbe(std::uint64_t incarnation, const Settings& settings, const Meeting& meeting)
    : interface_(settings.interface),
      needs_any_card_(interface_.empty() && !meeting.endpoint.is_local()),
      wait_for_fastest_(settings.startup_timeout / 2),
      detours_(meeting.detours),
      own_{{0, incarnation}, {}} {
  if (interface_.empty()) {
    // The job may choose any card.
    Interface any{"", any_address()};
    if (meeting.endpoint.is_local())
      any.address = meeting.endpoint.address.ip().is_v6() ? IpAddress(in6addr_loopback)
                                                          : IpAddress::loopback();
    sockets_.bind({any});
  }
  find_own_addresses();
}

void DataProbe::find_own_addresses() {
  if (interface_.empty()) return;
  const std::vector<Interface> named = find_named(list_interfaces(), interface_);
  // If they have vanished, the others find that at their last addresses.
  if (named.empty()) return;
  sockets_.bind(named);
  own_.addresses.clear();
  for (const Interface& each : named) own_.addresses.push_back(each.address);
}

bool DataProbe::lacks_card() const try {
  return offer_interfaces(interface_, needs_any_card_).empty();
} catch (const Error&) {
  return true;
}

void DataProbe::ask(const ProbeTarget& target) const {
  for (const IpAddress& ip : target.addresses) {
    const Datagram question{own_.id.incarnation, target.id.incarnation,
                            interface_.empty() ? detours_.megabits_towards(ip) : 0};
    // The engines need the larger size, unless a route or ICMP names less.
    for (const int bytes : {kSmallestMtu - ip.header_bytes(), kLeastSize})
      sockets_.send(std::as_bytes(std::span(&question, 1)).first(bytes), {ip, target.port});
  }
}

bool DataProbe::is_asked(const Peer& peer) const {
  return peer.is_present && (is_needed_ || peer.target.is_watched || !peer.has_answered);
}

void DataProbe::advance(const std::vector<ProbeTarget>& targets, bool is_needed, Time now) {
  receive(now);
  for (auto& [incarnation, peer] : peers_) peer.is_present = false;
  for (const ProbeTarget& target : targets) {
    Peer& peer = peers_[target.id.incarnation];
    if (peer.target.kind != target.kind && target.kind == ProbeTarget::Kind::connected)
      peer.next_question = {};
    peer.target = target;
    peer.is_present = true;
  }
  std::erase_if(peers_, [](const auto& each) {
    return !each.second.is_present && each.second.target.kind != ProbeTarget::Kind::connected;
  });
  const bool begins_anew = std::exchange(is_needed_, is_needed) != is_needed;
  if (is_needed && now >= next_look_) {
    next_look_ = now + kQuestionPeriod;
    find_own_addresses();
  }
  const auto groups = static_cast<int>(peers_.size() / kTargetsPerGroup + 1);
  for (auto& [incarnation, peer] : peers_) {
    if (begins_anew && peer.has_answered) peer.unanswered = peer.unanswered_in_full = 0;
    if (begins_anew || peer.next_question == Time()) {
      peer.was_asked = false;
      peer.next_question =
          now + static_cast<int>((incarnation ^ own_.id.incarnation) % groups) * kGroupGap;
    }
    if (!is_asked(peer) || now < peer.next_question) continue;
    ask(peer.target);
    peer.was_asked = true;
    peer.unanswered_in_full = std::min(peer.unanswered_in_full + 1, kTries + 1);
    peer.unanswered = std::min(peer.unanswered + 1, kTries + 1);
    // After all tries, one that has never answered is probably behind a firewall.
    const Duration later =
        peer.is_believed() ? std::min(groups * kRetryPeriod, kQuestionPeriod) : kQuestionPeriod;
    peer.next_question = now + (peer.unanswered > kTries ? later : kRetryPeriod);
  }
}

void DataProbe::receive(Time now) {
  for (const auto& [card, socket] : sockets_.each()) receive_on(socket.get(), now);
}

void DataProbe::receive_on(int socket, Time now) {
  for (int count = 0; count < kMostDatagramsPerTurn; ++count) {
    Datagram datagram;
    SocketAddress sender;
    socklen_t size = sizeof sender;
    const auto bytes = ::recvfrom(socket, &datagram, sizeof datagram, MSG_TRUNC | MSG_DONTWAIT,
                                  sender.get(), &size);
    if (bytes < 0) return;
    if (bytes < kLeastSize || bytes > kSmallestMtu) continue;
    if (datagram.asker == own_.id.incarnation) {
      if (!peers_.contains(datagram.answerer)) continue;
      Peer& peer = peers_.at(datagram.answerer);
      if (bytes > kLeastSize) peer.megabits = std::max(peer.megabits, datagram.megabits);
      const bool is_fastest = datagram.megabits == 0 || datagram.megabits >= peer.megabits;
      const bool is_full = bytes > kLeastSize && is_fastest;
      if (is_fastest) peer.slower_counts_at = kNever;
      if (!is_fastest && peer.is_unreachable())
        peer.slower_counts_at = std::min(peer.slower_counts_at, now + wait_for_fastest_);
      if (!is_fastest && now < peer.slower_counts_at) continue;
      // What a dead link has lost says nothing of the sizes that it takes.
      if (is_full || peer.unanswered > kTries) peer.unanswered_in_full = 0;
      peer.has_answered = true;
      peer.unanswered = 0;
      if (is_full || peer.is_doubtful()) peer.next_question = now + kQuestionPeriod;
      if (is_full && peer.target.kind != ProbeTarget::Kind::connected) peer.next_question = kNever;
    } else if (datagram.answerer == own_.id.incarnation) {
      ::sendto(socket, &datagram, bytes, MSG_DONTWAIT, sender.get(), sender.size());
    }
  }
}

Time DataProbe::deadline() const {
  Time earliest = kNever;
  for (const auto& [incarnation, peer] : peers_) {
    if (is_asked(peer)) earliest = std::min(earliest, peer.next_question);
  }
  return earliest;
}

bool DataProbe::Peer::is_unreachable() const { return is_believed() && unanswered > kTries; }
bool DataProbe::Peer::is_doubtful() const {
  return unanswered_in_full > kTries && !is_unreachable();
}

ProbeResults DataProbe::results() const {
  ProbeResults results{
      .own_addresses = own_.addresses, .own_port = sockets_.port(), .is_conclusive = is_needed_};
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.is_present) continue;
    if (peer.is_unreachable()) results.unreachable.push_back(incarnation);
    if (peer.has_answered && !peer.is_unreachable()) results.answering.push_back(incarnation);
    if (peer.is_doubtful()) results.doubtful.push_back(incarnation);
    const bool is_open =
        !peer.was_asked || (peer.unanswered_in_full > 0 && peer.unanswered_in_full <= kTries);
    if (is_open && (peer.has_answered || peer.target.kind != ProbeTarget::Kind::connected))
      results.is_conclusive = false;
  }
  return results;
}

}  // namespace landfall
