#include "launcher/restart/data_probe.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "settings/interface.hpp"
#include "shm/job_map.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuestionPeriod = 1s;
constexpr Duration kRetryPeriod = 50ms;
/// They take a second. A path that loses 30% each way fails them all about once in a million times.
constexpr int kTries = 20;
/// So that no sender can keep the launcher to itself.
constexpr int kMostDatagramsPerTurn = 4096;
constexpr std::size_t kHeaderBytes = 28;  // IP and UDP.
/// The engines need this much, unless a route or ICMP names less.
constexpr std::size_t kFullSize = kSmallestMtu - kHeaderBytes;
/// They need this much on every path.
constexpr std::size_t kLeastSize = kLeastRouteMtu - kHeaderBytes;

/// Incarnations are random, and travel otherwise only over TLS, so a stranger gets no answer.
struct Datagram {
  std::uint64_t asker = 0;
  std::uint64_t answerer = 0;
  std::uint64_t line = 0;  ///< The asker's line for the answerer.
  std::array<std::byte, kFullSize> padding{};
};

void send_to(const Fd& socket, const Datagram& datagram, std::size_t bytes,
             const sockaddr_in& address) {
  ::sendto(socket.get(), &datagram, bytes, 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
}

}  // namespace

DataProbe::DataProbe(std::uint64_t incarnation, std::string interface, bool is_local)
    : interface_(std::move(interface)),
      socket_(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                      "open a socket")) {
  sockaddr_in address{AF_INET, 0, {htonl(is_local ? INADDR_LOOPBACK : INADDR_ANY)}, {}};
  socklen_t size = sizeof address;
  checked(::bind(fd(), reinterpret_cast<sockaddr*>(&address), size), "bind a UDP port");
  checked(::getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &size), "bind a UDP port");
  own_ = {incarnation, 0, address.sin_port};
  find_own_address();
}

void DataProbe::find_own_address() try {
  if (!interface_.empty()) own_.address = choose_interface(interface_, false).address;
} catch (const Error&) {
  // The interface is down, which the others find at its last address.
}

void DataProbe::aim(int line, const Target& target) {
  if (line >= std::ssize(peers_)) peers_.resize(line + 1);
  Peer& peer = peers_[line];
  peer.is_present = target.incarnation != 0;
  if (!peer.is_present) return;
  if (target.incarnation != peer.target.incarnation)
    peer = {.target = target, .is_present = true, .next_question = {}};
  peer.target = target;
}

bool DataProbe::is_asked(const Peer& peer) const {
  return peer.is_present && (is_needed_ || !peer.has_answered);
}

void DataProbe::advance(Time now, bool is_needed) {
  receive(now);
  if (std::exchange(is_needed_, is_needed) != is_needed) {
    for (Peer& peer : peers_) {
      if (peer.has_answered) peer.unanswered = peer.unanswered_in_full = 0;
      peer.next_question = now;
    }
  }
  if (is_needed && now >= next_look_) {
    next_look_ = now + kQuestionPeriod;
    find_own_address();
  }
  for (std::size_t line = 0; line < peers_.size(); ++line) {
    Peer& peer = peers_[line];
    if (!is_asked(peer) || now < peer.next_question) continue;
    for (const std::size_t bytes : {kFullSize, kLeastSize}) {
      send_to(socket_, {own_.incarnation, peer.target.incarnation, line}, bytes,
              {AF_INET, peer.target.port, {peer.target.address}, {}});
    }
    peer.unanswered_in_full = std::min(peer.unanswered_in_full + 1, kTries + 1);
    peer.unanswered = std::min(peer.unanswered + 1, kTries + 1);
    const bool may_be_filtered = !peer.has_answered && peer.unanswered > kTries;
    peer.next_question = now + (may_be_filtered ? kQuestionPeriod : kRetryPeriod);
  }
}

void DataProbe::receive(Time now) {
  for (int count = 0; count < kMostDatagramsPerTurn; ++count) {
    Datagram datagram;
    sockaddr_in sender{};
    socklen_t size = sizeof sender;
    const auto bytes = ::recvfrom(fd(), &datagram, sizeof datagram, MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&sender), &size);
    if (bytes < 0) return;
    if (bytes != kFullSize && bytes != kLeastSize) continue;
    if (datagram.asker == own_.incarnation) {
      if (datagram.line >= peers_.size()) continue;
      Peer& peer = peers_[datagram.line];
      if (datagram.answerer != peer.target.incarnation) continue;
      // What a dead link has lost says nothing of the sizes that it takes.
      if (bytes == kFullSize || peer.unanswered > kTries) peer.unanswered_in_full = 0;
      peer.has_answered = true;
      peer.unanswered = 0;
      if (bytes == kFullSize || peer.is_doubtful()) peer.next_question = now + kQuestionPeriod;
    } else if (datagram.answerer == own_.incarnation) {
      send_to(socket_, datagram, bytes, sender);
    }
  }
}

Time DataProbe::deadline() const {
  Time earliest = kNever;
  for (const Peer& peer : peers_) {
    if (is_asked(peer)) earliest = std::min(earliest, peer.next_question);
  }
  return earliest;
}

bool DataProbe::is_conclusive() const {
  return is_needed_ && std::ranges::none_of(peers_, [](const Peer& peer) {
           return peer.is_present && peer.has_answered && peer.unanswered_in_full > 0 &&
                  peer.unanswered_in_full <= kTries;
         });
}

bool DataProbe::Peer::is_unreachable() const { return has_answered && unanswered > kTries; }
bool DataProbe::Peer::is_doubtful() const {
  return unanswered_in_full > kTries && !is_unreachable();
}

Incarnations DataProbe::unreachable() const { return list(&Peer::is_unreachable); }
Incarnations DataProbe::doubtful() const { return list(&Peer::is_doubtful); }

Incarnations DataProbe::list(bool (Peer::*is_listed)() const) const {
  Incarnations listed;
  for (const Peer& peer : peers_) {
    if (peer.is_present && (peer.*is_listed)()) listed.push_back(peer.target.incarnation);
  }
  return listed;
}

}  // namespace landfall
