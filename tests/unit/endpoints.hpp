#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "fake_node.hpp"

namespace landfall::test {

inline constexpr RegionId kStep = 9;
inline constexpr std::uint16_t kBulkPuts = 256;

/// A receive area that only counts.
struct Area final : Region {
  bool write(std::uint32_t /*source*/, std::uint64_t /*offset*/, Bytes bytes) override {
    landed += bytes.size();
    return true;
  }

  std::uint64_t landed = 0;
};

/// One lane's endpoint on each node, on a network without delay unless a test adds it.
class Endpoints : public testing::Test {
 protected:
  struct End {
    End(int index, int nodes, std::uint64_t socket_bytes, int thread) : fake(index, nodes) {
      // As peers, ranks then have the numbers of their nodes.
      for (std::uint16_t rank = 0; thread == kRankSocket && rank < nodes; ++rank)
        fake.job.places[rank] = {rank, 0};
      fake.job.mtu = 9000;
      fake.job.socket_bytes = socket_bytes;
      udp.emplace(fake.node, fake.status.threads[0].counts, fake.uplink,
                  UdpEndpoint::Config{index, thread, 0, &heaps, [](int, Bytes) { return true; }});
      udp->begin(fake.now);
    }

    FakeNode fake;
    Landing heaps{fake.node, 0};
    std::optional<UdpEndpoint> udp;
    Duration delay{};  ///< Of what it sends.
    bool is_paused = false;
    std::multimap<Time, Message> socket;
    std::array<Area, 2> areas;
  };

  explicit Endpoints(int nodes = 3, std::uint64_t socket_bytes = 1 << 20, int thread = 0)
      : thread_(thread) {
    for (int node = 0; node < nodes; ++node) ends_.emplace_back(node, nodes, socket_bytes, thread);
    now_ = ends_[0].fake.now;
  }

  UdpEndpoint& udp(int node) { return *ends_[node].udp; }
  std::uint64_t landed(int node, int target = 0) const { return ends_[node].areas[target].landed; }
  void open(int node, RegionId id = kStep, int target = 0, int targets = 1) {
    udp(node).open(id, target, targets, ends_[node].areas[target]);
  }
  void write(int to, std::size_t bytes, RegionId id = kStep, std::uint16_t target = 0) {
    udp(0).write(id, {static_cast<std::uint16_t>(to), target, 0, Bytes(data_).first(bytes)});
  }
  void close_both(RegionId id, Closing closing) {
    for (const int node : {0, 1}) udp(node).close(id, 0, closing);
  }

  bool pass(int node) {
    End& end = ends_[node];
    if (end.is_paused) return false;
    end.udp->begin(now_ += std::chrono::microseconds(5));
    for (; !end.socket.empty() && end.socket.begin()->first <= now_;
         end.socket.erase(end.socket.begin())) {
      const auto& [arrived, message] = *end.socket.begin();
      end.udp->receive(message, thread_ == kRankSocket ? now_ - arrived : Duration{});
    }
    bool worked = end.udp->finish();
    for (const Outgoing& datagram : end.udp->egress().pending()) {
      worked = true;
      if (datagram.header.kind == Kind::put) put_bytes_ += datagram.payload.size();
      if (loses_ && loses_(datagram)) continue;
      Message& message = ends_[datagram.peer].socket.emplace(now_ + end.delay, Message())->second;
      append(message, bytes_of(datagram.sealed_header()));
      append(message, datagram.payload);
    }
    end.udp->egress().clear();
    return worked;
  }
  /// Until nobody has anything to do before a timer.
  void run() {
    for (bool worked = true; std::exchange(worked, false);) {
      for (int node = 0; node < std::ssize(ends_); ++node) worked |= pass(node);
    }
  }
  void run_for(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += std::chrono::milliseconds(1)) run();
  }
  void post_fenced_put(std::uint16_t node, std::uint16_t index) {
    udp(0).post({.id = {0, index},
                 .order = Order::fence,
                 .node = node,
                 .local = std::span(data_).first(FakeNode::kHeapBytes),
                 .operands = {}});
  }
  void post_bulk_puts(std::uint16_t node) {
    for (std::uint16_t index = 1; index <= kBulkPuts; ++index) post_fenced_put(node, index);
  }
  /// Whether a put to `node` that follows all earlier ones completes.
  bool completes_fenced_put(std::uint16_t node, Duration within) {
    post_fenced_put(node, 0);
    run_for(within);
    if (udp(0).completions().empty()) return false;
    udp(0).completions().pop();
    return true;
  }

  int thread_;
  std::deque<End> ends_;
  Time now_;
  std::vector<std::byte> data_ = std::vector<std::byte>(8 << 20);
  std::function<bool(const Outgoing&)> loses_;
  std::uint64_t put_bytes_ = 0;
};

}  // namespace landfall::test
