#pragma once

#include <vector>

#include "base/time.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// A Bloom filter of the steps whose decisions an engine no longer keeps. It never misses one.
/// With 100,000 steps in it, it takes about one other step in a hundred for forgotten.
/// However full it gets, it has no step that was still undecided after the newest in it.
/// Dates are on the job's clock.
class ForgottenSteps {
 public:
  void add(const StepId& id, Time decided_by) {
    newest_ = std::max(newest_, decided_by);
    bits_.resize(kBits);
    for (int hash = 0; hash < kHashes; ++hash) bits_[bit_of(id, hash)] = true;
  }
  bool may_include(const StepId& id, Time voted_after) const {
    if (voted_after > newest_) return false;
    for (int hash = 0; hash < kHashes; ++hash) {
      if (bits_.empty() || !bits_[bit_of(id, hash)]) return false;
    }
    return true;
  }

 private:
  static constexpr std::size_t kBits = 1 << 20;
  static constexpr int kHashes = 4;

  static std::size_t bit_of(const StepId& id, int hash) {
    return hash_of(id.context, id.step, hash) % kBits;
  }

  std::vector<bool> bits_;  ///< Empty until the first step.
  Time newest_;
};

}  // namespace landfall
