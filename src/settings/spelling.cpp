#include "settings/spelling.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <locale>

#include "landfall/error.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using Text = std::string_view;

constexpr Text kPrefix = "LANDFALL_";
/// Users set these too, but setting_specs() lacks them.
constexpr auto kOtherSettings =
    std::to_array<Text>({"TOKEN", "RUN_ID", "NO_CHECKPOINT_DIR", "DIFFERENT_COMMANDS", "MPI_LEAVE",
                         "MPI_MIN_BLOCK", "MPI_REPORT"});
/// The launcher sets the first row, and tools such as environment modules the second.
constexpr auto kNoSettings = std::to_array<Text>({
    "LAUNCHER",
    "LINE",
    "MACHINE",
    "RANK",
    "RECEIPTS",
    "RENDEZVOUS_ROUTE",
    "RETRY",
    "SIZE",  //
    "DIR",
    "HOME",
    "PATH",
    "PREFIX",
    "ROOT",
    "VERSION",
});

/// Whether at most `slips` letters are added, dropped, changed or swapped, whatever their case.
bool is_near(Text typed, Text name, int slips) {
  const auto same = [](char left, char right) {
    return std::toupper(left, std::locale::classic()) == right;
  };
  while (!typed.empty() && !name.empty() && same(typed[0], name[0])) {
    typed.remove_prefix(1);
    name.remove_prefix(1);
  }
  if (typed.empty() || name.empty()) return std::ssize(typed) + std::ssize(name) <= slips;
  if (slips == 0) return false;
  const auto after = [&](std::size_t in_typed, std::size_t in_name) {
    return is_near(typed.substr(in_typed), name.substr(in_name), slips - 1);
  };
  const bool swaps =
      typed.size() > 1 && name.size() > 1 && same(typed[0], name[1]) && same(typed[1], name[0]);
  return after(1, 1) || after(1, 0) || after(0, 1) || (swaps && after(2, 2));
}

}  // namespace

std::vector<std::string> check_variable_names() {
  std::vector<Text> settings(kOtherSettings.begin(), kOtherSettings.end());
  for (const SettingSpec& spec : setting_specs())
    settings.push_back(Text(spec.variable).substr(kPrefix.size()));
  std::vector<std::string> unknown;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const Text variable = Text(*entry).substr(0, Text(*entry).find('='));
    if (!variable.starts_with(kPrefix) || !environment_value(std::string(variable).c_str()))
      continue;
    const Text typed = variable.substr(kPrefix.size());
    if (std::ranges::count(settings, typed) + std::ranges::count(kNoSettings, typed) != 0) continue;
    for (const Text name : settings) {
      // Two slips would turn one short word into another.
      if (!is_near(typed, name, name.size() > 5 ? 2 : 1)) continue;
      throw Error(Code::startup,
                  fmt::format("{} is no setting; did you mean {}{}?", variable, kPrefix, name));
    }
    unknown.emplace_back(variable);
  }
  return unknown;
}

}  // namespace landfall
