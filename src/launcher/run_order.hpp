#pragma once

#include <string>

namespace landfall {

/// Whether two launchers belong to runs in turn. Each names what has changed between the runs, such
/// as "argument 1", or is empty.
struct RunOrder {
  std::string other_is_ahead{};
  std::string other_is_behind{};
};

/// Why `other` and this launcher cannot form a job, or nothing.
inline std::string describe_order(const RunOrder& order, const std::string& other) {
  if (!order.other_is_ahead.empty())
    return other + " has gone on to a later run, with another " + order.other_is_ahead;
  if (order.other_is_behind.empty()) return "";
  return other + " is in a run that this session has left, with another " + order.other_is_behind;
}

}  // namespace landfall
