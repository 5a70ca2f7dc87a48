#include "launcher/rendezvous/tls_connection.hpp"

#include <climits>

#include "launcher/rendezvous/tls_socket.hpp"

namespace landfall {
namespace {

constexpr int kSecondsBetweenProbes = 1;

tcp_info info_of(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

TlsConnection::TlsConnection(std::shared_ptr<Socket> secured) : socket_(std::move(secured)) {}

TlsConnection& TlsConnection::operator=(TlsConnection other) noexcept {
  socket_.swap(other.socket_);
  return *this;
}

TlsConnection::~TlsConnection() {
  if (socket_) socket_->end(asio::error::operation_aborted);
}

void TlsConnection::send(const Fields& fields) { socket_->send(pack(fields)); }

std::vector<Fields> TlsConnection::take_messages() { return std::exchange(socket_->messages, {}); }

void TlsConnection::drain(EventLoop& loop, Time deadline) {
  // Closing with input unread resets the connection, and drops what is still unacknowledged.
  while (!socket_->is_drained() && clock_now() < deadline) {
    loop.wait({}, clock_now() + std::chrono::milliseconds(2));
  }
}

bool TlsConnection::is_drained() const { return socket_->is_drained(); }

void TlsConnection::watch_while_idle(Duration limit) {
  if (!is_connected() || std::exchange(socket_->idle_limit, limit) == limit) return;
  std::error_code ignored;
  socket_->plain().set_option(tcp::socket::keep_alive(true), ignored);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    ::setsockopt(socket_->plain().native_handle(), IPPROTO_TCP, option, &kSecondsBetweenProbes,
                 sizeof kSecondsBetweenProbes);
  }
  const auto milliseconds =
      static_cast<int>(std::min<std::int64_t>(limit / std::chrono::milliseconds(1), INT_MAX));
  ::setsockopt(socket_->plain().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds,
               sizeof milliseconds);
}

bool TlsConnection::is_answered() const {
  constexpr unsigned kLongestGapMs = 5000;
  const tcp_info info = info_of(socket_->plain());
  return info.tcpi_state == TCP_ESTABLISHED && info.tcpi_last_ack_recv < kLongestGapMs;
}

Duration TlsConnection::silence() const {
  const tcp_info info = info_of(socket_->plain());
  return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
}

bool TlsConnection::is_overdue() const {
  return is_stalled() || silence() > std::chrono::milliseconds(1500 * kSecondsBetweenProbes);
}

bool TlsConnection::is_on_hold() const {
  return is_connected() && !authenticated() && is_answered() && !is_stalled();
}

void TlsConnection::abandon() {
  std::error_code ignored;
  socket_->plain().set_option(tcp::socket::linger(true, 0), ignored);
  socket_->end(asio::error::operation_aborted);
}

void TlsConnection::give_up(std::string reason) {
  socket_->end(asio::error::operation_aborted);
  socket_->ending = std::move(reason);
}

Time TlsConnection::dialed_at() const { return socket_->dialed_at; }
bool TlsConnection::is_connected() const { return static_cast<bool>(socket_->other_end); }

bool TlsConnection::is_stalled() const { return info_of(socket_->plain()).tcpi_retransmits > 0; }

bool TlsConnection::authenticated() const { return socket_->authenticated; }
TlsConnection::Fault TlsConnection::fault() const { return socket_->fault; }
const std::string& TlsConnection::ending() const { return socket_->ending; }
IpAddress TlsConnection::own_address() const { return socket_->own_end; }
IpAddress TlsConnection::peer_address() const { return socket_->other_end; }

std::string TlsConnection::route() const {
  return socket_->own_end.is_loopback() ? "" : socket_->own_end.text();
}

std::optional<std::string> describe_stranger(TlsConnection::Fault fault,
                                             const TcpEndpoint& node_0) {
  if (fault == TlsConnection::Fault::wrong_token) {
    return fmt::format("node 0 at {} has a different LANDFALL_TOKEN", node_0.name);
  }
  if (fault != TlsConnection::Fault::not_landfall) return std::nullopt;
  return fmt::format("what listens at {} is not a launcher of this version of Landfall",
                     node_0.name);
}

}  // namespace landfall
