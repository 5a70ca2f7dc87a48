#include "transport/udp/landing.hpp"

#include <algorithm>
#include <utility>

#include "base/copy.hpp"

namespace landfall {
namespace {

template <class Word>
std::uint64_t run_atomic(std::byte* address, const Operands& request) {
  std::atomic_ref<Word> word(*reinterpret_cast<Word*>(address));
  const auto operand = static_cast<Word>(request.operand);
  if (request.operation == Atomic::add) return word.fetch_add(operand);
  if (request.operation == Atomic::swap) return word.exchange(operand);
  if (request.operation == Atomic::bit_and) return word.fetch_and(operand);
  if (request.operation == Atomic::bit_or) return word.fetch_or(operand);
  if (request.operation == Atomic::bit_xor) return word.fetch_xor(operand);
  auto old = static_cast<Word>(request.expected);
  word.compare_exchange_strong(old, operand);
  return old;
}

}  // namespace

Landing::Landing(const Node& node, Carrier& carrier)
    : node_(node), carrier_(carrier), is_written_(node.ranks.size()) {}

bool Landing::is_valid(const Header& header, Bytes payload) const {
  if (header.target >= node_.ranks.size()) return false;
  const std::uint64_t heap = node_.job.heap_bytes;
  if (header.kind == Kind::put)
    return !payload.empty() && fits(header.offset, payload.size(), heap);

  const std::optional<Operands> request = take<Operands>(payload);
  if (!request || !payload.empty() || !fits(header.offset, request->bytes, heap)) return false;
  if (header.kind == Kind::get) return request->bytes != 0 && request->bytes <= kStagingBytes;
  return header.kind == Kind::atomic && (request->bytes == 4 || request->bytes == 8) &&
         header.offset % request->bytes == 0 && request->operation <= Atomic::compare_swap;
}

bool Landing::apply(const Header& header, Bytes payload) {
  if (!is_valid(header, payload)) return false;

  std::byte* address = node_.ranks[header.target].memory.data() + header.offset;
  if (header.kind == Kind::put) {
    // Keeps it behind what it was fenced from.
    std::atomic_thread_fence(std::memory_order_release);
    word_safe_copy(address, payload);
  } else {
    serve(header, *take<Operands>(payload), address);
  }
  if (!is_written_[header.target]) written_.push_back(header.target);
  is_written_[header.target] = true;
  return true;
}

void Landing::serve(const Header& header, const Operands& request, std::byte* address) {
  Put reply{.data = address,
            .bytes = request.bytes,
            .source = header.source & 0xffff,
            .target = static_cast<std::uint16_t>(header.source >> 16),
            .kind = Kind::reply};
  if (header.kind == Kind::atomic) {
    reply.window = request.bytes == 4 ? run_atomic<std::uint32_t>(address, request)
                                      : run_atomic<std::uint64_t>(address, request);
    reply.data = nullptr;
    reply.bytes = sizeof reply.window;
    if (request.fetches == 0) return;
  }
  carrier_.carry(header.node, reply);
}

void Landing::publish() {
  for (const int local : written_) {
    is_written_[local] = false;
    RankQueues& queues = *node_.ranks[local].queues;
    // A read-modify-write, so that a thread that is just starting to watch sees the new bytes.
    if (queues.watchers.fetch_add(0) != 0) node_.waker.wake_rank(queues.caller_bell);
  }
  written_.clear();
}

}  // namespace landfall
