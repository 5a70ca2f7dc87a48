#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/long_work.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "checkpoint/array_forms.hpp"

// A rank's arrays as one run of bytes: their number, their sizes, each in turn, their forms,
// and what the checkpoint keeps of its output files. Images go to disk as they are, so
// docs/checkpoint-format.md fixes this layout. A sealed image ends with its checksum, which so
// needs no collective of its own.

namespace landfall {

template <class Byte>
struct ArrayList {
  std::span<const std::span<Byte>> bytes;
  std::span<const ArrayForm> forms;  ///< One for each, or none.
};
using ConstArrays = ArrayList<const std::byte>;
using Arrays = ArrayList<std::byte>;

std::uint64_t sealed_size(ConstArrays arrays, std::string_view output);
void write_sealed_image(ConstArrays arrays, std::string_view output, std::span<std::byte> image,
                        const LongWork::Check& check);
/// Makes a piece that is a sealed image describe the image and its checksum.
void take_off_seal(HeldPiece& sealed);

/// Whether the piece can be read, and is as it was written.
bool is_intact(const HeldPiece& image, const LongWork::Check& check);
// These are for a piece that is intact.
void copy_piece(const HeldPiece& image, std::span<std::byte> into, const LongWork::Check& check);
std::vector<std::size_t> read_sizes(const HeldPiece& image);
/// How the arrays differ from those in the image, or nothing.
std::string describe_misfit(const HeldPiece& image, Arrays arrays);
/// Gives the `output` that it was written with.
std::string read_image(const HeldPiece& image, Arrays arrays);

}  // namespace landfall
