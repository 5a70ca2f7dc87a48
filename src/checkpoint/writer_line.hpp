#pragma once

#include <atomic>
#include <mutex>

#include "bootstrap/launcher_checkpoints.hpp"
#include "checkpoint/disk/orders.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// A rank's line to its node's writer. It keeps all that the writer must know, and with each call
/// sends what a paused one has missed. Any rank that finds the writer killed starts another.
class WriterLine {
 public:
  struct Answer {
    std::string kind;  ///< Empty if none came.
    Fields values{};

    bool is_yes() const { return kind == disk::kAnswer && values.at(0) == "1"; }
  };

  /// So many writers may be lost in one wait.
  static constexpr std::uint64_t kMostLosses = 3;

  struct Setup {
    const Fd& memory;
    std::uint64_t address;
    Fields arguments;  ///< The writer's.
    bool is_first;     ///< The node's first rank starts the writer.
    Duration patience;
    const Fd* watched = nullptr;  ///< For a backup, the socket of its writer.
  };

  WriterLine(Job& job, Setup setup);
  WriterLine(const WriterLine&) = delete;
  WriterLine& operator=(const WriterLine&) = delete;
  ~WriterLine();

  /// Before anything else. All but questions then go to a backup too.
  void add_backup(std::uint64_t address);
  /// For the node's first rank, after add_backup().
  void pass_on_launcher();
  /// For the other ranks, once the node's first has made its line.
  void connect();
  /// exit() then waits like end(). Without our launcher, nobody else would kill a paused writer.
  void end_at_exit() { ends_at_exit_ = true; }

  // These do not wait.

  /// It replaces any earlier message of its kind.
  void tell(const Fields& message);
  void store(std::uint64_t sequence, std::uint64_t step, const std::vector<HeldPiece>& pieces,
             const Fields& output_folders);
  /// The memory of all other checkpoints may now change.
  void keep_only(std::uint64_t sequence);
  /// Only the node's first rank is told any.
  disk::DrainStatus status();
  bool owes_answer();
  /// From the answer to kOpen, however late that has come. 0 until then.
  std::uint64_t view() const { return view_; }
  /// The runs that have claimed the folder, as kOpen was answered.
  const std::vector<std::uint64_t>& claimants() const { return claimants_; }
  /// As in DrainStatus, when it was last heard.
  const std::string& lost_output() const { return status_.loss; }
  /// How often a writer was found gone.
  std::uint64_t losses() const { return losses_; }

  // These give up once the disk has done nothing for `patience`.

  /// Whether everything has been sent.
  bool deliver(Duration patience);
  /// A later failure is printed.
  Answer ask(const char* kind, const Fields& arguments, Duration patience);
  /// Descriptors that lie unread count against a limit of all the user's processes, and the writer
  /// greets each rank with one.
  void await_greeting(Duration patience);
  /// Returns once the writer has written the last checkpoint, and has recorded the job's end. It
  /// kills one that is silent. Throws as soon as the job fails, and end() then waits on.
  void leave(bool is_finished);
  /// The same without leaving, so it waits for no other rank.
  void end() noexcept;

 private:
  struct Letter {
    std::string topic;
    std::uint64_t sequence = 0;  ///< Of a checkpoint.
    std::vector<std::pair<Fields, std::shared_ptr<const Fd>>> packets{};
    std::size_t sent = 0;
  };

  /// For a program that exits without leaving, as most do after an error.
  [[gnu::destructor]] static void handle_exit();
  void start_writer(disk::WriterRole role);
  /// 0 if it is outside our PID namespace.
  std::optional<pid_t> find_writer() const;
  void post(Letter letter);
  /// Reads, replaces a lost writer, and sends. Returns whether everything has been sent.
  bool catch_up();
  void close(const std::function<bool()>& is_done);
  void hang_up();
  void handle(Fields message, Fd attached);
  /// `is_done` is given the result of catch_up().
  bool await(Duration patience, const std::function<bool(bool)>& is_done);

  Job& job_;
  int rank_;
  int node_;
  Setup setup_;
  std::atomic<bool> ends_at_exit_ = false;
  std::recursive_mutex mutex_;  ///< Any thread may call exit().
  Fd listener_;                 ///< Every rank holds it, so no other user can take its name.
  Fd socket_;
  std::unique_ptr<WriterLine> backup_;
  std::uint64_t view_ = 0;
  std::vector<std::uint64_t> claimants_;
  std::vector<Letter> letters_;
  std::uint64_t serial_ = 0;
  Answer answer_;  ///< To the question with that number.
  bool awaits_answer_ = false;
  bool is_behind_ = false;  ///< It owes kCaughtUp.
  bool is_greeted_ = false;
  bool awaits_ranks_ = false;  ///< The writer does, as in kAwaitsRanks.
  bool is_dismissed_ = false;
  std::uint64_t losses_ = 0;
  disk::DrainStatus status_;
  Time unanswered_since_ = kNever;
  bool has_told_of_silence_ = false;
  bool has_told_of_loss_ = false;
};

}  // namespace landfall
