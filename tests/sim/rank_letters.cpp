#include "rank.hpp"

namespace landfall::sim {

namespace {

using Type = Instruction::Type;

std::uint64_t result_of(const Operands& request, std::uint64_t word) {
  switch (request.operation) {
    case Atomic::add:
      return word + request.operand;
    case Atomic::bit_and:
      return word & request.operand;
    case Atomic::bit_or:
      return word | request.operand;
    case Atomic::bit_xor:
      return word ^ request.operand;
    case Atomic::compare_swap:
      return word == request.expected ? request.operand : word;
    default:
      return request.operand;
  }
}

}  // namespace

bool Rank::attempt_letter(const Instruction& instruction) {
  const int index = instruction.subject;
  const Letter& letter = script_.letters[index];
  switch (instruction.type) {
    case Type::put:
      return put(index, instruction.value);
    case Type::put_marker:
      markers_[index] = instruction.value;
      return one_sided_.put(letter.target, letter.offset, bytes_of(instruction.value)) != 0;
    case Type::signal:
      return signal(index, instruction.value);
    case Type::fence:
      one_sided_.fence(letter.target);
      return true;
    case Type::flush:
      if (!one_sided_.is_flushed(letter.target)) return false;
      judges_.letters.on_flushed(rank_, judges_.letters.puts_of(rank_), letter.target);
      return true;
    case Type::get:
      return get(index, instruction.value);
    case Type::atomic:
      return run_atomics(index, instruction.value);
    default:
      return await_letter(index);
  }
}

bool Rank::put(int letter, std::uint64_t count) {
  const Letter& written = script_.letters[letter];
  const auto [extent, piece] = written.strokes[count - 1];
  const Bytes source = Bytes(buffer_).first(extent.bytes);
  std::uint64_t& done = attempt_.done;
  if (done == 0) std::ranges::copy(script_.stroke_contents(letter, count - 1), buffer_.begin());
  while (done < extent.bytes) {
    const std::uint64_t bytes = std::min(piece - done % piece, extent.bytes - done);
    const std::size_t taken = one_sided_.put(written.target, written.body() + extent.offset + done,
                                             source.subspan(done, bytes));
    done += taken;
    if (taken < bytes) return false;
  }
  std::fill_n(buffer_.begin(), extent.bytes, std::byte{0xee});  // The source is the caller's again.
  judges_.letters.on_put(letter, count);
  return true;
}

bool Rank::signal(int letter, std::uint64_t mark) {
  const Letter& written = script_.letters[letter];
  const bool adds = letter % 2 == 0;
  const Operands request{adds ? mark - markers_[letter] : mark, 0, sizeof mark,
                         adds ? Atomic::add : Atomic::swap};
  if (!one_sided_.atomic(written.target, written.offset, request, true)) return false;
  markers_[letter] = mark;
  return true;
}

bool Rank::get(int letter, std::uint64_t count) {
  constexpr std::size_t kMostInFlight = 48;
  const Letter& read = script_.letters[letter];
  const std::span body = std::span(buffer_).first(read.body_bytes);
  const auto piece_at = [&](std::size_t at) {
    return body.subspan(at, std::min(kStagingBytes, body.size() - at));
  };
  auto& [began, asked, received, cells] = attempt_;
  while (!cells.empty() && one_sided_.take_reply(cells.front(), piece_at(received))) {
    cells.pop();
    received += piece_at(received).size();
  }
  while (asked < body.size() && cells.size() < kMostInFlight) {
    const auto cell = one_sided_.get(read.target, read.body() + asked, piece_at(asked).size());
    if (!cell) break;
    cells.push(*cell);
    asked += piece_at(asked).size();
  }
  if (received < body.size()) return false;
  judges_.letters.on_got(letter, count, body);
  return true;
}

/// Adds to the counter that all sources share, and at the same time changes the letter's own word.
bool Rank::run_atomics(int letter, std::uint64_t count) {
  const Letter& written = script_.letters[letter];
  Dice dice(hash_of(letter, count, stage_.scenario.script_seed));
  const std::uint32_t width = letter % 2 == 0 ? 4 : 8;
  const std::uint64_t mask = UINT64_MAX >> (64 - 8 * width);
  const std::uint64_t before = words_[letter];
  const Operands change{dice.next() & mask, before + dice.below(2), width,
                        dice.one_of({Atomic::add, Atomic::swap, Atomic::bit_and, Atomic::bit_or,
                                     Atomic::bit_xor, Atomic::compare_swap}),
                        1};
  const std::array<std::pair<std::uint64_t, Operands>, 2> requests = {
      {{script_.counter(), {1, 0, 8, Atomic::add, 1}}, {written.offset + 8, change}}};

  auto& [began, posted, answered, cells] = attempt_;
  for (; posted < requests.size(); ++posted) {
    const auto& [offset, request] = requests[posted];
    const auto cell = one_sided_.atomic(written.target, offset, request, false);
    if (!cell) return false;
    cells.push(*cell);
  }
  std::uint64_t old = 0;
  for (; !cells.empty(); cells.pop()) {
    if (!one_sided_.take_reply(cells.front(), std::as_writable_bytes(std::span(&old, 1))))
      return false;
    if (answered++ == 0) judges_.letters.on_counted(written.target, old);
  }
  if (old != before)
    throw Violation("P3: an atomic on letter {} found {}, not {}", letter, old, before);
  words_[letter] = result_of(change, before) & mask;
  judges_.letters.check(letter, count, "an atomic behind a fence");
  return true;
}

bool Rank::await_letter(int letter) {
  const Letter& awaited = script_.letters[letter];
  Bytes marker = memory_.subspan(awaited.offset);
  const bool arrived = take<std::uint64_t>(marker) == awaited.last_mark();
  queues_.watchers.store(arrived ? 0 : 1);
  if (arrived) judges_.letters.on_read(letter);
  return arrived;
}

}  // namespace landfall::sim
