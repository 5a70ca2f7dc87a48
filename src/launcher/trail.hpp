#pragma once

#include <set>
#include <string>
#include <vector>

#include "launcher/marks.hpp"
#include "launcher/run_order.hpp"

namespace landfall {

/// The runs that one machine's session has begun since its last job started.
struct Trail {
  struct Run {
    std::string id;  ///< Of its latest launcher.
    Marks marks;
  };

  /// The last job, if it is remembered, and then the runs that never started. A second try is no
  /// run of its own.
  std::vector<Run> runs = std::vector<Run>(1);
  /// The ids of the other launchers of that job, which may not have heard it start.
  std::set<std::string> companions{};
  bool is_second_try = false;

  void begin(Run run);
  /// Leaves out the marks of earlier runs that the last one has not changed.
  Trail abridged() const;
};

std::string encode(const Trail& trail);
/// An empty trail if the bytes are none.
Trail decode_trail(const std::string& bytes);

/// The launchers of one run may differ in any mark, and a mark may pass from one machine to another
/// between runs. So marks alone tell nothing. Nor does a count of runs, as an operator may have
/// mistyped a line. A launcher is behind only if it has begun fewer runs than the other, and has
/// the marks that the other had at that count. Any other mark that one has left and the other has
/// is doubt, unless the counts are equal and both have just made one change alike.
RunOrder compare_trails(const Trail& own, const Trail& other);

}  // namespace landfall
