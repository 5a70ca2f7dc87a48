#include "launcher/run_id.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "bootstrap/fields.hpp"
#include "launcher/reject.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::size_t kLongestRunId = 200;

struct CountedName {
  std::string_view name;
  /// The number of digits and the digits, without leading zeros, so that any length compares.
  std::pair<std::size_t, std::string_view> count;
};

std::optional<CountedName> split_count(std::string_view text) {
  const std::size_t dot = text.find_last_not_of("0123456789");
  if (dot == std::string_view::npos || text[dot] != '.') return std::nullopt;
  const std::string_view digits =
      text.substr(std::min(text.find_first_not_of('0', dot + 1), text.size()));
  return CountedName{text.substr(0, dot), {digits.size(), digits}};
}

/// A task's shell may start any number of runs, so a step names only the run of the task itself.
/// The id has no count: steps may run side by side, and a later one must not end an earlier one.
std::optional<RunId> run_id_from_slurm() {
  const auto job = environment_value("SLURM_JOB_ID");
  const auto step = environment_value("SLURM_STEP_ID");
  const auto task = environment_value("SLURM_TASK_PID");
  if (!job || !step || (task && *task != std::to_string(::getpid()))) return std::nullopt;
  // A requeued job keeps its number, and counts its steps from 0 again.
  return RunId{fmt::format("slurm-{}-{}-{}", *job,
                           environment_value("SLURM_RESTART_COUNT").value_or("0"), *step)};
}

}  // namespace

bool RunId::precedes(const RunId& other) const {
  const auto own = split_count(text);
  const auto theirs = split_count(other.text);
  return own && theirs && own->name == theirs->name && own->count < theirs->count;
}

RunId parse_run_id(const std::string& text) {
  const auto is_blank = [](unsigned char letter) { return letter <= ' '; };
  const auto refuse = [&](std::string_view why) {
    reject("'{}' is no run id: {}. Give NAME or NAME.COUNT, such as forecast.7", text, why);
  };
  if (text.empty()) refuse("it is empty");
  // Most often a variable of the script is unset.
  if (text.starts_with('.')) refuse("it begins with a dot, so its name is missing");
  if (text.ends_with('.')) refuse("it ends with a dot, so its count is missing");
  if (text.size() > kLongestRunId) refuse(fmt::format("it has over {} bytes", kLongestRunId));
  if (std::ranges::any_of(text, is_blank)) refuse("it has a space or a control character");
  return {text};
}

std::optional<RunId> run_id_from_environment() {
  const auto text = environment_value(kRunIdVariable);
  if (!text) return run_id_from_slurm();
  try {
    return parse_run_id(*text);
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}: {}", kRunIdVariable, error.what()));
  }
}

std::string encode(const Badge& badge) {
  return pack({badge.run.text, std::to_string(badge.launcher),
               std::to_string(static_cast<int>(badge.stage)), std::to_string(badge.serial),
               std::to_string(badge.seeks)});
}

Badge decode_badge(const std::string& bytes) {
  const Fields fields = unpack(bytes);
  if (fields.size() != 5) throw Error(Code::startup, "a launcher did not name its run");
  const auto stage = parse_count(fields[2], 0, static_cast<int>(Badge::Stage::closed));
  return {parse_run_id(fields[0]), static_cast<int>(parse_count(fields[1], 0, INT_MAX)),
          static_cast<Badge::Stage>(stage), parse_count(fields[3], 0, UINT64_MAX),
          parse_count(fields[4], 0, UINT64_MAX)};
}

std::string describe_outsider(const Badge& outsider, const RunId& own) {
  return fmt::format("launcher {} {} run {}, and this is run {} (--run-id)", outsider.launcher,
                     outsider.has_overtaken(own) ? "has gone on to" : "is in", outsider.run.text,
                     own.text);
}

}  // namespace landfall
