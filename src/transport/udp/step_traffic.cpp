#include "transport/udp/step_traffic.hpp"

namespace landfall {

void StepTraffic::open(int target, int targets, Region& region) {
  if (std::ssize(regions_) <= target) regions_.resize(target + 1);
  regions_[target] = &region;
  open_.set(target);
  targets_ = targets;
  ++opened_;
  ++open_now_;
  std::erase_if(early_, [&](const KeptDatagram& each) { return land(each.view()); });
  if (is_all_open()) {
    for (auto& [peer, pair] : pairs_) pair.queue.all_open_here = true;
  }
  // Ranks open one after another, and one notice can tell of many.
  const Duration delay = is_all_open() ? Duration{} : socket_.notice_delay;
  if (!askers_.empty()) notice_due_ = std::min(notice_due_, socket_.now + delay);
}

StepTraffic::Pair& StepTraffic::pair_for(Connection& connection) {
  if (last_pair_ != nullptr && &last_pair_->connection == &connection) return *last_pair_;
  auto found = pairs_.find(connection.peer());
  if (found == pairs_.end()) {
    found = pairs_.emplace(connection.peer(), Pair{connection, BlockQueue(id_)}).first;
    found->second.queue.all_open_here = is_all_open();
  }
  last_pair_ = &found->second;
  return *last_pair_;
}

void StepTraffic::write(Connection& to, const Block& block) {
  Pair& pair = pair_for(to);
  if (!std::exchange(pair.is_written, true)) order_.push_back(&pair);
  socket_.block_backlog += pair.queue.push(block);
  on_traffic();
  has_news_ = true;
}

void StepTraffic::close(int target, Closing closing) {
  for (auto& [peer, pair] : pairs_) pair.connection.close(pair.queue, closing);
  pairs_.clear();
  order_.clear();
  rests_at_ = kNever;
  last_pair_ = nullptr;
  if (target < std::ssize(regions_) && std::exchange(regions_[target], nullptr) != nullptr)
    --open_now_;
}

BlocksOut StepTraffic::blocks_out() const {
  BlocksOut out;
  for (const Pair* pair : order_) {
    out.unsent |= pair->queue.cost() != 0;
    out.on_their_way |= pair->queue.ready_cost() != 0 || pair->queue.has_unacknowledged();
  }
  return out;
}

void StepTraffic::receive(Connection& from, const Datagram& piece) {
  const Kind kind = piece.header.kind;
  if (kind == Kind::put) return receive_block(from, piece);
  if (kind == Kind::notice) return receive_notice(from, piece);
  if (kind == Kind::cancel) return receive_cancel(from);
  notify(from);
  if (!is_all_open() && std::ranges::count(askers_, &from) == 0) askers_.push_back(&from);
}

void StepTraffic::receive_block(Connection& from, const Datagram& block) {
  if (!land(block)) {
    // Its sender knew that the region was open, so that has been closed since.
    if ((block.header.flags & kEager) == 0) return;
    early_.emplace_back(block);
  }
  if ((block.header.flags & kAllOpen) != 0) pair_for(from).queue.on_all_open();
  trade(from, cost_of(block));
}

void StepTraffic::trade(Connection& from, std::uint64_t cost) {
  BlockQueue& queue = pair_for(from).queue;
  from.on_traded(queue, cost);
  on_traffic();
  if (!queue.has_work() || queue.in_rotation) return;
  queue.is_admitted |= queue.owes_reply();
  if (queue.is_admitted) from.serve(queue);
  has_news_ |= !queue.is_admitted;
}

bool StepTraffic::land(const Datagram& block) {
  const Address& address = block.header.address;
  Region* region = address.target < regions_.size() ? regions_[address.target] : nullptr;
  if (region != nullptr && !region->write(address.source, address.offset, block.payload))
    socket_.counts.rejected.add();
  return region != nullptr;
}

void StepTraffic::receive_notice(Connection& from, const Datagram& notice) {
  const auto found = pairs_.find(from.peer());
  if (found == pairs_.end()) return;
  BlockQueue& queue = found->second.queue;
  queue.has_notice = true;
  Bytes payload = notice.payload;
  if (const std::optional<Targets> open = take<Targets>(payload)) {
    queue.on_open(*open);
  } else {
    queue.on_all_open();
    queue.has_last_notice = true;
  }
  has_news_ = true;
}

void StepTraffic::receive_cancel(Connection& from) {
  std::erase_if(early_,
                [&](const KeptDatagram& each) { return each.header.sender == from.peer(); });
  std::erase(askers_, &from);
  if (is_open()) return;
  // Without a region here there is no source either, so the queue has only counted arrivals.
  pairs_.erase(from.peer());
  last_pair_ = nullptr;
}

/// An empty notice says that all are open, and is the last.
void StepTraffic::notify(Connection& asker) {
  asker.send_free({.kind = Kind::notice,
                   .flags = 0,
                   .address = {id_},
                   .owned = copy_of(is_all_open() ? Bytes() : bytes_of(open_))});
}

void StepTraffic::on_traffic() {
  if (is_open() && socket_.vote_ack_delay < socket_.block_ack_delay)
    rests_at_ = socket_.now + socket_.vote_ack_delay;
}

/// Among many nodes, a sender waits long before it probes for its last blocks, since it has as many
/// out to all others. Their receiver can tell which few are wanting.
void StepTraffic::report_misses() {
  std::vector<Connection*> announced;
  std::vector<Connection*> expected;
  for (auto& [peer, pair] : pairs_) {
    if (!pair.connection.has_all_announced()) {
      announced.push_back(&pair.connection);
    } else if (pair.queue.expects_reply()) {
      expected.push_back(&pair.connection);
    }
  }
  for (const auto& peers : {announced, expected}) {
    if (peers.size() <= kMostMissedPeers) std::ranges::for_each(peers, &Connection::report_miss);
  }
}

void StepTraffic::advance() {
  if (rests_at_ <= socket_.now) {
    rests_at_ = kNever;
    report_misses();
  }
  if (notice_due_ <= socket_.now) {
    notice_due_ = kNever;
    for (Connection* asker : askers_) notify(*asker);
    if (is_all_open()) askers_.clear();
  }
  const bool has_room =
      std::exchange(seen_stopped_, socket_.queues_stopped) != socket_.queues_stopped;
  if (std::exchange(has_news_, false) || (is_crowded_ && has_room)) admit();
}

/// A few peers at a time get full trains, and their receivers' credit is not spread over all.
void StepTraffic::admit() {
  // Where cores are the limit, more would only lie in the peers' sockets until it has left the
  // cache.
  const bool lacks_cores = socket_.shares_core && !socket_.link.window.is_link_bound();
  const std::uint64_t most =
      lacks_cores ? kPeerFlight
                  : std::max(socket_.link.window.size(), kFewestPeersAtOnce * kPeerFlight);
  std::uint64_t taken = 0;
  for (Pair* pair : order_) {
    BlockQueue& queue = pair->queue;
    queue.is_admitted &= queue.has_work() || queue.awaits_first_notice();
    if (queue.is_admitted) taken += std::min(queue.cost(), kPeerFlight);
  }
  is_crowded_ = false;
  for (Pair* pair : order_) {
    BlockQueue& queue = pair->queue;
    if (!queue.has_work()) continue;
    if (!queue.is_admitted && (taken < most || queue.owes_reply())) {
      queue.is_admitted = true;
      taken += std::min(queue.cost(), kPeerFlight);
    }
    if (queue.is_admitted) pair->connection.serve(queue);
    is_crowded_ |= !queue.is_admitted;
  }
}

}  // namespace landfall
