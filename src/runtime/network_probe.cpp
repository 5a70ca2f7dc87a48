#include "runtime/network_probe.hpp"

#include <cstring>

#include "base/clock.hpp"
#include "base/quiet_thread.hpp"
#include "base/waiting.hpp"
#include "settings/interface_choice.hpp"

namespace landfall {
namespace {

constexpr Duration kQuestionPeriod = std::chrono::milliseconds(5);
/// A network counts as dead once the neighbour has answered so many questions on others. Answers
/// are counted, and not time, since on a crowded machine a neighbour may begin much later.
constexpr int kAnswersElsewhere = 20;
/// The same for a network that is better than those. ARP asks again only after a second.
constexpr int kAnswersOnWorse = 300;
/// For a neighbour that answers nowhere.
constexpr int kMostQuestions = 400;

template <class Value>
void set_control(msghdr& message, int level, int type, const Value& value) {
  auto* header = static_cast<cmsghdr*>(message.msg_control);
  *header = {CMSG_LEN(sizeof value), level, type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  message.msg_controllen = CMSG_SPACE(sizeof value);
}

}  // namespace

struct NetworkProbe::Datagram {
  std::uint64_t job_id;
  std::uint32_t network;
  std::uint16_t side;  ///< Which of the asker's neighbours it is for.
  std::uint16_t is_answer;
};

NetworkProbe::NetworkProbe(Fd socket, const std::vector<Network>& networks, int node,
                           const std::vector<std::uint16_t>& ports, std::uint64_t job_id)
    : socket_(std::move(socket)), job_id_(job_id) {
  const std::vector<Interface> interfaces = list_interfaces();
  const auto nodes = static_cast<int>(ports.size());
  for (const int side : {0, 1}) {
    const int peer = (node + nodes + 2 * side - 1) % nodes;
    for (const Network& network : networks) {
      const IpAddress& from = network.cards[node].ip;
      const IpAddress& to = network.cards[peer].ip;
      neighbours_[side].ways.push_back(
          {from, {to, ports[peer]}, card_towards(interfaces, from, to, !network.is_routed)});
    }
  }
  for (const Network& each : networks) worths_.emplace_back(each.megabits(), each.mtu());
  thread_ = start_quiet_thread([this] { run(); });
}

NetworkProbe::~NetworkProbe() {
  is_stopping_ = true;
  ::shutdown(socket_.get(), SHUT_RD);  // This makes even an unconnected socket readable.
  thread_.join();
}

NetworkSet NetworkProbe::joining(const std::vector<Answers>& answers) {
  NetworkSet all = NetworkSet().set();
  for (std::size_t node = 0; node < answers.size(); ++node)
    all &= answers[node][1] | answers[(node + 1) % answers.size()][0];
  return all;
}

void NetworkProbe::run() {
  for (Time next_question; !is_stopping_;) {
    receive();
    if (clock_now() >= next_question) {
      next_question = clock_now() + kQuestionPeriod;
      for (const int side : {0, 1}) ask(side);
    }
    if (next_question != kNever && is_settled(0) && is_settled(1)) {
      next_question = kNever;
      result_.set_value(answers_);
    }
    wait_any_readable({socket_.get()}, next_question);
  }
}

bool NetworkProbe::is_settled(int side) const {
  const Neighbour& neighbour = neighbours_[side];
  std::array<Worth, 2> best;  // Of the silent networks, and of the others.
  for (std::size_t index = 0; index < worths_.size(); ++index) {
    Worth& worth = best[answers_[side][index] ? 1 : 0];
    worth = std::max(worth, worths_[index]);
  }
  const int patience = best[0] > best[1] ? kAnswersOnWorse : kAnswersElsewhere;
  return answers_[side].count() == neighbour.ways.size() ||
         neighbour.answered_questions >= patience || neighbour.questions >= kMostQuestions;
}

void NetworkProbe::ask(int side) {
  if (is_settled(side)) return;
  Neighbour& neighbour = neighbours_[side];
  ++neighbour.questions;
  Datagram question{job_id_, 0, static_cast<std::uint16_t>(side), 0};
  for (; question.network < neighbour.ways.size(); ++question.network)
    send(neighbour.ways[question.network], question);
}

void NetworkProbe::receive() {
  Datagram datagram{};
  const auto bytes = ::recv(socket_.get(), &datagram, sizeof datagram, MSG_DONTWAIT | MSG_TRUNC);
  if (bytes != sizeof datagram || datagram.job_id != job_id_ || datagram.side > 1 ||
      datagram.network >= neighbours_[0].ways.size())
    return;
  if (datagram.is_answer == 0) {
    datagram.is_answer = 1;
    return send(neighbours_[1 - datagram.side].ways[datagram.network], datagram);
  }
  answers_[datagram.side].set(datagram.network);
  // A neighbour that wakes answers all old questions at once, and those count as one.
  Neighbour& neighbour = neighbours_[datagram.side];
  if (std::exchange(neighbour.last_answered, neighbour.questions) != neighbour.questions)
    ++neighbour.answered_questions;
}

void NetworkProbe::send(const Way& way, Datagram datagram) const {
  SocketAddress to = way.to;
  iovec part{&datagram, sizeof datagram};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{to.get(), to.size(), &part, 1, control.data(), 0, 0};
  if (way.from.is_v6()) {
    // With a source address, the card would be a mere hint.
    set_control(
        message, IPPROTO_IPV6, IPV6_PKTINFO,
        in6_pktinfo{way.card == 0 ? way.from.v6() : in6_addr{}, static_cast<unsigned>(way.card)});
  } else {
    set_control(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{way.card, way.from.v4(), {}});
  }
  ::sendmsg(socket_.get(), &message, MSG_DONTWAIT);
}

}  // namespace landfall
