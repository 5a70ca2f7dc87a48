#pragma once

#include <set>
#include <string>
#include <string_view>

namespace landfall {

/// Each is "name=hash", of something that may name a run.
using Marks = std::set<std::string>;

std::string make_mark(std::string_view name, std::string_view value);

/// Adds marks for `value` with this machine's host name or node rank blanked out, in which
/// `out-7-0` on node 0 equals `out-7-1` on node 1.
void add_blanked_marks(Marks& marks, std::string_view name, std::string_view value,
                       std::string_view host, int node);
bool is_blanked(const std::string& mark);

std::string name_in(const std::string& mark);
/// The name as a user knows it.
std::string subject_of(const std::string& name);

}  // namespace landfall
