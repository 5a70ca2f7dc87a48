#include "transfer.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

namespace workload {
namespace {

using landfall::Pattern;

constexpr std::size_t kLargestElement = 8;
constexpr std::uint64_t kMostArrayElements = 4096;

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
      full_(full) {
  Draw draw(~seed_);  // Teams of different sizes must take equally much from `shared`.
  if (full || !draw.one_in(4)) return;
  const std::uint64_t elements = draw.size(1 + kMostArrayElements / members);
  const std::size_t room = Side::array_element_bytes(limit, elements);
  if (room == 0) return;
  in_arrays_ = true;
  most_elements_ = elements;
  element_bytes_ = draw.one_in(2) ? std::min(room, kLargestElement) : draw.size(room);
}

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

Transfer::Transfer(Rank& rank, const Group& group, const Shape& shape, Buffers::Pair buffers)
    : Transfer(rank, group.team.rank(), group.team.size(), shape, buffers, rank.own()) {}

Transfer::Transfer(Rank& rank, int member, int members, const Shape& shape, Buffers::Pair buffers,
                   Draw& layout)
    : rank_(&rank), shape_(shape), me_(member), from_(&buffers.send), into_(&buffers.receive) {
  const bool at_root = me_ == shape.root();
  if (shape.pattern() != Pattern::broadcast && (at_root || !shape.only_root_sends())) {
    targets_ = shape.one_block_a_source() ? std::vector{shape.root()} : everyone(members);
    send_ = lay_out(*from_, targets_, true, layout);
  }
  if (at_root || !shape.only_root_receives()) {
    sources_ = shape.only_root_sends() ? std::vector{shape.root()} : everyone(members);
    receive_ = lay_out(*into_, sources_, false, layout);
  }
}

Side Transfer::lay_out(Area& area, const std::vector<int>& peers, bool sending, Draw& draw) const {
  const bool one_block = sending ? shape_.one_block_a_source() : shape_.only_root_sends();
  Side::Blocks blocks{{}, shape_.element_bytes(), shape_.uneven() && !one_block};
  for (const int peer : peers) {
    blocks.counts.push_back(sending ? shape_.elements(me_, peer) : shape_.elements(peer, me_));
  }
  return shape_.in_arrays() ? Side::array(area, blocks, draw) : Side::plain(area, blocks, draw);
}

landfall::Exchange Transfer::exchange() const {
  // Even the making of a plan may touch its arrays.
  from_->reuse();
  into_->reuse();
  const bool rooted = shape_.only_root_sends() || shape_.only_root_receives();
  return {shape_.pattern(), send_.span(),      receive_.span(),       rooted ? shape_.root() : 0,
          send_.layout(),   receive_.layout(), shape_.element_bytes()};
}

bool Transfer::moves_blocks() const {
  const auto has_bytes = [](const Side& side) {
    return std::ranges::any_of(side.pieces(),
                               [](const Side::Piece& piece) { return piece.range.bytes != 0; });
  };
  return has_bytes(send_) || has_bytes(receive_);
}

std::uint64_t Transfer::contents(Step step, int source, int target,
                                 const Side::Piece& piece) const {
  return tag_of(step.sequence, step.number, source, shape_.one_block_a_source() ? 0 : target,
                piece.number);
}

bool Transfer::broadcasts() const {
  return shape_.pattern() == Pattern::broadcast && me_ == shape_.root();
}

std::vector<Transfer::Block> Transfer::sent(Step step) const {
  std::vector<Block> blocks;
  for (const Side::Piece& piece : (broadcasts() ? receive_ : send_).pieces()) {
    const int target = broadcasts() ? me_ : targets_[piece.block];
    blocks.push_back(
        {broadcasts() ? into_ : from_, piece.range, contents(step, me_, target, piece)});
  }
  return blocks;
}

std::vector<Transfer::Block> Transfer::received(Step step) const {
  if (broadcasts()) return {};
  std::vector<Block> blocks;
  for (const Side::Piece& piece : receive_.pieces()) {
    blocks.push_back({into_, piece.range, contents(step, sources_[piece.block], me_, piece)});
  }
  return blocks;
}

void Transfer::prepare(Step step) {
  for (const Block& block : sent(step)) block.area->write(block.range, block.tag);
  for (const Block& block : received(step)) block.area->expect(block.range, block.tag);
}

void Transfer::prepare_slab(Step step, int slab, int slabs) {
  const std::vector<Side::Piece>& pieces = (broadcasts() ? receive_ : send_).pieces();
  const std::size_t unit = shape_.element_bytes();
  std::map<std::size_t, std::size_t> counts;
  for (const Side::Piece& piece : pieces) counts[piece.block] += piece.range.bytes / unit;
  auto piece = pieces.begin();
  for (const Block& block : sent(step)) {
    const auto edge = [&](int done) {
      const std::size_t before = piece->number * unit;
      const std::size_t bytes = counts[piece->block] * done / slabs * unit;
      return std::clamp(bytes, before, before + block.range.bytes) - before;
    };
    std::vector<std::byte> contents(block.range.bytes);
    fill(contents, block.tag);
    block.area->write(block.range.offset + edge(slab),
                      std::span(contents).first(edge(slab + 1)).subspan(edge(slab)));
    ++piece;
  }
  if (slab + 1 != slabs) return;
  for (const Block& block : received(step)) block.area->expect(block.range, block.tag);
}

void Transfer::give_back_send(std::string_view check) const {
  from_->verify(check);
  if (from_ != into_ && rank_->own().one_in(4)) from_->give_back("freed");
}

void Transfer::consume() {
  give_back_send("guard");
  for (const Side::Piece& piece : receive_.pieces()) into_->verify("block", piece.range);
  into_->verify("guard");
  // Only on changed bytes does a late duplicate show.
  for (const Side::Piece& piece : receive_.pieces()) into_->write(piece.range, rank_->own().next());
  rank_->read_slowly();
  into_->verify("held");
}

bool Transfer::whole() const {
  return std::ranges::all_of(
      receive_.pieces(), [&](const Side::Piece& piece) { return into_->as_expected(piece.range); });
}

void Transfer::record_remains(Step step) const {
  if (into_->memory() != Memory::ordinary) {
    rank_->history().event(
        "remains", {{"sequence", step.sequence}, {"step", step.number}, {"whole", whole()}});
  }
  discard("spared");
}

void Transfer::discard(std::string_view check) const {
  for (const Block& block : received({})) block.area->write(block.range, rank_->own().next());
  into_->verify(check);
  from_->verify(check);
}

}  // namespace workload
