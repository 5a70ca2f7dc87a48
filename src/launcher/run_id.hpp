#pragma once

#include <optional>
#include <string>

namespace landfall {

inline constexpr const char* kRunIdVariable = "LANDFALL_RUN_ID";

/// The operator's name for one run, as NAME or NAME.COUNT. Launchers meet only if the text is
/// equal.
struct RunId {
  std::string text;

  bool operator==(const RunId&) const = default;
  /// Whether both have one name, and this one has the lower count.
  bool precedes(const RunId& other) const;
};

/// Throws Error(Code::invalid_argument) for what an unset variable leaves, such as "forecast.".
RunId parse_run_id(const std::string& text);

/// From LANDFALL_RUN_ID, or else from Slurm if this process is a task of a job step.
std::optional<RunId> run_id_from_environment();

/// What a launcher shows to each other that knows the token, before any message.
struct Badge {
  enum class Stage {
    forming,  ///< It has not seen its run begin.
    open,     ///< Its run is under way, and takes replacements.
    closed,   ///< Its run has begun, and takes no further launcher.
  };

  RunId run;
  int launcher = 0;
  Stage stage = Stage::forming;
  std::uint64_t serial = 0;  ///< Of the run that it is in or has met, or 0. No two runs share one.
  std::uint64_t seeks = 0;   ///< The only serial that this call is for, or 0 for any.

  /// Whether its machine has left `own` behind. A closed run proves nothing, since the same loop
  /// may be about to begin again from its first count.
  bool has_overtaken(const RunId& own) const { return stage != Stage::closed && own.precedes(run); }
  /// A launcher that waits for such a run to end does not time out, or its loop would get ahead.
  bool has_begun() const { return stage != Stage::forming; }
};

std::string encode(const Badge& badge);
/// Throws Error if the bytes are no badge.
Badge decode_badge(const std::string& bytes);

/// Says how the run of `outsider` differs from `own`.
std::string describe_outsider(const Badge& outsider, const RunId& own);

}  // namespace landfall
