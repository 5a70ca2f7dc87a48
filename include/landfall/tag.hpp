#pragma once

#include <algorithm>
#include <array>
#include <complex>
#include <string_view>

#include "landfall/error.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// A short name for what a collective's bytes mean, such as "f64" or "xor of u32". Members that
/// give different tags get Code::mismatch. The empty tag stands for raw bytes, and matches any.
class Tag {
 public:
  static constexpr std::size_t kMaxLength = 20;

  constexpr Tag() = default;
  constexpr explicit Tag(std::string_view name) {
    if (name.size() > kMaxLength)
      throw Error(Code::invalid_argument, "`tag` has over 20 characters");
    std::ranges::copy(name, name_.begin());
  }

  constexpr bool empty() const { return name_[0] == 0; }
  constexpr std::string_view name() const { return {name_.begin(), std::ranges::find(name_, 0)}; }
  bool operator==(const Tag&) const = default;

 private:
  std::array<char, kMaxLength> name_ = {};
};

/// The tag of the typed calls: a number's kind and bits, or any other type's size, as in "f64" and
/// "struct24". std::byte has none.
template <class T>
constexpr Tag tag_of() {
  const auto numbered = [](std::string_view kind, std::size_t number) {
    std::array<char, Tag::kMaxLength> text{};
    char* const digits = std::ranges::copy(kind, text.data()).out;
    char* end = digits;
    for (; number != 0; number /= 10) *end++ = static_cast<char>('0' + number % 10);
    std::reverse(digits, end);
    return Tag({text.data(), end});
  };
  if (std::same_as<T, std::byte>) return {};
  if constexpr (std::is_enum_v<T>) return tag_of<std::underlying_type_t<T>>();
  if (std::same_as<T, std::complex<float>> || std::same_as<T, std::complex<double>>)
    return numbered("complex f", 4 * sizeof(T));
  if (std::floating_point<T>) return numbered("f", 8 * sizeof(T));
  // Whether char has a sign depends on the processor.
  if (std::signed_integral<T> || std::same_as<T, char>) return numbered("i", 8 * sizeof(T));
  if (std::integral<T>) return numbered("u", 8 * sizeof(T));
  return numbered("struct", sizeof(T));
}

}  // namespace landfall
