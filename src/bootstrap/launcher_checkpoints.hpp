#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "bootstrap/launcher_link.hpp"

// How ranks hand their checkpoints to the launcher, and get them back. A checkpoint stays where a
// rank wrote it, in a memory file. The launcher holds that file open, and so it outlives the rank.

namespace landfall {

/// One copy of one rank's part of a checkpoint.
struct CheckpointPiece {
  std::int64_t rank = -1;
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
  std::uint64_t offset = 0;  ///< In the file that holds it.
  /// The launcher's number for `rank`, once it is stored. A Bootstrap may have its own order.
  std::int64_t launched_as = -1;
};

/// A piece with the file that it lies in.
struct HeldPiece {
  CheckpointPiece piece;
  std::shared_ptr<const Fd> file;
};

// Whatever its Bootstrap, each Job says when it comes and goes. `job` is a number that its ranks
// have drawn. It is empty unless the Job has all the launcher's ranks.

/// Fields: kind, rank.
inline constexpr const char* kJobFormsRequest = "job forms";
/// Fields: kind, rank, job.
inline constexpr const char* kJobJoinedRequest = "job joined";
/// Fields: kind, rank, job.
inline constexpr const char* kJobLeftRequest = "job left";
/// Fields: kind, rank, the rank whose lack of memory has just failed a call on all.
inline constexpr const char* kShortageRequest = "shortage";

/// Fields: kind, rank, the --checkpoint-dir that its Job uses, the Job's name, and a hash of how it
/// found that folder, or 0.
inline constexpr const char* kFolderRequest = "folder";
/// Fields: kind, rank, why it may not checkpoint or restore. No restart would change that.
inline constexpr const char* kRefusedRequest = "refused";
/// Fields: kind, rank. A socket is attached, for 1 if the launcher has started the very process
/// that asks, or else 0.
inline constexpr const char* kOwnCommandRequest = "own command";

/// What rank 0 may have read of its input, in the launcher's terms. Other ranks are given zeroes.
/// It goes with each checkpoint, since the launchers' own news of it may be lost.
using InputMark = std::array<std::uint64_t, 2>;

/// Fields: kind, rank, job, its name, hashes of its programs and command lines, and the same of
/// rank 0 alone. Before a Job's first checkpoint. A socket is attached, for kHeldAnswer, or for
/// kRefusalAnswer if another Job has the name.
inline constexpr const char* kClaimRequest = "claim";
/// Fields: kind, rank. A socket is attached, for the launchers' numbers for the run, the attempt
/// and this launcher, the last hash that a kFolderRequest gave, and 1 if this launcher is a
/// coordinator. Then the highest sequence that has been stored, an InputMark, whether the ranks
/// should stop after their next checkpoint, whether the job may shrink, and whether an earlier
/// attempt had a kUnheldRequest.
inline constexpr const char* kNewestRequest = "newest";
/// Fields: kind, rank, Pieces. Their file is attached.
inline constexpr const char* kPiecesRequest = "pieces";
/// Fields: kind, rank, job, sequence, step, an InputMark, 1 if it is a copy of what kFetchRequest
/// gave or else 0, and how many pieces have come since the last one. Those are all that the rank
/// holds. A socket is attached, for kHeldAnswer.
inline constexpr const char* kStoredRequest = "stored";
/// Fields: kind, rank, job, sequence. Every rank has stored it, so earlier checkpoints may be
/// overwritten.
inline constexpr const char* kConfirmedRequest = "confirmed";
/// Fields: kind, rank, the Job's name, step, an InputMark, a hash of its program. A Job that has
/// only some of the ranks has confirmed a checkpoint, which goes to the disk alone.
inline constexpr const char* kUnheldRequest = "unheld";
/// Fields: kind, rank. That checkpoint is confirmed, and the rank stops until it is killed.
inline constexpr const char* kMovingRequest = "moving";
/// Fields: kind, rank, job or nothing, and the rest of a kClaimRequest. A socket is attached, on
/// which the launcher answers with one of the last four below.
inline constexpr const char* kFetchRequest = "fetch";

/// Fields: kind.
inline constexpr const char* kHeldAnswer = "held";
/// Fields: kind.
inline constexpr const char* kNothingAnswer = "nothing";
/// Fields: kind. The Job has had a checkpoint, but the launchers do not hold it.
inline constexpr const char* kLostAnswer = "lost";
/// Fields: kind, reason.
inline constexpr const char* kRefusalAnswer = "refusal";
/// Fields: kind, step, how many Pieces follow, and the ranks that made them. They come in packets,
/// each with their file attached.
inline constexpr const char* kCheckpointAnswer = "checkpoint";

/// One packet's pieces, which all lie in one file.
struct PackedPieces {
  std::string bytes;
  std::shared_ptr<const Fd> file;
};

inline std::deque<PackedPieces> pack_by_file(const std::vector<HeldPiece>& pieces) {
  std::deque<PackedPieces> packets;
  std::map<int, PackedPieces*> last_of_file;
  for (const auto& [piece, file] : pieces) {
    PackedPieces*& last = last_of_file[file->get()];
    if (last == nullptr || last->bytes.size() > kLargestRequest / 2)
      last = &packets.emplace_back(PackedPieces{"", file});
    last->bytes.append(reinterpret_cast<const char*>(&piece), sizeof piece);
  }
  return packets;
}

inline void unpack_pieces(std::string_view packed, const std::shared_ptr<const Fd>& file,
                          std::vector<HeldPiece>& into) {
  Bytes rest = std::as_bytes(std::span(packed));
  while (const auto piece = take<CheckpointPiece>(rest)) into.push_back({*piece, file});
}

}  // namespace landfall
