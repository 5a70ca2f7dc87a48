#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "shm/vote_header.hpp"

namespace landfall {

/// A Bloom filter of steps. With ten in it, it takes one other step in 5,000 for one of them.
struct StepFilter {
  static constexpr std::size_t kWords = 8;

  static std::array<std::size_t, 3> bits_of(const StepId& id) {
    const std::uint64_t hash = hash_of(id.context, id.step);
    return {hash % (64 * kWords), (hash >> 16) % (64 * kWords), (hash >> 32) % (64 * kWords)};
  }
  void add(const StepId& id) {
    for (const std::size_t bit : bits_of(id)) words[bit / 64] |= std::uint64_t{1} << bit % 64;
  }

  std::array<std::uint64_t, kWords> words{};
};

/// The steps that another node is known not to wait in. All zeroes is none.
class UnmissedSteps {
 public:
  void set_all_but(const StepFilter& open) {
    for (std::size_t i = 0; i < words_.size(); ++i) words_[i].store(~open.words[i]);
  }
  void clear() {
    for (auto& word : words_) word.store(0);
  }
  bool include(const StepId& id) const {
    return std::ranges::any_of(StepFilter::bits_of(id), [&](std::size_t bit) {
      return (words_[bit / 64].load() >> bit % 64 & 1) != 0;
    });
  }

 private:
  std::array<std::atomic<std::uint64_t>, StepFilter::kWords> words_;
};

}  // namespace landfall
