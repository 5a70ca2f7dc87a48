#include "part.hpp"

#include <algorithm>
#include <utility>

namespace landfall::sim {
namespace {

struct Traits {
  bool from_root;
  bool to_root;
  bool same_to_all;
  bool uneven;
};

Traits traits_of(Pattern pattern) {
  const auto is = [&](auto... patterns) { return ((pattern == patterns) || ...); };
  using enum Pattern;
  return {is(scatter, scatterv, broadcast), is(gather, gatherv),
          is(allgather, allgatherv, broadcast), is(alltoallv, allgatherv, scatterv, gatherv)};
}

Bytes block_between(const Call& call, const Traits& traits, int index, int source, int target) {
  const int root = call.arguments.root;
  if ((traits.from_root && source != root) || (traits.to_root && target != root)) return {};
  if (call.pattern() == Pattern::broadcast && target == root) return {};
  const std::uint64_t pair = std::uint64_t{1} * source << 16 | (traits.same_to_all ? 0 : target);
  std::uint64_t bytes = call.arguments.bytes;
  if (traits.uneven) {
    Dice dice(call.seed + pair);
    const bool rooted = traits.from_root || traits.to_root;
    if (!dice.chance(rooted ? 0.8 : call.density)) return {};
    bytes = dice.below(bytes / call.unit + 1) * call.unit;
  }
  return contents(hash_of(index, pair), bytes);
}

/// Uneven blocks lie in an order and with gaps that differ from rank to rank.
void lay_out(Buffer& buffer, const Call& call, int members, bool may_scatter, Dice& dice) {
  std::uint64_t next = buffer.extent.offset += dice.below(8 / call.unit + 1) * call.unit;
  const bool has_offsets = may_scatter && dice.chance(0.7);
  if (has_offsets) dice.shuffle(buffer.blocks);
  // From 0, so that offsets can exceed 4 GiB.
  if (has_offsets && !call.has_strides) buffer.extent.offset = 0;
  buffer.counts.resize(members);
  buffer.offsets.resize(has_offsets ? members : 0);
  for (Block& block : buffer.blocks) {
    block.offset = next;
    buffer.counts[block.peer] = block.contents.size() / call.unit;
    if (has_offsets) buffer.offsets[block.peer] = (next - buffer.extent.offset) / call.unit;
    next += block.contents.size() + (has_offsets ? dice.below(2) * call.unit : 0);
  }
  buffer.extent.bytes = next - buffer.extent.offset;
}

/// Cuts the buffer into rows with an element between them, which may lie in reverse order.
void spread(Buffer& buffer, std::uint64_t unit, Dice& dice) {
  const std::uint64_t elements = buffer.extent.bytes / unit;
  if (elements == 0) return;
  std::uint64_t width = dice.scale(elements);
  while (elements % width != 0) ++width;
  const std::uint64_t rows = elements / width;
  const std::uint64_t row_bytes = width * unit;
  const auto pitch = static_cast<std::int64_t>(row_bytes + unit);
  const bool is_reversed = dice.chance(0.3);
  buffer.extents = {rows, width};
  buffer.byte_strides = {is_reversed ? -pitch : pitch, static_cast<std::int64_t>(unit)};
  buffer.extent.bytes = rows * pitch - unit;
  for (const Block& block : std::exchange(buffer.blocks, {})) {
    for (std::uint64_t done = 0; done < block.contents.size();) {
      const std::uint64_t at = block.offset - buffer.extent.offset + done;
      const std::uint64_t row = is_reversed ? rows - 1 - at / row_bytes : at / row_bytes;
      const std::uint64_t bytes =
          std::min(row_bytes - at % row_bytes, block.contents.size() - done);
      buffer.blocks.push_back({block.peer, buffer.extent.offset + row * pitch + at % row_bytes,
                               block.contents.subspan(done, bytes)});
      done += bytes;
    }
  }
}

void share_one_block(Buffer& buffer) {
  if (buffer.blocks.empty()) return;
  buffer.extent.bytes = buffer.blocks.front().contents.size();
  for (Block& block : buffer.blocks) block.offset = buffer.extent.offset;
}

std::vector<std::byte> values_of(const Call& call, int member) {
  std::vector<std::byte> values;
  Dice dice(hash_of(call.seed, member));
  while (values.size() < call.arguments.bytes) {
    const double real = (dice.fraction() - 0.5) * static_cast<double>(dice.scale(1'000'000));
    const std::uint64_t whole = dice.next();
    append(values, call.arguments.scalar == Scalar::f64 ? bytes_of(real) : bytes_of(whole));
  }
  return values;
}

/// What the dissenter calls: another operation, another root, or other sizes.
Call dissent_from(Call call, int members) {
  Arguments& arguments = call.arguments;
  if (call.dissenter_leaves) {
    arguments = {.operation = Operation::leave};
  } else if (!call.moves_blocks()) {
    const bool is_barrier = arguments.operation == Operation::barrier;
    arguments = {.operation = is_barrier ? Operation::allocate : Operation::barrier};
  } else if (call.pattern() >= Pattern::scatter && call.seed % 2 == 0) {
    arguments.root = (arguments.root + 1) % members;
  } else if (!traits_of(call.pattern()).uneven) {
    arguments.bytes = arguments.bytes == 0 ? call.unit : arguments.bytes - call.unit;
  } else if (call.pattern() != Pattern::alltoallv) {
    arguments.operation = Operation::barrier;
  }
  return call;
}

/// Makes the dissenter of an alltoallv expect one element more than is sent.
void expect_too_much(std::vector<Block>& blocks, std::uint64_t unit) {
  if (blocks.empty()) blocks.emplace_back();
  blocks.back().contents = contents(0, blocks.back().contents.size() + unit);
}

}  // namespace

Part part_of(const Script& script, int call, int member) {
  const int members = static_cast<int>(script.teams[script.calls[call].team].size());
  const bool dissents = member == script.calls[call].dissenter;
  const Call mine = dissents ? dissent_from(script.calls[call], members) : script.calls[call];
  Part part{mine.arguments, {}, {}, {}};
  if (mine.arguments.operation == Operation::allreduce) part.values = values_of(mine, member);
  if (!mine.moves_blocks()) return part;

  const Traits traits = traits_of(mine.pattern());
  for (int peer = 0; peer < members; ++peer) {
    const Bytes sent = block_between(mine, traits, call, member, peer);
    const Bytes received = block_between(mine, traits, call, peer, member);
    if (!sent.empty()) part.send.blocks.push_back({peer, 0, sent});
    if (!received.empty()) part.receive.blocks.push_back({peer, 0, received});
  }
  if (dissents && mine.pattern() == Pattern::alltoallv)
    expect_too_much(part.receive.blocks, mine.unit);

  Dice dice(hash_of(mine.seed, member));
  part.send.extent.offset = script.area(mine.send_area);
  part.receive.extent.offset = script.area(mine.receive_area);
  lay_out(part.send, mine, members, traits.uneven && !traits.same_to_all && !traits.to_root, dice);
  lay_out(part.receive, mine, members, traits.uneven && !traits.from_root, dice);
  if (traits.same_to_all) share_one_block(part.send);
  for (Buffer* buffer : {&part.send, &part.receive}) {
    if (mine.has_strides && dice.chance(0.6)) spread(*buffer, mine.unit, dice);
  }
  return part;
}

}  // namespace landfall::sim
