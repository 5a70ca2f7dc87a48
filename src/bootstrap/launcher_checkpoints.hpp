#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "landfall/error.hpp"

// How ranks hand their checkpoints to the launcher, and get them back. A checkpoint stays where a
// rank wrote it, in a memory file. The launcher holds that file open, and so it outlives the rank.

namespace landfall {

/// One copy of one rank's part of a checkpoint.
struct Piece {
  std::int64_t rank = -1;
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
  std::uint64_t offset = 0;  ///< In the file that holds it.
};

/// Fields: kind, rank, sequence, step, the Pieces that the rank holds. Their file is attached.
inline constexpr const char* kStoredRequest = "stored";
/// Fields: kind, rank, sequence. Every rank has stored it, so earlier checkpoints may be
/// overwritten.
inline constexpr const char* kConfirmedRequest = "confirmed";
/// Fields: kind, rank. A socket is attached, on which the launcher answers with one of the below.
inline constexpr const char* kFetchRequest = "fetch";

/// Fields: kind.
inline constexpr const char* kNothingAnswer = "nothing";
/// Fields: kind, reason.
inline constexpr const char* kRefusalAnswer = "refusal";
/// Fields: kind, step, the number of packets that follow. Each is Pieces, with their file attached.
inline constexpr const char* kCheckpointAnswer = "checkpoint";

inline std::string pack_pieces(const std::vector<Piece>& pieces) {
  return {reinterpret_cast<const char*>(pieces.data()), pieces.size() * sizeof(Piece)};
}

inline std::vector<Piece> unpack_pieces(std::string_view packed) {
  std::vector<Piece> pieces;
  Bytes rest = std::as_bytes(std::span(packed));
  while (const auto piece = take<Piece>(rest)) pieces.push_back(*piece);
  return pieces;
}

}  // namespace landfall
