#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "landfall/saved_array.hpp"

namespace landfall {

/// An array's type and shape, as a checkpoint keeps them.
struct SavedForm {
  /// Signs and complex pairs are left out, since they change no value's bits. Structures and bytes
  /// have the kind 0, since they may hold anything.
  struct Type {
    std::uint64_t kind = 0;
    std::uint64_t bits = 0;

    bool operator==(const Type&) const = default;
  };

  Type type;
  std::vector<std::uint64_t> extents;
};

SavedForm saved_form_of(const ArrayForm& form);

/// How the array that `label` names would get other values than were saved, or nothing.
std::string describe_other_form(const SavedForm& saved, const SavedForm& given,
                                std::string_view label);

}  // namespace landfall
