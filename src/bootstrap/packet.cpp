#include "bootstrap/packet.hpp"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "bootstrap/launcher_link.hpp"

namespace landfall {
namespace {

struct Envelope {
  Envelope(const char* bytes, std::size_t size) : data{const_cast<char*>(bytes), size} {
    header.msg_iov = &data;
    header.msg_iovlen = 1;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_SPACE(sizeof(int))> control{};
  msghdr header{};
};

template <class T>
T content_of(const cmsghdr* item) {
  T content{};
  std::memcpy(&content, CMSG_DATA(item), sizeof content);
  return content;
}

}  // namespace

std::optional<Packet> receive_packet(int socket) {
  Packet packet{std::string(kLargestRequest, '\0')};
  Envelope envelope(packet.bytes.data(), packet.bytes.size());
  msghdr* header = &envelope.header;
  auto length = ::recvmsg(socket, header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  // If the peer has ended with unread packets, the first read gives only that error.
  if (length < 0 && errno == ECONNRESET)
    length = ::recvmsg(socket, header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (length <= 0) return std::nullopt;
  packet.bytes.resize(length);
  for (cmsghdr* item = CMSG_FIRSTHDR(header); item != nullptr; item = CMSG_NXTHDR(header, item)) {
    if (item->cmsg_type == SCM_CREDENTIALS) packet.sender = content_of<ucred>(item).pid;
    if (item->cmsg_type == SCM_RIGHTS) packet.attached = Fd(content_of<int>(item));
  }
  return packet;
}

int send_packet(int socket, std::string_view bytes, int attached) {
  Envelope envelope(bytes.data(), bytes.size());
  cmsghdr* item = CMSG_FIRSTHDR(&envelope.header);
  *item = {CMSG_LEN(sizeof attached), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(item), &attached, sizeof attached);
  envelope.header.msg_controllen = attached < 0 ? 0 : CMSG_SPACE(sizeof attached);
  return ::sendmsg(socket, &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 ? errno : 0;
}

}  // namespace landfall
