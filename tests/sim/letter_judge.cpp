#include "letter_judge.hpp"

#include "stage.hpp"

namespace landfall::sim {

LetterJudge::LetterJudge(const Scenario& scenario, const Script& script, const Heaps& heaps)
    : scenario_(scenario),
      script_(script),
      heaps_(heaps),
      states_(script.letters.size()),
      puts_(scenario.ranks()),
      watched_(scenario.nodes),
      counted_(scenario.ranks()) {}

void LetterJudge::on_put(int letter, std::uint64_t count) {
  const Letter& written = script_.letters[letter];
  puts_[written.source].emplace_back(letter, count);
  if (count == 1) watched_[scenario_.node_of[written.target]].push_back(letter);
}

void LetterJudge::on_flushed(int rank, std::size_t puts, int target) {
  while (puts > 0) {
    const auto [letter, count] = puts_[rank][--puts];
    if (target >= 0 && script_.letters[letter].target != target) continue;
    if (count <= states_[letter].flushed) continue;
    check(letter, count, "a flush");
    states_[letter].flushed = count;
  }
}

void LetterJudge::on_landing(int node) {
  for (const int letter : watched_[node]) {
    const Letter& watched = script_.letters[letter];
    const std::uint64_t marker = heaps_.word(watched.target, watched.offset);
    const std::uint64_t before = std::exchange(states_[letter].marker, marker);
    if (marker == before) continue;
    if (marker < before || marker > watched.last_mark()) {
      throw Violation("P3: the marker of letter {} went from {} to {}", letter, before, marker);
    }
    check(letter, std::min(marker, watched.strokes.size()), "a fence or signal");
  }
}

void LetterJudge::on_got(int letter, std::uint64_t count, Bytes body) const {
  if (std::ranges::equal(body, body_after(letter, count))) return;
  throw Violation("P3: a get behind a fence did not see stroke {} of letter {}", count, letter);
}

void LetterJudge::on_counted(int target, std::uint64_t old) {
  if (counted_[target].insert(old).second) return;
  throw Violation("P3: two atomic adds at rank {} both found {}", target, old);
}

void LetterJudge::on_read(int letter) {
  const Letter& read = script_.letters[letter];
  check(letter, read.strokes.size(), "a signal");
  std::erase(watched_[scenario_.node_of[read.target]], letter);
  std::ranges::copy(scribble(letter), heaps_.of(read.target) + read.offset);
  states_[letter].overwritten = true;
}

void LetterJudge::on_end(bool succeeded) const {
  for (int letter = 0; letter < std::ssize(states_); ++letter) {
    check(letter, states_[letter].flushed, "a flush");
  }
  for (int rank = 0; succeeded && rank < scenario_.ranks(); ++rank) {
    if (counted_[rank].empty()) continue;
    const std::uint64_t total = heaps_.word(rank, script_.counter());
    if (total == counted_[rank].size()) continue;
    throw Violation("P3: {} atomic adds at rank {} made {}", counted_[rank].size(), rank, total);
  }
}

void LetterJudge::check(int letter, std::uint64_t count, const char* why) const {
  const Letter& checked = script_.letters[letter];
  if (states_[letter].overwritten) {
    if (heaps_.holds(checked.target, checked.offset, scribble(letter))) return;
    throw Violation("P3: letter {} was written again after rank {} had changed it", letter,
                    checked.target);
  }
  const std::vector<std::byte> expected = body_after(letter, count);
  if (heaps_.holds(checked.target, checked.body(), expected)) return;
  const std::byte* body = heaps_.of(checked.target) + checked.body();
  for (std::uint64_t at = 0; at < expected.size(); ++at) {
    bool explained = body[at] == expected[at];
    for (std::size_t later = count; !explained && later < checked.strokes.size(); ++later) {
      const Extent& extent = checked.strokes[later].extent;
      explained = at - extent.offset < extent.bytes &&
                  body[at] == script_.stroke_contents(letter, later)[at - extent.offset];
    }
    if (explained) continue;
    throw Violation(
        "P3: despite {}, byte {} of letter {} from rank {} to {} is not as stroke {} left it", why,
        at, letter, checked.source, checked.target, count);
  }
}

std::vector<std::byte> LetterJudge::body_after(int letter, std::uint64_t count) const {
  const Letter& written = script_.letters[letter];
  std::vector<std::byte> body(written.body_bytes);
  for (std::size_t stroke = 0; stroke < count; ++stroke) {
    std::ranges::copy(script_.stroke_contents(letter, stroke),
                      &body[written.strokes[stroke].extent.offset]);
  }
  return body;
}

Bytes LetterJudge::scribble(int letter) const {
  return contents(hash_of(letter), Letter::kHeadBytes + script_.letters[letter].body_bytes);
}

}  // namespace landfall::sim
