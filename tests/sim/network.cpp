#include "network.hpp"

#include "director.hpp"

namespace landfall::sim {
namespace {

/// Whoever waits for a link asks more often than this, which is rarely in an overload.
Duration longest_probe_gap(const Weather& weather) {
  return weather.slow_rate_in + weather.slow_rate_out == 0 ? 600ms : 2500ms;
}

void extend(std::vector<Stretch>& stretches, Time now, const Weather& weather) {
  if (stretches.empty() || now > stretches.back().ended + longest_probe_gap(weather))
    stretches.push_back({now, {}});
  stretches.back().ended = now;
}

/// Linux charges a socket for more than a datagram's bytes.
std::uint64_t charge_for(const Packet& packet) { return packet.size() + 640; }

}  // namespace

void Socket::post(Time arrival, Packet packet) {
  travelling_.push_back({arrival, serial_++, std::move(packet)});
  std::push_heap(travelling_.begin(), travelling_.end());
  on_arrival_(arrival);
}

std::optional<Packet> Socket::read(Time now) {
  // Nothing has left the queue since the last read, so this drops what a kernel would have.
  while (!travelling_.empty() && travelling_.front().arrival <= now) {
    std::pop_heap(travelling_.begin(), travelling_.end());
    if (queued_bytes_ < capacity_) {
      queued_bytes_ += charge_for(travelling_.back().packet);
      queue_.push(std::move(travelling_.back()));
    } else {
      ++overflows_;
    }
    travelling_.pop_back();
  }
  if (queue_.empty()) return std::nullopt;
  queued_bytes_ -= charge_for(queue_.front().packet);
  arrived_ = queue_.front().arrival;
  return queue_.pop().packet;
}

Time Socket::readable_at() const {
  if (!queue_.empty()) return {};
  return travelling_.empty() ? kNever : travelling_.front().arrival;
}

Network::Network(Stage& stage)
    : Actor(kUnharmed),
      stage_(stage),
      sockets_(stage.scenario.nodes),
      rank_sockets_(stage.scenario.ranks()),
      ways_out_(stage.scenario.nodes),
      ways_in_(stage.scenario.nodes),
      tree_messages_(stage.scenario.nodes),
      deposits_(stage.scenario.nodes) {}

void Network::send(int from, int thread, const Outgoing& datagram) {
  const Header header = datagram.sealed_header();
  stage_.record("node {} thread {} to {}: kind {} flags {} number {} offset {}, {} bytes, {:x}",
                from, thread, datagram.peer, static_cast<int>(header.kind), header.flags,
                header.number, header.address.offset, datagram.size(), header.crc);
  if (datagram.size() + stage_.scenario.header_bytes() >
      static_cast<std::size_t>(stage_.scenario.mtu)) {
    throw Violation("a datagram of {} bytes does not fit the MTU", datagram.size());
  }
  if (datagram.route != Route{})
    stage_.record("  on rail {}, flow {}", datagram.route.rail, datagram.route.flow);
  const bool is_rank = thread == kRankSocket;
  const int to = is_rank ? stage_.scenario.node_of[datagram.peer] : datagram.peer;
  if (is_rank && header.kind == Kind::message)
    ++(deposit_in(datagram) ? deposits_[from] : tree_messages_[to]);
  if (thread != kControl && header.kind < Kind::ack) {
    longest_lull_ =
        std::max(longest_lull_, stage_.now() - std::exchange(last_piece_at_, stage_.now()));
  }

  const Weather& weather = stage_.scenario.weather;
  Dice& dice = stage_.dice;
  const Fault* cut = find_cut(from, to, datagram.size(), false);
  const bool is_idle = (is_rank || thread == kTellersLane) &&
                       std::ranges::any_of(stage_.scenario.faults, &Fault::is_partial) &&
                       (is_rank ? idle_talk_ : tellers_idle_talk_).includes(datagram);
  note_loss(cut, header.kind, is_idle);
  if (cut != nullptr || dice.chance(weather.loss)) return stage_.record("  lost");
  const Director::Fate fate = stage_.director != nullptr
                                  ? stage_.director->on_send(from, to, thread, datagram)
                                  : Director::Fate::pass;
  if (fate == Director::Fate::drop) return stage_.record("  dropped by the director");
  if (std::cmp_greater(datagram.size() + kIpAndUdpHeaders, weather.path_mtu))
    return stage_.record("  too large");
  const std::optional<Time> crossed = cross_uplink(from, to, datagram.size());
  if (!crossed) return stage_.record("  dropped at the uplink");
  std::optional<Time> passed = pass_shallow_ports(from, to, *crossed, datagram.size());
  if (!passed) return stage_.record("  dropped at a shallow port");
  passed = cards_.pass(from, to, thread, datagram, *passed);
  if (!passed) return stage_.record("  dropped at a card");
  Packet packet;
  packet.reserve(datagram.size());
  for (const Bytes part : {bytes_of(header), datagram.payload}) {
    packet.insert(packet.end(), part.begin(), part.end());
  }
  Socket& socket = is_rank ? *rank_sockets_[datagram.peer] : *sockets_[to][thread];
  if (fate == Director::Fate::hold) {
    stage_.record("  held by the director");
    return stage_.director->hold([this, &weather, &socket, to, packet = std::move(packet)] {
      Time arrival = stage_.now() + weather.delay;
      if (to == 0) arrival = pass_port(inward_, weather.slow_rate_in, arrival, packet.size());
      socket.post(arrival, packet);
    });
  }
  Time arrival = *passed + weather.delay;
  if (from == 0) arrival = pass_port(outward_, weather.slow_rate_out, arrival, datagram.size());
  if (to == 0 && overflows_port(arrival, datagram.size()))
    return stage_.record("  dropped at the port");
  if (to == 0) arrival = pass_port(inward_, weather.slow_rate_in, arrival, datagram.size());
  if (stage_.scenario.may_crawl) note_new_data(thread, datagram, arrival);
  if (from != 0 || weather.slow_rate_out == 0) return deliver(socket, arrival, std::move(packet));
  outward_queue_.push({arrival, to, &socket, std::move(packet)});
  stage_.run_by(*this, arrival);
}

void Network::note_new_data(int thread, const Outgoing& datagram, Time arrival) {
  const Header& header = datagram.header;
  if (header.kind > Kind::reply) return;
  std::uint64_t& next = next_numbers_[{thread, header.sender, datagram.peer}];
  if (header.number < next) return;
  next = header.number + 1;
  stage_.new_data_at = std::max(stage_.new_data_at, arrival);
}

void Network::note_loss(const Fault* cut, Kind kind, bool is_idle) {
  const Weather& weather = stage_.scenario.weather;
  if (cut != nullptr && cut->is_partial() && kind < Kind::heartbeat) {
    // Nobody may be waiting for one acknowledgment. Whoever is asks again within milliseconds.
    if (kind != Kind::ack || ++lost_acks_ > 1) {
      extend(stage_.link_losses[cut->link()], stage_.now(), weather);
      if (!is_idle && !stage_.rests.is_at_rest())
        extend(stage_.link_needs[cut->link()], stage_.now(), weather);
    }
  }
}

void Network::watch_fabric(int from, const Outgoing& datagram) {
  // The network profile may have damaged the kind of one that is sealed.
  if (datagram.header.kind == Kind::message && !datagram.is_sealed)
    throw Violation("a vote takes the fabric");
  note_loss(find_fabric_cut(from, datagram.peer), datagram.header.kind, false);
}

const Fault* Network::find_fabric_cut(int from, int to) const {
  const auto found = std::ranges::find_if(cuts_, [&](const Cut& cut) {
    return stage_.now() < cut.until && cut.fault.drops(from, to, false, stage_.scenario.node_of);
  });
  return found == cuts_.end() ? nullptr : &found->fault;
}

void Network::act() {
  while (!outward_queue_.empty() && outward_queue_.front().leaves <= stage_.now()) {
    Queued next = outward_queue_.pop();
    if (find_cut(0, next.to, next.packet.size(), true) == nullptr)
      deliver(*next.socket, stage_.now(), std::move(next.packet));
  }
  if (!outward_queue_.empty()) stage_.run_by(*this, outward_queue_.front().leaves);
}

void Network::deliver(Socket& socket, Time arrival, Packet packet) {
  const Weather& weather = stage_.scenario.weather;
  Dice& dice = stage_.dice;
  if (dice.chance(weather.reorder)) arrival += dice.up_to(weather.jitter);
  if (dice.chance(weather.duplicate)) socket.post(arrival + dice.scale(500'000) * 10us, packet);
  if (dice.chance(weather.corrupt)) damage(packet);
  socket.post(arrival, std::move(packet));
}

/// When the datagram is past the shared link, unless it finds the queue full.
std::optional<Time> Network::cross_uplink(int from, int to, std::size_t bytes) {
  const Weather& weather = stage_.scenario.weather;
  const auto half_of = [&](int node) { return 2 * node / stage_.scenario.nodes; };
  if (weather.uplink_rate == 0 || half_of(from) == half_of(to)) return stage_.now();
  Time& busy_until = uplink_busy_until_[half_of(from)];
  if (busy_until > stage_.now() + weather.uplink_queue) return std::nullopt;
  const Duration on_wire((bytes + kIpAndUdpHeaders) * 8'000'000'000 / weather.uplink_rate);
  return busy_until = std::max(busy_until, stage_.now()) + on_wire;
}

/// When the datagram is past the ports of both its nodes, unless it finds a queue full.
std::optional<Time> Network::pass_shallow_ports(int from, int to, Time time, std::size_t bytes) {
  const Weather& weather = stage_.scenario.weather;
  if (weather.port_rate == 0 || from == to) return time;
  const auto time_of = [&](std::uint64_t count) {
    return Duration(count * 8'000'000'000 / weather.port_rate);
  };
  const Duration on_wire = time_of(bytes + kIpAndUdpHeaders);
  for (Time* busy_until : {&ways_out_[from], &ways_in_[to]}) {
    if (*busy_until + on_wire > time + time_of(weather.port_room)) return std::nullopt;
    *busy_until = std::max(*busy_until, time) + on_wire;
  }
  if (weather.port_marks_from != 0 && bytes > sizeof(Header) &&
      ways_in_[to] > time + on_wire + time_of(weather.port_marks_from))
    on_mark(to, bytes);
  return std::max(ways_out_[from], ways_in_[to]);
}

bool Network::overflows_port(Time arrival, std::size_t bytes) const {
  const Weather& weather = stage_.scenario.weather;
  if (weather.room_in == 0 || inward_.busy_until <= arrival) return false;
  const std::uint64_t queued =
      (inward_.busy_until - arrival).count() * weather.slow_rate_in / 8'000'000'000;
  return queued + bytes + kIpAndUdpHeaders > weather.room_in;
}

Time Network::pass_port(Port& port, std::uint64_t rate, Time arrival, std::size_t bytes) {
  port.bytes += bytes;
  if (rate == 0 || port.bytes <= stage_.scenario.weather.fast_bytes) return arrival;
  const Duration on_wire((bytes + kIpAndUdpHeaders) * 8'000'000'000 / rate);
  port.busy_until = std::max(port.busy_until, arrival) + on_wire;
  stage_.port_waits.push_back({arrival, port.busy_until});
  return port.busy_until;
}

void Network::damage(Packet& packet) {
  Dice& dice = stage_.dice;
  stage_.record("  damaged");
  if (dice.chance(0.2)) return packet.resize(dice.below(packet.size()));
  const std::size_t at = dice.below(dice.chance(0.5) ? sizeof(Header) : packet.size());
  packet[at] ^= static_cast<std::byte>(dice.between(1, 255));
}

std::uint64_t Network::overflows() const {
  std::uint64_t total = 0;
  for (const auto& of_node : sockets_) {
    for (const Socket* socket : of_node) total += socket != nullptr ? socket->overflows() : 0;
  }
  for (const Socket* socket : rank_sockets_) total += socket->overflows();
  return total;
}

void Network::cut(const Fault& fault) { cuts_.push_back({fault, stage_.now() + fault.length}); }

/// Another node's cut lies behind node 0's slow port, so it also drops what was queued before it.
const Fault* Network::find_cut(int from, int to, std::size_t bytes, bool behind_port) const {
  const Scenario& scenario = stage_.scenario;
  const auto found = std::ranges::find_if(cuts_, [&](const Cut& cut) {
    const bool lies_behind = from == 0 && scenario.weather.slow_rate_out != 0 &&
                             !cut.fault.is_partial() && scenario.node_of[cut.fault.rank] != 0;
    return lies_behind == behind_port && !cut.fault.only_fabric && stage_.now() < cut.until &&
           cut.fault.drops(from, to, std::cmp_greater(bytes + kIpAndUdpHeaders, cut.fault.mtu),
                           scenario.node_of);
  });
  return found == cuts_.end() ? nullptr : &found->fault;
}

}  // namespace landfall::sim
