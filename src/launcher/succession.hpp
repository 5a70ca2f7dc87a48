#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "launcher/launch.hpp"
#include "launcher/trail.hpp"

namespace landfall {

/// Hands a Trail from each launcher to the next of its session, in a note.
class Succession {
 public:
  /// Leaves the note. It does without one if the temporary folder takes none.
  Succession(const Launch& launch, const std::string& token);

  /// For the other launchers.
  const Trail& trail() const { return trail_; }
  /// What an earlier launcher here could not tell all others of its run, or nothing.
  const std::string& last_words() const { return last_words_; }
  /// The job has started, with the launchers of these ids. Earlier runs no longer matter.
  void note_start(const std::set<std::string>& companions,
                  const std::string& last_words = "") const;
  /// No launcher is left over from the job.
  void remove_note() const;

 private:
  std::string read_note() const;
  void write_note(const Trail& trail, const std::string& last_words) const;

  std::filesystem::path note_;
  std::string token_name_;
  Trail trail_;
  std::string last_words_;
};

}  // namespace landfall
