#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace landfall {

/// Shared memory on which the launcher answers all its ranks at once.
///
/// One answer is kept at a time. That is enough because the next one needs a request from every
/// rank, which each makes only after it has read this one. A failure is final, and kept apart.
class AnswerBoard {
 public:
  /// Maps a memfd, which the caller keeps open. The launcher passes an empty one.
  explicit AnswerBoard(int fd);
  AnswerBoard(const AnswerBoard&) = delete;
  AnswerBoard& operator=(const AnswerBoard&) = delete;
  ~AnswerBoard();

  void set_version(std::string_view version);
  std::string version() const;

  /// Whether a rank has called MPI_Init, and its MPI has found the launcher.
  bool serves_mpi() const;
  void set_serves_mpi();

  /// PEs write these two themselves, as in landfall/pe.hpp. The next MPI_Init clears the second.
  bool lacks_a_pe() const;
  void set_lacks_a_pe(bool lacks);
  bool do_pes_finalize_mpi() const;
  void set_pes_finalize_mpi();

  /// Whether the launcher gives its ranks a signal to end. It says so here first.
  bool tells_to_end() const;
  void tell_to_end();

  /// Whether the run has been asked to stop, as by SIGUSR1. A rank that gets that says so here too.
  bool asks_to_stop() const;
  void ask_to_stop();

  /// Ranks get their job's error only while the launcher knows that it has not been replaced. With
  /// nothing, it is finding out, and kills them if it has. `until` is a time_since_boot().
  void allow_errors(std::optional<Duration> until);
  /// Waits for that. A launcher that alone is paused holds it up only for a moment.
  void await_leave_for_error() const;

  void post(std::string_view answer);
  void fail(std::string_view reason);

  /// Read before the request is sent, and then passed to await().
  std::uint32_t answers() const;
  /// Sleeps until there is a later answer. Throws Error(Code::startup) if there never will be.
  std::string await(std::uint32_t answers_before) const;

 private:
  struct Header;

  void announce(std::uint32_t state);

  int fd_;
  Header* header_ = nullptr;
};

}  // namespace landfall
