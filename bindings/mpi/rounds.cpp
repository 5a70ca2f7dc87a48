#include "rounds.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

namespace landfall::mpi {
namespace {

// Rounds take three small steps more, so they begin only at the library's bound on memory.
constexpr std::uint64_t kMostCopiedBytes = 16 << 20;
/// Of each side. See journal/copy-or-lend.md.
constexpr std::uint64_t kBytesPerRound = 3 << 20;
constexpr std::uint64_t kLeastPieceBytes = 256 << 10;

/// The pieces of one side's blocks that travel in one round, by member.
struct Pieces {
  std::uint64_t total() const { return std::reduce(sizes.begin(), sizes.end()); }

  std::vector<std::uint64_t> starts;  ///< Within each block's packed bytes.
  std::vector<std::uint64_t> sizes;
};

/// A pair begins in the round that the sum of its ranks gives. That spreads small blocks over the
/// rounds, and a call in place sends each piece in the round in which it is overwritten.
Pieces pieces_of(const Rounds& rounds, std::span<const std::uint64_t> blocks, int round) {
  Pieces pieces;
  for (int member = 0; member < std::ssize(blocks); ++member) {
    const std::uint64_t size = blocks[member];
    const std::uint64_t count =
        rounds.splits ? std::clamp<std::uint64_t>(size / kLeastPieceBytes, 1, rounds.count) : 1;
    const std::uint64_t turn = (round + rounds.team.rank() + member) % rounds.count;
    const auto sent_before = [&](std::uint64_t turns) {
      return std::min(turns * count / rounds.count * ((size + count - 1) / count), size);
    };
    pieces.starts.push_back(sent_before(turn));
    pieces.sizes.push_back(sent_before(turn + 1) - sent_before(turn));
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

int Rounds::needed_by(const Call& call) {
  // One step sends such a block to each node once, and rounds would send it to each rank.
  if (call.operation == Operation::allgather || call.operation == Operation::allgatherv) return 0;
  const bool copies_send = !call.send.plain() || call.swaps_in_place;
  if (!copies_send && call.receive.plain()) return 0;
  const std::uint64_t sent = call.send.total_size();
  const std::uint64_t received = call.receive.total_size();
  if ((copies_send ? sent : 0) + (call.receive.plain() ? 0 : received) <= kMostCopiedBytes)
    return 0;
  return static_cast<int>((std::max(sent, received) + kBytesPerRound - 1) / kBytesPerRound);
}

bool Rounds::can_split(const Call& call) {
  return call.send.can_split(2 * kLeastPieceBytes) && call.receive.can_split(2 * kLeastPieceBytes);
}

bool Rounds::need_packed_send(const Call& call, int rank, std::span<const std::uint64_t> incoming) {
  // In place, only pieces of other sizes than those sent can do that.
  return call.swaps_in_place ? !std::ranges::equal(incoming, call.send.sizes())
                             : call.overwrites_send(rank);
}

void Rounds::reserve(Scratch& scratch, Buffers& buffers) const {
  const auto fit = [&](Scratch::Buffer& buffer, std::span<const std::uint64_t> blocks) {
    std::uint64_t most = 0;
    for (int round = 0; round < count; ++round)
      most = std::max(most, pieces_of(*this, blocks, round).total());
    if (most <= buffer.bytes().size()) return;
    buffer = {};
    buffer = scratch.take(most);
  };
  fit(buffers.from, call.bytes_to_each(team.size()));
  fit(buffers.into, incoming);
}

void Rounds::prepare(Scratch& scratch, Buffers& buffers) const {
  reserve(scratch, buffers);
  std::vector<std::uint64_t> read(incoming.begin(), incoming.end());
  for (std::uint64_t& bytes : read) bytes = std::min(bytes, kBytesPerRound);
  scratch.require_addresses(team, read, buffers.from.bytes().size() + buffers.into.bytes().size());
}

void Rounds::run(const Buffers& buffers, Packer& packer, Progress& progress) const {
  const std::vector<std::uint64_t> outgoing = call.bytes_to_each(team.size());
  const auto& [from, into] = buffers;
  std::vector<std::uint64_t> packed_starts(call.send.sizes().size());
  std::exclusive_scan(call.send.sizes().begin(), call.send.sizes().end(), packed_starts.begin(),
                      std::uint64_t{0});

  for (int round = 0; round < count; ++round) {
    const Pieces sent = pieces_of(*this, outgoing, round);
    const Pieces received = pieces_of(*this, incoming, round);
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
