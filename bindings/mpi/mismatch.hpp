#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "call.hpp"
#include "landfall/exchange.hpp"

namespace landfall::mpi {

inline constexpr const char* kPartedWays =
    "LANDFALL_MPI_MIN_BLOCK lies between the members' receive sizes, so only some left a call to "
    "MPI";

/// A rank's position on moving the blocks in Rounds.
struct RoundsVote {
  bool is_able = false;  ///< Its thread may call MPI.
  bool can_split = false;
  int needed = 0;
};

struct Agreement {
  std::vector<std::uint64_t> incoming;  ///< The bytes that each member sends to this rank.
  int rounds;                           ///< 0 for a single step.
  bool splits;
  bool is_for_mpi;  ///< A member has a buffer on a device.
};

/// The steps that follow one on whose arguments the members disagreed. Receivers may have room to
/// spare, since MPIs allow that and programs rely on it.
class Negotiation {
 public:
  Negotiation(const Call& call, int members, RoundsVote vote);

  /// What all members run next, once the last step has ended. Null if result() is known.
  std::optional<Exchange> next_step();
  /// Throws the same Disagreement on every member if they are in different calls, name different
  /// roots, or send more than a receiver has room for. Throws another Failure if these are
  /// different calls because some left one to MPI, from which the job cannot recover.
  Agreement result() const;

 private:
  /// One rank's view of the call.
  struct Statement {
    Operation operation = Operation::alltoall;
    int root = 0;
    int oversized_source = -1;  ///< A member that sends this rank more than it has room for.
    std::uint64_t sent = 0;
    std::uint64_t room = 0;
    RoundsVote rounds = {};
    std::uint64_t history = 0;
    bool is_on_device = false;
  };

  Statement own_statement() const;

  const Call& call_;
  RoundsVote vote_;
  int steps_ = 0;
  std::vector<std::uint64_t> outgoing_;
  std::vector<std::uint64_t> incoming_;
  std::array<Statement, 1> own_;
  std::vector<Statement> all_;
};

}  // namespace landfall::mpi
