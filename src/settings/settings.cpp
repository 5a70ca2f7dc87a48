#include "settings/settings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <filesystem>

#include "landfall/error.hpp"
#include "settings/interface_choice.hpp"
#include "settings/profiles.hpp"
#include "settings/spelling.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using Text = std::string_view;

int int_between(Text text, int least, int most) {
  return static_cast<int>(parse_count(text, least, most));
}

std::uint64_t size_between(Text text, Text least, Text most) {
  const std::uint64_t bytes = parse_size(text);
  if (bytes >= parse_size(least) && bytes <= parse_size(most)) return bytes;
  throw Error(Code::invalid_argument,
              fmt::format("'{}' is not a size from {} to {}", text, least, most));
}

Duration duration_from(Text text, Text least) {
  constexpr Text kMost = "100000h";  // Leaves room for the multiples that deadlines are made of.
  const Duration duration = parse_duration(text);
  if (duration >= parse_duration(least) && duration <= parse_duration(kMost)) return duration;
  throw Error(Code::invalid_argument,
              fmt::format("'{}' is not a time from {} to {}", text, least, kMost));
}

Driver parse_driver(Text text) {
  if (text == "lanes") return Driver::lanes;
  if (text == "ranks") return Driver::ranks;
  throw Error(Code::invalid_argument, fmt::format("'{}' is neither lanes nor ranks", text));
}

bool is_fabric(Text transport) {
  if (transport == "udp" || transport == "fabric") return transport == "fabric";
  throw Error(Code::invalid_argument, fmt::format("'{}' is neither udp nor fabric", transport));
}

std::string parse_folder(Text text) {
  std::error_code error;
  // Without a final slash.
  const auto folder = (std::filesystem::absolute(text, error) / "").parent_path();
  if (!error) return folder;
  throw Error(Code::invalid_argument, fmt::format("'{}' names no folder", text));
}

constexpr auto kSpecs = std::to_array<SettingSpec>({
    {"LANDFALL_HEAP", "--heap", "SIZE", "",
     "Symmetric heap of each rank, such as 256MiB (default: 64MiB, or less if memory is short)",
     [](Settings& s, Text text) { s.heap_bytes = size_between(text, "1", "64TiB"); }},
    {"LANDFALL_INTERFACE", "--interface", "LIST", "",
     "Network cards, by names, addresses or subnets, such as eth0,eth1 or 10.1.0.0/16 (default: "
     "loopback on one machine, else the fastest that join all nodes)",
     [](Settings& s, Text text) { s.interface = parse_interface_list(text); }},
    {"LANDFALL_TRANSPORT", "--transport", "udp|fabric", "udp",
     "What carries blocks and one-sided calls between nodes; fabric is RDMA through libfabric",
     [](Settings& s, Text text) { s.uses_fabric = is_fabric(text); }},
    {"LANDFALL_PROVIDER", "--provider", "NAME", "",
     "libfabric's provider for --transport fabric, such as verbs or tcp (default: its first for "
     "the interface)",
     [](Settings& s, Text text) { s.provider = text; }},
    {"LANDFALL_PORT", "--port", "BASE", "",
     "First UDP port; a machine takes lanes + 1 for each engine, and one for each rank (default: "
     "any free ports)",
     [](Settings& s, Text text) { s.port = int_between(text, 0, 65534); }},
    {"LANDFALL_MTU", "--mtu", "BYTES", "",
     "Largest IP packet, 1280 to 65535 (default: the interface's, or 9372 on loopback and links of "
     "65535 with "
     "offload)",
     [](Settings& s, Text text) { s.mtu = static_cast<int>(size_between(text, "1280", "65535")); }},
    {"LANDFALL_SEED", "--seed", "N", "1", "Seed of the network profile's random choices",
     [](Settings& s, Text text) { s.seed = parse_count(text, 0, UINT64_MAX); }},
    {"LANDFALL_NETWORK", "--network", "PROFILE", "light",
     "none, light, jitter, congested, hostile, or fields such as "
     "delay=250us,jitter=3ms,reorder=10%,loss=1%,duplicate=0.5%,corrupt=0.1%,rate=200Mbit",
     [](Settings& s, Text text) {
       s.network = parse_network_profile(text);
       s.network_name = text;
     }},
    {"LANDFALL_SILENCE", "--silence", "TIME", "3s",
     "How long a rank or node may be silent before the job fails; raise it for debuggers",
     [](Settings& s, Text text) { s.silence = duration_from(text, "3s"); }},
    {"LANDFALL_STARTUP_TIMEOUT", "--startup-timeout", "TIME", "60s",
     "How long start-up waits for missing nodes and ranks",
     [](Settings& s, Text text) { s.startup_timeout = duration_from(text, "100ms"); }},
    {"LANDFALL_GRACE", "--grace", "TIME", "30s",
     "How long ranks may take to exit after they learn of a failure, SIGINT or SIGTERM",
     [](Settings& s, Text text) { s.grace = parse_duration(text); }},
    {"LANDFALL_ENGINE_CPUS", "--engine-cpus", "LIST", "",
     "CPUs that engines may use, such as 0-3,8 (default: all that the launcher may use)",
     [](Settings& s, Text text) { s.engine_cpus = parse_cpus(text); }},
    {"LANDFALL_LANES", "--lanes", "N", "",
     "Threads and UDP sockets of each engine, 1 to 16 (default: by the number of cores)",
     [](Settings& s, Text text) { s.lanes = int_between(text, 1, 16); }},
    {"LANDFALL_DRIVER", "--driver", "lanes|ranks", "",
     "Who moves blocks between nodes, for tests and comparisons (default: chosen for each call)",
     [](Settings& s, Text text) { s.driver = parse_driver(text); }},
    {"LANDFALL_RADIX", "--radix", "K", "",
     "Most nodes that meet in one round of a vote, 2 to 64 (default: by each team's measured "
     "costs)",
     [](Settings& s, Text text) { s.radix = int_between(text, 2, 64); }},
    {"LANDFALL_OFFLOAD", "--offload", "on|off", "on", "UDP segmentation and receive offload",
     [](Settings& s, Text text) { s.offload = parse_switch(text); }},
    {"LANDFALL_DSCP", "--dscp", "N", "0",
     "The DSCP of all datagrams, 0 to 63, by which switches can give them a queue of their own",
     [](Settings& s, Text text) { s.dscp = int_between(text, 0, 63); }},
    {"LANDFALL_SOCKET_BUFFER", "--socket-buffer", "SIZE", "4MiB",
     "Socket buffer to ask the kernel for, 4KiB to 1GiB",
     [](Settings& s, Text text) { s.socket_buffer_bytes = size_between(text, "4KiB", "1GiB"); }},
    {"LANDFALL_TIMELINE", "--timeline", "FILE", "", "Write a timeline of the steps to this file",
     [](Settings& s, Text text) { s.timeline = text; }},
    {"LANDFALL_CHECKPOINT_DIR", "--checkpoint-dir", "DIR", "",
     "Also keep checkpoints in this folder, which all nodes share, and go on from the newest there",
     [](Settings& s, Text text) { s.checkpoint_dir = parse_folder(text); }},
    {"LANDFALL_FAILURE_DOMAIN", "--failure-domain", "NAME", "",
     "This machine's rack or chassis; a checkpoint's two copies lie in different ones (default: "
     "half the job apart)",
     [](Settings& s, Text text) { s.failure_domain = text; }},
    {"LANDFALL_JOB", "--job", "NAME", "",
     "The name that the job's checkpoints belong to; each job of a script needs its own",
     [](Settings& s, Text text) { s.job = parse_job_name(text); }},
    {"LANDFALL_RESTARTS", nullptr, "N", "", "How often the job has been started again",
     [](Settings& s, Text text) { s.restarts = int_between(text, 0, INT_MAX); }},
    {"LANDFALL_NODE", nullptr, "N", "", "Ranks of one machine share an engine if this is equal",
     [](Settings& s, Text text) { s.node = int_between(text, 0, INT_MAX); }},
});

}  // namespace

std::span<const SettingSpec> setting_specs() { return kSpecs; }

std::string parse_job_name(std::string_view text) {
  constexpr Text kMarks = "._-";
  const auto is_allowed = [&](char each) {
    return (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z') ||
           (each >= '0' && each <= '9') || kMarks.find(each) != Text::npos;
  };
  if (!text.empty() && text.size() <= kLongestJobName && text.find_first_of(kMarks) != 0 &&
      std::ranges::all_of(text, is_allowed)) {
    return std::string(text);
  }
  throw Error(Code::invalid_argument,
              fmt::format("'{}' is not a name of 1 to {} letters, digits, '.', '_' or '-' that "
                          "begins with a letter or digit",
                          text, kLongestJobName));
}

std::optional<std::string> environment_value(const char* variable) {
  const char* value = std::getenv(variable);
  if (value == nullptr || *value == '\0') return std::nullopt;
  return value;
}

bool has_empty_checkpoint_dir() {
  const char* value = std::getenv("LANDFALL_CHECKPOINT_DIR");
  return value != nullptr && *value == '\0';
}

Settings settings_from_environment() {
  Settings settings;
  settings.unknown_variables = check_variable_names();
  for (const SettingSpec& spec : kSpecs) {
    const std::string text = environment_value(spec.variable).value_or(spec.fallback);
    try {
      if (!text.empty()) spec.apply(settings, text);
    } catch (const Error& error) {
      throw Error(Code::startup, fmt::format("{}: {}", spec.variable, error.what()));
    }
  }
  return settings;
}

}  // namespace landfall
