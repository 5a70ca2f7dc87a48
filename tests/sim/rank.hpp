#pragma once

#include <deque>
#include <map>

#include "engine.hpp"
#include "failure/watchdog.hpp"
#include "failure_judge.hpp"
#include "memory.hpp"
#include "rank_halos.hpp"
#include "rma/errand_runner.hpp"
#include "runtime/progress.hpp"
#include "step_judge.hpp"

namespace landfall::sim {

struct Judges {
  LetterJudge letters;
  StepJudge steps;
  FailureJudge failures;
  std::map<std::uint64_t, PlayedHalo::Places> halo_places;

  Judges(const Stage& stage, const Script& script, const Heaps& heaps)
      : letters(stage.scenario, script, heaps),
        steps(script, heaps, letters),
        failures(stage, script, heaps) {}
};

/// Plays one rank's program on the production Progress, as Session and the public API
/// do. Unlike theirs, its waits have no time-out: they end only when the rank's bell rings.
class Rank {
 public:
  Rank(Stage& stage, const Script& script, Judges& judges, const JobMap& job, Engine& engine,
       Network& network, const Heaps& heaps, int rank);

  void ring();
  /// Either of its bells. It answers a CopyRequest at once, since the asker waits in its pass.
  void ring(const Bell& bell);
  /// Raises the alarm. The rank's calls then fail as everybody's do.
  void abort();
  bool has_ended() const { return next_ == program_.size(); }
  std::string describe() const;
  /// A lane is reading a block of the step that has this region.
  void check_lane_may_read(RegionId region) const;
  void check_halos() const;
  /// Destroys the rank's protocol, to see how much that frees.
  void dismantle();

  Process process;
  std::function<void(int call)> on_enter;

 private:
  class Thread final : public Actor {
   public:
    Thread(Rank& rank, void (Rank::*body)()) : Actor(rank.process), rank_(rank), body_(body) {}

   private:
    void act() override { (rank_.*body_)(); }
    Rank& rank_;
    void (Rank::*body_)();
  };

  struct Request {
    std::unique_ptr<Schedule> schedule;
    Step* step;
    int member;
    Fraction ready = {};
  };

  void run_library();
  void run_errands();
  void end_engine();
  bool is_over() const;

  void run_caller();
  void begin(const Instruction& instruction);
  /// False if the instruction must wait. It is then tried again.
  bool attempt(const Instruction& instruction);
  void fail(const Instruction& instruction);
  bool retry_after(Duration pause);

  // In rank_passes.cpp.
  void wake_worker();
  void run_worker_after(Time reason);
  void run_worker();
  bool receive();
  void rest();
  bool passes_moment();
  void check_sources(std::span<const Outgoing> datagrams) const;
  void note_votes();

  // In rank_steps.cpp.
  const std::shared_ptr<const Membership>& team_of(int call);
  const Membership& team_with_other_driver(int call);
  std::unique_ptr<Schedule> schedule_step(int call, const Part& part);
  void open(int call);
  void mark_ready(int call, Fraction share);
  void start(int call);
  bool conclude(int call);
  bool withdraw(int call);
  void bid_farewell(int call);

  // In rank_touches.cpp.
  bool touch(int call, std::size_t index);

  // In rank_letters.cpp.
  bool attempt_letter(const Instruction& instruction);
  std::uint64_t route(int letter, std::uint64_t offset) const;
  bool put(int letter, std::uint64_t count);
  bool signal(int letter, std::uint64_t mark);
  bool get(int letter, std::uint64_t count);
  bool start_get(int letter, std::uint64_t count);
  void collect_transfers();
  std::span<std::byte> local_area(int letter, int half) const;
  bool run_atomics(int letter, std::uint64_t count);
  bool await_letter(int letter);
  void keep_up(const Chatter& chatter);

  Stage& stage_;
  const Script& script_;
  Judges& judges_;
  const JobMap& job_;
  Engine& engine_;
  Network& network_;
  int rank_;
  RankQueues& queues_;
  const Heaps& heaps_;
  std::span<std::byte> memory_;
  Memory node_memory_;
  std::optional<Progress> progress_;
  Steps& steps_;
  OneSided& one_sided_;
  std::map<int, std::shared_ptr<const Membership>> teams_;
  /// As they would be if the other driver were chosen.
  std::unique_ptr<JobMap> other_job_;
  std::map<int, Membership> other_teams_;
  std::map<int, Request> requests_;  ///< By call.
  std::deque<PlayedHalo> halos_;

  Thread library_{*this, &Rank::run_library};
  ErrandRunner errands_{engine_.node(), job_.places[rank_].local};
  Thread errand_thread_{*this, &Rank::run_errands};
  Time next_beat_;
  Watchdog watchdog_;

  /// Whichever thread runs the passes: a waiting caller, or the progress thread.
  Thread worker_{*this, &Rank::run_worker};
  Socket socket_;
  enum class Pass { asleep, receive, advance, send, rest } part_ = Pass::asleep;
  bool woken_ = false;
  bool is_prompted_ = false;
  bool worked_ = false;
  bool has_more_ = false;
  bool caller_is_blocked_ = false;  ///< It waits for the lock of a pass that was paused.
  std::span<const Outgoing> pending_;
  std::size_t sent_ = 0;
  Duration lag_{};
  Duration busy_for_{};

  Thread caller_{*this, &Rank::run_caller};
  const std::vector<Instruction>& program_;
  std::size_t next_ = 0;
  bool listens_ = false;     ///< Whether the caller sleeps on its bell.
  bool has_posted_ = false;  ///< It has made a one-sided call.
  bool has_failed_ = false;

  /// How far the current instruction has come.
  struct Attempt {
    Time began = kNever;
    std::uint64_t posted = 0;
    std::uint64_t done = 0;
    std::optional<OneSided::Remote> remote;
    std::array<OneSided::Serial, 2> atomics{};
  } attempt_;
  struct OpenGet {
    OneSided::Serial serial;
    std::uint64_t count;
    std::vector<std::byte> staged;  ///< Empty if it is in place.
    bool is_posted = false;
  };
  std::vector<std::byte> buffer_;              ///< The source of staged puts.
  std::map<int, OneSided::Serial> open_puts_;  ///< Those in place, by letter.
  std::map<int, OpenGet> open_gets_;           ///< By letter.
  std::vector<OneSided::Serial> chattered_;    ///< The newest call to each target.
  std::array<std::uint64_t, 2> fetched_{};
  std::vector<std::byte> touched_;                ///< What a touch gets.
  std::map<int, std::uint64_t> markers_, words_;  ///< What this rank last wrote, by letter.
};

}  // namespace landfall::sim
