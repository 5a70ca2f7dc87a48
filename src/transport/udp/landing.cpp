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

Landing::Landing(const Node& node, int lane, Carrier& carrier, CrewMember& crew)
    : node_(node), lane_(lane), carrier_(carrier), crew_(crew), targets_(node.ranks.size()) {}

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
  if (header.kind == Kind::block) return place_block(header, payload);
  if (!is_valid(header, payload)) return false;

  std::byte* address = node_.ranks[header.target].memory.data() + header.offset;
  if (header.kind == Kind::put) {
    // Keeps it behind what it was fenced from.
    std::atomic_thread_fence(std::memory_order_release);
    word_safe_copy(address, payload);
  } else {
    serve(header, *take<Operands>(payload), address);
  }
  if (!std::exchange(targets_[header.target].written, true)) written_.push_back(header.target);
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

bool Landing::place_block(const Header& header, Bytes payload) {
  if (header.target >= node_.ranks.size() || header.window == 0 || payload.empty()) return false;
  if ((header.flags & kForAllMembers) == 0) return place_in_window(header.target, header, payload);
  bool placed = false;
  for (std::size_t local = 0; local < node_.ranks.size(); ++local) {
    placed |= place_in_window(local, header, payload);
  }
  return placed;
}

bool Landing::place_in_window(std::size_t local, const Header& header, Bytes payload) {
  const LocalRank& rank = node_.ranks[local];
  const std::span slots(rank.queues->slots.data(), rank.queues->slots_used.load());
  const auto slot = std::ranges::find_if(
      slots, [&](const Slot& candidate) { return candidate.window.load() == header.window; });
  if (slot == slots.end()) return false;

  const Descriptor& descriptor = slot->descriptor;
  if (!descriptor.receive.covers(header.source)) return false;
  const Extent block = descriptor.receive.of(header.source, rank.memory.data());
  if (!fits(header.offset, payload.size(), block.bytes)) return false;

  const Landed landed{static_cast<std::uint16_t>(local),
                      static_cast<std::uint16_t>(slot - slots.begin()), slot->ticket.load(),
                      payload.size()};
  const int home =
      (header.flags & kLent) == 0
          ? lane_
          : node_.job.lane_of(descriptor.roster.members(rank.memory.data())[header.source]);
  if (home == lane_ && !expects(landed)) return false;

  std::byte* destination = rank.memory.data() + block.offset + header.offset;
  if (descriptor.streaming != 0) {
    stream_copy(destination, payload);
    streamed_ = true;
  } else {
    std::memcpy(destination, payload.data(), payload.size());
  }

  if (home == lane_) {
    count(landed);
  } else {
    crew_.tell(home, landed);
  }
  return true;
}

void Landing::on_landed(const Landed& landed) {
  const Slot& slot = node_.ranks[landed.local].queues->slots[landed.slot];
  if (slot.ticket.load() == landed.ticket && expects(landed)) count(landed);
}

Landing::Progress& Landing::progress_of(const Landed& landed) {
  std::vector<Progress>& all = targets_[landed.local].slots;
  if (all.size() <= landed.slot) all.resize(landed.slot + 1);
  if (all[landed.slot].ticket != landed.ticket) all[landed.slot] = {landed.ticket, 0};
  return all[landed.slot];
}

bool Landing::expects(const Landed& landed) {
  const Slot& slot = node_.ranks[landed.local].queues->slots[landed.slot];
  return fits(progress_of(landed).bytes, landed.bytes, slot.descriptor.expected[lane_]);
}

void Landing::count(const Landed& landed) {
  RankQueues& queues = *node_.ranks[landed.local].queues;
  Slot& slot = queues.slots[landed.slot];
  Progress& progress = progress_of(landed);
  progress.bytes += landed.bytes;
  if (progress.bytes != slot.descriptor.expected[lane_]) return;
  finish_streaming();
  report_transfer(slot.landed[lane_], progress.ticket, slot, queues, node_.waker);
}

void Landing::publish() {
  if (std::exchange(streamed_, false)) finish_streaming();
  for (const int local : written_) {
    targets_[local].written = false;
    RankQueues& queues = *node_.ranks[local].queues;
    // A read-modify-write, so that a thread that is just starting to watch sees the new bytes.
    if (queues.watchers.fetch_add(0) != 0) node_.waker.wake_rank(queues.caller_bell);
  }
  written_.clear();
}

}  // namespace landfall
