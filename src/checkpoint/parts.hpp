#pragma once

#include <array>
#include <string>
#include <vector>

#include "checkpoint/array_forms.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"

// The arrays that a program gives to a checkpoint or restore, and how they meet the saved ones.

namespace landfall {

/// What one rank saves of one array.
struct Part {
  std::uint64_t bytes = 0;
  SavedForm form{};
  // The rest is only for an array with a name.
  std::string name{};
  std::string tag{};
  std::uint64_t element_bytes = 0;
  // Without a shape, the array is the same on all ranks.
  Indices shape{};
  std::uint64_t layers = 0;
  GridBox box{};
  /// What follows the box: its margins, and then any cells that the last restore did not want.
  /// Of those, `sides` is 0 if they were in a box, and otherwise how far from one, above 4.
  std::vector<Patch> patches{};
  std::uint64_t layout = 0;  ///< Equal for the arrays of one decomposition.
  // Known once it is in an image.
  std::uint64_t place = 0;
  std::uint64_t offset = 0;
  std::array<std::uint64_t, 2> checksums{};  ///< The image's, up to the part's start and its end.

  bool has_name() const { return !name.empty(); }
  bool is_decomposed() const { return !shape.empty(); }
  /// Of one cell in all layers.
  std::uint64_t cell_bytes() const { return element_bytes * layers; }
  /// Without any patches.
  std::uint64_t own_bytes() const { return is_decomposed() ? box.cells() * cell_bytes() : bytes; }
};

/// A part, and where it lies in the program's memory.
struct GivenPart {
  Part part;
  std::span<std::byte> array;  ///< A checkpoint only reads it.
  SavedForm whole_form{};      ///< Of that.
  Packing cells{};             ///< Empty if the part lies in `array` as in an image.
  const Decomposition* decomposition = nullptr;
  std::optional<StoredBox> stored{};  ///< With a decomposition.
  /// Some rank has an empty box, and may not know the layers. Its part has 0 until it is told.
  bool has_idle_ranks = false;
};

using GivenParts = std::vector<GivenPart>;

/// `forms` and `names` have an entry for each array, or none. Throws
/// Error(Code::invalid_argument) that begins with `call`.
GivenParts describe_arrays(std::string_view call, std::span<const std::span<std::byte>> arrays,
                           std::span<const ArrayForm> forms, std::span<const ArrayName> names,
                           int ranks);

/// Of its form. 0 for one that has no extents, or only one long dimension.
std::uint64_t hash_of_shape(const Part& part);
/// Whether the given part is the beginning of the saved one, so that no cell need move.
bool lies_as_saved(const Part& saved, const GivenPart& given);
bool are_all_named(const GivenParts& given);
/// "array 'u'", or "array 2 of 3"
std::string label_of(const GivenParts& given, std::size_t index);

/// What all ranks must give alike of a named array.
struct Signature {
  std::string_view name;
  std::uint64_t form = 0;
  std::uint64_t values = 0;
};
/// `with_values` of the arrays that have no decomposition.
std::vector<Signature> list_signatures(const GivenParts& given, bool with_values);

/// For each given part, the saved one: by its name, or else by its place among those without one.
/// Throws Error(Code::mismatch) unless all fit, but for their boxes. If nothing was saved with a
/// name, `given` loses its names, so that a program can go on from the time before it had any.
std::vector<Part> match_parts(const std::vector<Part>& saved, GivenParts& given);

}  // namespace landfall
