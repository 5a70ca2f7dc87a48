#pragma once

#include <functional>
#include <optional>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "landfall/job.hpp"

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
  explicit Holder(Job& job);

  /// How many ranks the launcher's checkpoints have, if there is a launcher.
  std::optional<int> ranks() const;

  void store(std::uint64_t sequence, std::uint64_t step,
             const std::vector<HeldPiece>& pieces) const;
  void confirm(std::uint64_t sequence) const;
  /// What an earlier attempt left. Throws Error(Code::mismatch) if that is another Job's.
  std::optional<Offer> fetch() const;

 private:
  void tell(const char* kind, Fields arguments, int attached = -1) const;
  /// Tries until `succeeds`, which takes about `each_try`. Throws once the job has ended.
  void keep_trying(Duration each_try, const std::function<bool()>& succeeds) const;

  Job& job_;
  Duration silence_;
  int socket_ = -1;
};

}  // namespace landfall
