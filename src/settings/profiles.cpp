#include "settings/profiles.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

struct NamedProfile {
  std::string_view name;
  NetworkProfile profile;
};

constexpr auto kProfiles = std::to_array<NamedProfile>({
    {"none", {}},
    {"light", {.jitter = 200us, .reorder = 0.011, .is_light = true}},
    {"jitter", {.jitter = 200us, .reorder = 0.011}},
    {"congested", {.delay = 250us, .jitter = 3ms, .loss = 0.01, .duplicate = 0.005}},
    {"hostile", {.delay = 500us, .jitter = 5ms, .loss = 0.05, .duplicate = 0.02, .corrupt = 0.005}},
});

NetworkProfile named_profile(std::string_view name) {
  const auto* found = std::ranges::find(kProfiles, name, &NamedProfile::name);
  if (found != kProfiles.end()) return found->profile;
  throw Error(Code::invalid_argument,
              fmt::format("'{}' is not a network profile: use none, light, jitter, congested, "
                          "hostile, or fields such as delay=250us,loss=1%",
                          name));
}

void set_field(NetworkProfile& profile, std::string_view field) {
  const auto sides = split(field, '=');
  const std::string_view name = sides.size() == 2 ? sides.front() : "";
  const std::string_view value = sides.back();
  if (name == "delay") {
    profile.delay = parse_duration(value);
  } else if (name == "jitter") {
    profile.jitter = parse_duration(value);
  } else if (name == "reorder") {
    profile.reorder = parse_share(value);
  } else if (name == "loss") {
    profile.loss = parse_share(value);
  } else if (name == "duplicate") {
    profile.duplicate = parse_share(value);
  } else if (name == "corrupt") {
    profile.corrupt = parse_share(value);
  } else if (name == "rate") {
    profile.rate = parse_rate(value);
  } else {
    throw Error(Code::invalid_argument,
                fmt::format("'{}' is not a field of a network profile: use delay=, jitter=, "
                            "reorder=, loss=, duplicate=, corrupt= or rate=",
                            field));
  }
}

}  // namespace

NetworkProfile parse_network_profile(std::string_view text) {
  auto fields = split(text, ',');
  NetworkProfile profile;
  if (fields.front().find('=') == std::string_view::npos) {
    profile = named_profile(fields.front());
    fields.erase(fields.begin());
  }
  for (const std::string_view field : fields) set_field(profile, field);
  // Reordering is done by jitter, so `reorder=5%` alone would silently do nothing.
  const bool jitter_given =
      std::ranges::any_of(fields, [](auto field) { return field.starts_with("jitter"); });
  const bool reorder_given =
      std::ranges::any_of(fields, [](auto field) { return field.starts_with("reorder"); });
  if (reorder_given && !jitter_given && profile.jitter == 0ns) {
    profile.jitter = named_profile("jitter").jitter;
  }
  return profile;
}

}  // namespace landfall
