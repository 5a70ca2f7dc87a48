// Finds the pointers that a type holds, or may hold unseen. A copy of their bytes means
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

/// Set this for a type of yours that holds no pointer, if the compiler cannot show that:
///   template <> inline constexpr bool landfall::kIsPlainData<Cell> = true;
template <class T>
inline constexpr bool kIsPlainData = false;

namespace detail {

template <class T>
constexpr bool find_pointer();

template <class T>
inline constexpr bool kHoldsPointer = find_pointer<std::remove_cv_t<T>>();

/// The standard's wrappers hide their members. Empty for any other type.
template <class T>
inline constexpr std::optional<bool> kWrapsPointer = std::nullopt;
template <class T>
inline constexpr std::optional<bool> kWrapsPointer<std::optional<T>> = kHoldsPointer<T>;
template <class... T>
inline constexpr std::optional<bool> kWrapsPointer<std::pair<T...>> = (kHoldsPointer<T> || ...);
template <class... T>
inline constexpr std::optional<bool> kWrapsPointer<std::tuple<T...>> = (kHoldsPointer<T> || ...);
template <class... T>
inline constexpr std::optional<bool> kWrapsPointer<std::variant<T...>> = (kHoldsPointer<T> || ...);

// A bit cast is no constant expression if the type holds a pointer, a reference or a union, even as
// a private member. These let each compiler judge as many types as it can.
// NOLINTBEGIN(modernize-avoid-c-arrays)
#ifdef __clang__
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wzero-length-array"
template <class T>
struct NoneOf {
  T none[0];
};
#pragma clang diagnostic pop
template <class T>
concept ShownPlain = requires {
  typename std::bool_constant<(static_cast<void>(__builtin_bit_cast(NoneOf<T>, NoneOf<char>{})),
                               true)>;
};
#else
template <class T>
struct BytesOf {
  unsigned char bytes[sizeof(T)];
};
template <class T>
union AsLiteral {
  char nothing;
  T value;
};
/// The compiler takes 15 times the type's size in memory.
template <class T>
concept CastsAsConstant = sizeof(T) <= (8 << 20) && requires {
  typename std::bool_constant<(
      static_cast<void>(AsLiteral<T>{.value = __builtin_bit_cast(T, BytesOf<T>{})}), true)>;
};

// By a bug, some versions of GCC overlook the pointers in an array. The same bug lets a cast make a
// pointer to a member at any offset, which reads as a constant only if its type is that member's.
// So these versions can show that a type has no room for a pointer between its numbers.

template <class Element>
struct ArrayOf {
  Element one[1];
};

/// The size of the first of `Numbers` that `value` has at that offset, or 0.
template <class Number, class... Numbers, class T>
constexpr std::size_t number_at(const T& value, std::size_t offset) {
  if (__builtin_constant_p(value.*__builtin_bit_cast(ArrayOf<Number T::*>, offset).one[0]))
    return sizeof(Number);
  if constexpr (sizeof...(Numbers) != 0) return number_at<Numbers...>(value, offset);
  return 0;
}

/// How many bytes at that offset are a number or padding. In the `image`, padding is no constant.
template <class T>
constexpr std::size_t plain_bytes_at(const T& value, const BytesOf<T>& image, std::size_t offset) {
  if (!__builtin_constant_p(image.bytes[offset])) return 1;
  return number_at<double, float, int, long, char, unsigned char, unsigned long, unsigned,
                   std::byte, bool, signed char, short, unsigned short, long long,
                   unsigned long long, long double, wchar_t, char8_t, char16_t, char32_t>(value,
                                                                                          offset);
}

template <class T>
constexpr bool has_room_for_pointer() {
  const AsLiteral<T> zero{.value = __builtin_bit_cast(T, BytesOf<T>{})};
  const auto image = __builtin_bit_cast(BytesOf<T>, zero.value);
  for (std::size_t offset = 0, room = 0; offset < sizeof(T);) {
    const std::size_t plain = plain_bytes_at(zero.value, image, offset);
    room = plain == 0 ? room + 1 : 0;
    if (room == sizeof(void*)) return true;
    offset += plain == 0 ? 1 : plain;
  }
  return false;
}

/// Larger types would take the compiler too long.
template <class T>
concept LacksRoomForPointer =
    sizeof(T) <= (64 << 10) && std::bool_constant<!has_room_for_pointer<T>()>::value;

/// Each test counts only if it finds the plainest array of pointers.
template <class T>
concept ShownPlain = CastsAsConstant<T> &&
    (!CastsAsConstant<ArrayOf<void*>> ||
     (!LacksRoomForPointer<ArrayOf<void*>> && LacksRoomForPointer<T>));
#endif
// NOLINTEND(modernize-avoid-c-arrays)

/// No union would pass, and an anonymous one crashes GCC.
template <class T>
concept CopiesAsPlain = !std::is_union_v<T> && std::is_trivially_copyable_v<T> && ShownPlain<T>;

// An aggregate has a member with a pointer if AnyMember can initialize that member, and
// PlainMember cannot. The two must differ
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

/// A member that takes this takes any probe, and so shows nothing.
struct NoMember {};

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

/// Tries ever longer lists, in which each element of an array counts as a member. Empty if they do
/// not show every member.
template <class T, class... Plain>
constexpr std::optional<bool> list_meets_pointer() {
  // Where a member has no default, nothing shows that longer lists will fail too. Each costs the
  // compiler more than the last.
  constexpr std::size_t kLongestList = BuiltFrom<T> ? 200 : 32;
  constexpr bool kGoesOn = BuiltFrom<T, PlainMember, Plain...>;
  if constexpr (!kGoesOn && BuiltFromAll<T, AnyMember, Plain...>) {
    return true;
  } else if constexpr (BuiltFrom<T, Plain..., NoMember> || sizeof...(Plain) == kLongestList) {
    return std::nullopt;
  } else if constexpr (!kGoesOn && BuiltFrom<T, Plain...>) {
    return false;
  } else {
    return list_meets_pointer<T, PlainMember, Plain...>();
  }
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

#define LANDFALL_FIRST_64 LANDFALL_AFTER_16() || LANDFALL_AFTER_16(LANDFALL_16) || \
    LANDFALL_AFTER_16(LANDFALL_16 LANDFALL_16) || \
    LANDFALL_AFTER_16(LANDFALL_16 LANDFALL_16 LANDFALL_16)

template <class T>
concept PointerAmongFirst64 = LANDFALL_FIRST_64;

#undef LANDFALL_AFTER_1
#define LANDFALL_AFTER_1(...) requires { T{__VA_ARGS__ NoMember{}}; }
template <class T>
concept HiddenAmongFirst64 = LANDFALL_FIRST_64;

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
#undef LANDFALL_FIRST_64
#pragma GCC diagnostic pop

/// Empty if some member does not show.
template <class T>
constexpr std::optional<bool> members_hold_pointer() {
  if constexpr (!std::is_aggregate_v<T> || std::is_union_v<T>) {
    return std::nullopt;
  } else if constexpr (PointerAmongFirst64<T>) {
    return true;
  } else if constexpr (!EndsWithinFirst64<T>) {
    return list_meets_pointer<T>();
  } else {
    return HiddenAmongFirst64<T> ? std::nullopt : std::optional(false);
  }
}

template <class T>
constexpr bool find_pointer() {
  if constexpr (std::is_array_v<T>) {
    return kHoldsPointer<std::remove_extent_t<T>>;
  } else if constexpr (!std::is_class_v<T> && !std::is_union_v<T>) {
    return std::is_pointer_v<T> || std::is_member_function_pointer_v<T> || std::is_reference_v<T>;
  } else if constexpr (kIsPlainData<T> || sizeof(T) < sizeof(void*)) {
    return false;
  } else if constexpr (kWrapsPointer<T>.has_value()) {
    return kWrapsPointer<T>.value_or(true);
  } else {
    constexpr std::optional<bool> kFound = members_hold_pointer<T>();
    // No probe tells a const reference from a value.
    constexpr bool kMayHoldReference =
        !std::is_standard_layout_v<T> && !std::is_move_assignable_v<T>;
    if constexpr (kFound.value_or(false) || (kFound.has_value() && !kMayHoldReference)) {
      return kFound.value_or(true);
    } else {
      return !CopiesAsPlain<T>;
    }
  }
}

}  // namespace detail

/// A type that is known to hold no pointer. For one of yours that is refused in error, as a union
/// may be, set kIsPlainData. The compiler quotes the long line.
// clang-format off
template <class T>
concept PointerFree = !detail::kHoldsPointer<T>;  // It holds a pointer. If not, add: template <> inline constexpr bool landfall::kIsPlainData<YourType> = true;
// clang-format on

}  // namespace landfall
