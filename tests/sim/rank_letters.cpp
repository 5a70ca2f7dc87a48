#include "rank.hpp"

namespace landfall::sim {

namespace {

using Type = Instruction::Type;

constexpr std::byte kReused{0xee};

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

/// Each heap is exposed too. A quarter of the places are named that way, except in place.
std::uint64_t Rank::route(int letter, std::uint64_t offset) const {
  if (hash_of(letter, offset, stage_.scenario.script_seed, 3) % 4 != 0) return offset;
  const Bytes heap = heaps_.whole(script_.letters[letter].target);
  return ExposedMemory::kFirstOffset + extent_of(heap).offset % 4096 + offset;
}

bool Rank::attempt_letter(const Instruction& instruction) {
  const int index = instruction.subject;
  const Letter& letter = script_.letters[index];
  switch (instruction.type) {
    case Type::put:
      return put(index, instruction.value);
    case Type::put_marker: {
      markers_[index] = instruction.value;
      OneSided::Remote remote = one_sided_.begin(letter.target, route(index, letter.offset));
      Bytes marker = bytes_of(instruction.value);
      return one_sided_.put(remote, marker);
    }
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
    case Type::start_get:
      return start_get(index, instruction.value);
    case Type::atomic:
      return run_atomics(index, instruction.value);
    case Type::chatter:
      keep_up(script_.chatter[instruction.value]);
      return await_letter(index);
    default:
      return await_letter(index);
  }
}

std::span<std::byte> Rank::local_area(int letter, int half) const {
  const Letter& owner = script_.letters[letter];
  return memory_.subspan(script_.heap_bytes + owner.local + half * owner.body_bytes,
                         owner.body_bytes);
}

/// Reuses each source, and judges each get, at the first moment that the library allows.
void Rank::collect_transfers() {
  std::erase_if(open_puts_, [&](const auto& open) {
    const auto& [letter, serial] = open;
    if (!one_sided_.is_done(serial)) return false;
    std::ranges::fill(local_area(letter, 0), kReused);
    return true;
  });
  std::erase_if(open_gets_, [&](const auto& open) {
    const auto& [letter, get] = open;
    if (!get.is_posted || !one_sided_.is_done(get.serial)) return false;
    judges_.letters.on_got(letter, get.count,
                           get.staged.empty() ? local_area(letter, 1) : Bytes(get.staged));
    std::ranges::fill(local_area(letter, 1), kReused);
    return true;
  });
}

bool Rank::put(int letter, std::uint64_t count) {
  const Letter& written = script_.letters[letter];
  const auto [extent, piece] = written.strokes[count - 1];
  const bool is_in_place = hash_of(letter, count, stage_.scenario.script_seed, 1) % 2 == 0;
  if (is_in_place && open_puts_.contains(letter)) return false;
  const std::span source = (is_in_place ? local_area(letter, 0) : buffer_).first(extent.bytes);
  const std::uint64_t place = written.body() + extent.offset;
  const std::uint64_t start = is_in_place ? place : route(letter, place);
  if (!attempt_.remote) {
    attempt_.remote = one_sided_.begin(written.target, start);
    std::ranges::copy(script_.stroke_contents(letter, count - 1), source.begin());
  }
  OneSided::Remote& remote = *attempt_.remote;
  for (;;) {
    const std::uint64_t done = remote.offset - start;
    if (done == extent.bytes) break;
    Bytes part = source.subspan(done, std::min(piece - done % piece, extent.bytes - done));
    if (is_in_place) {
      const Extent local{static_cast<std::uint64_t>(part.data() - memory_.data()), part.size()};
      if (!one_sided_.post_in_place(Opcode::write, remote, local)) return false;
      remote.offset += part.size();
    } else if (!one_sided_.put(remote, part)) {
      return false;
    }
  }
  if (is_in_place) {
    open_puts_[letter] = remote.serial;
  } else {
    std::ranges::fill(source, kReused);
  }
  judges_.letters.on_put(letter, count);
  return true;
}

bool Rank::signal(int letter, std::uint64_t mark) {
  const Letter& written = script_.letters[letter];
  const bool adds = letter % 2 == 0;
  const Operands request{adds ? mark - markers_[letter] : mark, 0, sizeof mark,
                         adds ? Atomic::add : Atomic::swap};
  if (!one_sided_.atomic(one_sided_.begin(written.target, route(letter, written.offset)), request,
                         true))
    return false;
  markers_[letter] = mark;
  return true;
}

bool Rank::get(int letter, std::uint64_t count) {
  if (attempt_.done == 0 && !start_get(letter, count)) return false;
  attempt_.done = 1;
  collect_transfers();
  return !open_gets_.contains(letter);
}

bool Rank::start_get(int letter, std::uint64_t count) {
  const Letter& read = script_.letters[letter];
  const std::span area = local_area(letter, 1);
  const bool is_staged = hash_of(letter, count, stage_.scenario.script_seed, 2) % 2 == 0;
  const std::uint64_t start = is_staged ? route(letter, read.body()) : read.body();
  if (!attempt_.remote) {
    if (open_gets_.contains(letter)) return false;
    if (one_sided_.load(read.target, read.body(), area)) {
      judges_.letters.on_got(letter, count, area);
      return true;
    }
    attempt_.remote = one_sided_.begin(read.target, start);
    open_gets_[letter] = {attempt_.remote->serial, count,
                          std::vector<std::byte>(is_staged ? area.size() : 0)};
  }
  OneSided::Remote& remote = *attempt_.remote;
  OpenGet& open = open_gets_.at(letter);
  if (open.staged.empty()) {
    const Extent local{static_cast<std::uint64_t>(area.data() - memory_.data()), area.size()};
    return open.is_posted = one_sided_.post_in_place(Opcode::read, remote, local);
  }
  std::span rest = std::span(open.staged).subspan(remote.offset - start);
  return open.is_posted = one_sided_.get(remote, rest);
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

  for (std::uint64_t& posted = attempt_.posted; posted < requests.size(); ++posted) {
    const auto& [offset, request] = requests[posted];
    const OneSided::Remote remote = one_sided_.begin(written.target, route(letter, offset));
    fetched_[posted] = 0;
    if (!one_sided_.atomic(remote, request, false, &fetched_[posted])) return false;
    attempt_.atomics[posted] = remote.serial;
  }
  if (!one_sided_.is_done(attempt_.atomics[0])) return false;
  if (attempt_.done++ == 0) judges_.letters.on_counted(written.target, fetched_[0]);
  if (!one_sided_.is_done(attempt_.atomics[1])) return false;
  const std::uint64_t old = fetched_[1];
  if (old != before)
    throw Violation("P3: an atomic on letter {} found {}, not {}", letter, old, before);
  words_[letter] = result_of(change, before) & mask;
  judges_.letters.check(letter, count, "an atomic behind a fence");
  return true;
}

void Rank::keep_up(const Chatter& chatter) {
  chattered_.resize(chatter.targets.size());
  const Extent local{script_.chatter_area() + Chatter::kMostBytes, chatter.bytes};
  for (std::size_t i = 0; i < chattered_.size(); ++i) {
    if (chattered_[i] != 0 && !one_sided_.is_done(chattered_[i])) continue;
    const OneSided::Remote remote = one_sided_.begin(chatter.targets[i], script_.chatter_area());
    if (!one_sided_.post_in_place(chatter.gets ? Opcode::read : Opcode::write, remote, local))
      return;
    chattered_[i] = remote.serial;
  }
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
