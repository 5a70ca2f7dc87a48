#include "transport/udp/udp_socket.hpp"

#include <linux/errqueue.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>

#include "base/clock.hpp"
#include "transport/udp/checksum.hpp"

namespace landfall {
namespace {

/// Few enough that they stay in the core's own cache.
constexpr std::size_t kInlets = 4;
/// Copying one takes several times as long as a system call.
constexpr std::size_t kLongTrain = 16 << 10;
/// So much is checksummed before the kernel copies it. With four trains at a time, the first had
/// left the cache, and the copy took twice as long.
constexpr std::size_t kBytesPerSend = 32 << 10;
/// The kernel copies a train of smaller datagrams faster from one buffer than from their parts.
/// Larger ones it clears less room for if it is told to cut them. See journal/one-pass.md.
constexpr std::size_t kLargeSegment = 4 << 10;
/// A full send buffer drains in far less, unless the link is down.
constexpr int kSendWaitMs = 5;

/// What every kernel segments. No header is longer than our shortest datagram.
constexpr std::size_t kShortTrain = kTrainDatagrams - 1;

/// A queued error comes with its sender's address, a timestamp and a traffic class.
constexpr std::size_t kErrorControlBytes =
    CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6)) + CMSG_SPACE(sizeof(timespec)) +
    CMSG_SPACE(sizeof(int));

/// Padding costs the link, and a further train costs the kernel.
constexpr std::size_t kUsefulPerPadding = 5;
constexpr std::array<std::byte, kTrainBytes / kUsefulPerPadding> kPadding = {};

iovec part_of(Bytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

/// The longest run that can go as one train. All its datagrams but the last are padded to the size
/// of the largest, which must not waste much.
std::size_t train_length(std::span<const Outgoing> datagrams, std::size_t most) {
  std::size_t length = 1;
  std::size_t segment = datagrams[0].size();
  std::size_t useful = segment;
  for (std::size_t last = 1; last < std::min(datagrams.size(), most); ++last) {
    const Outgoing& next = datagrams[last];
    segment = std::max(segment, next.size());
    useful += next.size();
    const std::size_t total = last * segment + next.size();
    if (next.peer != datagrams[0].peer || next.route != datagrams[0].route || total > kTrainBytes)
      break;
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

/// Whether a switch on the way has found its queue long.
bool is_marked(msghdr& message) {
  const int traffic_class = control_value<std::uint8_t>(message, IPPROTO_IP, IP_TOS).value_or(0) |
                            control_value<int>(message, IPPROTO_IPV6, IPV6_TCLASS).value_or(0);
  return IPTOS_ECN(traffic_class) == IPTOS_ECN_CE;
}

/// Returns the space that it takes.
template <class Value>
std::size_t write_control(char* at, int level, int type, const Value& value) {
  auto* header = reinterpret_cast<cmsghdr*>(at);
  *header = {CMSG_LEN(sizeof value), level, type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  return CMSG_SPACE(sizeof value);
}

/// A stamp is that of its pass. The time that the pass has taken since must not count for the card.
Outgoing timed(Outgoing datagram, std::uint32_t now) {
  Header& header = datagram.header;
  if (!datagram.is_sealed && (header.kind <= Kind::reply || only_pads(header)))
    header.address.held =
        static_cast<std::uint16_t>(std::min<std::uint32_t>(now - header.stamp, UINT16_MAX));
  return datagram;
}

bool is_full(int error) { return error == EAGAIN || error == ENOBUFS || error == ENOMEM; }

/// Names the source address, and the card unless that is 0.
std::size_t write_source(char* at, const IpAddress& source, int card) {
  if (!source.is_v6())
    return write_control(at, IPPROTO_IP, IP_PKTINFO, in_pktinfo{card, source.v4(), {}});
  return write_control(at, IPPROTO_IPV6, IPV6_PKTINFO,
                       in6_pktinfo{source.v6(), static_cast<unsigned>(card)});
}

Duration since_epoch(timespec stamp) {
  return std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec);
}

Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

UdpSocket::UdpSocket(SourcePorts ports, const EngineConfig& config, int thread, NodeStatus& status,
                     Counts& counts)
    : ports_(std::move(ports)),
      config_(config),
      thread_(thread),
      status_(status),
      mtus_(status.paths, config.job),
      counts_(counts),
      clock_{clock_now(), wall_clock()},
      outlet_(std::make_unique_for_overwrite<std::byte[]>(kBytesPerSend + kTrainBytes)),
      rooms_(std::make_unique_for_overwrite<TrainRoom[]>(kInlets)),
      inlets_(std::make_unique_for_overwrite<Inlet[]>(kInlets)),
      arrivals_(kInlets) {}

UdpSocket::UdpSocket(RailSockets sockets, const EngineConfig& config, int thread,
                     NodeStatus& status, Counts& counts)
    : UdpSocket(SourcePorts(std::move(sockets), config), config, thread, status, counts) {
  const auto turn_on = [&](int level, int option, const char* action) {
    const int on = 1;
    for (int rail = 0; rail < ports_.rails(); ++rail)
      checked(setsockopt(ports_.listening(rail), level, option, &on, sizeof on), action);
  };
  if (config.offload) turn_on(SOL_UDP, UDP_GRO, "set UDP_GRO, which --offload off does without");
  turn_on(SOL_SOCKET, SO_TIMESTAMPNS, "set SO_TIMESTAMPNS");
  const IpOptions ip = IpOptions::of(config.ends[config.node][0].ip);
  if (thread != kControl) turn_on(ip.level, ip.receive_traffic_class, "ask for ECN marks");
}

void UdpSocket::send(std::span<const Outgoing> datagrams) {
  refused_.clear();
  full_routes_.clear();
  if (datagrams.empty() || !datagrams.back().is_held) return send_now(datagrams);
  const Time due = clock_now() + kBriefHold;
  const auto held = std::ranges::find(datagrams, true, &Outgoing::is_held);
  send_now({datagrams.begin(), held});
  while (clock_now() < due) {
    // A sleep would last five times as long.
  }
  send_now({held, datagrams.end()});
}

void UdpSocket::send_now(std::span<const Outgoing> datagrams) {
  headers_.reserve(datagrams.size());  // The parts point to them.
  for (std::size_t bytes = 0; !datagrams.empty();) {
    if (bytes == 0) forget_trains();
    const Route route = datagrams[0].route;
    const bool may_cut = config_.offload && datagrams[0].may_join_train;
    const std::size_t length = may_cut ? train_length(datagrams, longest_train_) : 1;
    add_train(datagrams.first(length), may_cut);
    datagrams = datagrams.subspan(length);
    bytes += length * trains_.back().segment;
    if (bytes < kBytesPerSend && !datagrams.empty() && datagrams[0].route == route) continue;
    send_trains(route);
    bytes = 0;
    if (to_send_singly_.empty()) continue;
    forget_trains();
    for (const std::span<const Outgoing> train : std::exchange(to_send_singly_, {})) {
      for (const Outgoing& datagram : train) add_train({&datagram, 1}, false);
    }
    send_trains(route);
  }
}

void UdpSocket::forget_trains() {
  trains_.clear();
  outlet_used_ = 0;
  headers_.clear();
  parts_.clear();
  messages_.clear();
}

void UdpSocket::add_parts(const Outgoing& datagram, std::size_t padding) {
  parts_.push_back(part_of(bytes_of(headers_.emplace_back(datagram.sealed_header()))));
  if (!datagram.payload.empty()) parts_.push_back(part_of(datagram.payload));
  if (padding != 0) parts_.push_back(part_of(Bytes(kPadding).first(padding)));
}

void UdpSocket::add_copy(const Outgoing& datagram, std::size_t padding) {
  std::byte* to = &outlet_[outlet_used_];
  datagram.write_sealed(to);
  std::fill_n(to + datagram.size(), padding, std::byte{});
  outlet_used_ += datagram.size() + padding;
}

void UdpSocket::add_train(std::span<const Outgoing> datagrams, bool may_cut) {
  const auto segment =
      static_cast<std::uint16_t>(std::ranges::max(datagrams, {}, &Outgoing::size).size());
  const int peer = datagrams[0].peer;
  const int rail = datagrams[0].route.rail;
  const int node = thread_ == kRankSocket ? config_.job.places[peer].node : peer;
  const RailEnd& end = config_.ends[node][rail];
  const std::uint16_t port =
      thread_ == kRankSocket ? config_.rank_ports[peer] : config_.addresses[node].ports[thread_];
  Train train{datagrams,     parts_.size(), node, segment, link(node, rail).take_confirmation(),
              {end.ip, port}};
  train.is_cut = datagrams.size() > 1 || (may_cut && segment >= kLargeSegment);
  const bool is_timed = config_.job.rails > 1;
  const std::uint32_t now = is_timed ? stamp_of(clock_now()) : 0;
  const bool is_copied = segment < kLargeSegment && copies_in_passing();
  const std::size_t start = outlet_used_;
  for (const Outgoing& datagram : datagrams) {
    const std::size_t padding = &datagram == &datagrams.back() ? 0 : segment - datagram.size();
    const auto add = [&](const Outgoing& ready) {
      is_copied ? add_copy(ready, padding) : add_parts(ready, padding);
    };
    is_timed ? add(timed(datagram, now)) : add(datagram);
  }
  if (is_copied) parts_.push_back(part_of({&outlet_[start], outlet_used_ - start}));

  mmsghdr message{};
  message.msg_hdr.msg_iovlen = parts_.size() - train.first_part;
  std::size_t& used = message.msg_hdr.msg_controllen;
  if (train.is_cut) used += write_control(train.control.data(), SOL_UDP, UDP_SEGMENT, segment);
  // With several rails, the socket that listens is bound to no one address.
  if (end.card != 0 || config_.job.rails > 1)
    used += write_source(&train.control[used], config_.ends[config_.node][rail].ip,
                         ports_.card(node, rail));
  trains_.push_back(train);
  messages_.push_back(message);
}

void UdpSocket::send_trains(Route route) {
  // Only now have the vectors stopped moving.
  for (std::size_t i = 0; i < trains_.size(); ++i) {
    msghdr& message = messages_[i].msg_hdr;
    message.msg_name = trains_[i].address.get();
    message.msg_namelen = trains_[i].address.size();
    message.msg_iov = &parts_[trains_[i].first_part];
    message.msg_control = trains_[i].control.data();
  }
  const int source = ports_.of(route);
  std::size_t retried = SIZE_MAX;
  // A partial send hides its error, so each round starts with the message that failed.
  for (std::size_t done = 0; done < messages_.size();) {
    // The flag holds for all the messages of a call.
    const bool confirms = trains_[done].confirms;
    const int flags = MSG_DONTWAIT | (confirms ? MSG_CONFIRM : 0);
    const PagePipe::Outcome outcome = pipe_.send(source, messages_[done].msg_hdr, flags);
    if (outcome == PagePipe::Outcome::sent) {
      ++done;
      continue;
    }
    if (outcome == PagePipe::Outcome::failed) read_icmp_errors(source);
    const std::size_t most = pipe_.has_buffers() ? 1 : trains_.size() - done;
    std::size_t count = 1;
    while (count < most && trains_[done + count].confirms == confirms) ++count;
    const int sent = sendmmsg(source, &messages_[done], count, flags);
    const int error = errno;
    if (sent > 0) done += sent;
    // The ICMP error for an earlier datagram fails this one, though it may go to another peer.
    if (std::cmp_equal(sent, count) || read_icmp_errors(source) || sent > 0 || error == EINTR)
      continue;
    if (error == ENODEV) ports_.find_card(route.rail);
    // Such an error may outlast its message in the queue, so only a second one is this train's own.
    if (!is_full(error) && std::exchange(retried, done) != done) continue;
    if (error != EAGAIN || !await_room(source, trains_[done])) on_refusal(trains_[done++], error);
  }
}

/// False if the socket stays full, or if waiting would hold up the rails that work.
bool UdpSocket::await_room(int source, const Train& train) {
  const Route route = train.datagrams[0].route;
  const bool is_spare =
      thread_ == kControl || link(train.node, route.rail).state() != LinkState::up;
  if ((config_.job.rails > 1 && is_spare) || std::ranges::count(full_routes_, route) != 0)
    return false;
  pollfd writable{source, POLLOUT, 0};
  if (poll(&writable, 1, kSendWaitMs) != 0) return true;
  full_routes_.push_back(route);
  return false;
}

bool UdpSocket::read_icmp_errors(int source) {
  const IpOptions ip = IpOptions::of(config_.ends[config_.node][0].ip);
  bool found = false;
  for (;;) {
    SocketAddress target;
    alignas(cmsghdr) std::array<char, kErrorControlBytes> control;
    msghdr message{target.get(), sizeof target, nullptr, 0, control.data(), control.size(), 0};
    if (recvmsg(source, &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return found;
    const auto error = control_value<sock_extended_err>(message, ip.level, ip.receive_errors);
    if (!error || (error->ee_origin != SO_EE_ORIGIN_ICMP && error->ee_origin != SO_EE_ORIGIN_ICMP6))
      continue;
    found = true;
    if (error->ee_errno == EMSGSIZE) on_too_large(target.ip(), static_cast<int>(error->ee_info));
  }
}

void UdpSocket::on_too_large(const IpAddress& ip, int path_mtu) {
  const Time now = clock_now();
  for (int node = 0; node < config_.job.nodes; ++node) {
    if (std::ranges::count(config_.ends[node], ip, &RailEnd::ip) != 0)
      mtus_.on_icmp(node, path_mtu, now);
  }
}

void UdpSocket::on_refusal(const Train& train, int error) {
  const Time now = clock_now();
  if (error == EMSGSIZE || error == EINVAL || error == EIO) {
    if (on_misfit(train, error, now)) return;
  }
  refused_.push_back({train.datagrams, error});
  const Outgoing& first = train.datagrams[0];
  // A firewall may well refuse a spare source port, and no other.
  if (first.route.flow != 0 && first.header.kind >= Kind::ack) return;
  Link& refusing = link(train.node, first.route.rail);
  refusing.on_refusal(error, now);
  if (!is_full(error)) refusing.on_failure(now);
}

/// The same errors mean a route with a smaller MTU, one that cannot segment, and none at all. False
/// in the last case.
bool UdpSocket::on_misfit(const Train& train, int error, Time now) {
  const std::optional<int> mtu = ports_.route_mtu(train.node, train.datagrams[0].route.rail);
  if (!mtu) return false;
  const int bytes = train.segment + config_.ends[train.node][0].ip.header_bytes();
  if (train.is_cut && bytes <= *mtu) {
    to_send_singly_.push_back(train.datagrams);
    // Older kernels count the headers against their limit of 64 segments.
    if (error == EINVAL && train.datagrams.size() > kShortTrain) {
      longest_train_ = kShortTrain;
      return true;
    }
  }
  if (bytes <= mtus_.limit(train.node, now).mtu)
    mtus_.on_refusal(train.node, bytes, train.is_cut, *mtu, now);
  return true;
}

std::size_t UdpSocket::read_trains(std::size_t most) {
  for (std::size_t i = 0; i < most; ++i) {
    Inlet& inlet = inlets_[i];
    inlet.part = {rooms_[i].bytes.data(), rooms_[i].bytes.size()};
    arrivals_[i].msg_hdr = {nullptr, 0, &inlet.part, 1, inlet.control.data(), inlet.control.size(),
                            0};
  }
  std::size_t count = 0;
  for (int left = ports_.rails(); left > 0 && count < most; --left) {
    const int source = ports_.listening(next_rail_);
    next_rail_ = (next_rail_ + 1) % ports_.rails();
    int more = 0;
    do {
      more = recvmmsg(source, &arrivals_[count], most - count, MSG_DONTWAIT, nullptr);
    } while (more < 0 && errno != EAGAIN && read_icmp_errors(source));
    count += std::max(more, 0);
  }
  return count;
}

std::span<const UdpSocket::Received> UdpSocket::receive(Time pass_began) {
  const std::size_t most = takes_singly_ && had_long_train_ ? 1 : kInlets;
  const std::size_t count = read_trains(most);
  trains_read_ = static_cast<int>(count);
  may_have_more_ = count == most;
  if (count != 0) had_long_train_ = arrivals_[count - 1].msg_len > kLongTrain;
  counts_.reads.add();
  if (!may_have_more_) counts_.drains.add();
  received_.clear();
  const bool is_timed = config_.job.rails > 1 && thread_ != kControl && pass_began != Time{};
  if (count == 0) return {};
  const Time now = clock_now();
  clock_.set(now, wall_clock());
  for (std::size_t i = 0; i < count; ++i) {
    Bytes train = Bytes(rooms_[i].bytes).first(arrivals_[i].msg_len);
    msghdr& message = arrivals_[i].msg_hdr;
    const std::size_t segment =
        control_value<int>(message, SOL_UDP, UDP_GRO).value_or(train.size());
    const auto stamp = control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
    const Duration waited =
        stamp ? (is_timed ? pass_began : now) - clock_.date(since_epoch(*stamp)) : Duration{};
    if (segment > sizeof(Header) && is_marked(message)) status_.port_room.on_marked(train.size());
    do {
      received_.push_back({train.first(std::min(segment, train.size())), waited});
      train = train.subspan(received_.back().bytes.size());
    } while (!train.empty());
  }
  if (!may_have_more_) clock_.on_empty_socket();
  return received_;
}

}  // namespace landfall
