#include "rma/origin.hpp"

namespace landfall {

Origin::Origin(const Node& node, int lane, HeapTransport& within_node, HeapTransport& between_nodes)
    : node_(node), lane_(lane), within_node_(within_node), between_nodes_(between_nodes) {
  for (int local = lane; local < std::ssize(node.ranks); local += node.job.lanes) {
    has_news_.push_back(false);
  }
}

bool Origin::post_requests() {
  bool found = false;
  for (std::size_t sender = 0; sender < has_news_.size(); ++sender) {
    found |= rank_of(sender).queues->commands.drain([&](std::uint16_t index) {
      post({static_cast<std::uint16_t>(sender), index});
    });
  }
  return found;
}

void Origin::post(AccessId id) {
  const LocalRank& rank = rank_of(id.sender);
  WorkRequest& request = rank.queues->requests[id.index];
  const Place place = node_.job.places[request.target];
  const bool is_in_place = request.storage == WorkRequest::Storage::in_place;
  (place.node == node_.index ? within_node_ : between_nodes_)
      .post({.id = id,
             .opcode = request.opcode,
             .order = request.order,
             .is_bulk = request.is_bulk,
             .node = place.node,
             .target = place.local,
             .offset = request.offset,
             .local = is_in_place ? rank.at({request.local, request.bytes})
                                  : rank.queues->data_of(request),
             .operands = request.operands});
}

void Origin::report_completions() {
  for (HeapTransport* transport : {&within_node_, &between_nodes_}) {
    for (Queue<AccessId>& completions = transport->completions(); !completions.empty();) {
      const AccessId id = completions.pop();
      rank_of(id.sender).queues->completions.push(id.index);
      has_news_[id.sender] = true;
    }
  }
  for (std::size_t sender = 0; sender < has_news_.size(); ++sender) {
    if (!has_news_[sender]) continue;
    has_news_[sender] = false;
    RankQueues& queues = *rank_of(sender).queues;
    if (queues.completions.takes_notification()) node_.waker.wake_rank(queues.caller_bell);
  }
}

}  // namespace landfall
