#include "launcher/rendezvous/connection.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <array>

#include "base/waiting.hpp"

namespace landfall {

Poller::Poller() : fd_(checked(::epoll_create1(EPOLL_CLOEXEC), "create an epoll descriptor")) {}

void Poller::watch(int socket) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.fd = socket}};
  if (::epoll_ctl(fd_.get(), EPOLL_CTL_MOD, socket, &event) == 0) return;
  checked(::epoll_ctl(fd_.get(), EPOLL_CTL_ADD, socket, &event), "watch a socket");
}

std::vector<int> Poller::changed() {
  std::array<epoll_event, 256> events{};
  std::vector<int> sockets(std::max(::epoll_wait(fd_.get(), events.data(), events.size(), 0), 0));
  for (std::size_t index = 0; index < sockets.size(); ++index)
    sockets[index] = events[index].data.fd;
  return sockets;
}

Connection::Connection(Fd socket, SecureChannel::Role role, std::string_view token, Poller& poller)
    : socket_(std::move(socket)), channel_(role, token), poller_(poller) {
  const int on = 1;
  ::setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  poller_.watch(fd());
}

std::vector<Fields> Connection::advance() {
  std::vector<Fields> messages;
  if (!ending_.empty()) return messages;
  std::array<char, std::size_t{64} << 10> bytes;
  const auto length = ::recv(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (length > 0) {
    answered_ = true;
    // One read a turn, so that no sender can keep the launcher to itself.
    poller_.watch(fd());
    try {
      for (const auto& message : channel_.receive({bytes.data(), static_cast<size_t>(length)})) {
        messages.push_back(unpack(message));
      }
    } catch (const Error& error) {
      ending_ = error.what();
    }
  } else if (!write_error_.empty()) {
    ending_ = write_error_;
  } else if (length == 0) {
    ending_ = "the connection was closed";
  } else if (errno != EAGAIN) {
    ending_ = std::generic_category().message(errno);
  }
  write_some();
  if (channel_.fault() != SecureChannel::Fault::none) ending_ = "the connection carried bad data";
  return messages;
}

void Connection::send(const Fields& fields) {
  channel_.send(pack(fields));
  write_some();
}

void Connection::write_some() {
  std::string& output = channel_.output();
  if (output.empty()) return;
  const auto sent = ::send(fd(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent >= 0) {
    output.erase(0, sent);
  } else if (errno != EAGAIN && write_error_.empty()) {
    // The connection ends only once the other side's last words have been read.
    write_error_ = std::generic_category().message(errno);
    poller_.watch(fd());
  }
}

void Connection::drain(Time deadline) {
  // Closing with input unread resets the connection, and drops what is still unacknowledged.
  for (;;) {
    advance();
    int unacknowledged = 0;
    ::ioctl(fd(), SIOCOUTQ, &unacknowledged);
    if (channel_.output().empty() && unacknowledged == 0) return;
    if (!ending_.empty() || clock_now() >= deadline) return;
    wait_any_readable({fd()}, clock_now() + std::chrono::milliseconds(2));
  }
}

}  // namespace landfall
