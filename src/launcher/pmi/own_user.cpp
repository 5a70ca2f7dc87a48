#include "launcher/pmi/own_user.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>

#include <optional>

#include "base/fd.hpp"

namespace landfall {
namespace {

sockaddr_in address_of(int socket, decltype(&::getpeername) ask) {
  sockaddr_in address{};
  socklen_t length = sizeof address;
  ask(socket, reinterpret_cast<sockaddr*>(&address), &length);
  return address;
}

/// What the kernel knows of the TCP socket on this machine that leads from `from` to `to`.
std::optional<inet_diag_msg> find_socket(const sockaddr_in& from, const sockaddr_in& to) {
  constexpr const char* kAction = "ask the kernel who has called";
  const Fd kernel(
      checked(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), kAction));
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0},
             {AF_INET,
              IPPROTO_TCP,
              0,
              0,
              ~0U,
              {from.sin_port,
               to.sin_port,
               {from.sin_addr.s_addr},
               {to.sin_addr.s_addr},
               0,
               {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  checked(::send(kernel.get(), &question, sizeof question, 0), kAction);
  checked(::recv(kernel.get(), &answer, sizeof answer, 0), kAction);
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  return answer.body;
}

bool is_from_own_user(int connection) {
  const sockaddr_in here = address_of(connection, ::getsockname);
  const auto caller = find_socket(address_of(connection, ::getpeername), here);
  if (!caller && !find_socket(here, {})) {
    throw Error(Code::startup,
                "cannot tell which user has called: the kernel needs its module tcp_diag");
  }
  // A socket that has been closed shows as root's.
  return caller && caller->idiag_state == TCP_ESTABLISHED && caller->idiag_uid == ::geteuid();
}

}  // namespace

int accept_own_user(int listener, sockaddr* address, socklen_t* length, int flags) {
  // Not accept4(), which pmix_server.cpp replaces.
  const auto connection =
      static_cast<int>(::syscall(SYS_accept4, listener, address, length, flags));
  if (connection < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return connection;
  if (is_from_own_user(checked(connection, "take a rank's call"))) return connection;
  ::close(connection);
  errno = EAGAIN;
  return -1;
}

}  // namespace landfall
