// The call, the handshake and the framing of one connection. Only TlsConnection and Switchboard
// include this, so that nothing else compiles Asio.
#pragma once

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
#include <functional>

#include "base/bound_socket.hpp"
#include "base/clock.hpp"
#include "base/limit_hint.hpp"
#include "base/log.hpp"
#include "landfall/error.hpp"
#include "launcher/rendezvous/tls.hpp"
#include "launcher/rendezvous/tls_connection.hpp"
#include "shm/job_map.hpp"

namespace landfall {

using asio::ip::tcp;

inline constexpr std::size_t kLargestMessage = std::size_t{1} << 30;
/// How long a call may go unanswered if the name has a further address: for two tries of TCP.
inline constexpr std::chrono::milliseconds kTurnOfAnAddress(1200);

/// Each side greets with this, a mark, and its share of the key. Launchers whose messages differ
/// must differ here too. It is framed as a TLS record, so that 0.4.0 answers with an alert.
inline constexpr std::string_view kBanner("\x16\x03\x01\x00\x36landfall rendezvous 8", 26);
inline constexpr std::size_t kGreetingBytes = kBanner.size() + 1 + KeyExchange::kShareBytes;
static_assert(kGreetingBytes == 5 + kBanner[4]);
inline constexpr char kVacancyMark = '-';

inline bool fits_banner(std::string_view bytes) {
  return kBanner.starts_with(bytes.substr(0, kBanner.size()));
}

inline IpAddress ip_of(const tcp::endpoint& endpoint) {
  return SocketAddress(endpoint.data()).ip();
}

/// Asio leaves its sockets open across exec, where ranks would inherit them.
void keep_from_ranks(auto& socket) { ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC); }

/// A path may drop large packets without ICMP, and TCP would then resend them for ever. The limit
/// goes out with the call, and so binds the listener too.
inline void use_small_segments(tcp::socket& socket, bool is_v6) {
  const int bytes = kSmallestMtu - (is_v6 ? 60 : 40);  // Less the headers of IP and TCP.
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &bytes, sizeof bytes);
}

/// Decides who is let in. All connections of a launcher share one.
struct Admission {
  Admission(std::string_view token, Badge badge) : point(token), own(std::move(badge)) {}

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

/// Pending operations share it with its TlsConnection.
class TlsConnection::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(tcp::socket socket, asio::ssl::context& context, std::shared_ptr<Admission> gate)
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
    own_end = ip_of(plain().local_endpoint(ignored));
    std::error_code is_gone;
    const tcp::endpoint other = plain().remote_endpoint(is_gone);
    if (!is_gone) other_end = ip_of(other);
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
  std::uint64_t seeks = 0;  ///< As in Badge.
  bool authenticated = false;
  Fault fault = Fault::none;
  std::string ending;
  IpAddress own_end;
  IpAddress other_end;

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
    if (plain().open(targets_[index].protocol(), error)) return on_dialed(index, error);
    keep_from_ranks(plain());
    use_small_segments(plain(), targets_[index].address().is_v6());
    // A temporary address expires. The job's data would take it too, as the one that reached here.
    if (targets_[index].address().is_v6()) prefer_permanent_address(plain().native_handle());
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
    // That this machine lacks the family of a later address says nothing about the listener.
    if (targets_[index].protocol() == targets_[0].protocol() ||
        error == asio::error::connection_refused)
      trouble_ = error;
    if (error) return index + 1 < targets_.size() ? dial(index + 1) : end(trouble_);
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
    Badge own = gate_->own;
    own.seeks = seeks;
    writing_ = pack({encode(own)});
    asio::async_write(tls_, asio::buffer(writing_), then([this] {
                        writing_.clear();
                        read_message();
                      }));
  }

  void check_badge(const Badge& other) {
    if ((seeks != 0 && seeks != other.serial) ||
        (other.seeks != 0 && other.seeks != gate_->own.serial))
      return end(asio::error::operation_aborted);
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

  std::shared_ptr<Admission> gate_;
  std::optional<KeyExchange> exchange_;
  std::string greeting_;
  ConnectionKey key_{};
  bool other_has_vacancy_ = false;
  asio::ssl::stream<tcp::socket> tls_;
  asio::steady_timer turn_;
  std::vector<tcp::endpoint> targets_;
  int calls_ = 0;
  std::error_code trouble_ = asio::error::timed_out;
  bool was_refused_ = false;
  bool has_gone_back_ = false;
  std::string reading_;
  std::string writing_;
  std::string queued_;
};

}  // namespace landfall
