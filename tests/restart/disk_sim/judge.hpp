#pragma once

#include <set>

#include "medium.hpp"

namespace landfall::disk_sim {

inline const Path kRoot = "/scratch/saved";
inline constexpr std::uint64_t kRanks = 4;

/// What a rank saves. Steps grow over all the jobs of a schedule, so each names one checkpoint.
std::vector<std::byte> image_of(std::uint64_t step, std::uint64_t rank);

/// Holds P9 against what a loss of power would leave.
class Judge {
 public:
  /// A program could have learnt that this step is on disk.
  void note_promise(std::uint64_t step) {
    reported_.insert(step);
    demand(step);
  }
  /// This step or a later one must be on disk from now on.
  void demand(std::uint64_t step) { promised_ = std::max(promised_, step); }
  void note_finished() { is_finished_ = true; }
  std::uint64_t promised() const { return promised_; }

  void check(const std::shared_ptr<Inode>& after_power_loss);
  void require(bool holds, const std::string& violation) {
    if (!holds && violation_.empty()) violation_ = violation;
  }
  /// The first, or nothing.
  const std::string& violation() const { return violation_; }

 private:
  std::set<std::uint64_t> reported_;
  std::uint64_t promised_ = 0;
  bool is_finished_ = false;
  std::string violation_;
};

}  // namespace landfall::disk_sim
