#pragma once

#include <string>

namespace landfall {

/// Where another launcher stands in its machine's loop over runs, seen from this one.
struct RunOrder {
  /// `same` also where nothing tells otherwise.
  enum class Place { same, ahead, behind, in_doubt };

  Place place = Place::same;
  std::string change{};  ///< What differs between the two runs, such as "argument 1".
  std::string other_id{};
  /// Since its last job, the other's session has changed something that this launcher has.
  bool other_has_moved_on = false;
  /// This launcher's own session remembers a job, and has changed something since.
  bool has_moved_on = false;
};

/// Why `other` and this launcher cannot form a job, or nothing.
inline std::string describe_order(RunOrder::Place place, const std::string& change,
                                  const std::string& other) {
  switch (place) {
    case RunOrder::Place::ahead:
      return other + " has gone on to a later run, with another " + change;
    case RunOrder::Place::behind:
      return other + " is in a run that this session has left, with another " + change;
    case RunOrder::Place::in_doubt:
      return other + " may belong to another run, with another " + change +
             "; if it does not, start the launchers with setsid";
    case RunOrder::Place::same:
      break;
  }
  return "";
}

}  // namespace landfall
