#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "landfall/exchange.hpp"

namespace landfall {

/// The first nine are the values of Pattern. The others move no blocks, and take a single vote.
enum class Operation : std::uint8_t {
  barrier = static_cast<int>(Pattern::broadcast) + 1,
  allreduce,
  allocate,
  split,
  join,
  leave,
  watch,  ///< A round of the deadlock detector.
  checkpoint,
  restore,
  saved_sizes,
  step_on_disk,
  wait_for_disk,
  parting,  ///< The first of the two votes of Job::leave. Engines act only on the second.
  mpi_finalize,
};

constexpr Operation operation_of(Pattern pattern) { return static_cast<Operation>(pattern); }
const char* to_string(Operation operation);

/// The most bytes of a reduction that travel in a vote.
inline constexpr std::size_t kMaxVoteValues = 1024;

/// Stands in a plan's next step for a member that has destroyed it.
inline constexpr std::uint8_t kFarewell = 2;

/// What every member of a step must pass alike.
struct Arguments {
  Operation operation = Operation::barrier;
  std::uint8_t planning = 0;  ///< 1 if the step only checks a new plan's arguments, or kFarewell.
  Scalar scalar = {};
  Reduction reduction = {};
  std::int32_t root = 0;
  std::uint64_t bytes = 0;
  std::uint32_t part = 0;  ///< Which step of its call this is, from 0.
  Tag tag = {};

  bool operator==(const Arguments&) const = default;
  /// Equal, except that an empty tag matches any.
  bool matches(const Arguments& other) const;
};

/// Names a step throughout the job. Every team and every plan is a context that counts its steps.
struct StepId {
  std::uint64_t context = 0;
  std::uint64_t step = 0;

  auto operator<=>(const StepId&) const = default;  // NOLINT(modernize-use-nullptr): false report
  /// Stands for the step in a Slot. Never 0.
  std::uint64_t stamp() const { return (scramble(context) + step) << 1 | 1; }
  /// Names the step's receive areas, so that a block finds none on a member with other arguments.
  std::uint64_t region(Arguments arguments) const {
    arguments.tag = {};  // The empty one matches any, and the commit vote compares the others.
    std::uint64_t name = scramble(stamp());
    for (Bytes rest = bytes_of(arguments); const auto word = take<std::uint32_t>(rest);)
      name = scramble(name ^ *word);
    return name | 1;
  }
};

/// Sums over all blocks, plus at the sender and minus at the receiver: zero if both ends agree.
struct SizeSignature {
  std::uint64_t hashes = 0;
  // If a single pair disagrees, these give it away: sources / bytes and targets / bytes.
  std::uint64_t bytes = 0;
  std::uint64_t sources = 0;
  std::uint64_t targets = 0;

  static SizeSignature of_block(std::uint64_t source, std::uint64_t target, std::uint64_t bytes) {
    return {hash_of(source, target, bytes), bytes, source * bytes, target * bytes};
  }
  void add(const SizeSignature& other, int sign = 1) {
    const auto factor = static_cast<std::uint64_t>(sign);
    hashes += factor * other.hashes;
    bytes += factor * other.bytes;
    sources += factor * other.sources;
    targets += factor * other.targets;
  }
};

/// How long a vote takes to reach another node, in eighths of the time that one send takes. 0 if
/// that is not known.
using HopCost = std::uint16_t;
inline constexpr HopCost kSendCost = 8;

/// The last two are no votes: see Ballot.
enum class Phase : std::uint8_t { entry, commit, confirmation, deposit, receipt };

/// One rank's vote, or the sum of many. The sum of all is the decision.
struct VoteHeader {
  StepId id;
  Arguments arguments;
  Arguments dissent;  ///< The arguments of `dissenter`.
  SizeSignature balance;
  std::uint64_t raised = 0;     ///< How many voters raised the flag. Its meaning is the call's.
  std::int32_t voter = 0;       ///< A world rank that passed `arguments`.
  std::int32_t dissenter = -1;  ///< A world rank that passed others, or -1.
  std::int16_t last_rank = 0;
  HopCost hop = 0;  ///< The highest that a node has measured. It sets the next step's radix.
  std::uint32_t last_waited_us = 0;  ///< From when `last_rank` entered until its node voted.
  std::uint8_t round = 0;
  std::uint8_t part = 0;         ///< Of the nodes that meet in that round, whose sum this is.
  std::uint8_t needs_entry = 0;  ///< 1 if a voter waits for the entry vote.
  std::uint8_t needs_confirmation = 0;  ///< 1 if it may wait behind other data. See Ballot.
  std::uint16_t value_bytes = 0;        ///< How much of a reduction comes with the vote.
  Phase phase = Phase::entry;
  std::uint8_t is_last = 0;  ///< 1 if agreement in this phase commits the step.

  /// Counts in another vote, or sum of votes, for the same step. Not its values.
  void add(const VoteHeader& other);
  bool agreed() const { return dissenter < 0 && balance.hashes == 0; }
  /// Whether all its voters have destroyed the plan, and know of no member that has started it.
  bool is_farewell() const {
    return arguments.planning == kFarewell && agreed() && phase == Phase::entry;
  }
};
static_assert(std::has_unique_object_representations_v<VoteHeader>);

inline VoteHeader vote_for(const Arguments& arguments, const SizeSignature& balance = {}) {
  VoteHeader vote;
  vote.arguments = arguments;
  vote.balance = balance;
  return vote;
}

}  // namespace landfall
