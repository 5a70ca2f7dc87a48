#pragma once

#include <functional>
#include <optional>

#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_checkpoints.hpp"

namespace landfall {

/// The checkpoint to restore, with the part of it that this rank is to read.
struct Offer {
  std::uint64_t step = 0;
  std::vector<HeldPiece> pieces;
};

/// A rank's line to the launcher that holds its checkpoints. If the job cannot restart there is
/// none, and the calls do nothing.
class Holder {
 public:
  /// `check` throws once the job has ended, which ends any wait.
  explicit Holder(std::function<void()> check);

  /// How many ranks the launcher's checkpoints have, if there is a launcher.
  std::optional<int> ranks() const;

  void store(std::uint64_t sequence, std::uint64_t step,
             const std::vector<HeldPiece>& pieces) const;
  void confirm(std::uint64_t sequence) const;
  /// What an earlier attempt left. Throws Error(Code::mismatch) if that is another Job's.
  std::optional<Offer> fetch() const;

 private:
  void tell(const char* kind, Fields arguments, int attached = -1) const;

  std::function<void()> check_;
  int socket_ = -1;
};

}  // namespace landfall
