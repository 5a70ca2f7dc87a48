#include "mix.hpp"

#include <algorithm>
#include <array>
#include <random>
#include <thread>

namespace workload {

using landfall::Pattern;

volatile std::sig_atomic_t asked_to_finish = 0;

Mix::Mix(landfall::Job& job, History& history, const Options& options)
    : options_(&options),
      rank_(job, history, options),
      buffers_(rank_, options.lead),
      collectives_(rank_, buffers_),
      surround_(rank_, buffers_),
      one_sided_(rank_),
      second_thread_(rank_),
      plans_(rank_, Draw(options.seed)) {}

std::vector<Mix::Round> Mix::make_exchanges() {
  std::vector<Round> deck(4, [this](Draw& shared) {
    plans_.run(shared, [&] {
      rank_.act_if_due();
      collectives_.run_any(Shape::any_pattern(shared), shared);
    });
  });
  deck.emplace_back([this](Draw& shared) { collectives_.run_behind_started(shared); });
  for (int pattern = 0; pattern < kPatterns; ++pattern) {
    deck.emplace_back([this, pattern](Draw& shared) {
      collectives_.run_any(static_cast<Pattern>(pattern), shared);
    });
  }
  return deck;
}

std::vector<Mix::Round> Mix::make_deck() {
  const auto full = [this](Pattern pattern) -> Round {
    return [this, pattern](Draw& shared) { collectives_.run_full(pattern, shared); };
  };
  if (options_->mix == "alltoall") return {full(Pattern::alltoall)};
  if (options_->mix == "barrier") return {[this](Draw&) { rank_.barrier(rank_.world()); }};
  if (options_->mix == "gather") return {full(Pattern::gather)};
  if (options_->mix == "plans") return {8, [this](Draw&) { collectives_.abandon_plan(); }};
  if (options_->mix == "withdraw")
    return {[this](Draw& shared) { collectives_.withdraw_plan(shared); }};
  if (options_->mix == "ready") {
    const auto meanwhile = [this](Draw& shared) {
      shared.one_in(2) ? rank_.barrier(rank_.world())
                       : one_sided_.run_puts(static_cast<Notice>(shared.below(kNotices)), shared);
    };
    std::vector<Round> deck(
        4, [=, this](Draw& shared) { collectives_.stream_plan(shared, meanwhile); });
    deck.emplace_back([this](Draw& shared) { collectives_.withdraw_plan(shared, true); });
    return deck;
  }
  if (options_->mix == "halos") {
    Halos& halos = halos_.emplace(rank_, Draw(options_->seed));
    std::vector<Round> deck(20, [&](Draw& shared) { halos.run(shared, [] {}); });
    deck.emplace_back([&](Draw& shared) {
      halos.run(shared, [&] { collectives_.run_any(Shape::any_pattern(shared), shared); });
    });
    deck.emplace_back([&](Draw& shared) { halos.replace(shared); });
    return deck;
  }
  if (options_->mix == "far") {
    return {[this](Draw&) { one_sided_.run_beside_far_target(false); },
            [this](Draw&) { one_sided_.run_beside_far_target(true); }};
  }

  std::vector<Round> deck = make_exchanges();
  if (options_->mix == "threads") {
    deck.emplace_back([&threads = threads_.emplace(rank_)](Draw& shared) { threads.run(shared); });
    return deck;
  }
  const std::size_t visits = options_->mix == "surround" ? 6 : 1;
  deck.insert(deck.end(), 2 * visits, [this](Draw& shared) { surround_.run_exchange(shared); });
  deck.insert(deck.end(), visits, [this](Draw& shared) { surround_.run_allreduce(shared); });
  if (options_->mix == "surround") return deck;
  if (options_->mix == "bulk") {
    for (const Pattern pattern : {Pattern::scatter, Pattern::broadcast, Pattern::gather}) {
      deck.push_back(full(pattern));
    }
    deck.emplace_back([this](Draw& shared) { collectives_.run_plan_behind_put(shared); });
    deck.insert(deck.end(), 2, [this](Draw&) { collectives_.abandon_plan(); });
    return deck;
  }
  for (int notice = 0; notice < kNotices; ++notice) {
    deck.emplace_back(
        [this, notice](Draw& shared) { one_sided_.run_puts(static_cast<Notice>(notice), shared); });
  }
  deck.push_back(full(Pattern::alltoall));
  deck.emplace_back([this](Draw& shared) { one_sided_.run_atomics(shared); });
  deck.emplace_back([this](Draw& shared) { collectives_.run_and_look_elsewhere(shared); });
  deck.emplace_back([this](Draw& shared) { collectives_.run_plan_behind_put(shared); });
  deck.emplace_back([this](Draw& shared) { collectives_.run_mismatch(shared); });
  deck.emplace_back([this](Draw& shared) { collectives_.withdraw_plan(shared); });
  deck.emplace_back([this](Draw&) { collectives_.allocate_and_free(); });
  deck.emplace_back([this](Draw& shared) {
    second_thread_.run(shared, [&] { collectives_.run_any(Pattern::alltoallv, shared); });
  });
  deck.insert(deck.end(), 2, [this](Draw& shared) { run_allreduce(rank_, shared); });
  deck.emplace_back([this](Draw& shared) {
    if (Group* group = rank_.any_group(shared)) rank_.barrier(*group);
  });
  return deck;
}

void Mix::run() {
  std::vector<Round> deck = make_deck();
  std::mt19937_64 random(options_->seed);
  rank_.begin_work();
  do {
    std::ranges::shuffle(deck, random);
    for (const Round& round : deck) {
      rank_.act_if_due();
      Draw shared(random());
      round(shared);
    }
  } while (!agree_to_finish());
  if (options_->mix == "far") return;  // Its puts race with each other.
  for (Area& area : rank_.areas()) area.verify("held");
}

bool Mix::agree_to_finish() {
  const bool wish = asked_to_finish != 0 || rank_.seconds_running() >= options_->seconds ||
                    rank_.history().steps() >= options_->steps;
  int finish = 0;
  rank_.history().call_for_value("allreduce", rank_.world().steps.advance(), [&] {
    return finish = rank_.world().team.allreduce(wish ? 1 : 0, landfall::Reduction::max);
  });
  return finish != 0;
}

void Mix::examine_aftermath() {
  const landfall::Job& job = rank_.job();
  plans_.collect_verdicts();
  for (Area& area : rank_.areas()) {
    area.write(area.all(), rank_.own().next());
    // A paused rank of this node may go on with a copy from the heap when it wakes.
    if (area.memory() != Memory::ordinary && job.size() != job.nodes()) continue;
    if (!rank_.own().one_in(4)) area.give_back("freed_after_error");
  }
  make_later_calls();
  std::this_thread::sleep_for(std::chrono::duration<double>(options_->linger));
  for (Area& area : rank_.areas()) area.verify("after_error");
}

void Mix::make_later_calls() {
  landfall::Job& job = rank_.job();
  std::uint64_t* word = one_sided_.spare_word();
  const int target = rank_.own().member(job.size());
  std::array<std::uint64_t, 1> value{};
  const auto attempt = [&](std::string_view name, const std::function<void()>& call) {
    try {
      rank_.history().call(name, call);
    } catch (const landfall::Error&) {
      return;  // The history has it.
    }
  };
  attempt("barrier", [&] { job.world().barrier(); });
  attempt("broadcast", [&] { rank_.row().team.broadcast(value, 0); });
  attempt("allreduce", [&] { rank_.column().team.allreduce(value, landfall::Reduction::sum); });
  attempt("allocate", [&] { job.allocate<char>(1); });
  attempt("start", [&] { plans_.any().start(); });
  attempt("wait", [&] { plans_.any().wait(); });  // For the step that did not start.
  if (halos_) attempt("start_halo", [&] { halos_->any().start(); });
  attempt("put", [&] { job.put(word, value, target); });
  attempt("fence", [&] { job.fence(target); });
  attempt("flush", [&] { job.flush(target); });
  attempt("get", [&] { job.get(value, word, target); });
  attempt("atomic_swap", [&] { job.atomic_swap(word, 0, target); });
  attempt("wait_until", [&] { job.wait_until(word, landfall::Compare::equal, 1); });
  attempt("check", [&] { job.check(); });
}

}  // namespace workload
