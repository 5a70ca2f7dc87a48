#include "transport/udp/udp_socket.hpp"

#include <linux/errqueue.h>
#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>

#include "base/clock.hpp"

namespace landfall {
namespace {

/// Few enough that they stay in the core's own cache.
constexpr std::size_t kInlets = 4;
/// So much is checksummed before the kernel copies it. With four trains at a time, the first had
/// left the cache, and the copy took twice as long.
constexpr std::size_t kBytesPerSend = 32 << 10;
/// A full send buffer drains in far less, unless the link is down.
constexpr int kSendWaitMs = 5;

/// A queued error comes with its sender's address, and with a timestamp.
constexpr std::size_t kErrorControlBytes =
    CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in)) + CMSG_SPACE(sizeof(timespec));

/// Padding costs the link, and a further train costs the kernel.
constexpr std::size_t kUsefulPerPadding = 5;
constexpr std::array<std::byte, kTrainBytes / kUsefulPerPadding> kPadding = {};

iovec part_of(Bytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

/// The longest run that can go as one train. All its datagrams but the last are padded to the size
/// of the largest, which must not waste much.
std::size_t train_length(std::span<const Outgoing> datagrams) {
  std::size_t length = 1;
  std::size_t segment = datagrams[0].size();
  std::size_t useful = segment;
  for (std::size_t last = 1; last < std::min(datagrams.size(), kTrainDatagrams); ++last) {
    const Outgoing& next = datagrams[last];
    segment = std::max(segment, next.size());
    useful += next.size();
    const std::size_t total = last * segment + next.size();
    if (next.peer != datagrams[0].peer || total > kTrainBytes) break;
    if (total - useful <= useful / kUsefulPerPadding) length = last + 1;
  }
  return length;
}

template <class Value>
std::optional<Value> control_value(msghdr& message, int level, int type) {
  for (cmsghdr* each = CMSG_FIRSTHDR(&message); each != nullptr;
       each = CMSG_NXTHDR(&message, each)) {
    Bytes bytes(reinterpret_cast<const std::byte*>(CMSG_DATA(each)), sizeof(Value));
    if (each->cmsg_level == level && each->cmsg_type == type) return take<Value>(bytes);
  }
  return std::nullopt;
}

/// Returns the space that it takes.
template <class Value>
std::size_t write_control(char* at, int level, int type, const Value& value) {
  auto* header = reinterpret_cast<cmsghdr*>(at);
  *header = {CMSG_LEN(sizeof value), level, type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  return CMSG_SPACE(sizeof value);
}

/// What the kernel knows, from the route or from ICMP. Empty while there is no route.
std::optional<int> route_mtu(std::uint32_t from, std::uint32_t to, int card) {
  const Fd asker(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in source{AF_INET, 0, {from}, {}};
  const sockaddr_in target{AF_INET, 0, {to}, {}};
  const std::uint32_t index = htonl(card);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  const bool known =
      setsockopt(asker.get(), IPPROTO_IP, IP_UNICAST_IF, &index, sizeof index) == 0 &&
      bind(asker.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) == 0 &&
      connect(asker.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) == 0 &&
      getsockopt(asker.get(), IPPROTO_IP, IP_MTU, &mtu, &size) == 0;
  return known ? std::optional(mtu) : std::nullopt;
}

Duration time_in_socket(msghdr& message) {
  const auto arrived = control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!arrived) return {};
  const Duration waited = std::chrono::system_clock::now().time_since_epoch() -
                          std::chrono::seconds(arrived->tv_sec) - Duration(arrived->tv_nsec);
  return std::max(waited, Duration{});
}

}  // namespace

UdpSocket::UdpSocket(Fd socket, const EngineConfig& config, int thread, PathLimits& paths,
                     Counts& counts)
    : socket_(std::move(socket)),
      config_(config),
      thread_(thread),
      mtus_(paths, config.job),
      counts_(counts),
      inlets_(std::make_unique_for_overwrite<Inlet[]>(kInlets)),
      arrivals_(kInlets) {
  const auto set = [&](int level, int option, int value, const char* action) {
    checked(setsockopt(fd(), level, option, &value, sizeof value), action);
  };
  set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO, "forbid IP fragments");
  // Newer kernels record no path MTU under 1,280, so only the ICMP message tells of one.
  set(IPPROTO_IP, IP_RECVERR, 1, "ask for ICMP errors");
  set(SOL_UDP, UDP_GRO, config.offload ? 1 : 0, "set UDP_GRO");
  if (thread != kControl) set(SOL_SOCKET, SO_TIMESTAMPNS, 1, "set SO_TIMESTAMPNS");
}

void UdpSocket::send(std::span<const Outgoing> datagrams) {
  headers_.reserve(datagrams.size());  // The parts point to them.
  for (std::size_t bytes = 0; !datagrams.empty();) {
    if (bytes == 0) forget_trains();
    const std::size_t length =
        config_.offload && datagrams[0].may_join_train ? train_length(datagrams) : 1;
    add_train(datagrams.first(length));
    datagrams = datagrams.subspan(length);
    bytes += length * trains_.back().segment;
    if (bytes < kBytesPerSend && !datagrams.empty()) continue;
    if (!send_trains()) return;
    bytes = 0;
  }
}

void UdpSocket::forget_trains() {
  trains_.clear();
  headers_.clear();
  parts_.clear();
  messages_.clear();
}

bool UdpSocket::send_trains() {
  // Only now have the vectors stopped moving.
  for (std::size_t i = 0; i < trains_.size(); ++i) {
    msghdr& message = messages_[i].msg_hdr;
    message.msg_name = &trains_[i].address;
    message.msg_namelen = sizeof(sockaddr_in);
    message.msg_iov = &parts_[trains_[i].first_part];
    message.msg_control = trains_[i].control.data();
  }
  return send_messages();
}

void UdpSocket::add_train(std::span<const Outgoing> datagrams) {
  const auto segment =
      static_cast<std::uint16_t>(std::ranges::max(datagrams, {}, &Outgoing::size).size());
  const int peer = datagrams[0].peer;
  const int node = thread_ == kRankSocket ? config_.job.places[peer].node : peer;
  const EngineAddress& address = config_.addresses[node];
  const std::uint16_t port =
      thread_ == kRankSocket ? config_.rank_ports[peer] : address.ports[thread_];
  Train train{
      parts_.size(), node, segment, datagrams.size() == 1, {AF_INET, port, {address.ip}, {}}};
  for (const Outgoing& datagram : datagrams) {
    parts_.push_back(part_of(bytes_of(headers_.emplace_back(datagram.sealed_header()))));
    if (!datagram.payload.empty()) parts_.push_back(part_of(datagram.payload));
    const std::size_t padding = &datagram == &datagrams.back() ? 0 : segment - datagram.size();
    if (padding != 0) parts_.push_back(part_of(Bytes(kPadding).first(padding)));
  }

  mmsghdr message{};
  message.msg_hdr.msg_iovlen = parts_.size() - train.first_part;
  std::size_t& used = message.msg_hdr.msg_controllen;
  if (!train.is_single) used += write_control(train.control.data(), SOL_UDP, UDP_SEGMENT, segment);
  if (const int card = config_.cards[node]; card != 0) {
    const in_pktinfo way{card, {config_.addresses[config_.node].ip}, {}};
    used += write_control(&train.control[used], IPPROTO_IP, IP_PKTINFO, way);
  }
  trains_.push_back(train);
  messages_.push_back(message);
}

bool UdpSocket::send_messages() {
  // A partial send hides its error, so each round starts with the message that failed.
  for (std::size_t done = 0; done < messages_.size();) {
    const int sent = sendmmsg(fd(), &messages_[done], messages_.size() - done, MSG_DONTWAIT);
    const int error = errno;
    if (sent > 0) done += sent;
    // The ICMP error for an earlier datagram fails this one, though it may go to another peer.
    if (done == messages_.size() || read_icmp_errors() || sent > 0 || error == EINTR) continue;
    if (error == EAGAIN) {
      pollfd writable{fd(), POLLOUT, 0};
      if (poll(&writable, 1, kSendWaitMs) == 0) return false;
    } else {
      // Other errors are passing states of the network.
      if (error == EMSGSIZE || error == EINVAL || error == EIO) on_refusal(trains_[done]);
      ++done;
    }
  }
  return true;
}

bool UdpSocket::read_icmp_errors() {
  bool found = false;
  for (;;) {
    sockaddr_in target{};
    alignas(cmsghdr) std::array<char, kErrorControlBytes> control;
    msghdr message{&target, sizeof target, nullptr, 0, control.data(), control.size(), 0};
    if (recvmsg(fd(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return found;
    const auto error = control_value<sock_extended_err>(message, IPPROTO_IP, IP_RECVERR);
    if (!error || error->ee_origin != SO_EE_ORIGIN_ICMP) continue;
    found = true;
    if (error->ee_errno == EMSGSIZE) on_too_large(target.sin_addr.s_addr, error->ee_info);
  }
}

void UdpSocket::on_too_large(std::uint32_t ip, int path_mtu) {
  const Time now = clock_now();
  for (int node = 0; node < config_.job.nodes; ++node) {
    if (config_.addresses[node].ip == ip) mtus_.on_icmp(node, path_mtu, now);
  }
}

/// The same errors mean a route with a smaller MTU, one that cannot segment, and none at all.
void UdpSocket::on_refusal(const Train& train) {
  const Time now = clock_now();
  const int bytes = train.segment + static_cast<int>(kIpAndUdpHeaders);
  if (bytes > mtus_.limit(train.node, now).mtu) return;
  const std::optional<int> mtu = route_mtu(
      config_.addresses[config_.node].ip, train.address.sin_addr.s_addr, config_.cards[train.node]);
  if (mtu) mtus_.on_refusal(train.node, bytes, !train.is_single, *mtu, now);
}

std::span<const UdpSocket::Received> UdpSocket::receive() {
  for (std::size_t i = 0; i < kInlets; ++i) {
    Inlet& inlet = inlets_[i];
    inlet.part = {inlet.bytes.data(), inlet.bytes.size()};
    arrivals_[i].msg_hdr = {nullptr, 0, &inlet.part, 1, inlet.control.data(), inlet.control.size(),
                            0};
  }
  int count = 0;
  do {
    count = recvmmsg(fd(), arrivals_.data(), kInlets, MSG_DONTWAIT, nullptr);
  } while (count < 0 && errno != EAGAIN && read_icmp_errors());
  may_have_more_ = count == kInlets;
  counts_.reads.add();
  if (!may_have_more_) counts_.drains.add();
  received_.clear();
  for (int i = 0; i < count; ++i) {
    Bytes train = Bytes(inlets_[i].bytes).first(arrivals_[i].msg_len);
    msghdr& message = arrivals_[i].msg_hdr;
    const std::size_t segment =
        control_value<int>(message, SOL_UDP, UDP_GRO).value_or(train.size());
    const Duration waited = time_in_socket(message);
    do {
      received_.push_back({train.first(std::min(segment, train.size())), waited});
      train = train.subspan(received_.back().bytes.size());
    } while (!train.empty());
  }
  return received_;
}

}  // namespace landfall
