#include "transport/udp/udp_socket.hpp"

#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>

#include "base/log.hpp"

namespace landfall {
namespace {

/// Few enough that they stay in the core's own cache.
constexpr std::size_t kInlets = 4;
/// A full send buffer drains in far less, unless the link is down.
constexpr int kSendWaitMs = 5;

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
    if (next.node != datagrams[0].node || total > kTrainBytes) break;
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

Duration time_in_socket(msghdr& message) {
  const auto arrived = control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!arrived) return {};
  const Duration waited = std::chrono::system_clock::now().time_since_epoch() -
                          std::chrono::seconds(arrived->tv_sec) - Duration(arrived->tv_nsec);
  return std::max(waited, Duration{});
}

}  // namespace

UdpSocket::UdpSocket(Fd socket, const EngineConfig& config, int thread)
    : socket_(std::move(socket)),
      config_(config),
      thread_(thread),
      inlets_(std::make_unique_for_overwrite<Inlet[]>(kInlets)),
      arrivals_(kInlets) {
  const auto set = [&](int level, int option, int value, const char* action) {
    checked(setsockopt(fd(), level, option, &value, sizeof value), action);
  };
  set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, "forbid IP fragments");
  set(SOL_UDP, UDP_GRO, config.offload ? 1 : 0, "set UDP_GRO");
  if (thread == kRankSocket) set(SOL_SOCKET, SO_TIMESTAMPNS, 1, "set SO_TIMESTAMPNS");
}

sockaddr_in UdpSocket::address_of(int peer) const {
  const bool is_rank = thread_ == kRankSocket;
  const Endpoint& node = config_.endpoints[is_rank ? config_.job.places[peer].node : peer];
  return {AF_INET, is_rank ? config_.rank_ports[peer] : node.ports[thread_], {node.address}, {}};
}

void UdpSocket::send(std::span<const Outgoing> datagrams) {
  if (datagrams.empty()) return;
  trains_.clear();
  parts_.clear();
  messages_.clear();
  while (!datagrams.empty()) {
    const std::size_t length = config_.offload && !trains_refused_ ? train_length(datagrams) : 1;
    add_train(datagrams.first(length));
    datagrams = datagrams.subspan(length);
  }
  // Only now have the vectors stopped moving.
  for (std::size_t i = 0; i < trains_.size(); ++i) {
    msghdr& message = messages_[i].msg_hdr;
    message.msg_name = &trains_[i].address;
    message.msg_namelen = sizeof(sockaddr_in);
    message.msg_iov = &parts_[trains_[i].first_part];
    message.msg_control = trains_[i].control.data();
  }
  send_messages();
}

void UdpSocket::add_train(std::span<const Outgoing> datagrams) {
  Train train{parts_.size(), address_of(datagrams[0].node)};
  const auto segment =
      static_cast<std::uint16_t>(std::ranges::max(datagrams, {}, &Outgoing::size).size());
  for (const Outgoing& datagram : datagrams) {
    parts_.push_back(part_of(bytes_of(datagram.header)));
    if (!datagram.payload.empty()) parts_.push_back(part_of(datagram.payload));
    const std::size_t padding = &datagram == &datagrams.back() ? 0 : segment - datagram.size();
    if (padding != 0) parts_.push_back(part_of(Bytes(kPadding).first(padding)));
  }

  mmsghdr message{};
  message.msg_hdr.msg_iovlen = parts_.size() - train.first_part;
  if (datagrams.size() > 1) {
    auto* header = reinterpret_cast<cmsghdr*>(train.control.data());
    *header = {CMSG_LEN(sizeof segment), SOL_UDP, UDP_SEGMENT};
    std::memcpy(CMSG_DATA(header), &segment, sizeof segment);
    message.msg_hdr.msg_controllen = train.control.size();
  }
  trains_.push_back(train);
  messages_.push_back(message);
}

void UdpSocket::send_messages() {
  // A partial send hides its error, so each round starts with the message that failed.
  for (std::size_t done = 0; done < messages_.size();) {
    const int sent = sendmmsg(fd(), &messages_[done], messages_.size() - done, MSG_DONTWAIT);
    if (sent > 0) {
      done += sent;
    } else if (errno == EAGAIN) {
      pollfd writable{fd(), POLLOUT, 0};
      if (poll(&writable, 1, kSendWaitMs) == 0) return;
    } else if ((errno == EIO || errno == EINVAL) && messages_[done].msg_hdr.msg_controllen != 0) {
      // The route cannot segment. Single probes would still pass, so nothing would ever time out.
      trains_refused_ = true;
      ++done;
    } else if (errno != EINTR) {
      warn_once(errno);
      ++done;
    }
  }
}

/// Most errors are passing states of the network. These three will not pass.
void UdpSocket::warn_once(int error) {
  if (error != EMSGSIZE && error != EINVAL && error != EIO) return;
  if (std::exchange(warned_, true)) return;
  log_line("node {} cannot send: {}. Lower LANDFALL_MTU", config_.node,
           std::generic_category().message(error));
}

std::span<const UdpSocket::Arrival> UdpSocket::receive() {
  for (std::size_t i = 0; i < kInlets; ++i) {
    Inlet& inlet = inlets_[i];
    inlet.part = {inlet.bytes.data(), inlet.bytes.size()};
    arrivals_[i].msg_hdr = {nullptr, 0, &inlet.part, 1, inlet.control.data(), inlet.control.size(),
                            0};
  }
  const int count = recvmmsg(fd(), arrivals_.data(), kInlets, MSG_DONTWAIT, nullptr);
  may_have_more_ = count == kInlets;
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
