#include "step_judge.hpp"

#include <cmath>
#include <map>

#include "stage.hpp"

namespace landfall::sim {
namespace {

template <class T>
T element(Bytes values, std::size_t index) {
  values = values.subspan(index * sizeof(T));
  return take<T>(values).value_or(0);
}

template <class T>
T combined(Reduction reduction, const std::vector<Bytes>& shares, std::size_t index) {
  using Sum = std::conditional_t<std::is_integral_v<T>, std::uint64_t, T>;
  T total = element<T>(shares[0], index);
  for (std::size_t member = 1; member < shares.size(); ++member) {
    const T next = element<T>(shares[member], index);
    if (reduction == Reduction::sum) total = static_cast<Sum>(total) + static_cast<Sum>(next);
    if (reduction == Reduction::min) total = std::min(total, next);
    if (reduction == Reduction::max) total = std::max(total, next);
  }
  return total;
}

std::vector<std::byte> sum_in_turn(const std::vector<Bytes>& shares) {
  std::array<std::byte, kMaxVoteValues> total_room;
  std::array<std::byte, kMaxVoteValues> room;
  const std::span total = widen(shares[0], Scalar::f64, total_room);
  for (const Bytes share : std::span(shares).subspan(1))
    add_wide_sums(total.data(), widen(share, Scalar::f64, room));
  std::vector<std::byte> values(shares[0].size());
  narrow(total, Scalar::f64, values.data());
  return values;
}

/// What lies before and after `hole`.
std::array<Block, 2> without(const Block& block, const Extent& hole) {
  const std::uint64_t end = block.offset + block.contents.size();
  const std::uint64_t from = std::clamp(hole.offset, block.offset, end);
  const std::uint64_t to = std::clamp(hole.offset + hole.bytes, block.offset, end);
  return {{{block.peer, block.offset, block.contents.first(from - block.offset)},
           {block.peer, to, block.contents.subspan(to - block.offset)}}};
}

}  // namespace

StepJudge::StepJudge(const Script& script, const Heaps& heaps, LetterJudge& letters)
    : script_(script),
      heaps_(heaps),
      letters_(letters),
      areas_(script.programs.size()),
      unsettled_(areas_.size()),
      shadows_(areas_.size() * Script::kAreas * script.area_bytes) {
  for (const Call& call : script.calls) {
    records_.emplace_back().members.resize(script.teams[call.team].size());
  }
}

const Part& StepJudge::on_open(int call, int member) {
  const int rank = rank_of(call, member);
  Attendance& mine = attendance(call, member);
  mine.part = part_of(script_, call, member);
  mine.earlier_puts = letters_.puts_of(rank);
  if (script_.calls[call].moves_blocks()) {
    const int area = script_.calls[call].receive_area;
    areas_[rank][area].used = true;
    check_areas(rank, "P2");
    areas_[rank][area].open = true;
  }
  return mine.part;
}

void StepJudge::on_start(int call, int member) {
  attendance(call, member).earlier_puts = letters_.puts_of(rank_of(call, member));
  ++records_[call].starters;
  on_ready(call, member, {1, 1});
}

void StepJudge::on_ready(int call, int member, Fraction share) {
  const int rank = rank_of(call, member);
  const std::vector<Block>& rows = attendance(call, member).part.send.blocks;
  const std::uint64_t unit = script_.calls[call].unit;
  std::map<int, std::uint64_t> left;  // By peer.
  for (const Block& row : rows) left[row.peer] += row.contents.size();
  for (auto& [peer, bytes] : left) {
    if (share.done != share.all) bytes = bytes / unit * share.done / share.all * unit;
  }
  Extent fed;
  for (const Touch& touch : script_.calls[call].touches) {
    if (touch.target == rank && touch.kind == Touch::Kind::feed) fed = touch.place;
  }
  for (Block block : rows) {
    block.contents = block.contents.first(std::min(block.contents.size(), left[block.peer]));
    left[block.peer] -= block.contents.size();
    for (const Block& mine_to_write : without(block, fed))
      write(rank, script_.calls[call].send_area, mine_to_write.offset, mine_to_write.contents);
  }
}

void StepJudge::on_result(int call, int member, Result result, Bytes values) {
  const Call& called = script_.calls[call];
  const int rank = rank_of(call, member);
  Attendance& mine = attendance(call, member);
  mine.result = result;
  if (result == Result::failure) return;
  if ((result == Result::mismatch) != called.must_mismatch()) {
    throw Violation("{} {} on rank {}", name(call),
                    called.must_mismatch() ? "missed a mismatch" : "found a false mismatch", rank);
  }
  if (result == Result::success) {
    check_blocks(call, member, "P1");
    Record& record = records_[call];
    if (!std::exchange(record.succeeded, true)) {
      check_committed(call);
      check_reduction(call, values);
      record.values.assign(values.begin(), values.end());
    }
    if (!std::ranges::equal(values, record.values)) {
      throw Violation("P1: {} gave rank {} other bits than the first rank", name(call), rank);
    }
  }
  // After a mismatch the blocks are undefined, but nothing between or beside them is.
  for (const Block& block : mine.part.receive.blocks)
    adopt(rank, {block.offset, block.contents.size()});
  settle(call, rank, true);
  if (!called.moves_blocks()) return;
  areas_[rank][called.receive_area].open = false;
  check_areas(rank, "P1");
}

void StepJudge::on_vote(int call, int member) {
  attendance(call, member).voted = true;
  // An allreduce in slices is entered with its first step, and succeeds only with its second.
  const std::optional<int> first = script_.calls[call].first_of_sum;
  if (first == call) return;
  const Record& entry = records_[first.value_or(call)];
  records_[call].had_early_vote |= entry.starters < entry.members.size();
}

void StepJudge::on_withdraw(int call, int member) {
  const int rank = rank_of(call, member);
  for (const Block& block : attendance(call, member).part.receive.blocks)
    adopt(rank, {block.offset, block.contents.size()});
  areas_[rank][script_.calls[call].receive_area].open = false;
}

void StepJudge::on_got(int call, const Touch& touch, Bytes got) const {
  const Bytes old(shadow(touch.target, touch.place.offset), touch.place.bytes);
  if (std::ranges::equal(got, touch.is_before() ? old : touch.contents)) return;
  throw Violation("P5: a get of rank {} {} {} found other bytes at rank {}", touch.source,
                  touch.is_before() ? "before" : "after", name(call), touch.target);
}

void StepJudge::settle(int call, int rank, bool before) {
  for (const Touch& touch : script_.calls[call].touches) {
    if (touch.target != rank || touch.is_get() || touch.is_before() != before) continue;
    if (!before && !heaps_.holds(rank, touch.place.offset, touch.contents)) {
      throw Violation("P2: what rank {} wrote to rank {} after {} is lost", touch.source, rank,
                      name(call));
    }
    adopt(rank, touch.place);
    std::erase(unsettled_[rank], &touch);
  }
}

void StepJudge::adopt(int rank, const Extent& place) const {
  std::copy_n(heaps_.of(rank) + place.offset, place.bytes, shadow(rank, place.offset));
}

void StepJudge::on_read(int call, int member) {
  const Call& called = script_.calls[call];
  const int rank = rank_of(call, member);
  settle(call, rank, false);
  check_areas(rank, "P2");
  const Part part = std::move(attendance(call, member).part);
  overwrite(call, member, called.send_area, part.send);
  overwrite(call, member, called.receive_area, part.receive);
}

void StepJudge::reuse_send_area(int call, int member) {
  // That would destroy the blocks of a step in place, which may yet turn out to be committed.
  if (script_.calls[call].send_area == script_.calls[call].receive_area) return;
  overwrite(call, member, script_.calls[call].send_area, attendance(call, member).part.send);
}

void StepJudge::overwrite(int call, int member, int area, const Buffer& buffer) {
  for (const Block& block : buffer.blocks) {
    write(rank_of(call, member), area, block.offset,
          contents(script_.calls[call].id.step + block.offset, block.contents.size()));
  }
}

void StepJudge::check_areas(int rank, const char* promise) const {
  for (const Touch* touch : unsettled_[rank]) adopt(rank, touch->place);
  for (int index = 0; index < Script::kAreas; ++index) {
    const Area& area = areas_[rank][index];
    const std::uint64_t offset = script_.area(index);
    if (area.open || !area.used) continue;
    if (heaps_.holds(rank, offset, {shadow(rank, offset), script_.area_bytes})) continue;
    throw Violation("{}: area {} of rank {} has changed where nothing may land", promise, index,
                    rank);
  }
}

void StepJudge::check_agreement(const std::vector<int>& circles, const char* promise) const {
  for (int call = 0; call < std::ssize(records_); ++call) {
    const std::vector<Attendance>& members = records_[call].members;
    std::map<int, int> losers;  // By circle.
    for (int member = 0; member < std::ssize(members); ++member) {
      const int rank = rank_of(call, member);
      if (members[member].result == Result::failure) losers[circles[rank]] = rank;
    }
    for (int member = 0; member < std::ssize(members); ++member) {
      const int rank = rank_of(call, member);
      const Result result = members[member].result;
      if (result == Result::failure || result == Result::pending || !losers.contains(circles[rank]))
        continue;
      throw Violation("{}: {} {} on rank {} but failed on rank {}", promise, name(call),
                      result == Result::success ? "succeeded" : "was a mismatch", rank,
                      losers[circles[rank]]);
    }
  }
}

std::uint64_t StepJudge::digest() const {
  std::uint64_t digest = 0;
  for (const Record& record : records_) {
    for (const std::byte byte : record.values) digest = hash_of(digest, byte);
  }
  return digest;
}

std::string StepJudge::name(int call) const {
  return fmt::format("call {} ({})", call, to_string(script_.calls[call].arguments.operation));
}

std::byte* StepJudge::shadow(int rank, std::uint64_t offset) const {
  return &shadows_
              .bytes()[rank * (Script::kAreas * script_.area_bytes) + offset - script_.first_area];
}

void StepJudge::write(int rank, int area, std::uint64_t offset, Bytes bytes) {
  std::ranges::copy(bytes, heaps_.of(rank) + offset);
  std::ranges::copy(bytes, shadow(rank, offset));
  areas_[rank][area].used = true;
}

void StepJudge::check_blocks(int call, int member, const char* promise) {
  const int rank = rank_of(call, member);
  Extent overwritten;
  for (const Touch& touch : script_.calls[call].touches) {
    if (!touch.is_before() && std::ranges::count(unsettled_[rank], &touch) != 0)
      overwritten = touch.place;
  }
  const auto is_there = [&](const Block& part) {
    return heaps_.holds(rank, part.offset, part.contents);
  };
  for (const Block& block : attendance(call, member).part.receive.blocks) {
    if (std::ranges::all_of(without(block, overwritten), is_there)) continue;
    throw Violation("{}: {} succeeded, but the block from rank {} to rank {} is wrong", promise,
                    name(call), rank_of(call, block.peer), rank);
  }
}

/// The first success anywhere vouches for every member, alive or not.
void StepJudge::check_committed(int call) {
  ++successes_;
  if (script_.calls[call].moves_blocks() && records_[call].had_early_vote)
    throw Violation("P5: {} succeeded on a vote from before the last entry", name(call));
  for (int member = 0; member < std::ssize(records_[call].members); ++member) {
    const Attendance& theirs = attendance(call, member);
    const int rank = rank_of(call, member);
    if (!theirs.voted)
      throw Violation("P5: {} succeeded without the vote of rank {}", name(call), rank);
    check_blocks(call, member, "P5");
    letters_.on_flushed(rank, theirs.earlier_puts);
  }
}

void StepJudge::check_reduction(int call, Bytes values) const {
  const Arguments& arguments = script_.calls[call].arguments;
  if (arguments.operation != Operation::allreduce) return;
  std::vector<Bytes> shares;
  for (const Attendance& each : records_[call].members) shares.emplace_back(each.part.values);
  std::vector<std::byte> narrowed(arguments.bytes);
  if (script_.calls[call].has_wide_sums()) {
    if (values.size() != arguments.bytes / sizeof(double) * kWideSumBytes)
      throw Violation("P1: {} has a result of {} bytes", name(call), values.size());
    narrow(values, Scalar::f64, narrowed.data());
    if (narrowed != sum_in_turn(shares))
      throw Violation("P1: the bits of {} depend on the order of its votes", name(call));
    values = narrowed;
  }
  for (std::size_t i = 0; i < arguments.bytes / 8; ++i) {
    // A plain sum of doubles rounds more often.
    const bool right = arguments.scalar == Scalar::i64
                           ? element<std::int64_t>(values, i) ==
                                 combined<std::int64_t>(arguments.reduction, shares, i)
                           : std::abs(element<double>(values, i) -
                                      combined<double>(arguments.reduction, shares, i)) < 1e-5;
    if (!right) throw Violation("P1: element {} of {} is wrong", i, name(call));
  }
}

}  // namespace landfall::sim
