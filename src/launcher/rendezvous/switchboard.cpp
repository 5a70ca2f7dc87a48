#include "launcher/rendezvous/switchboard.hpp"

#include <asio/ip/v6_only.hpp>
#include <deque>
#include <list>

#include "base/bound_socket.hpp"
#include "launcher/rendezvous/tls_socket.hpp"

namespace landfall {
namespace {

/// Callers who have not shown the token, beyond one for each that is expected.
constexpr std::size_t kSpareStrangers = 256;
/// How long a call waits for the name server, if that has answered before.
constexpr std::chrono::milliseconds kTurnOfALookUp(250);

tcp::endpoint to_asio(const SocketAddress& address) {
  tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address.get(), address.size());
  return endpoint;
}

}  // namespace

class Switchboard::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, std::string_view token, Badge own)
      : gate(std::make_shared<Admission>(token, std::move(own))), resolver_(loop.context()) {}

  /// Returns why it cannot.
  std::error_code listen(const SocketAddress& address) try {
    const tcp::endpoint endpoint = to_asio(address);
    tcp::acceptor acceptor(resolver_.get_executor(), endpoint.protocol());
    keep_from_ranks(acceptor);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    if (address.ip().is_v6()) acceptor.set_option(asio::ip::v6_only(true));
    acceptor.bind(endpoint);
    acceptor.listen();
    accept(acceptors.emplace_back(std::move(acceptor)));
    return {};
  } catch (const std::system_error& error) {
    return error.code();
  }

  void accept(tcp::acceptor& acceptor) {
    acceptor.async_accept(
        [self = shared_from_this(), &acceptor](const std::error_code& error, tcp::socket socket) {
          if (!acceptor.is_open()) return;
          if (error == asio::error::no_descriptors) self->drop_strangers(0);
          if (!error) self->greet(std::move(socket));
          self->accept(acceptor);
        });
  }

  std::shared_ptr<TlsConnection::Socket> make_socket() {
    return std::make_shared<TlsConnection::Socket>(tcp::socket(resolver_.get_executor()), tls,
                                                   gate);
  }

  /// A look-up may take longer than a call is given, so it goes on for the next.
  const std::vector<tcp::endpoint>& look_up(const TcpEndpoint& target) {
    if (!std::exchange(is_looking_up_, true)) {
      resolver_.async_resolve(target.host(), std::to_string(ntohs(target.address.port())),
                              tcp::resolver::numeric_service,
                              std::bind_front(&State::on_looked_up, shared_from_this()));
    }
    return last_found_;
  }

  std::shared_ptr<Admission> gate;
  asio::ssl::context tls = make_tls_context();
  bool has_vacancy = false;
  std::list<tcp::acceptor> acceptors;
  std::size_t most_strangers = 0;
  std::deque<TlsConnection> arrivals;
  std::weak_ptr<TlsConnection::Socket> awaits_name;

 private:
  void on_looked_up(const std::error_code& error, const tcp::resolver::results_type& found) {
    is_looking_up_ = false;
    // A name server that cannot be reached has not said that the name is gone.
    if (error != asio::error::host_not_found_try_again) {
      std::vector<IpAddress> addresses;
      for (const auto& each : found) addresses.push_back(ip_of(each.endpoint()));
      last_found_.clear();
      for (const IpAddress& each : in_calling_order(addresses))
        last_found_.push_back(to_asio({each, htons(found.begin()->endpoint().port())}));
    }
    const auto secured = awaits_name.lock();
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
  std::vector<tcp::endpoint> last_found_;
};

Switchboard::Switchboard(EventLoop& loop, std::string_view token, Badge own)
    : state_(std::make_shared<State>(loop, token, std::move(own))) {}

Switchboard::~Switchboard() { stop_listening(); }

TlsConnection Switchboard::call(const SocketAddress& address, std::uint64_t seeks) {
  const auto secured = state_->make_socket();
  secured->seeks = seeks;
  secured->call({to_asio(address)});
  return TlsConnection(secured);
}

TlsConnection Switchboard::call(const TcpEndpoint& endpoint) {
  const auto secured = state_->make_socket();
  state_->awaits_name = secured;
  const std::vector<tcp::endpoint>& last_found = state_->look_up(endpoint);
  if (!last_found.empty()) secured->call_after(kTurnOfALookUp, last_found);
  return TlsConnection(secured);
}

std::set<IpAddress> Switchboard::look_up(const TcpEndpoint& endpoint) {
  std::set<IpAddress> addresses;
  for (const tcp::endpoint& each : state_->look_up(endpoint)) addresses.insert(ip_of(each));
  return addresses;
}

void Switchboard::listen(const TcpEndpoint& endpoint, int node, int expected_callers,
                         const Detours& detours) {
  const IpAddress ip =
      endpoint.listen_everywhere ? IpAddress(in_addr{INADDR_ANY}) : endpoint.address.ip();
  std::error_code error = state_->listen({ip, endpoint.address.port()});
  if (!error && endpoint.listen_everywhere && any_address().is_v6())
    error = state_->listen({any_address(), endpoint.address.port()});
  if (error) {
    const std::string reason = error.value() == EADDRNOTAVAIL
                                   ? ip.text() + " is not an address of this machine"
                                   : error.message() + limit_hint(error.value());
    throw Error(Code::startup,
                fmt::format("cannot listen on {} as node {}: {}", endpoint.name, node, reason));
  }
  state_->most_strangers = expected_callers + kSpareStrangers;
  // The job can do without a detour whose port is taken.
  for (const Interface& each : detours.own()) {
    if (!endpoint.listen_everywhere && each.address != ip)
      state_->listen({each.address, endpoint.address.port()});
  }
}

void Switchboard::show_vacancy(bool has_vacancy) { state_->has_vacancy = has_vacancy; }

void Switchboard::show_stage(Badge::Stage stage, std::uint64_t serial) {
  state_->gate->own.stage = stage;
  state_->gate->own.serial = serial;
}

std::vector<Badge> Switchboard::take_outsiders() {
  return std::exchange(state_->gate->outsiders, {});
}

void Switchboard::stop_listening() {
  std::error_code ignored;
  for (tcp::acceptor& each : state_->acceptors) each.close(ignored);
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
