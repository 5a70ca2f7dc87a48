#include "checkpoint/array_forms.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <numeric>
#include <set>

namespace landfall {
namespace {

using Numbers = std::vector<std::uint64_t>;
using NumberType = SavedForm::Type;

constexpr std::uint64_t kInteger = 1;
constexpr std::uint64_t kFloat = 2;
/// Fortran's real(10) and real(16) take the same room, and C++ has the tag "f128" for either.
constexpr std::uint64_t kWideFloat = 3;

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
std::set<std::uint64_t> list_strides(const Numbers& extents) {
  std::set<std::uint64_t> strides{1};
  std::partial_sum(extents.rbegin(), extents.rend(), std::inserter(strides, strides.end()),
                   std::multiplies());
  return strides;
}

/// So it is if one shape only joins neighbouring dimensions of the other, as a flat array does.
bool keeps_order(const Numbers& saved, const Numbers& given) {
  const auto first = list_strides(saved);
  const auto second = list_strides(given);
  // With other counts the elements differ in size, and there is nothing to compare.
  return first.contains(0) || *first.rbegin() != *second.rbegin() ||
         std::ranges::includes(first, second) || std::ranges::includes(second, first);
}

/// As Fortran writes it.
std::string name_shape(const Numbers& extents) {
  return fmt::format("the shape ({})", fmt::join(extents.rbegin(), extents.rend(), ", "));
}

}  // namespace

SavedForm saved_form_of(const ArrayForm& form) {
  return {type_of(form.tag), {form.extents.begin(), form.extents.end()}};
}

std::string describe_other_form(const SavedForm& saved, const SavedForm& given,
                                std::string_view label) {
  const auto differs = [&](const std::string& now, const std::string& then) {
    return fmt::format("passes {} as {}, but saved {}", now, label, then);
  };
  if (!may_hold(saved.type, given.type) && !may_hold(given.type, saved.type))
    return differs(name_of(given.type), name_of(saved.type));
  if (!keeps_order(saved.extents, given.extents))
    return differs(name_shape(given.extents), name_shape(saved.extents));
  return "";
}

}  // namespace landfall
