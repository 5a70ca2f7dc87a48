#pragma once

#include <array>
#include <optional>

#include "checkpoint/area.hpp"
#include "checkpoint/holder.hpp"
#include "checkpoint/image.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// One rank's checkpoints: the last that was confirmed, and room for the next.
///
/// Each holds the rank's own piece, and the second copies that it keeps for ranks of another node.
/// Both calls are collective, and fail on all ranks or on none.
class Checkpoints {
 public:
  Checkpoints(Job& job, Memory& memory);

  void save(std::uint64_t step, ConstArrays arrays);
  std::optional<std::uint64_t> restore(Arrays arrays);

 private:
  struct Copy {
    explicit Copy(Memory& memory) : own(memory), kept(memory) {}

    Area own;
    Area kept;
    std::uint64_t step = 0;
    std::vector<Piece> pieces;  ///< The rank's own first.
  };

  Copy& confirmed() { return copies_[sequence_ % 2]; }
  Copy& next() { return copies_[(sequence_ + 1) % 2]; }

  std::optional<Offer> find_offer();
  Piece recover(const Offer& offer);
  void fetch_missing(const Offer& offer, const std::vector<std::int32_t>& missing, Piece& own);
  /// Sends the piece in next() to its keeper, and commits.
  void replicate(std::uint64_t step, Piece own, bool reserves_both);

  /// Keeps what `work` throws for agree(). Does nothing if there is such an error already.
  void attempt(const std::function<void()>& work);
  /// Throws on all ranks if one has an error, or if their values of `step` differ.
  void agree(std::optional<std::uint64_t> step);

  Job& job_;
  Holder holder_;
  int keeper_ = -1;
  std::vector<int> wards_;  ///< The ranks whose keeper this is.
  std::array<Copy, 2> copies_;
  std::uint64_t sequence_ = 0;  ///< Of the confirmed checkpoint.
  const char* call_ = "";
  std::optional<Error> error_;
};

}  // namespace landfall
