#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/long_work.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "checkpoint/parts.hpp"

// A rank's parts as one run of bytes: their number, their sizes, each in turn, their forms, what
// the checkpoint keeps of its output files, and their names. Images go to disk as they are, so
// docs/checkpoint-format.md fixes this layout. A sealed image ends with its checksum, which so
// needs no collective of its own.

namespace landfall {

/// What a checkpoint keeps of a rank's output files.
struct SavedOutput {
  std::string fields{};     ///< Packed.
  bool is_portable = true;  ///< It has no file, or is rank 0's, which every job has.
};

/// All that an image holds but its parts' bytes.
struct Manifest {
  std::vector<Part> parts;
  SavedOutput output;
};

std::uint64_t sealed_size(const GivenParts& given, const SavedOutput& output);
void write_sealed_image(const GivenParts& given, const SavedOutput& output,
                        std::span<std::byte> image, const LongWork::Check& check);
/// Makes a piece that is a sealed image describe the image and its checksum.
void take_off_seal(HeldPiece& sealed);

/// Whether the piece can be read, and is as it was written.
bool is_intact(const HeldPiece& image, const LongWork::Check& check);
// These are for a piece that is intact.
void copy_piece(const HeldPiece& image, std::span<std::byte> into, const LongWork::Check& check);
Manifest read_manifest(const HeldPiece& image);
/// `saved` is as match_parts() gives it. `with_boxes`, each given part lies_as_saved(). Without,
/// those that have a decomposition are left out.
void read_parts(const HeldPiece& image, const std::vector<Part>& saved, const GivenParts& given,
                bool with_boxes);

}  // namespace landfall
