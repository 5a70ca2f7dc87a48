#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <vector>

#include "transport/udp/probe_budget.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// The way into one thread: checks each datagram, and joins the fragments of those that were cut to
/// size before their path's MTU shrank. Of a heartbeat or alarm that comes on several rails, it
/// passes the first.
class Ingress {
 public:
  /// `self` is a node, or with kRankSocket a rank.
  Ingress(const JobMap& job, int self, int thread, Counts& counts, ProbeBudget& probes)
      : job_(job), self_(self), thread_(thread), counts_(counts), probes_(probes) {}

  /// Forgets the fragments of the datagrams whose header `is_needless`.
  template <class IsNeedless>
  void forget(IsNeedless is_needless) {
    std::erase_if(partials_, [&](const Partial& each) { return is_needless(each.header); });
  }

  /// Empty if `bytes` is rejected, or completes no datagram. Valid until the next call.
  std::optional<Datagram> open(Bytes bytes);

 private:
  /// The fragments of all the times that one payload was sent add up.
  struct Partial {
    Header header;
    std::uint32_t payload_crc;
    std::vector<std::byte> payload;
    std::bitset<65536 / kGrain> grains;
  };

  std::optional<Datagram> join(const Datagram& fragment);
  bool is_copy(const Header& header);

  const JobMap& job_;
  int self_;
  int thread_;
  Counts& counts_;
  ProbeBudget& probes_;
  std::deque<Partial> partials_;
  std::vector<std::byte> joined_;
  std::map<int, std::deque<std::uint64_t>> recent_numbers_;  ///< Of those, by sender.
};

}  // namespace landfall
