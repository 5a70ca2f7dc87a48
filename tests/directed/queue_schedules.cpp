#include "schedules.hpp"

// See journal/bugs/hidden-queue.md.

namespace landfall::directed {
namespace {

constexpr std::uint64_t kDataBytes = 32 << 10;
/// Less passes any port that carries the heartbeats within a harmless time.
constexpr std::size_t kQueueBytes = 12 << 10;

/// Ends what has opened node 0's windows. From the moment that it returns, the port of node 0 stops
/// at its next data, and what follows waits until the job is over.
Event& arm_port(Play& play) {
  play.scenario.credit_bytes = 4 << 20;
  // The third of three nodes then hears nobody, and must take itself for cut off.
  if (play.nodes() == 3)
    play.known = "rank [0-9]+ was given the wrong cause: node [12] [^:]* is cut off";
  Event& armed = play.all_passed(play.program.run(play.program.barrier(play.all_nodes())));
  play.program.await(0, armed.number);
  return armed;
}

/// Happens once enough data waits there to hide node 0.
Event& stall_port(Play& play, const Event& armed) {
  const auto queued = std::make_shared<std::size_t>();
  play.delay("node 0's data",
             [queued](const Sent& sent) {
               if (sent.from != 0) return false;
               if (sent.kind == Kind::put) *queued += sent.bytes;
               return *queued != 0;
             })
      .from(armed);
  return play.when("node 0's port is full", [queued] { return *queued >= kQueueBytes; });
}

Event& prepare_put(Play& play, int target) {
  play.program.put(0, target, 8 * kDataBytes);
  return stall_port(play, arm_port(play));
}

/// Of the last round of the vote on `step`.
bool is_last_vote(const Play& play, const Sent& sent, int step) {
  return play.is_of(sent, step) && sent.vote->phase <= Phase::commit && sent.vote->round == 0;
}

void leave_decision_to_node_0(Play& play, int step) {
  play.drop("the last votes to all but node 0", [&play, step](const Sent& sent) {
    return is_last_vote(play, sent, step) && sent.to != 0;
  });
}

/// Node 0 votes behind data for a node that is lost. So it alone has all votes.
void vote_behind_data(Play& play) {
  const int victim = play.nodes() - 1;
  const auto scatter = [&] {
    return play.program.exchange({0, victim}, Pattern::scatter, kDataBytes);
  };
  for (int left = 8; left > 0; --left) play.program.run(scatter());
  Event& stall = stall_port(play, arm_port(play)).then([&play, victim] { play.crash(victim); });
  const int data = scatter();
  play.program.start(data);
  for (int node = 0; node < victim; ++node) play.program.await(node, stall.number);
  const int step = play.program.run(play.program.barrier(play.first_nodes(victim)));
  play.program.finish(data);
  play.watch("the last votes to node 0", [&play, step](const Sent& sent) {
    return is_last_vote(play, sent, step) && sent.to == 0;
  });
}

/// Node 0 has node 1's vote, and casts its own behind data. Its way in slows down too, with the
/// victim's data ahead of node 1's verdict. Each of those datagrams takes 0.7 s at 100 kbit/s.
template <std::uint64_t kRate>
void both_ways_slow(Play& play) {
  constexpr std::size_t kInwardBytes = 128 << 10;
  play.scenario.mtu = 9000;
  play.scenario.forced_staging = 8 * kInwardBytes;
  const auto scatter = [&] { return play.program.exchange({0, 2}, Pattern::scatter, kDataBytes); };
  for (int left = 8; left > 0; --left) play.program.run(scatter());
  play.program.put(2, 0, 8 * kInwardBytes);
  const Event& armed = arm_port(play);
  const int step = play.program.barrier({0, 1});
  const Event& vote =
      *play.watch("node 1's votes",
                  [&play, step](const Sent& sent) { return play.is_of(sent, step); })
           .first;
  const auto data_of = [](int node) {
    return [node](const Sent& sent) { return sent.from == node && sent.kind == Kind::put; };
  };
  const Rule& out = play.delay("node 0's data", data_of(0)).from(armed);
  Event& slow = play.when("the way out is full", [&out] { return out.bytes >= kQueueBytes; });
  slow.then([&play] { play.scenario.weather.slow_rate_in = kRate; });
  const Rule& in = play.watch("the victim's data", data_of(2)).from(slow);
  Event& full = play.when("the way in is full", [&in] { return in.bytes >= kInwardBytes; });
  full.then([&play] { play.crash(2); });
  play.delay("what follows node 0's data", [](const Sent& sent) { return sent.from == 0; })
      .from(full);

  play.program.await(0, play.later(vote, 10ms).number);
  const int data = scatter();
  play.program.start(data);
  play.program.await(2, slow.number);
  play.program.put(2, 0, kInwardBytes);
  play.program.await(0, full.number);
  play.program.run(step);
  play.program.finish(data);
}

/// Only node 0 can decide a step, and its data follows at once. The first node that it tells
/// crashes, or else node 1.
void data_behind_decision(Play& play) {
  const auto victim = std::make_shared<std::optional<int>>();
  prepare_put(play, 1).then([&play, victim] { play.crash(victim->value_or(1)); });
  const int step = play.program.run(play.program.barrier(play.all_nodes()));
  play.program.put(0, 1, kDataBytes);
  leave_decision_to_node_0(play, step);
  play.drop("the deposits with the victim", [&play, step, victim](const Sent& sent) {
    if (!play.is_of(sent, step) || sent.vote->phase != Phase::deposit) return false;
    if (!*victim) *victim = sent.to;
    return sent.to == *victim;
  });
}

/// Node 0's data leaves after its vote, but before it has the others'. Nobody else can decide.
void data_before_decision(Play& play) {
  const int victim = play.nodes() - 1;
  Event& stall = prepare_put(play, victim).then([&play, victim] { play.crash(victim); });
  const int step = play.program.barrier(play.first_nodes(victim));
  const Rule& own = play.watch("node 0's last votes", [&play, step](const Sent& sent) {
    return is_last_vote(play, sent, step) && sent.from == 0;
  });
  const Rule& others = play.delay("the last votes to node 0",
                                  [&play, step](const Sent& sent) {
                                    return is_last_vote(play, sent, step) && sent.to == 0;
                                  })
                           .until(stall);
  leave_decision_to_node_0(play, step);
  play.program.start(step);
  play.program.await(0, own.first->number);
  play.program.await(0, others.first->number);
  play.program.put(0, victim, kDataBytes);
  play.program.finish(step);
}

/// Node 0 has a broadcast beside its vote, and only nodes 0 to 2 get the decision. Once they have
/// begun to confirm it, their ports all stop, and another node is lost.
void confirmers_behind_data(Play& play) {
  constexpr int kHolders = 3;
  // A hidden node may be blamed before the victim is.
  play.known = "rank [0-9]+ was given the wrong cause: node [012] [^:]* has been silent";
  const int victim = play.nodes() - 1;
  const Event& ready = play.all_passed(play.program.run(play.program.barrier(play.all_nodes())));
  const int data = play.program.exchange(play.all_nodes(), Pattern::broadcast, kDataBytes);
  const int step = play.program.barrier(play.all_nodes());
  play.drop("the victim's votes on the data",
            [=, &play](const Sent& sent) { return play.is_of(sent, data) && sent.from == victim; });
  play.drop("the last votes to the rest", [&play, step](const Sent& sent) {
    return is_last_vote(play, sent, step) && sent.to >= kHolders;
  });
  const auto confirming = std::make_shared<std::set<int>>();
  play.watch("the confirmations", [=, &play](const Sent& sent) {
    const bool confirms = play.is_of(sent, step) && sent.vote->phase == Phase::confirmation;
    if (confirms) confirming->insert(sent.from);
    return confirms;
  });
  const Event& all_confirm =
      play.when("all holders confirm", [=] { return confirming->size() == kHolders; });
  const Event& stall = play.later(all_confirm, 1ms).then([&play, victim] { play.crash(victim); });
  play.delay("what the holders send", [](const Sent& sent) { return sent.from < kHolders; })
      .from(stall);
  const Event& beside = play.when("node 0 has data on its way", [&play, &ready] {
    return ready.has_happened() && std::cmp_greater(play.status(0).outflow.bytes(), kQueueBytes);
  });

  play.program.await(0, ready.number);
  play.program.start(data);
  play.program.await(0, beside.number);
  play.program.run(step);
  play.program.finish(data);
}

constexpr Schedule kSchedules[] = {
    {"vote_of_pair_behind_data", 3, 3, vote_behind_data},
    {"vote_behind_data", 4, 9, vote_behind_data},
    {"both_ways_slow", 3, 3, both_ways_slow<100'000>},
    {"both_ways_hidden", 3, 3, both_ways_slow<40'000>},
    {"data_behind_decision", 3, 9, data_behind_decision},
    {"data_before_decision", 4, 9, data_before_decision},
    {"confirmers_behind_data", 9, 9, confirmers_behind_data},
};

}  // namespace

std::span<const Schedule> queue_schedules() { return kSchedules; }

}  // namespace landfall::directed
