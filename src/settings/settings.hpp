#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/driver.hpp"
#include "base/network_profile.hpp"
#include "base/time.hpp"

namespace landfall {

/// What the LANDFALL_* variables say. A 0 or an empty value leaves the choice to the library.
/// The defaults are in setting_specs().
struct Settings {
  std::uint64_t heap_bytes = 0;  ///< HEAP, for each rank.
  std::string interface;         ///< INTERFACE
  int port = 0;                  ///< PORT: each engine on a machine takes the next lanes + 1.
  int mtu = 0;                   ///< MTU
  std::uint64_t seed = 0;        ///< SEED
  std::string network_name;      ///< NETWORK, as typed.
  NetworkProfile network;
  Duration silence{};                     ///< SILENCE
  Duration startup_timeout{};             ///< STARTUP_TIMEOUT
  std::vector<int> engine_cpus;           ///< ENGINE_CPUS
  int lanes = 0;                          ///< LANES
  Driver driver{};                        ///< DRIVER
  bool uses_fabric = false;               ///< TRANSPORT
  std::string provider;                   ///< PROVIDER
  int radix = 0;                          ///< RADIX
  bool offload = false;                   ///< OFFLOAD
  int dscp = 0;                           ///< DSCP
  std::uint64_t socket_buffer_bytes = 0;  ///< SOCKET_BUFFER: what to ask for.
  std::string timeline;                   ///< TIMELINE: a file's path.
  std::string job;                        ///< JOB: the name that its checkpoints belong to.
  std::string checkpoint_dir;             ///< CHECKPOINT_DIR, made absolute.
  std::string failure_domain;             ///< FAILURE_DOMAIN
  Duration grace{};                       ///< GRACE
  int restarts = 0;                       ///< RESTARTS
  int node = -1;  ///< NODE: ranks of one machine share an engine only if this is equal.
  std::vector<std::string> unknown_variables;
};

/// What a rank gets without LANDFALL_HEAP, unless memory is short.
inline constexpr std::uint64_t kDefaultHeapBytes = 64 << 20;

/// One setting. Its variable, its option and its help all come from here.
struct SettingSpec {
  const char* variable;
  const char* option;  ///< Null if only a launcher sets it.
  const char* value_name;
  const char* fallback;  ///< The default as a user would type it. Empty: the library chooses.
  const char* help;
  /// Throws Error(Code::invalid_argument) for a bad value.
  void (*apply)(Settings&, std::string_view text);
};

std::span<const SettingSpec> setting_specs();

/// Gives `text`, if it can name a job, and so a file. Throws Error(Code::invalid_argument) if not.
std::string parse_job_name(std::string_view text);
inline constexpr std::size_t kLongestJobName = 64;

/// A variable's value, or nothing if it is unset or empty.
std::optional<std::string> environment_value(const char* variable);

/// A script's misspelt variable gives that, and the run would lose all with its allocation.
bool has_empty_checkpoint_dir();
inline constexpr const char* kEmptyCheckpointDir =
    "LANDFALL_CHECKPOINT_DIR is empty: name a folder, or unset it to run without the disk";

/// Throws Error(Code::startup) that names the variable with a bad value or a misspelt name.
Settings settings_from_environment();

}  // namespace landfall
