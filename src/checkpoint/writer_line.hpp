#pragma once

#include "bootstrap/launcher_checkpoints.hpp"
#include "checkpoint/disk/drain.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// A rank's line to its node's writer, which the node's first rank starts, and starts again if it
/// is killed. Only ask() and end() wait, so a writer that is paused or gone stops no step.
class WriterLine {
 public:
  struct Answer {
    std::string kind;  ///< Empty if none came.
    Fields values{};

    bool is_yes() const { return kind == disk::kAnswer && values.at(0) == "1"; }
  };

  /// `arguments` are the writer's, and empty on all ranks but the node's first.
  WriterLine(Job& job, const Fd& memory, std::uint64_t address, Fields arguments,
             Duration patience);
  WriterLine(const WriterLine&) = delete;
  WriterLine& operator=(const WriterLine&) = delete;
  ~WriterLine();

  /// For the other ranks, once the node's first has made its line.
  void connect();
  /// exit(), and a SIGTERM that the program does not handle, then wait for the last write.
  /// srun kills all processes of a step once its ranks are gone.
  void outlast_sigterm();

  /// The message is lost if the writer has long stopped reading.
  bool tell(const Fields& message, int attached = -1);
  void store(std::uint64_t sequence, std::uint64_t step, const std::vector<HeldPiece>& pieces);
  /// Gives up once the disk has done nothing for `patience`. A later failure is printed.
  Answer ask(const char* kind, const Fields& arguments, Duration patience);
  /// On the node's first rank.
  disk::Drain::Status status();
  /// Returns once the writer has written the last checkpoint, or has given up.
  void end(bool is_finished) noexcept;
  /// The wait of end(), which is safe in a signal handler. It kills a writer that is silent.
  void await_hang_up() const;

 private:
  void start_writer();
  std::optional<Answer> read(std::optional<std::uint64_t> awaited);
  void restore_sigterm() noexcept;

  Job& job_;
  const Fd& memory_;
  std::uint64_t address_;
  Fields arguments_;
  Duration patience_;
  Fields opening_;  ///< The last kOpen, which a new writer needs too.
  Fd listener_;
  Fd socket_;
  Fd writer_;               ///< A pidfd, on the node's first rank.
  std::string last_words_;  ///< Printed when the writer is given up.
  Time unanswered_since_ = kNever;
  bool has_told_of_silence_ = false;
  std::uint64_t serial_ = 0;
  disk::Drain::Status status_;
  bool handles_sigterm_ = false;
  bool has_told_of_loss_ = false;
};

}  // namespace landfall
