#include <cxxabi.h>
#include <fmt/format.h>

#include "api/compound_call.hpp"
#include "base/valgrind.hpp"
#include "checkpoint/registration.hpp"
#include "landfall/job.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Beyond any memory, yet safe to add to.
constexpr std::uint64_t kImpossible = std::uint64_t{1} << 60;

std::uint64_t bytes_for(std::size_t count, std::size_t element_bytes) {
  return element_bytes != 0 && count > kImpossible / element_bytes ? kImpossible
                                                                   : count * element_bytes;
}

constexpr Arguments kAllocating{Operation::allocate, 0, Scalar::u64, Reduction::max, 0, 0, 0,
                                Tag("new")};

using Pair = std::array<std::uint64_t, 2>;

Pair largest(CompoundCall& call, Pair mine) {
  call.vote(std::as_writable_bytes(std::span(mine)));
  return mine;
}

/// Ranks free their buffers when they like, so a gap on one may not yet be a gap on another.
std::uint64_t agree_on_offset(CompoundCall& call, const Memory& memory, std::uint64_t bytes,
                              std::uint64_t alignment) {
  for (std::uint64_t from = 0;;) {
    const std::uint64_t mine = memory.find_in_heap(bytes, alignment, from);
    const auto [highest, not_lowest] = largest(call, {mine, ~mine});
    if (highest == ~not_lowest) return highest;
    from = highest;
  }
}

struct Need {
  std::uint64_t bytes;
  std::uint64_t alignment;
};

Need agree_on_need(CompoundCall& call, std::uint64_t bytes, std::uint64_t alignment) {
  if (!std::has_single_bit(alignment) || alignment > Arena::kLargestAlignment) {
    throw Error(Code::invalid_argument,
                fmt::format("`alignment` is {}, not a power of two up to 2 MiB", alignment));
  }
  const auto [most, strictest] =
      largest(call, {std::max<std::uint64_t>(bytes, 1), std::max(alignment, kCacheLine)});
  if (most >= kImpossible)
    throw Error(Code::out_of_memory, "allocate: no machine could hold `count` elements");
  return {most, strictest};
}

/// The lowest place that is free on every rank.
Extent agree_on_place(CompoundCall& call, const Session& session, const Need& need) {
  const std::uint64_t offset = agree_on_offset(call, session.memory(), need.bytes, need.alignment);
  const std::uint64_t heap_bytes = session.job().heap_bytes;
  if (fits(offset, need.bytes, heap_bytes)) return {offset, need.bytes};
  throw Error(Code::out_of_memory,
              fmt::format("allocate: the heap of {} has no room for {} more bytes; use --heap {} "
                          "(LANDFALL_HEAP) or more",
                          format_size(heap_bytes), need.bytes,
                          format_size(round_up(offset + need.bytes, 1 << 20))));
}

/// Gives `place` its pages on every rank, or on none.
void reserve(CompoundCall& call, Session& session, const Extent& place) {
  session.memory().reserve_heap(place.offset + place.bytes, [&](bool has_room) {
    const std::uint64_t not_first =
        largest(call, {has_room ? 0 : ~static_cast<std::uint64_t>(session.rank())})[0];
    if (not_first == 0) return;
    const auto rank = static_cast<int>(~not_first);
    const int node = session.job().places[rank].node;
    session.registration->note_shortage(rank);
    throw Error(Code::out_of_memory,
                fmt::format("allocate: rank {} on node {} has too little free memory for {} more "
                            "bytes of heap; --heap (LANDFALL_HEAP) reserves it at start-up",
                            rank, node, place.bytes),
                0, rank, node);
  });
}

/// What is reserved for an allocation that is about to be freed or moved.
Extent unused_extent(Session& session, Bytes bytes, const char* action) {
  const Memory& memory = session.memory();
  const Extent reserved = memory.allocation_around({*memory.offset_of(bytes.data()), 0})->extent;
  Session::Call call(session, Session::Call::Finishing{});
  // The program need not wait for a started transfer, so this does.
  call.await(
      [&] { return session.is_over() || call.one_sided().is_done_with(reserved, bytes.data()); });
  const Extent addresses = extent_of({bytes.data(), reserved.bytes});
  if (!claims_of(call).needs(addresses) || session.is_over()) return reserved;
  throw Error(Code::invalid_argument,
              fmt::format("a buffer was {} while a released or started plan uses it", action));
}

}  // namespace

Allocation Job::allocate_bytes(std::size_t count, std::size_t element_bytes,
                               std::size_t alignment) {
  return world_.state_->run_whole("allocate", [&] {
    CompoundCall call(*world_.state_, kAllocating);
    const std::uint64_t mine = bytes_for(count, element_bytes);
    const Extent place = agree_on_place(call, *session_, agree_on_need(call, mine, alignment));
    Memory& memory = session_->memory();
    reserve(call, *session_, place);
    const Extent used = memory.claim_in_heap(place);
    Allocation allocation(session_, {memory.at(place), mine});
    memory.zero_in_heap(used, [&] { memory.check_job(); });
    call.vote();  // Nobody may put to it before everybody has zeroed it.
    return allocation;
  });
}

void Job::reallocate_bytes(Allocation& block, std::size_t count, std::size_t element_bytes,
                           std::size_t alignment) {
  Arguments arguments = kAllocating;
  arguments.tag = Tag("resizing");
  world_.state_->run_whole("allocate", [&] {
    CompoundCall call(*world_.state_, arguments);
    Memory& memory = session_->memory();
    memory.locate_symmetric(block.bytes_.data(), block.bytes_.size(), "block");
    const Extent old = unused_extent(*session_, block.bytes_, "resized");
    const std::uint64_t mine = bytes_for(count, element_bytes);
    const Need need = agree_on_need(call, mine, alignment);
    if (largest(call, {old.offset, ~old.offset}) != Pair{old.offset, ~old.offset}) {
      throw Error(Code::mismatch, "reallocate: the ranks name different blocks");
    }

    const Claim claim = memory.allocation_around(old).value();
    memory.release(old.offset);
    Extent place{old.offset, need.bytes};
    std::optional<Extent> used;
    try {
      const std::uint64_t next_gap = memory.find_in_heap(need.bytes, need.alignment, old.offset);
      if (largest(call, {next_gap})[0] != old.offset ||
          !fits(old.offset, need.bytes, session_->job().heap_bytes)) {
        place = agree_on_place(call, *session_, need);
      }
      reserve(call, *session_, place);
      used = memory.claim_in_heap(place);
      memory.refill_in_heap(*used, {old.offset, block.bytes_.size()},
                            std::min(block.bytes_.size(), mine), [&] { call.vote(); });
    } catch (...) {
      if (used) memory.release(place.offset);
      memory.restore_in_heap(claim);
      throw;
    }
    block.bytes_ = {memory.at(place), mine};
    try {
      call.vote();  // Nobody may put to it before everybody has moved it.
    } catch (const abi::__forced_unwind&) {
      throw;  // The thread is cancelled.
    } catch (...) {
      // By a fault or a hook's exception the job is over, so nobody will. The block has changed,
      // and the next call reports the error.
    }
  });
}

Allocation Job::allocate_private_bytes(std::size_t count, std::size_t element_bytes) {
  session_->check_not_forked();
  Memory& memory = session_->memory();
  const std::uint64_t bytes = bytes_for(count, element_bytes);
  const std::span block(memory.at({memory.allocate_private(bytes), bytes}), bytes);
  mark_defined(block);
  return {session_, block};
}

Allocation::File Allocation::file() const {
  if (!session_) throw Error(Code::invalid_argument, "the allocation is empty");
  Memory& memory = session_->memory();
  return {memory.lend_file().get(),
          kMemoryStart + memory.locate_symmetric(bytes_.data(), bytes_.size(), "allocation")};
}

void Allocation::reset() {
  if (session_ && !session_->is_forked()) {
    Memory& memory = session_->memory();
    // A resize that ran out of memory halfway has ended the job, and left the block unclaimed.
    if (memory.allocation_around({*memory.offset_of(bytes_.data()), 1}))
      memory.release(unused_extent(*session_, bytes_, "freed").offset);
  }
  bytes_ = {};
  session_.reset();
}

Allocation::~Allocation() {
  try {
    reset();
  } catch (const Error& error) {
    Session::Call(*session_, Session::Call::Finishing{}).abort(error.what());
  } catch (...) {
    Session::Call(*session_, Session::Call::Finishing{}).abort("a buffer could not be freed");
  }
}

}  // namespace landfall
