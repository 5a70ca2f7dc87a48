#pragma once

#include <set>
#include <string>

#include "bootstrap/fields.hpp"
#include "launcher/launch.hpp"
#include "launcher/note.hpp"
#include "launcher/trail.hpp"

namespace landfall {

/// Hands a Trail from each launcher to the next of its session, and its last words to the next of
/// its machine.
class Succession {
 public:
  Succession(const Launch& launch, const std::string& token);

  /// For the other launchers.
  const Trail& trail() const { return trail_; }
  /// What earlier launchers here could not tell all others of their runs.
  const Fields& last_words() const { return last_words_; }
  /// The job has started, with the launchers of these ids. Earlier runs no longer matter.
  void note_start(const std::set<std::string>& companions) const;
  void leave_last_words(const std::string& words) const;
  /// The run that the last job of this session was, if it failed, or else 0.
  std::uint64_t failed_run() const { return failed_run_; }
  void note_failure(std::uint64_t run) const { failure_note_.write(std::to_string(run)); }
  /// Where the last launcher of this node rank here found the others, even before a reboot.
  std::string contacts() const { return contacts_note_.read(); }
  void leave_contacts(const std::string& contacts) const { contacts_note_.write(contacts); }
  void remove_contacts() const { contacts_note_.remove(); }
  /// No launcher is left over from the job.
  void remove_note() const { trail_note_.remove(); }

 private:
  Note trail_note_;
  Note failure_note_;
  /// They name their run, and are true whoever passes them on. They stay, since a launcher that
  /// has missed them may wake any number of runs later.
  Note last_words_note_;
  Note contacts_note_;
  Trail trail_;
  Fields last_words_;
  std::uint64_t failed_run_ = 0;
};

}  // namespace landfall
