// Finds the pointers that a type holds, as far as C++20 can show them. A copy of their bytes means
// nothing in another process, or after a restart.
#pragma once

#include <cstddef>
#include <functional>
#include <initializer_list>
#include <iterator>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

namespace landfall {
namespace detail {

template <class T>
constexpr bool find_pointer();

template <class T>
inline constexpr bool kHoldsPointer = find_pointer<std::remove_cv_t<T>>();

/// The standard's wrappers hide their members.
template <class T>
inline constexpr bool kWrapsPointer = false;
template <class T>
inline constexpr bool kWrapsPointer<std::reference_wrapper<T>> = true;
template <class T>
inline constexpr bool kWrapsPointer<std::initializer_list<T>> = true;
template <class T>
inline constexpr bool kWrapsPointer<std::optional<T>> = kHoldsPointer<T>;
template <class... T>
inline constexpr bool kWrapsPointer<std::pair<T...>> = (kHoldsPointer<T> || ...);
template <class... T>
inline constexpr bool kWrapsPointer<std::tuple<T...>> = (kHoldsPointer<T> || ...);
template <class... T>
inline constexpr bool kWrapsPointer<std::variant<T...>> = (kHoldsPointer<T> || ...);

// An aggregate has a member with a pointer if AnyMember can initialize that member, and
// PlainMember cannot. A member that neither can initialize is taken for plain. The two must differ
// in nothing else, or a class with a template constructor would take only one of them.

template <bool kIsPlain>
struct Member {
  template <class T>
  // NOLINTNEXTLINE(google-explicit-constructor)
  requires(!kIsPlain || !kHoldsPointer<T>) operator T() const& {
    __builtin_unreachable();  // Clang wants a body even where nothing runs.
  }

 private:
  /// If this were missing or deleted, the compiler would try a nested aggregate's first member.
  template <class T>
  requires kIsPlain && kHoldsPointer<T>
  operator T() &&;  // NOLINT(google-explicit-constructor)
};
using AnyMember = Member<false>;
using PlainMember = Member<true>;

/// Only a reference takes `Lvalue<false>` and not `Lvalue<true>`.
template <bool kIsConst>
struct Lvalue {
  template <class T>
  requires(!kIsConst) operator T&() const {  // NOLINT(google-explicit-constructor)
    __builtin_unreachable();
  }
  template <class T>
  requires kIsConst operator const T&() const {  // NOLINT(google-explicit-constructor)
    __builtin_unreachable();
  }
};

template <class T, class... Members>
concept BuiltFrom = requires {
  T{Members{}...};
};

/// From one `Probe`, and another for each of `More`.
template <class T, class Probe, class... More>
concept BuiltFromAll = BuiltFrom<T, Probe, std::conditional_t<true, Probe, More>...>;

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

/// Tries ever longer lists, in which each element of an array counts as a member.
template <class T, class... Plain>
constexpr bool list_meets_pointer() {
  // Where a member has no default, nothing shows that longer lists will fail too. Each costs the
  // compiler more than the last.
  constexpr std::size_t kLongestList = BuiltFrom<T> ? 200 : 32;
  if constexpr (!BuiltFrom<T, PlainMember, Plain...>) {
    if (BuiltFromAll<T, AnyMember, Plain...>) return true;
    if (BuiltFromAll<T, Lvalue<false>, Plain...> && !BuiltFromAll<T, Lvalue<true>, Plain...>) {
      return true;
    }
  }
  constexpr bool kHasEnded = BuiltFrom<T, Plain...> && !BuiltFrom<T, PlainMember, Plain...>;
  if constexpr (!kHasEnded && sizeof...(Plain) + 1 < kLongestList) {
    return list_meets_pointer<T, PlainMember, Plain...>();
  }
  return false;
}

// `{}` skips an array of any length, but no pack can expand to it.
// clang-format off
#define LANDFALL_AFTER_1(...) \
  (requires { T{__VA_ARGS__ AnyMember{}}; } && !requires { T{__VA_ARGS__ PlainMember{}}; })
#define LANDFALL_AFTER_2(...) LANDFALL_AFTER_1(__VA_ARGS__) || LANDFALL_AFTER_1(__VA_ARGS__{}, )
#define LANDFALL_AFTER_4(...) LANDFALL_AFTER_2(__VA_ARGS__) || LANDFALL_AFTER_2(__VA_ARGS__{}, {}, )
#define LANDFALL_AFTER_8(...) \
  LANDFALL_AFTER_4(__VA_ARGS__) || LANDFALL_AFTER_4(__VA_ARGS__{}, {}, {}, {}, )
#define LANDFALL_AFTER_16(...) \
  LANDFALL_AFTER_8(__VA_ARGS__) || LANDFALL_AFTER_8(__VA_ARGS__{}, {}, {}, {}, {}, {}, {}, {}, )
#define LANDFALL_16 {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {},

template <class T>
concept PointerAmongFirst64 = LANDFALL_AFTER_16() || LANDFALL_AFTER_16(LANDFALL_16) ||
    LANDFALL_AFTER_16(LANDFALL_16 LANDFALL_16) ||
    LANDFALL_AFTER_16(LANDFALL_16 LANDFALL_16 LANDFALL_16);

/// Otherwise it has further members, or one that `{}` cannot skip.
template <class T>
concept EndsWithinFirst64 =
    BuiltFrom<T> && !requires { T{LANDFALL_16 LANDFALL_16 LANDFALL_16 LANDFALL_16 {}}; };
  // clang-format on

#undef LANDFALL_AFTER_1
#undef LANDFALL_AFTER_2
#undef LANDFALL_AFTER_4
#undef LANDFALL_AFTER_8
#undef LANDFALL_AFTER_16
#undef LANDFALL_16
#pragma GCC diagnostic pop

/// As a span or string_view does. An iota_view makes its elements itself.
template <class T>
concept ViewOfMemory = std::ranges::enable_borrowed_range<T> && !std::is_empty_v<T> &&
                       std::is_lvalue_reference_v<std::ranges::range_reference_t<T>>;

template <class T>
constexpr bool find_pointer() {
  if constexpr (std::is_array_v<T>) {
    return kHoldsPointer<std::remove_extent_t<T>>;
  } else if constexpr (!std::is_class_v<T>) {
    return std::is_pointer_v<T> || std::is_member_function_pointer_v<T> || std::is_reference_v<T>;
  } else if constexpr (kWrapsPointer<T> || ViewOfMemory<T> || std::contiguous_iterator<T>) {
    return true;
  } else if constexpr (std::is_aggregate_v<T>) {
    if constexpr (PointerAmongFirst64<T>) {
      return true;
    } else if constexpr (!EndsWithinFirst64<T>) {
      return list_meets_pointer<T>();
    }
  }
  return false;
}

}  // namespace detail

/// A type in which no pointer shows. The members of a union, or of a class with constructors or
/// private members, cannot be seen.
template <class T>
concept PointerFree = !detail::kHoldsPointer<T>;  // It holds a pointer: only its address would go.

}  // namespace landfall
