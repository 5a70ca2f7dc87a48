#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "landfall/grid.hpp"

namespace landfall {

/// What a checkpoint takes: contiguous elements, or one value such as a number or a plain struct.
/// Neither may be or hold a pointer, since only its address would be saved.
template <class T>
concept Saveable = Elements<T> ||
    (std::is_trivially_copyable_v<T> && !std::ranges::range<T> && PointerFree<T>);

/// What a restore fills. A temporary must be a view of elements that outlive it.
template <class T>
concept Restorable = Saveable<std::remove_cvref_t<T>> &&
    (std::is_lvalue_reference_v<T> || std::ranges::borrowed_range<T> ||
     std::ranges::view<std::remove_cv_t<T>>);

/// What a checkpoint's array holds. A restore refuses one that would read its bytes as other
/// values.
struct ArrayForm {
  Tag tag;
  /// The last runs fastest. None matches any.
  std::span<const std::int64_t> extents;
};

/// Lets an array of a checkpoint be restored on any number of ranks. The default is no name.
struct ArrayName {
  std::string_view name = {};
  /// Over all ranks of the job. Null if the array is the same on all of them.
  const Decomposition* decomposition = nullptr;
  std::size_t element_bytes = 1;
  GridStorage storage = {};
};

/// What named() gives. It refers to a variable, so it stays right if a vector is swapped or grows.
template <class T>
struct Named {
  std::string name;
  T array;
  std::optional<Decomposition> decomposition = {};
  GridStorage storage = {};
};

/// For checkpoints and restores: an array or value that is the same on all ranks.
template <class T>
requires Saveable<std::remove_cvref_t<T>> Named<T> named(std::string name, T&& array) {
  return {std::move(name), std::forward<T>(array)};
}

/// The same, for this rank's box of a global array. Its margins are saved and restored too.
template <class T>
requires Elements<std::remove_cvref_t<T>> Named<T> named(std::string name, T&& array,
                                                         const Decomposition& decomposition,
                                                         const GridStorage& storage = {}) {
  return {std::move(name), std::forward<T>(array), decomposition, storage};
}

namespace detail {

template <class T>
inline constexpr bool kIsNamed = false;
template <class T>
inline constexpr bool kIsNamed<Named<T>> = true;

template <class T>
concept CheckpointArgument = Saveable<T> || kIsNamed<T>;

template <class T>
concept RestoreArgument = Restorable<T> ||
    (kIsNamed<std::remove_cvref_t<T>>&& Restorable<decltype(std::remove_cvref_t<T>::array)>);

template <class T>
auto span_of(T& saveable) {
  if constexpr (kIsNamed<std::remove_const_t<T>>) {
    return span_of(saveable.array);
  } else if constexpr (Elements<T>) {
    return std::span(std::ranges::data(saveable), std::ranges::size(saveable));
  } else {
    return std::span(&saveable, 1);
  }
}

template <class T>
ArrayForm form_of(T& saveable) {
  return {tag_of<typename decltype(span_of(saveable))::value_type>(), {}};
}

template <class T>
ArrayName name_of(const T& saveable) {
  if constexpr (kIsNamed<T>) {
    return {saveable.name, saveable.decomposition ? &*saveable.decomposition : nullptr,
            sizeof(typename decltype(span_of(saveable))::value_type), saveable.storage};
  } else {
    return {};
  }
}

}  // namespace detail
}  // namespace landfall
