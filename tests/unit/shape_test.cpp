#include "collective/shape.hpp"

#include <algorithm>

#include "landfall/error.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

using Sizes = std::vector<std::uint64_t>;

std::uint64_t bytes_for(const Side& side, int member) {
  return side.blocks.covers(member) ? side.of(member).bytes : 0;
}

RC_GTEST_PROP(Shape, OfAnEvenPatternSendsWhatIsExpected, ()) {
  const Pattern pattern = *rc::gen::element(Pattern::alltoall, Pattern::allgather, Pattern::scatter,
                                            Pattern::gather, Pattern::broadcast);
  const int members = between<int>(1, 12);
  const int root = between<int>(0, members - 1);
  const std::uint64_t block = between(1, 50);
  std::vector<std::byte> all(members * block);
  const std::span one = std::span(all).first(block);
  const bool sends_all = pattern == Pattern::alltoall || pattern == Pattern::scatter;
  const bool from_root = pattern == Pattern::scatter || pattern == Pattern::broadcast;
  const Exchange exchange{pattern, sends_all ? all : one, from_root ? one : all, root};
  for (int source = 0; source < members; ++source) {
    for (int target = 0; target < members; ++target) {
      if (pattern == Pattern::broadcast && target == root) continue;
      const Shape sender = shape_of(exchange, source, members);
      const Shape receiver = shape_of(exchange, target, members);
      const bool moves = from_root ? source == root : pattern != Pattern::gather || target == root;
      RC_ASSERT(sender.arguments == receiver.arguments);
      RC_ASSERT(bytes_for(sender.send, target) == (moves ? block : 0));
      RC_ASSERT(bytes_for(receiver.receive, source) == (moves ? block : 0));
      if (!moves) continue;
      RC_ASSERT(sender.send.of(target).offset == (sends_all ? target * block : 0));
      RC_ASSERT(receiver.receive.of(source).offset == (from_root ? 0 : source * block));
    }
  }
}

RC_GTEST_PROP(Shape, BalancesExactlyWhenAllPairsAgree, ()) {
  const int members = between<int>(1, 8);
  std::vector<Sizes> sent(members, Sizes(members));
  std::vector<Sizes> expected = sent;
  for (int source = 0; source < members; ++source) {
    for (int target = 0; target < members; ++target) {
      sent[source][target] = expected[target][source] = between(0, 3);
    }
  }
  Sizes& changed = sent[between(0, members - 1)];
  const Sizes before = changed;
  std::swap(changed.front(), changed[between(0, members - 1)]);

  std::vector<std::byte> area(3 * members);
  SizeSignature total;
  for (int member = 0; member < members; ++member) {
    const Exchange exchange{Pattern::alltoallv, area, area, 0, {sent[member]}, {expected[member]}};
    total.add(shape_of(exchange, member, members).balance);
  }
  RC_ASSERT((total.hashes == 0) == (changed == before));
}

RC_GTEST_PROP(Shape, TakesALayoutOnlyIfItsBlocksFitAndAreApart, ()) {
  constexpr std::uint64_t kElements = 30;
  constexpr std::uint64_t kUnit = 4;
  Sizes counts;
  Sizes offsets;
  std::vector<int> uses(2 * kElements);
  for (int member = 0; member < 3; ++member) {
    counts.push_back(between(0, 6));
    offsets.push_back(between(0, kElements));
    for (std::uint64_t i = 0; i < counts.back(); ++i) ++uses[offsets.back() + i];
  }
  std::vector<std::byte> area = noise(kElements * kUnit);
  const Exchange exchange{Pattern::allgatherv, {}, area, 0, {}, {counts, offsets}, kUnit};
  if (std::ranges::max(uses) > 1 || uses[kElements] != 0) {
    RC_ASSERT_THROWS_AS(shape_of(exchange, 0, 3), Error);
    return;
  }
  // Packing keeps each block's size, and leaves neither gaps nor overlaps.
  const Side packed = shape_of(exchange, 0, 3).receive.packed();
  std::uint64_t end = 0;
  for (int member = 0; member < 3; ++member) {
    RC_ASSERT(packed.of(member).offset == std::exchange(end, end + counts[member] * kUnit));
    RC_ASSERT(packed.of(member).bytes == counts[member] * kUnit);
  }
  RC_ASSERT(packed.hull().bytes == kUnit * std::ranges::count(uses, 1));
}

}  // namespace
}  // namespace landfall::test
