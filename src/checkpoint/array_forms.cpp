#include "checkpoint/array_forms.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <numeric>
#include <set>

namespace landfall {
namespace {

using Numbers = std::span<const std::uint64_t>;

constexpr std::uint64_t kInteger = 1;
constexpr std::uint64_t kFloat = 2;
/// Fortran's real(10) and real(16) take the same room, and C++ has the tag "f128" for either.
constexpr std::uint64_t kWideFloat = 3;

/// Signs and complex pairs are left out, since they change no value's bits. Structures and bytes
/// have the kind 0, since they may hold anything.
struct NumberType {
  std::uint64_t kind = 0;
  std::uint64_t bits = 0;

  bool operator==(const NumberType&) const = default;
};

NumberType type_of(const Tag& tag) {
  std::string_view name = tag.name();
  if (constexpr std::string_view kPair = "complex "; name.starts_with(kPair))
    name.remove_prefix(kPair.size());
  if (name.find_first_of("iufw") != 0) return {};
  NumberType type{name.front() == 'f' ? kFloat : name.front() == 'w' ? kWideFloat : kInteger};
  std::from_chars(name.data() + 1, name.data() + name.size(), type.bits);
  return type.bits > 8 ? type : NumberType{};
}

std::string name_of(NumberType type) {
  return fmt::format("{}-bit {}", type.bits, type.kind == kInteger ? "integers" : "floats");
}

bool may_hold(NumberType one, NumberType other) {
  return one.kind == 0 || one == other ||
         (one == NumberType{kFloat, 128} && other.kind == kWideFloat);
}

/// How many elements a row has, and a plane, and so on up to the whole.
std::set<std::uint64_t> list_strides(const auto& extents) {
  std::set<std::uint64_t> strides{1};
  std::partial_sum(extents.rbegin(), extents.rend(), std::inserter(strides, strides.end()),
                   std::multiplies());
  return strides;
}

/// So it is if one shape only joins neighbouring dimensions of the other, as a flat array does.
bool keeps_order(Numbers saved, std::span<const std::int64_t> given) {
  const auto first = list_strides(saved);
  const auto second = list_strides(given);
  // With other counts the elements differ in size, and there is nothing to compare.
  return first.contains(0) || *first.rbegin() != *second.rbegin() ||
         std::ranges::includes(first, second) || std::ranges::includes(second, first);
}

/// As Fortran writes it.
std::string name_shape(const auto& extents) {
  return fmt::format("the shape ({})", fmt::join(extents.rbegin(), extents.rend(), ", "));
}

}  // namespace

std::vector<std::uint64_t> encode_forms(std::span<const ArrayForm> forms) {
  std::vector<std::uint64_t> numbers;
  for (const ArrayForm& form : forms) {
    const NumberType type = type_of(form.tag);
    numbers.insert(numbers.end(), {type.kind, type.bits, form.extents.size()});
    numbers.insert(numbers.end(), form.extents.begin(), form.extents.end());
  }
  return numbers;
}

std::string describe_other_form(Numbers saved, std::span<const ArrayForm> forms) {
  constexpr std::size_t kHead = 3;
  for (std::size_t index = 0; index < forms.size() && saved.size() >= kHead; ++index) {
    const NumberType type{saved[0], saved[1]};
    const Numbers extents = saved.subspan(kHead, std::min(saved[2], saved.size() - kHead));
    saved = saved.subspan(kHead + extents.size());
    const auto differs = [&](const std::string& now, const std::string& then) {
      return fmt::format("passes {} as array {} of {}, but saved {}", now, index + 1, forms.size(),
                         then);
    };
    const NumberType given = type_of(forms[index].tag);
    if (!may_hold(type, given) && !may_hold(given, type))
      return differs(name_of(given), name_of(type));
    if (!keeps_order(extents, forms[index].extents))
      return differs(name_shape(forms[index].extents), name_shape(extents));
  }
  return "";
}

}  // namespace landfall
