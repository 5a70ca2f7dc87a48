#pragma once

#include "base/wide_sum.hpp"
#include "scenario.hpp"
#include "shm/slot.hpp"

namespace landfall::sim {

/// Pseudo-random bytes that depend on `key`. They stay valid for ever.
Bytes contents(std::uint64_t key, std::uint64_t bytes);

/// A one-sided call on part of a block, which a member makes right before or after the step.
struct Touch {
  enum class Kind : std::uint8_t {
    // Before.
    feed,   ///< Writes part of a block that the target sends, and leaves out itself.
    spoil,  ///< Writes where a block will land.
    peek,   ///< Reads there, and must not find the block yet.
    // After.
    fetch,      ///< Reads a block that has landed.
    overwrite,  ///< Writes over a block of either side.
  };

  Kind kind = Kind::feed;
  int source = 0;  ///< World ranks.
  int target = 0;
  Extent place;
  Bytes contents;  ///< What is written, or fetched.
  bool is_atomic = false;

  bool is_before() const { return kind < Kind::fetch; }
  bool is_get() const { return kind == Kind::peek || kind == Kind::fetch; }
};

/// One step of a team or a plan, as all its members call it.
struct Call {
  int team = 0;
  StepId id;
  Arguments arguments;  ///< `bytes` is a block's size, or the largest if they differ.
  std::uint64_t seed = 0;
  std::uint64_t unit = 1;  ///< The bytes of an element.
  double density = 1;      ///< The share of pairs that are not empty, where sizes differ by pair.
  int send_area = 0;
  int receive_area = 0;
  bool planned = false;
  int dissenter = -1;  ///< The member that passes other arguments.
  bool dissenter_leaves = false;
  bool is_abandoned = false;  ///< Some members have destroyed the plan.
  bool has_strides = false;   ///< On some members' sides.
  /// If this is one of the two steps of an allreduce in slices: which call is the first.
  std::optional<int> first_of_sum = {};
  std::vector<Touch> touches = {};

  bool must_mismatch() const { return dissenter >= 0 || is_abandoned; }
  /// As in the library, whose votes carry floating-point sums in a wider form.
  bool has_wide_sums() const {
    return arguments.operation == Operation::allreduce && arguments.scalar == Scalar::f64 &&
           arguments.reduction == Reduction::sum;
  }
  /// Of a reduction: it gets as many values as take about so many bytes in a vote.
  void set_vote_bytes(std::uint64_t bytes) {
    arguments.bytes = has_wide_sums() ? divide_up(bytes, kWideSumBytes) * sizeof(double) : bytes;
  }
  bool moves_blocks() const { return arguments.operation < Operation::barrier; }
  Pattern pattern() const { return static_cast<Pattern>(arguments.operation); }
};

/// A run of overlapping puts from one rank to a stretch of another that nobody else writes.
/// The stretch starts with a marker, which says how many strokes must be visible, and a spare word.
struct Letter {
  struct Stroke {
    Extent extent;        ///< Within the body.
    std::uint64_t piece;  ///< The size of the puts that it is made of.
  };
  static constexpr std::uint64_t kHeadBytes = 16;

  int source = 0;
  int target = 0;
  std::uint64_t offset = 0;
  std::uint64_t body_bytes = 0;
  std::vector<Stroke> strokes;
  /// In the source's private memory: what it puts from in place, then what it gets into.
  std::uint64_t local = 0;

  std::uint64_t body() const { return offset + kHeadBytes; }
  /// The marker once the source has done with the letter.
  std::uint64_t last_mark() const { return strokes.size() + 1; }
};

/// Puts or gets of one size, each of which is followed by the next. They only move zeroes.
struct Chatter {
  static constexpr std::uint64_t kMostBytes = 256 << 10;

  bool gets = false;
  std::uint64_t bytes = 0;
  std::vector<int> targets;  ///< One call is out for each entry.
};

struct Instruction {
  enum class Type : std::uint8_t {
    think,  ///< For `value` microseconds, and again until its cue: see Director.
    flush_all,
    fence_all,
    // The subject is a call.
    open,
    ready,  ///< `value` is the share, in kShares.
    start,
    wait,
    poll,  ///< Waits by testing now and then.
    read,  ///< Checks the receive area again, then overwrites both buffers.
    withdraw,
    bid_farewell,  ///< In place of the step.
    forget,        ///< Its team or plan is destroyed.
    touch,         ///< `value` says which.
    await_end,
    // The subject is a halo.
    release_halo,
    start_halo,
    wait_halo,
    retire_halo,
    // The subject is a letter, and `value` a count of its strokes.
    put,
    put_marker,
    signal,
    fence,
    flush,
    get,
    start_get,
    atomic,
    await_letter,
    chatter,  ///< Until the letter has come. `value` says which.
  };

  static constexpr std::uint32_t kShares = 60;

  Type type = Type::think;
  int subject = 0;
  std::uint64_t value = 0;
};

/// What every rank of a job does, and where in its memory.
///
/// A rank's memory holds areas for collectives, a shared counter, room for chatter, and letters.
struct Script {
  static constexpr int kPlans = 3;
  static constexpr int kAreas = 3 + 2 * kPlans;

  std::vector<std::vector<int>> teams;  ///< World ranks, in team order. The first is the world.
  std::vector<Call> calls;
  std::vector<Letter> letters;
  std::vector<Chatter> chatter;
  std::vector<std::uint64_t> halos;                ///< The seed of each.
  std::vector<std::vector<Instruction>> programs;  ///< By rank.

  std::uint64_t first_area = 0;
  std::uint64_t area_bytes = 0;
  std::uint64_t heap_bytes = 0;
  std::uint64_t private_bytes = 0;

  std::uint64_t area(int index) const { return first_area + index * area_bytes; }
  std::uint64_t counter() const { return area(kAreas); }
  std::uint64_t chatter_area() const { return counter() + sizeof(std::uint64_t); }
  std::uint64_t memory_bytes() const { return round_up(heap_bytes + private_bytes + 1, 4096); }

  Bytes stroke_contents(int letter, std::size_t stroke) const {
    return contents(hash_of(letter, stroke, 1, 1), letters[letter].strokes[stroke].extent.bytes);
  }
};

Script write_script(const Scenario& scenario);

}  // namespace landfall::sim
