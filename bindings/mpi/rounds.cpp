#include "rounds.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

namespace landfall::mpi {
namespace {

// At these sizes rounds take about as long as one step: journal/mpi-preload.md.
constexpr int kRounds = 8;
constexpr std::uint64_t kLeastCopiedBytes = 32 << 20;
constexpr std::uint64_t kLeastPieceBytes = 256 << 10;

/// The pieces of one side's blocks that travel in one round, by member.
struct Pieces {
  std::uint64_t total() const { return std::reduce(sizes.begin(), sizes.end()); }

  std::vector<std::uint64_t> starts;  ///< Within each block's packed bytes.
  std::vector<std::uint64_t> sizes;
};

/// A pair begins in the round that the sum of its ranks gives. That spreads small blocks over the
/// rounds, and a call in place sends each piece in the round in which it is overwritten.
Pieces pieces_of(std::span<const std::uint64_t> blocks, int rank, int round, bool splits) {
  Pieces pieces;
  for (int member = 0; member < std::ssize(blocks); ++member) {
    const std::uint64_t size = blocks[member];
    const std::uint64_t count =
        splits ? std::clamp<std::uint64_t>(size / kLeastPieceBytes, 1, kRounds) : 1;
    const std::uint64_t index = (round + rank + member) % kRounds;
    const auto start_of = [&](std::uint64_t piece) {
      return std::min(piece, count) * size / count;
    };
    pieces.starts.push_back(start_of(index));
    pieces.sizes.push_back(start_of(index + 1) - start_of(index));
  }
  return pieces;
}

/// Visits each piece with its member, its start in the block, and its place in `packed`.
template <class Visit>
void for_each(const Pieces& pieces, std::span<std::byte> packed, Visit visit) {
  for (std::size_t i = 0; i < pieces.sizes.size(); packed = packed.subspan(pieces.sizes[i++])) {
    if (pieces.sizes[i] > 0) visit(i, pieces.starts[i], packed.first(pieces.sizes[i]));
  }
}

}  // namespace

bool Rounds::would_help(const Call& call) {
  const bool copies_send = !call.send.plain() || call.swaps_in_place;
  if (!copies_send && call.receive.plain()) return false;
  // One step sends such a block to each node once, and rounds would send it to each rank.
  if (call.operation == Operation::allgather || call.operation == Operation::allgatherv)
    return false;
  return (copies_send ? call.send.total_size() : 0) +
             (call.receive.plain() ? 0 : call.receive.total_size()) >=
         kLeastCopiedBytes;
}

bool Rounds::can_split(const Call& call) {
  return call.send.can_split(2 * kLeastPieceBytes) && call.receive.can_split(2 * kLeastPieceBytes);
}

void Rounds::reserve(Scratch& scratch, Buffers& buffers) const {
  const auto fit = [&](Scratch::Buffer& buffer, std::span<const std::uint64_t> blocks) {
    std::uint64_t most = 0;
    for (int round = 0; round < kRounds; ++round)
      most = std::max(most, pieces_of(blocks, team.rank(), round, splits).total());
    if (most <= buffer.bytes().size()) return;
    buffer = {};
    buffer = scratch.take(most);
  };
  fit(buffers.from, call.bytes_to_each(team.size()));
  fit(buffers.into, incoming);
}

void Rounds::run(const Buffers& buffers, Packer& packer, Progress& progress) const {
  const std::vector<std::uint64_t> outgoing = call.bytes_to_each(team.size());
  const auto& [from, into] = buffers;
  std::vector<std::uint64_t> packed_starts(call.send.sizes().size());
  std::exclusive_scan(call.send.sizes().begin(), call.send.sizes().end(), packed_starts.begin(),
                      std::uint64_t{0});

  for (int round = 0; round < kRounds; ++round) {
    const Pieces sent = pieces_of(outgoing, team.rank(), round, splits);
    const Pieces received = pieces_of(incoming, team.rank(), round, splits);
    for_each(sent, from.bytes(), [&](int member, std::uint64_t start, auto piece) {
      const std::size_t block = call.send.block_for(member);
      if (packed_send.empty()) return call.send.pack(packer, block, start, piece);
      std::ranges::copy(packed_send.subspan(packed_starts[block] + start, piece.size()),
                        piece.begin());
    });
    progress.run(team, {.pattern = Pattern::alltoallv,
                        .send = from.bytes(),
                        .receive = into.bytes(),
                        .send_layout = {sent.sizes},
                        .receive_layout = {received.sizes}});
    if (call.keeps_own_block) continue;
    for_each(received, into.bytes(), [&](int member, std::uint64_t start, auto piece) {
      call.receive.unpack(packer, piece, call.receive.block_for(member), start);
    });
  }
}

}  // namespace landfall::mpi
