#pragma once

#include <string>
#include <string_view>
#include <vector>

// The functions throw Error(Code::invalid_argument), which quotes what is wrong.

namespace landfall {

struct ListedHost {
  std::string name;
  int slots = 1;

  bool operator==(const ListedHost&) const = default;
};
using HostList = std::vector<ListedHost>;

/// Names such as "a,b", "n[01-04,07]" or "ann@c", between commas or spaces. Each may be followed by
/// its slots, as ":4", "slots=4" or "4".
HostList parse_hosts(std::string_view text);

/// Any number of such lines, with comments from "#" on.
HostList read_hostfile(const std::string& path);

/// Adds up the slots of a host that is named again, as PBS and Slurm do for each core.
HostList merge_repeats(const HostList& hosts);

}  // namespace landfall
