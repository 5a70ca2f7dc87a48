#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>

#include "base/fd.hpp"
#include "bootstrap/fields.hpp"
#include "checkpoint/disk/orders.hpp"

namespace landfall::disk {

/// The writer's side of the lines to its ranks. One thread listens, and never touches the disk.
/// Another takes the work.
class Desk final : public DrainHost {
 public:
  struct Line {
    Fd socket;
    Fd process{};
    std::uint64_t rank = 0;
    std::shared_ptr<const Fd> memory{};
    std::vector<std::tuple<int, std::uint64_t, Source>> arriving{};  ///< Node, rank and image.
    std::vector<std::shared_ptr<const Fd>> arriving_files{};
    int open_questions = 0;
    bool wants_status = false;
    DrainStatus shown{};
    bool is_up_to_date = false;
    bool has_ended = false;
  };

  struct Request {
    Line* line;
    Fields fields;
  };

  /// How far the job's end has come on this node.
  struct Ending {
    std::uint64_t news = 0;  ///< Grows with each checkpoint that is handed over.
    bool is_complete = false;
    bool is_finished = false;
    bool has_requests = false;
    bool has_all_ranks = false;  ///< Each has called, and sent all that an earlier writer had.
    bool awaits_ranks = false;   ///< That may yet come true.
  };

  Desk(Fd listener, int local_ranks) : listener_(std::move(listener)), local_ranks_(local_ranks) {}

  /// For the listening thread.
  void listen(Duration timeout);
  void send_pulses();

  /// Waits for any change, and gives the next request if there is one.
  std::optional<Request> await(std::optional<Duration> timeout);
  void answer(const Request& request, const char* kind, const Fields& values);
  Ending ending();
  /// Lets the ranks go that have ended and wait for the disk.
  void dismiss();
  /// Lets all ranks go.
  [[noreturn]] void exit(int status);

  Orders orders() override;
  void await_sent_orders() override;
  void show(const DrainStatus& status) override;
  void say(const std::string& line) override;

 private:
  struct Gathering {
    Snapshot snapshot;
    std::set<std::uint64_t> ranks;
  };

  void read(Line& line);
  void handle(Line& line, Fields message, Fd attached);
  void store(Line& line, const Fields& message);
  void send_status();
  /// Returns once the launcher has read it, so that no restart can come first.
  void tell_of_loss(const std::string& loss);

  Fd listener_;
  Fd launcher_;
  int local_ranks_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_changed_ = false;
  std::list<Line> lines_;
  std::deque<Request> requests_;
  std::map<std::uint64_t, Gathering> gathering_;
  /// By sequence. Snapshots do not own them, or a slow sync would keep an earlier attempt's memory.
  std::multimap<std::uint64_t, std::shared_ptr<const Fd>> files_;
  Orders orders_;
  DrainStatus status_;
  std::uint64_t news_ = 0;
  int finished_ranks_ = 0;
  bool is_cut_short_ = false;
};

}  // namespace landfall::disk
