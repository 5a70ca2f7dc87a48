#include "rma/one_sided.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/copy.hpp"
#include "base/valgrind.hpp"

namespace landfall {

namespace {

using Storage = WorkRequest::Storage;

/// However crowded the machine, a rank may stage two trains' worth.
constexpr std::size_t kLeastBuffers = 16;
/// A path is kept busy at a buffer in this time, 2 GB/s, even if that outgrows the cache.
constexpr Duration kTimePerBuffer = std::chrono::microseconds(4);
constexpr std::size_t kLeastBuffersPerNode = 4;
/// A burst beyond this is written past the target's cache. See journal/full-pipeline.md.
constexpr std::uint64_t kBulkBytes = 512 << 10;
/// A shorter write does not pay for the fence that ends streaming, and may be a flag.
constexpr std::uint64_t kLeastStreamed = 4 << 10;

}  // namespace

OneSided::Pool::Pool(std::size_t size, int nodes) : size_(size), free_(size), held_(nodes) {
  std::iota(free_.rbegin(), free_.rend(), 0);
}

OneSided::Index OneSided::Pool::take(int node) {
  const Index index = free_.back();
  free_.pop_back();
  ++held_[node];
  return index;
}

void OneSided::Pool::give_back(int node, Index index) {
  free_.push_back(index);
  --held_[node];
}

OneSided::OneSided(const Node& node, int local, const NodeMemory& memory,
                   std::uint64_t staging_bytes)
    : node_(node),
      memory_(memory),
      usual_buffers_(std::max<std::size_t>(staging_bytes / kStagingBytes, kLeastBuffers)),
      lane_(node.job.lane_of_local(local)),
      queues_(*node.ranks[local].queues),
      targets_(node.job.ranks),
      requests_(kWorkRequests, node.job.nodes),
      buffers_(kStagingBuffers, node.job.nodes) {
  opens_.reserve(kWorkRequests);  // A post must not fail halfway.
}

bool OneSided::load(int target, std::uint64_t offset, std::span<std::byte> destination) const {
  if (is_errand(offset)) return false;
  const Place place = node_.job.places[target];
  if (place.node != node_.index || targets_[target].open != 0) return false;
  const Bytes source = memory_.view(place.local, {offset, destination.size()});
  if (source.empty()) return false;
  word_safe_copy(destination.data(), source);
  return !node_.has_halted();  // A neighbour that has had its error may have reused the bytes.
}

bool OneSided::put(Remote& remote, Bytes& source) {
  while (WorkRequest* request = prepare_piece(Opcode::write, remote, source.size())) {
    std::memcpy(queues_.data_of(*request).data(), source.data(), request->bytes);
    mark_defined(queues_.data_of(*request));  // A reply may come here next.
    source = source.subspan(request->bytes);
    post(*request, {remote.serial});
  }
  return source.empty();
}

bool OneSided::get(Remote& remote, std::span<std::byte>& destination) {
  while (WorkRequest* request = prepare_piece(Opcode::read, remote, destination.size())) {
    post(*request, {remote.serial, destination.data()});
    destination = destination.subspan(request->bytes);
  }
  return destination.empty();
}

bool OneSided::post_in_place(Opcode opcode, const Remote& remote, const Extent& local) {
  WorkRequest* request = prepare(opcode, remote, local.bytes, Storage::in_place);
  if (request == nullptr) return false;
  request->local = local.offset;
  post(*request, {remote.serial});
  return true;
}

bool OneSided::atomic(const Remote& remote, const Operands& operands, bool is_signal, void* old) {
  WorkRequest* request = prepare(Opcode::atomic, remote, sizeof(std::uint64_t), Storage::inlined);
  if (request == nullptr) return false;
  request->operands = operands;
  post(*request, {remote.serial, static_cast<std::byte*>(old)}, is_signal);
  return true;
}

WorkRequest* OneSided::prepare_piece(Opcode opcode, Remote& remote, std::uint64_t left) {
  if (left == 0) return nullptr;
  // Pieces end at cache lines of the target, so that none splits a word.
  const std::uint64_t bytes =
      left <= kStagingBytes ? left : kStagingBytes - remote.offset % kCacheLine;
  const Storage storage = bytes <= WorkRequest::kInlineBytes ? Storage::inlined : Storage::staged;
  WorkRequest* request = prepare(opcode, remote, bytes, storage);
  if (request != nullptr) remote.offset += bytes;
  return request;
}

bool OneSided::has_staging_room(int node) const {
  const std::size_t in_transit =
      kLeastBuffersPerNode + node_.status.round_trips[node].get() / kTimePerBuffer;
  const std::size_t held = buffers_.held(node);
  return buffers_.has_room(node) && (held + buffers_.held() < usual_buffers_ || held < in_transit);
}

void OneSided::await_room(const Pool& pool, int node) const {
  // Refills in bursts, which make long trains. This node's completions alone are enough for one.
  needs_no_completions(pool.held(node) / 2 + 1);
}

WorkRequest* OneSided::prepare(Opcode opcode, const Remote& remote, std::uint64_t bytes,
                               Storage storage) {
  const int node = node_.job.places[remote.target].node;
  const bool is_staged = storage == Storage::staged;
  if (!requests_.has_room(node) || (is_staged && !has_staging_room(node))) {
    await_room(requests_.has_room(node) ? buffers_ : requests_, node);
    return nullptr;
  }
  WorkRequest& request = queues_.requests[requests_.take(node)];
  request.opcode = opcode;
  request.storage = storage;
  request.target = remote.target;
  request.offset = remote.offset;
  request.bytes = bytes;
  request.operands = {};
  burst_bytes_ = (open_ == 0 ? 0 : burst_bytes_) + bytes;
  request.is_bulk = bytes >= kLeastStreamed && burst_bytes_ > kBulkBytes;
  if (is_staged) request.local = buffers_.take(node);
  return &request;
}

void OneSided::post(WorkRequest& request, const Open& open, bool is_signal) {
  Target& target = targets_[request.target];
  request.order = order_next(target, is_signal);
  ++target.open;
  ++open_;
  const auto index = static_cast<Index>(&request - queues_.requests.data());
  if (opens_.size() <= index) opens_.resize(index + 1);
  opens_[index] = open;
  queues_.commands.push(index);
  node_.waker.wake_thread(lane_);
}

Order OneSided::order_next(Target& target, bool is_signal) const {
  const bool follows_fence = target.has_new_fence || target.fence_all_count != fence_all_count_;
  target.has_new_fence = false;
  target.fence_all_count = fence_all_count_;
  // A fence matters only while something from before it may still be on its way.
  target.is_fenced = target.open != 0 && (target.is_fenced || follows_fence);
  if (target.open != 0 && (follows_fence || is_signal)) return Order::fence;
  return target.is_fenced ? Order::ordered : Order::any;
}

void OneSided::reap() {
  if (node_.status.halt.load() != 0) return;
  queues_.completions.drain([&](Index index) {
    WorkRequest& request = queues_.requests[index];
    std::byte* destination = std::exchange(opens_[index], {}).destination;
    if (destination != nullptr) {
      const bool is_word = request.opcode == Opcode::atomic;
      word_safe_copy(destination, queues_.data_of(request).first(is_word ? request.operands.bytes
                                                                         : request.bytes));
    }
    --targets_[request.target].open;
    --open_;
    const int node = node_.job.places[request.target].node;
    if (request.storage == Storage::staged) buffers_.give_back(node, request.local);
    requests_.give_back(node, index);
  });
}

bool OneSided::needs_no_completions(std::size_t count) const {
  if (count != 0 && queues_.completions.notify_at(count))
    node_.waker.wake_rank(queues_.caller_bell);
  return count == 0;
}

template <class Selects>
bool OneSided::none_open(Selects selects) const {
  std::size_t count = 0;
  for (std::size_t i = 0; open_ != 0 && i < opens_.size(); ++i) {
    if (opens_[i].serial != 0 && selects(queues_.requests[i], opens_[i])) ++count;
  }
  return needs_no_completions(count);
}

bool OneSided::is_flushed(int target, Serial mark) const {
  if (mark >= begun_) return needs_no_completions(targets_[target].open);
  return none_open([&](const WorkRequest& request, const Open& open) {
    return open.serial <= mark && request.target == target;
  });
}

bool OneSided::is_all_flushed(Serial mark) const {
  if (mark >= begun_) return needs_no_completions(open_);
  return none_open(
      [&](const WorkRequest& /*request*/, const Open& open) { return open.serial <= mark; });
}

bool OneSided::is_done(Serial operation) const {
  return none_open(
      [&](const WorkRequest& /*request*/, const Open& open) { return open.serial == operation; });
}

bool OneSided::is_done_with(const Extent& extent, const std::byte* address) const {
  const Extent addresses = extent_of({address, extent.bytes});
  return none_open([&](const WorkRequest& request, const Open& open) {
    if (open.destination != nullptr) return overlap(extent_of({open.destination, 1}), addresses);
    return request.storage == Storage::in_place && request.local - extent.offset < extent.bytes;
  });
}

}  // namespace landfall
