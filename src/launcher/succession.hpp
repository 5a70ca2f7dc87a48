#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "launcher/launch.hpp"
#include "launcher/run_order.hpp"

namespace landfall {

/// Keeps a machine's loop over runs from mixing with another's that it is out of step with.
///
/// The launchers of one run may differ in their arguments, folders and variables, so a difference
/// alone tells nothing. But each leaves a note until it has seen its run end. If the next one from
/// that session has changed something that another launcher still has, that one is a run behind.
class Succession {
 public:
  /// Leaves the note. It does without one if the temporary folder takes none.
  Succession(const Launch& launch, const std::string& token);

  /// For the other launchers.
  const std::string& trail() const { return trail_; }
  /// What an earlier launcher here could not tell all others of its run, or nothing.
  const std::string& last_words() const { return last_words_; }
  /// The machine's earlier runs no longer matter.
  void note_start() const;
  /// Nor does this one, but for `last_words`, which the next launcher here passes on.
  void note_end(const std::string& last_words = "") const;

 private:
  using Marks = std::set<std::string>;

  std::string read_note() const;
  void write_note(const Marks& last, const Marks& unfinished, const std::string& last_words) const;

  std::filesystem::path note_;
  std::string token_name_;
  Marks marks_;
  std::string trail_;
  std::string last_words_;
};

/// Where another launcher stands, seen from this one.
RunOrder compare_trails(const std::string& own, const std::string& other);

}  // namespace landfall
