#pragma once

#include <csignal>
#include <functional>
#include <vector>

#include "collectives.hpp"
#include "halos.hpp"
#include "one_sided.hpp"
#include "plans.hpp"
#include "second_thread.hpp"
#include "surround.hpp"
#include "threads.hpp"

namespace workload {

/// Set by SIGUSR1: the job ends in good order after the current pass.
extern volatile std::sig_atomic_t asked_to_finish;

/// Plays a deck of rounds again and again, in an order that all ranks draw alike.
class Mix {
 public:
  Mix(landfall::Job& job, History& history, const Options& options);

  /// Until the time or the steps are used up, or SIGUSR1 reaches a rank.
  void run();
  /// After an error: makes each kind of call once more, and watches all memory for late writes.
  void examine_aftermath();

 private:
  using Round = std::function<void(Draw&)>;

  /// Each pattern once, and the plans.
  std::vector<Round> make_exchanges();
  std::vector<Round> make_deck();
  bool agree_to_finish();
  void make_later_calls();

  const Options* options_;
  Rank rank_;
  Buffers buffers_;
  Collectives collectives_;
  Surround surround_;
  OneSided one_sided_;
  SecondThread second_thread_;
  std::optional<Threads> threads_;
  std::optional<Halos> halos_;
  Plans plans_;
};

}  // namespace workload
