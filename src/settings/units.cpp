#include "settings/units.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <set>
#include <span>

#include "base/cpu_set.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr auto kRates = std::to_array<Unit>(
    {{"", 1}, {"k", 1'000}, {"m", 1'000'000}, {"g", 1'000'000'000}, {"t", 1'000'000'000'000}});

// Leaves room to add a few of them without overflow.
constexpr long double kLargestQuantity = 1ULL << 60;

[[noreturn]] void reject(std::string_view text, std::string_view expected) {
  throw Error(Code::invalid_argument, fmt::format("'{}' is not {}", text, expected));
}

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

std::string lower(std::string_view text) {
  std::string result(text);
  for (char& letter : result) {
    if (letter >= 'A' && letter <= 'Z') letter = static_cast<char>(letter - 'A' + 'a');
  }
  return result;
}

struct Quantity {
  long double number;
  std::string unit;  ///< In lower case.
};

std::optional<Quantity> read_quantity(std::string_view text) {
  text = trim(text);
  long double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || !std::isfinite(number) || std::signbit(number)) return std::nullopt;
  return Quantity{number, lower(trim({rest, text.end()}))};
}

std::optional<std::uint64_t> scale(long double number, std::uint64_t factor) {
  const long double scaled = std::round(number * static_cast<long double>(factor));
  if (scaled > kLargestQuantity || (scaled == 0 && number > 0)) return std::nullopt;
  return static_cast<std::uint64_t>(scaled);
}

/// Reads a number and a unit. `matches` says whether the typed unit is a spelling of a known one.
template <class Matches>
std::optional<std::uint64_t> read_scaled(std::string_view text, std::span<const Unit> units,
                                         Matches matches) {
  const auto quantity = read_quantity(text);
  if (!quantity) return std::nullopt;
  for (const Unit& unit : units) {
    if (matches(*quantity, unit.name)) return scale(quantity->number, unit.factor);
  }
  return std::nullopt;
}

bool has_ending(std::string_view typed, std::string_view prefix,
                std::initializer_list<std::string_view> endings) {
  return typed.starts_with(prefix) &&
         std::ranges::find(endings, typed.substr(prefix.size())) != endings.end();
}

std::optional<std::uint64_t> read_count(std::string_view text) {
  text = trim(text);
  std::uint64_t count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || rest != text.end()) return std::nullopt;
  return count;
}

}  // namespace

std::uint64_t parse_size(std::string_view text) {
  const auto bytes =
      read_scaled(text, kSizeUnits, [](const Quantity& typed, std::string_view unit) {
        if (!unit.empty()) {
          return has_ending(typed.unit, lower(unit.substr(0, 1)), {"", "b", "i", "ib"});
        }
        return typed.number == std::floor(typed.number) &&
               has_ending(typed.unit, "", {"", "b", "byte", "bytes"});
      });
  if (!bytes) reject(text, "a possible size, such as 8192, 64KiB or 1.5G");
  return *bytes;
}

Duration parse_duration(std::string_view text) {
  const auto nanoseconds = read_scaled(
      text, kDurationUnits, [](const Quantity& typed, auto unit) { return typed.unit == unit; });
  if (!nanoseconds) reject(text, "a possible duration, such as 250us, 3ms, 2s or 1min");
  return Duration(*nanoseconds);
}

double parse_share(std::string_view text) {
  const auto typed = read_quantity(text);
  if (typed && typed->unit == "%" && typed->number <= 100) {
    return static_cast<double>(typed->number / 100);
  }
  if (typed && typed->unit.empty() && typed->number <= 1) return static_cast<double>(typed->number);
  reject(text, "a share from 0% to 100%, such as 1% or 0.01");
}

std::uint64_t parse_rate(std::string_view text) {
  // Only its case tells "MB/s" from "Mb/s".
  const bool in_bytes =
      lower(text).find("byte") != std::string::npos ||
      (text.find('B') != std::string::npos && lower(text).find("bit") == std::string::npos);
  const auto rate = read_scaled(text, kRates, [](const Quantity& typed, std::string_view unit) {
    return has_ending(typed.unit, unit,
                      {"", "bit", "bits", "bit/s", "bps", "b/s", "byte/s", "bytes/s"});
  });
  if (!rate) reject(text, "a rate, such as 200Mbit, 10Gbit/s or 25MB/s");
  return in_bytes ? 8 * *rate : *rate;
}

std::uint64_t parse_count(std::string_view text, std::uint64_t least, std::uint64_t most) {
  const auto count = read_count(text);
  if (!count || *count < least || *count > most) {
    reject(text, fmt::format("a whole number from {} to {}", least, most));
  }
  return *count;
}

bool parse_switch(std::string_view text) {
  const std::string word = lower(trim(text));
  if (word == "on" || word == "1" || word == "true" || word == "yes") return true;
  if (word == "off" || word == "0" || word == "false" || word == "no") return false;
  reject(text, "on or off");
}

std::vector<int> parse_cpus(std::string_view text) {
  std::set<int> cpus;
  for (const std::string_view range : split(text, ',')) {
    const auto ends = split(range, '-');
    const auto first = read_count(ends.front());
    const auto last = read_count(ends.back());
    if (ends.size() > 2 || !first || !last || *first > *last || *last >= kMostCpus) {
      reject(text, "a list of CPUs, such as 0-3,8");
    }
    for (auto cpu = *first; cpu <= *last; ++cpu) cpus.insert(static_cast<int>(cpu));
  }
  return {cpus.begin(), cpus.end()};
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (;;) {
    const std::size_t end = text.find(separator);
    pieces.push_back(trim(text.substr(0, end)));
    if (end == std::string_view::npos) return pieces;
    text.remove_prefix(end + 1);
  }
}

}  // namespace landfall
