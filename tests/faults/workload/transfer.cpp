#include "transfer.hpp"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <numeric>

namespace workload {
namespace {

using landfall::Pattern;

constexpr std::size_t kGuardBytes = 64;
constexpr std::size_t kLargestElement = 8;
constexpr std::size_t kGapElements = 4;

std::vector<int> everyone(int members) {
  std::vector<int> all(members);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

}  // namespace

Shape::Shape(Pattern pattern, int members, std::size_t limit, Draw& shared, bool full)
    : pattern_(pattern),
      root_(full ? 0 : shared.member(members)),
      element_bytes_(full || shared.one_in(2) ? 1 : kLargestElement),
      most_elements_(std::max<std::size_t>(1, limit / element_bytes_)),
      seed_(shared.next()),
      empty_(!full && shared.one_in(16)),
      full_(full) {}

Pattern Shape::any_pattern(Draw& shared) { return static_cast<Pattern>(shared.below(kPatterns)); }

Shape Shape::mistaken(int members, Draw& draw) const {
  Shape other = *this;
  if (draw.one_in(4)) {
    while (other.pattern_ == pattern_) other.pattern_ = any_pattern(draw);
  } else if (draw.one_in(3) && (only_root_sends() || only_root_receives())) {
    other.root_ = (root_ + 1) % members;
  } else {
    other.surplus_ = 1;
  }
  return other;
}

std::string_view Shape::name() const {
  constexpr std::array kNames = {"alltoall", "alltoallv", "allgather", "allgatherv", "scatter",
                                 "scatterv", "gather",    "gatherv",   "broadcast"};
  return kNames.at(static_cast<std::size_t>(pattern_));
}

bool Shape::uneven() const { return name().ends_with('v'); }
bool Shape::only_root_receives() const { return name().starts_with("gather"); }

bool Shape::only_root_sends() const {
  return name().starts_with("scatter") || pattern_ == Pattern::broadcast;
}

bool Shape::one_block_a_source() const {
  return !name().starts_with("scatter") && !name().starts_with("alltoall");
}

std::uint64_t Shape::elements(int source, int target) const {
  // A member's block to itself stays right: only its peers can know of the mistake.
  const bool own_block = uneven() && !one_block_a_source() && source == target;
  return drawn_elements(source, target) + (own_block ? 0 : surplus_);
}

std::uint64_t Shape::drawn_elements(int source, int target) const {
  if (empty_) return 0;
  if (!uneven()) return full_ ? most_elements_ : Draw(seed_).size(most_elements_);
  Draw pair(tag_of(seed_, source, one_block_a_source() ? 0 : target));
  if (pattern_ == Pattern::alltoallv && target == root_) return most_elements_;  // A hot rank.
  const bool sparse = seed_ % 4 == 0;
  return pair.one_in(3) == sparse ? pair.size(most_elements_) : 0;
}

std::size_t Transfer::area_bytes(int members, std::size_t limit) {
  return members * (limit + (kGapElements + 1) * kLargestElement) + 3 * kGuardBytes;
}

Transfer::Transfer(Rank& rank, const Group& group, const Shape& shape, Buffers::Pair buffers)
    : Transfer(rank, group.team.rank(), group.team.size(), shape, buffers, rank.own()) {}

Transfer::Transfer(Rank& rank, int member, int members, const Shape& shape, Buffers::Pair buffers,
                   Draw& layout)
    : rank_(&rank), shape_(shape), me_(member), members_(members) {
  const bool at_root = me_ == shape.root();
  if (shape.pattern() != Pattern::broadcast && (at_root || !shape.only_root_sends())) {
    send_.peers = shape.one_block_a_source() ? std::vector{shape.root()} : everyone(members_);
  }
  if (at_root || !shape.only_root_receives()) {
    receive_.peers = shape.only_root_sends() ? std::vector{shape.root()} : everyone(members_);
  }
  for (const int target : send_.peers) send_.counts.push_back(shape.elements(me_, target));
  for (const int source : receive_.peers) receive_.counts.push_back(shape.elements(source, me_));
  send_.area = &buffers.send;
  receive_.area = &buffers.receive;
  lay_out(send_, shape.uneven() && !shape.one_block_a_source(), layout);
  lay_out(receive_, shape.uneven() && !shape.only_root_sends(), layout);
}

void Transfer::lay_out(Side& side, bool may_scatter, Draw& own) const {
  const std::size_t count = side.peers.size();
  if (count == 0) return;
  const bool scattered = may_scatter && !own.one_in(4);
  const std::size_t element = shape_.element_bytes();
  const std::size_t begin = kGuardBytes + own.below(kGuardBytes / element) * element;
  const std::size_t first = scattered ? own.below(count) : 0;
  std::size_t end = begin;
  side.blocks.resize(count);
  for (std::size_t turn = 0; turn < count; ++turn) {
    const std::size_t index = (first + turn) % count;
    if (scattered) end += own.below(kGapElements) * element;
    side.blocks[index] = {end, side.counts[index] * element};
    end += side.blocks[index].bytes;
  }
  side.span = side.area->bytes({begin, end - begin});
  if (!scattered) return;
  // Counting from the start of the allocation makes the offsets as large as the lead.
  const std::size_t lead = side.area->lead();
  side.span = {side.span.data() - begin - lead, lead + end};
  for (const Range& block : side.blocks) side.offsets.push_back((lead + block.offset) / element);
}

landfall::Exchange Transfer::exchange() const {
  landfall::Exchange exchange{shape_.pattern(), send_.span, receive_.span, shape_.root()};
  if (!shape_.only_root_sends() && !shape_.only_root_receives()) exchange.root = 0;
  exchange.element_bytes = shape_.element_bytes();
  if (!shape_.uneven()) return exchange;
  if (!shape_.one_block_a_source()) exchange.send_layout = {send_.counts, send_.offsets};
  if (!shape_.only_root_sends()) exchange.receive_layout = {receive_.counts, receive_.offsets};
  return exchange;
}

bool Transfer::dense() const {
  return shape_.name().starts_with("all") && !shape_.uneven() && receive_.counts[0] > 0;
}

std::uint64_t Transfer::contents(Step step, int source, int target) const {
  return tag_of(step.sequence, step.number, source, shape_.one_block_a_source() ? 0 : target);
}

bool Transfer::broadcasts() const {
  return shape_.pattern() == Pattern::broadcast && me_ == shape_.root();
}

std::vector<Transfer::Block> Transfer::sent(Step step) const {
  if (broadcasts()) return {{receive_.area, receive_.blocks[0], contents(step, me_, me_)}};
  std::vector<Block> blocks;
  blocks.reserve(send_.peers.size());
  for (std::size_t i = 0; i < send_.peers.size(); ++i) {
    blocks.push_back({send_.area, send_.blocks[i], contents(step, me_, send_.peers[i])});
  }
  return blocks;
}

std::vector<Transfer::Block> Transfer::received(Step step) const {
  if (broadcasts()) return {};
  std::vector<Block> blocks;
  blocks.reserve(receive_.peers.size());
  for (std::size_t i = 0; i < receive_.peers.size(); ++i) {
    blocks.push_back({receive_.area, receive_.blocks[i], contents(step, receive_.peers[i], me_)});
  }
  return blocks;
}

void Transfer::prepare(Step step) {
  for (const Block& block : sent(step)) block.area->write(block.range, block.tag);
  for (const Block& block : received(step)) block.area->expect(block.range, block.tag);
}

void Transfer::consume() {
  for (const Range& block : receive_.blocks) receive_.area->verify("block", block);
  receive_.area->verify("guard");
  // Only on changed bytes does a late duplicate show.
  for (const Range& block : receive_.blocks) receive_.area->write(block, rank_->own().next());
  rank_->read_slowly();
  receive_.area->verify("held");
  send_.area->verify("guard");
}

bool Transfer::whole() const {
  return std::ranges::all_of(receive_.blocks,
                             [&](const Range& block) { return receive_.area->as_expected(block); });
}

void Transfer::record_remains(Step step) const {
  if (receive_.area->memory() != Memory::ordinary) {
    rank_->history().event(
        "remains", {{"sequence", step.sequence}, {"step", step.number}, {"whole", whole()}});
  }
  discard("spared");
}

void Transfer::discard(std::string_view check) const {
  for (const Block& block : received({})) block.area->write(block.range, rank_->own().next());
  receive_.area->verify(check);
  send_.area->verify(check);
}

}  // namespace workload
