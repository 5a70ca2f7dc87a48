#include "launcher/rendezvous/tls_connection.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <climits>
#include <deque>
#include <functional>

#include "base/clock.hpp"
#include "base/limit_hint.hpp"
#include "base/log.hpp"
#include "landfall/error.hpp"
#include "launcher/rendezvous/tls.hpp"
#include "settings/interface.hpp"
#include "shm/job_map.hpp"

namespace landfall {
namespace {

using asio::ip::tcp;

constexpr std::size_t kLargestMessage = std::size_t{1} << 30;
/// Callers who have not shown the token, beyond one for each that is expected.
constexpr std::size_t kSpareStrangers = 256;
/// How long a call may go unanswered if the name has a further address: for two tries of TCP.
constexpr std::chrono::milliseconds kTurnOfAnAddress(1200);
/// How long a call waits for the name server, if that has answered before.
constexpr std::chrono::milliseconds kTurnOfALookUp(250);

/// Each side greets with this, a mark, and its share of the key. Launchers whose messages differ
/// must differ here too. It is framed as a TLS record, so that 0.4.0 answers with an alert.
constexpr std::string_view kBanner("\x16\x03\x01\x00\x36landfall rendezvous 7", 26);
constexpr std::size_t kGreetingBytes = kBanner.size() + 1 + KeyExchange::kShareBytes;
static_assert(kGreetingBytes == 5 + kBanner[4]);
constexpr char kVacancyMark = '-';

bool fits_banner(std::string_view bytes) {
  return kBanner.starts_with(bytes.substr(0, kBanner.size()));
}

tcp::endpoint to_asio(const sockaddr_in& address) {
  return {asio::ip::address_v4(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

/// Asio leaves its sockets open across exec, where ranks would inherit them.
void keep_from_ranks(auto& socket) { ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC); }

/// A path may drop large packets without ICMP, and TCP would then resend them for ever. The limit
/// goes out with the call, and so binds the listener too.
void use_small_segments(tcp::socket& socket) {
  constexpr int kSegmentBytes = kSmallestMtu - 40;  // Less the headers of IP and TCP.
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &kSegmentBytes,
               sizeof kSegmentBytes);
}

/// Decides who is let in. All connections of a launcher share one.
struct Gate {
  Gate(std::string_view token, Badge badge) : point(token), own(std::move(badge)) {}

  bool admits(const Badge& other) {
    if (other.run == own.run) return true;
    outsiders.push_back(other);
    // A mistyped id would otherwise show only at the deadline.
    if (!own.has_begun() && !other.has_overtaken(own.run) && !std::exchange(has_warned, true)) {
      log_without_waiting(format_log_line("{}; waiting for the launchers of this one",
                                          describe_outsider(other, own.run)));
    }
    return false;
  }

  TokenPoint point;
  Badge own;
  std::vector<Badge> outsiders;
  bool has_warned = false;
};

}  // namespace

/// Pending operations share it with its TlsConnection.
class TlsConnection::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(tcp::socket socket, asio::ssl::context& context, std::shared_ptr<Gate> gate)
      : gate_(std::move(gate)), tls_(std::move(socket), context), turn_(tls_.get_executor()) {}

  /// Only the first call counts.
  void call(std::vector<tcp::endpoint> targets) {
    if (has_called() || !ending.empty()) return;
    targets_ = std::move(targets);
    dial(0);
  }

  void call_after(Duration delay, std::vector<tcp::endpoint> targets) {
    turn_.expires_after(delay);
    turn_.async_wait([self = shared_from_this(), targets = std::move(targets)](
                         const std::error_code&) { self->call(targets); });
  }

  bool has_called() const { return !targets_.empty(); }

  void shake_hands(asio::ssl::stream_base::handshake_type role, bool has_vacancy = false) {
    std::error_code ignored;
    plain().set_option(tcp::no_delay(true), ignored);
    own_end = plain().local_endpoint(ignored).address().to_v4();
    other_end = plain().remote_endpoint(ignored).address().to_v4();
    greeting_ = fmt::format("{}{}{}", kBanner, has_vacancy ? kVacancyMark : ' ',
                            exchange_.emplace(gate_->point).share());
    asio::async_write(plain(), asio::buffer(greeting_),
                      then([this, role] { read_greeting(role); }));
  }

  void send(std::string_view message) {
    if (!ending.empty()) return;
    append_length(queued_, message.size());
    queued_ += message;
    write_queued();
  }

  bool is_drained() {
    int unacknowledged = 0;
    ::ioctl(plain().native_handle(), SIOCOUTQ, &unacknowledged);
    return !ending.empty() || (queued_.empty() && writing_.empty() && unacknowledged == 0);
  }

  void end(const std::error_code& error) {
    if (!ending.empty()) return;
    const bool closed = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    ending = closed ? "the connection was closed" : error.message();
    if (error.category() == asio::error::get_system_category()) {
      ending += error.value() == EADDRNOTAVAIL ? fmt::format(": {}", kNoFreePort)
                                               : limit_hint(error.value());
    }
    fault = closed ? Fault::hung_up : Fault::other;
    if (error == asio::error::connection_refused) fault = Fault::refused;
    if (!authenticated && error.category() == asio::error::get_ssl_category()) {
      fault = means_wrong_token(error) ? Fault::wrong_token : Fault::not_landfall;
    }
    if (fault == Fault::wrong_token && other_has_vacancy_) {
      fault = Fault::other;
      ending = "a run with a different LANDFALL_TOKEN is still there";
    }
    std::error_code ignored;
    plain().close(ignored);
    turn_.cancel();
  }

  tcp::socket& plain() { return tls_.next_layer(); }

  std::vector<Fields> messages;
  Time dialed_at = clock_now();
  Duration idle_limit{};
  bool authenticated = false;
  Fault fault = Fault::none;
  std::string ending;
  asio::ip::address_v4 own_end;
  asio::ip::address_v4 other_end;

 private:
  /// A completion handler that goes on with `next`, or ends the connection.
  struct Continuation {
    void operator()(const std::error_code& error, std::size_t /*bytes*/ = 0) const {
      if (error) secured->end(error);
      if (secured->ending.empty()) next();
    }
    std::shared_ptr<Socket> secured;
    std::function<void()> next;
  };
  Continuation then(std::function<void()> next) { return {shared_from_this(), std::move(next)}; }

  /// Tries the targets in turn. The first that answers decides which network the job uses.
  void dial(std::size_t index) {
    std::error_code error;
    plain().close(error);
    if (plain().open(tcp::v4(), error)) return end(error);
    keep_from_ranks(plain());
    use_small_segments(plain());
    // No authority is trusted, so a listener that shows a certificate in place of the key fails.
    tls_.set_verify_mode(asio::ssl::verify_peer);
    // A caller's port may be one that a listener is about to ask for.
    plain().set_option(tcp::socket::reuse_address(true), error);
    dialed_at = clock_now();
    const int call = ++calls_;
    plain().async_connect(targets_[index],
                          [self = shared_from_this(), index, call](const std::error_code& result) {
                            if (self->is_current(call)) self->on_dialed(index, result);
                          });
    if (index + 1 == targets_.size()) return;
    turn_.expires_after(kTurnOfAnAddress);
    turn_.async_wait([self = shared_from_this(), index, call](const std::error_code&) {
      if (self->is_current(call)) self->dial(index + 1);
    });
  }

  bool is_current(int call) const { return ending.empty() && call == calls_; }

  void on_dialed(std::size_t index, std::error_code error) {
    ++calls_;
    // While nobody listens, the kernel may connect us to ourselves.
    std::error_code ignored;
    if (!error && plain().local_endpoint(ignored) == targets_[index])
      error = asio::error::connection_refused;
    was_refused_ |= error == asio::error::connection_refused;
    if (error) return index + 1 < targets_.size() ? dial(index + 1) : end(error);
    // The listener may have come just after it refused a better address.
    if (was_refused_ && !std::exchange(has_gone_back_, true)) return dial(0);
    shake_hands(asio::ssl::stream_base::client);
  }

  void read_greeting(asio::ssl::stream_base::handshake_type role) {
    reading_.resize(kGreetingBytes);
    const auto left = [this](const std::error_code& error, std::size_t bytes) {
      const bool may_fit = fits_banner(std::string_view(reading_).substr(0, bytes));
      return error || !may_fit ? 0 : kGreetingBytes - bytes;
    };
    asio::async_read(plain(), asio::buffer(reading_), left, then([this, role] { secure(role); }));
  }

  void secure(asio::ssl::stream_base::handshake_type role) {
    const bool is_caller = role == asio::ssl::stream_base::client;
    const auto key = fits_banner(reading_)
                         ? exchange_->key(reading_.substr(kBanner.size() + 1),
                                          is_caller ? greeting_ + reading_ : reading_ + greeting_)
                         : std::nullopt;
    if (!key) {
      end(std::make_error_code(std::errc::protocol_error));
      fault = Fault::not_landfall;
      return;
    }
    other_has_vacancy_ = reading_[kBanner.size()] == kVacancyMark;
    set_tls_key(tls_.native_handle(), key_ = *key);
    tls_.async_handshake(role, then([this] { show_badge(); }));
  }

  /// Each side writes before it reads, so that the one that is turned away learns why.
  void show_badge() {
    writing_ = pack({encode(gate_->own)});
    asio::async_write(tls_, asio::buffer(writing_), then([this] {
                        writing_.clear();
                        read_message();
                      }));
  }

  void check_badge(const Badge& other) {
    if (gate_->admits(other)) {
      authenticated = true;
      return write_queued();
    }
    end(asio::error::operation_aborted);
    fault = Fault::other_run;
    ending = describe_outsider(other, gate_->own.run);
  }

  void read(std::size_t bytes, std::function<void()> next) {
    if (bytes > kLargestMessage) return end(asio::error::message_size);
    reading_.resize(bytes);
    asio::async_read(tls_, asio::buffer(reading_), then(std::move(next)));
  }

  void read_message() {
    read(kLengthBytes, [this] {
      read(read_length(reading_), [this] {
        try {
          authenticated ? messages.push_back(unpack(reading_))
                        : check_badge(decode_badge(reading_));
        } catch (const Error&) {
          return end(std::make_error_code(std::errc::bad_message));
        }
        if (ending.empty()) read_message();
      });
    });
  }

  void write_queued() {
    if (!authenticated || !writing_.empty() || queued_.empty()) return;
    writing_.swap(queued_);
    // After an error the reader ends the connection, once it has the other side's last words.
    asio::async_write(tls_, asio::buffer(writing_),
                      [self = shared_from_this()](const std::error_code& error, std::size_t) {
                        if (error) return;
                        self->writing_.clear();
                        self->write_queued();
                      });
  }

  std::shared_ptr<Gate> gate_;
  std::optional<KeyExchange> exchange_;
  std::string greeting_;
  ConnectionKey key_{};
  bool other_has_vacancy_ = false;
  asio::ssl::stream<tcp::socket> tls_;
  asio::steady_timer turn_;
  std::vector<tcp::endpoint> targets_;
  int calls_ = 0;
  bool was_refused_ = false;
  bool has_gone_back_ = false;
  std::string reading_;
  std::string writing_;
  std::string queued_;
};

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

void TlsConnection::watch_while_idle(Duration limit) {
  constexpr int kSecondsBetweenProbes = 2;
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
  constexpr unsigned kTwoProbesMs = 5000;
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket_->plain().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_state == TCP_ESTABLISHED && info.tcpi_last_ack_recv < kTwoProbesMs;
}

bool TlsConnection::is_on_hold() const {
  return is_connected() && !authenticated() && is_answered() && !is_stalled();
}

void TlsConnection::abandon() {
  std::error_code ignored;
  socket_->plain().set_option(tcp::socket::linger(true, 0), ignored);
  socket_->end(asio::error::operation_aborted);
}

Time TlsConnection::dialed_at() const { return socket_->dialed_at; }
bool TlsConnection::is_connected() const { return !socket_->other_end.is_unspecified(); }

bool TlsConnection::is_stalled() const {
  tcp_info info{};
  socklen_t bytes = sizeof info;
  ::getsockopt(socket_->plain().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &bytes);
  return info.tcpi_retransmits > 0;
}

bool TlsConnection::authenticated() const { return socket_->authenticated; }
TlsConnection::Fault TlsConnection::fault() const { return socket_->fault; }
const std::string& TlsConnection::ending() const { return socket_->ending; }
std::uint32_t TlsConnection::own_address() const { return htonl(socket_->own_end.to_uint()); }
std::uint32_t TlsConnection::peer_address() const { return htonl(socket_->other_end.to_uint()); }

std::string TlsConnection::route() const {
  return socket_->own_end.is_loopback() ? "" : socket_->own_end.to_string();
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

class Switchboard::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, std::string_view token, Badge own)
      : gate(std::make_shared<Gate>(token, std::move(own))),
        acceptor(loop.context()),
        resolver_(loop.context()) {}

  void accept() {
    acceptor.async_accept(
        [self = shared_from_this()](const std::error_code& error, tcp::socket socket) {
          if (!self->acceptor.is_open()) return;
          if (error == asio::error::no_descriptors) self->drop_strangers(0);
          if (!error) self->greet(std::move(socket));
          self->accept();
        });
  }

  TlsConnection call(const tcp::endpoint& target) {
    const auto secured = make_socket();
    secured->call({target});
    return TlsConnection(secured);
  }

  TlsConnection call(const TcpEndpoint& target) {
    const auto secured = make_socket();
    awaits_name_ = secured;
    if (!last_found_.empty()) secured->call_after(kTurnOfALookUp, last_found_);
    look_up(target);
    return TlsConnection(secured);
  }

  /// A look-up may take longer than a call is given, so it goes on for the next.
  const std::vector<tcp::endpoint>& look_up(const TcpEndpoint& target) {
    if (!std::exchange(is_looking_up_, true)) {
      resolver_.async_resolve(tcp::v4(), target.host(),
                              std::to_string(ntohs(target.address.sin_port)),
                              tcp::resolver::numeric_service,
                              std::bind_front(&State::on_looked_up, shared_from_this()));
    }
    return last_found_;
  }

  std::shared_ptr<Gate> gate;
  asio::ssl::context tls = make_tls_context();
  bool has_vacancy = false;
  tcp::acceptor acceptor;
  std::size_t most_strangers = 0;
  std::deque<TlsConnection> arrivals;

 private:
  std::shared_ptr<TlsConnection::Socket> make_socket() {
    return std::make_shared<TlsConnection::Socket>(tcp::socket(acceptor.get_executor()), tls, gate);
  }

  void on_looked_up(const std::error_code& error, const tcp::resolver::results_type& found) {
    is_looking_up_ = false;
    // A name server that cannot be reached has not said that the name is gone.
    if (error != asio::error::host_not_found_try_again)
      last_found_.assign(found.begin(), found.end());
    const auto secured = awaits_name_.lock();
    if (!secured || secured->has_called()) return;
    last_found_.empty() ? secured->end(error) : secured->call(last_found_);
  }

  void greet(tcp::socket socket) {
    keep_from_ranks(socket);
    drop_strangers(most_strangers);
    const auto secured = std::make_shared<TlsConnection::Socket>(std::move(socket), tls, gate);
    secured->shake_hands(asio::ssl::stream_base::server, has_vacancy);
    arrivals.emplace_back(secured);
  }

  void drop_strangers(std::size_t keep) {
    const auto oldest = std::ranges::find(arrivals, false, &TlsConnection::authenticated);
    if (arrivals.size() > keep && oldest != arrivals.end()) arrivals.erase(oldest);
  }

  tcp::resolver resolver_;
  bool is_looking_up_ = false;
  std::weak_ptr<TlsConnection::Socket> awaits_name_;
  std::vector<tcp::endpoint> last_found_;
};

Switchboard::Switchboard(EventLoop& loop, std::string_view token, Badge own)
    : state_(std::make_shared<State>(loop, token, std::move(own))) {}

Switchboard::~Switchboard() { stop_listening(); }

TlsConnection Switchboard::call(const sockaddr_in& address) {
  return state_->call(to_asio(address));
}

TlsConnection Switchboard::call(const TcpEndpoint& endpoint) { return state_->call(endpoint); }

std::set<std::uint32_t> Switchboard::look_up(const TcpEndpoint& endpoint) {
  std::set<std::uint32_t> addresses;
  for (const tcp::endpoint& each : state_->look_up(endpoint))
    addresses.insert(htonl(each.address().to_v4().to_uint()));
  return addresses;
}

void Switchboard::listen(const TcpEndpoint& endpoint, int node, int expected_callers) {
  tcp::endpoint address = to_asio(endpoint.address);
  if (endpoint.listen_everywhere) address.address(asio::ip::address_v4::any());
  try {
    state_->acceptor = tcp::acceptor(state_->acceptor.get_executor(), address);
  } catch (const std::system_error& error) {
    const std::string reason =
        error.code().value() == EADDRNOTAVAIL
            ? address.address().to_string() + " is not an address of this machine"
            : error.code().message() + limit_hint(error.code().value());
    throw Error(Code::startup,
                fmt::format("cannot listen on {} as node {}: {}", endpoint.name, node, reason));
  }
  keep_from_ranks(state_->acceptor);
  state_->most_strangers = expected_callers + kSpareStrangers;
  state_->accept();
}

void Switchboard::show_vacancy(bool has_vacancy) { state_->has_vacancy = has_vacancy; }

void Switchboard::show_stage(Badge::Stage stage) { state_->gate->own.stage = stage; }

std::vector<Badge> Switchboard::take_outsiders() {
  return std::exchange(state_->gate->outsiders, {});
}

void Switchboard::stop_listening() {
  std::error_code ignored;
  state_->acceptor.close(ignored);
  state_->arrivals.clear();
}

std::vector<TlsConnection> Switchboard::take_callers() {
  std::vector<TlsConnection> callers;
  for (TlsConnection& arrival : std::exchange(state_->arrivals, {})) {
    if (arrival.authenticated()) {
      callers.push_back(std::move(arrival));
    } else if (arrival.ending().empty()) {
      state_->arrivals.push_back(std::move(arrival));
    }
  }
  return callers;
}

}  // namespace landfall
