#include "launcher/marks.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <vector>

#include "base/hash.hpp"

namespace landfall {
namespace {

constexpr std::string_view kDigits = "0123456789";
/// Stands for what is blanked out, and ends the subject in such a mark's name.
constexpr char kBlank = '\t';
/// A value with more numbers that equal the node rank, such as LS_COLORS, has them by chance.
constexpr std::size_t kMostBlanks = 4;

/// Text and numbers in turn. The first and the last are text, and may be empty.
std::vector<std::string> split_at_numbers(std::string_view value) {
  std::vector<std::string> parts;
  while (!value.empty() || parts.size() % 2 == 0) {
    const bool is_text = parts.size() % 2 == 0;
    parts.emplace_back(
        value.substr(0, is_text ? value.find_first_of(kDigits) : value.find_first_not_of(kDigits)));
    value.remove_prefix(parts.back().size());
  }
  return parts;
}

std::uint64_t number_in(const std::string& digits) {
  return std::strtoull(digits.c_str(), nullptr, 10);
}

/// With `whole_words`, `n1` is left within `run1`.
std::string blank_out(std::string value, std::string_view word, bool whole_words) {
  const auto adjoins = [&](std::size_t at) {
    return at < value.size() && std::isalnum(static_cast<unsigned char>(value[at])) != 0;
  };
  for (std::size_t at = 0; !word.empty() && (at = value.find(word, at)) != std::string::npos;
       ++at) {
    if (!whole_words || !(adjoins(at - 1) || adjoins(at + word.size())))
      value.replace(at, word.size(), 1, kBlank);
  }
  return value;
}

/// `name` has its blank already.
void add_without_rank(Marks& marks, const std::string& name, const std::string& value, int node) {
  const std::vector<std::string> parts = split_at_numbers(value);
  const auto add = [&](const std::vector<std::size_t>& blanks) {
    std::vector<std::string> rest = parts;
    for (const std::size_t index : blanks) rest[index] = kBlank;
    marks.insert(make_mark(fmt::format("{}{}", name, fmt::join(blanks, ",")),
                           fmt::to_string(fmt::join(rest, ""))));
  };
  std::vector<std::size_t> ranks;
  for (std::size_t index = 1; index < parts.size(); index += 2) {
    if (number_in(parts[index]) == static_cast<std::uint64_t>(node)) ranks.push_back(index);
  }
  if (ranks.empty() || ranks.size() > kMostBlanks) return;
  add(ranks);
  // The run's number may equal the node rank, too.
  for (const std::size_t index : ranks) add({index});
}

}  // namespace

std::string make_mark(std::string_view name, std::string_view value) {
  return fmt::format("{}={:x}", name, hash_text(value));
}

void add_blanked_marks(Marks& marks, std::string_view name, std::string_view value,
                       std::string_view host, int node) {
  for (const bool whole_words : {false, true}) {
    const std::string hostless = blank_out(blank_out(std::string(value), host, whole_words),
                                           host.substr(0, host.find('.')), whole_words);
    if (whole_words && hostless == value) return;
    const std::string blanked = fmt::format("{}{}{}", name, kBlank, whole_words ? "words" : "");
    if (hostless != value) marks.insert(make_mark(blanked, hostless));
    add_without_rank(marks, blanked, hostless, node);
  }
}

bool is_blanked(const std::string& mark) { return mark.find(kBlank) != std::string::npos; }

std::string name_in(const std::string& mark) { return mark.substr(0, mark.find('=')); }

std::string subject_of(const std::string& name) { return name.substr(0, name.find(kBlank)); }

}  // namespace landfall
