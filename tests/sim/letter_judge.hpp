#pragma once

#include <set>

#include "heaps.hpp"
#include "script.hpp"

namespace landfall::sim {

/// Holds one-sided operations to P3, by looking at the targets' memory.
class LetterJudge {
 public:
  LetterJudge(const Scenario& scenario, const Script& script, const Heaps& heaps);

  /// The source has been given back the buffer of its `count`th stroke.
  void on_put(int letter, std::uint64_t count);
  /// How many strokes `rank` has put so far, in all letters.
  std::size_t puts_of(int rank) const { return puts_[rank].size(); }
  /// The first `puts` strokes of `rank` must have landed, at `target` or everywhere.
  void on_flushed(int rank, std::size_t puts, int target = -1);
  /// A marker must never be visible before the strokes that it counts.
  void on_landing(int node);
  void on_got(int letter, std::uint64_t count, Bytes body) const;
  /// An add of 1 to the target's counter found `old` there.
  void on_counted(int target, std::uint64_t old);
  /// The target has seen the last marker. It reads the letter, then overwrites it.
  void on_read(int letter);
  void on_end(bool succeeded) const;

  /// `why` says what vouched for the first `count` strokes.
  void check(int letter, std::uint64_t count, const char* why) const;

 private:
  struct State {
    std::uint64_t marker = 0;
    std::uint64_t flushed = 0;
    bool overwritten = false;
  };

  std::vector<std::byte> body_after(int letter, std::uint64_t count) const;
  Bytes scribble(int letter) const;

  const Scenario& scenario_;
  const Script& script_;
  const Heaps& heaps_;
  std::vector<State> states_;
  std::vector<std::vector<std::pair<int, std::uint64_t>>> puts_;  ///< Letter and count, by source.
  std::vector<std::vector<int>> watched_;                         ///< Letters, by target node.
  std::vector<std::set<std::uint64_t>> counted_;                  ///< By target.
};

}  // namespace landfall::sim
