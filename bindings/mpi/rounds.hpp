#pragma once

#include <cstdint>
#include <span>

#include "call.hpp"
#include "progress.hpp"
#include "scratch.hpp"

namespace landfall::mpi {

/// Moves a call's blocks in several steps, so that the packed copies hold only a part of them at a
/// time. It calls MPI between the steps, so it serves only blocking calls.
struct Rounds {
  /// How many rounds keep this rank's copies small. 0 if one step does.
  static int needed_by(const Call& call);
  /// Whether this rank can pack and unpack pieces of its large blocks.
  static bool can_split(const Call& call);
  /// Whether a round could land on what a later one sends, unless all of that is packed first.
  static bool need_packed_send(const Call& call, int rank, std::span<const std::uint64_t> incoming);

  /// The packed pieces of one round.
  struct Buffers {
    Scratch::Buffer from;
    Scratch::Buffer into;
  };

  /// Takes what run() needs, unless `buffers` has it.
  void reserve(Scratch& scratch, Buffers& buffers) const;
  /// As reserve(), before the call's first step. It also makes sure of what run() will map.
  void prepare(Scratch& scratch, Buffers& buffers) const;
  /// Collective.
  void run(const Buffers& buffers, Packer& packer, Progress& progress) const;

  const Team& team;
  const Call& call;
  std::span<const std::uint64_t> incoming;  ///< The bytes that each member sends.
  int count;                                ///< The most that any member needs.
  bool splits;                              ///< can_split() holds on all members.
  std::span<const std::byte> packed_send;   ///< All of the send side, or empty if it is unpacked.
};

}  // namespace landfall::mpi
