#include "engine/udp_socket.hpp"

#include <netinet/udp.h>

#include <algorithm>

#include "base/log.hpp"

namespace landfall {
namespace {

constexpr unsigned kRequests = 256;
enum Tag : std::uint64_t { kSend, kReceive };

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

std::size_t segment_size(const cmsghdr* header, std::size_t whole) {
  if (header == nullptr || header->cmsg_type != UDP_GRO) return whole;
  int size = 0;
  std::memcpy(&size, CMSG_DATA(header), sizeof size);
  return size;
}

void checked_uring(int result, const char* action) {
  errno = -result;
  checked(result < 0 ? -1 : 0, action);
}

}  // namespace

UdpSocket::UdpSocket(Fd socket, const EngineConfig& config, int thread)
    : socket_(std::move(socket)), config_(config), thread_(thread), inlets_(kInlets) {
  const auto set = [&](int level, int option, int value, const char* action) {
    checked(setsockopt(fd(), level, option, &value, sizeof value), action);
  };
  set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, "forbid IP fragments");
  set(SOL_UDP, UDP_GRO, config.offload ? 1 : 0, "set UDP_GRO");
}

UdpSocket::~UdpSocket() {
  if (ring_.sq.ring_ptr != nullptr) io_uring_queue_exit(&ring_);
}

void UdpSocket::open_ring() {
  // The kernel copies only when this thread asks, and a flag says when asking is worth a call.
  constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                              IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL;
  checked_uring(io_uring_queue_init(kRequests, &ring_, kFlags), "create an io_uring");
  io_uring_buf_reg buffers{};
  buffers.ring_addr = reinterpret_cast<std::uintptr_t>(inlet_ring());
  buffers.ring_entries = kInlets;
  checked_uring(io_uring_register_buf_ring(&ring_, &buffers, 0), "register receive buffers");
  const int socket = fd();
  checked_uring(io_uring_register_files(&ring_, &socket, 1), "register a socket");
  arrival_.msg_controllen = kCacheLine - sizeof(io_uring_recvmsg_out);  // Aligns the train.
  for (std::uint16_t inlet = 0; inlet < kInlets; ++inlet) taken_inlets_.push_back(inlet);
}

io_uring_sqe* UdpSocket::next_request() {
  if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  return io_uring_get_sqe(&ring_);
}

std::uint64_t UdpSocket::capacity() const {
  int granted = 0;
  socklen_t size = sizeof granted;
  checked(getsockopt(fd(), SOL_SOCKET, SO_RCVBUF, &granted, &size),
          "read the socket's buffer size");
  // The kernel charges whole allocations, which only a train on loopback fills well.
  return config_.loopback && config_.offload ? granted / 4 * 3 : granted / 2;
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
  const Endpoint& endpoint = config_.endpoints[datagrams[0].node];
  Train train{parts_.size(), {AF_INET, endpoint.ports[thread_], {endpoint.address}, {}}};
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
  // With MSG_DONTWAIT each send is over when the submission returns. Only failures complete.
  for (const mmsghdr& message : messages_) {
    io_uring_sqe* request = next_request();
    io_uring_prep_sendmsg(request, 0, &message.msg_hdr, MSG_DONTWAIT);
    request->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    request->user_data = kSend;
  }
  io_uring_submit(&ring_);
}

/// Most errors are passing states of the network. These three will not pass.
void UdpSocket::warn_once(int error) {
  if (error != EMSGSIZE && error != EINVAL && error != EIO) return;
  if (std::exchange(warned_, true)) return;
  log_line("node {} cannot send: {}. Lower LANDFALL_MTU", config_.node,
           std::generic_category().message(error));
}

/// Gives back the inlets of the last receive(). A multishot receive ends when it runs out of them.
void UdpSocket::offer_inlets() {
  for (const std::uint16_t inlet : taken_inlets_) {
    io_uring_buf& entry = inlet_ring_->entries[inlet_ring()->tail % kInlets];
    entry.addr = reinterpret_cast<std::uintptr_t>(&inlets_[inlet]);
    entry.len = sizeof(Inlet);
    entry.bid = inlet;
    io_uring_buf_ring_advance(inlet_ring(), 1);
  }
  taken_inlets_.clear();
  if (std::exchange(listening_, true)) return;
  io_uring_sqe* request = next_request();
  io_uring_prep_recvmsg_multishot(request, 0, &arrival_, 0);
  request->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
  request->buf_group = 0;
  request->user_data = kReceive;
  io_uring_submit(&ring_);
}

int UdpSocket::prepare_to_sleep() {
  offer_inlets();
  return ring_.ring_fd;
}

std::span<const Bytes> UdpSocket::receive() {
  offer_inlets();
  received_.clear();
  // Peeking enters the kernel only if that has flagged work.
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
    if (completion->user_data == kSend) {
      trains_refused_ |= completion->res == -EIO || completion->res == -EINVAL;
      warn_once(-completion->res);
    } else {
      listening_ = (completion->flags & IORING_CQE_F_MORE) != 0;
      if ((completion->flags & IORING_CQE_F_BUFFER) != 0) take_train(*completion);
    }
    io_uring_cqe_seen(&ring_, completion);
  }
  may_have_more_ = !listening_ || taken_inlets_.size() == kInlets;
  return received_;
}

void UdpSocket::take_train(const io_uring_cqe& completion) {
  taken_inlets_.push_back(completion.flags >> IORING_CQE_BUFFER_SHIFT);
  Inlet& inlet = inlets_[taken_inlets_.back()];
  io_uring_recvmsg_out* arrival = io_uring_recvmsg_validate(&inlet, completion.res, &arrival_);
  if (arrival == nullptr) return;
  Bytes train = Bytes(inlet.bytes).first(completion.res).subspan(kCacheLine);
  const std::size_t segment =
      segment_size(io_uring_recvmsg_cmsg_firsthdr(arrival, &arrival_), train.size());
  do {
    received_.push_back(train.first(std::min(segment, train.size())));
    train = train.subspan(received_.back().size());
  } while (!train.empty());
}

}  // namespace landfall
