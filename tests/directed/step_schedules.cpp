#include "schedules.hpp"

namespace landfall::directed {
namespace {

using sim::Memory;

bool is_block(const Sent& sent) { return sent.kind == Kind::put; }

/// The blocks from node 1 to node 0 are lost for far longer than any vote takes.
void late_block(Play& play) {
  play.program.run(play.program.exchange(play.all_nodes(), Pattern::alltoall));
  Rule& loss = play.drop("the blocks from node 1 to node 0", [](const Sent& sent) {
    return is_block(sent) && sent.from == 1 && sent.to == 0;
  });
  loss.until(play.later(*loss.first, 200ms));
}

/// In a broadcast no block shows that the last node has entered. It is late for each of many, which
/// have all kinds of memory.
void late_entry(Play& play) {
  const int last = play.nodes() - 1;
  for (int left = 12, step = Program::kJoin; left > 0; --left) {
    play.program.await(last, play.later(play.passed(step, last), 50ms).number);
    step = play.program.run(play.program.exchange(play.all_nodes(), Pattern::broadcast));
  }
}

/// A block is overtaken by its own resend. It comes only in the next step on the same buffers, when
/// node 0 has all its blocks and has voted.
void delay_block_of(Play& play, const Event& begin, int next) {
  const auto is_commit_vote = [&play, next](const Sent& sent) {
    return play.is_of(sent, next) && sent.vote->phase == Phase::commit;
  };
  const Event& voted =
      *play.watch("node 0's commit votes",
                  [=](const Sent& sent) { return is_commit_vote(sent) && sent.from == 0; })
           .first;
  play.delay("the blocks to node 0",
             [](const Sent& sent) { return is_block(sent) && sent.to == 0; })
      .from(begin)
      .at_most(1)
      .until(voted);
  play.delay("the commit votes to node 0",
             [=](const Sent& sent) { return is_commit_vote(sent) && sent.to == 0; })
      .until(play.later(voted, 20ms));
}

void block_of_last_step(Play& play) {
  play.scenario.forced_driver = Driver::lanes;
  for (int left = 12, step = Program::kJoin; left > 0; --left) {
    const Event& begin = play.all_passed(step);
    for (const int node : play.all_nodes()) play.program.await(node, begin.number);
    play.program.run(play.program.exchange(play.all_nodes(), Pattern::alltoall));
    step = play.program.run(play.program.exchange(play.all_nodes(), Pattern::alltoall));
    delay_block_of(play, begin, step);
  }
}

/// Node 0 has returned from a step and written to its receive area. Before it releases that, it
/// gets a block that its own resend had overtaken, and blocks of the next step on the same area.
void send_between_steps(Play& play, const Event& begin, Memory::Kind kind) {
  const auto is_to_rank_0 = [](const Sent& sent) { return is_block(sent) && sent.peer == 0; };
  const auto exchange = [&](Memory::Kind each) {
    const int step = play.program.exchange(play.all_nodes(), Pattern::alltoall, 2 << 10);
    play.program.set_memory(step, each);
    return step;
  };
  for (const int node : play.all_nodes()) play.program.await(node, begin.number);
  const Event& passed = play.all_passed(play.program.run(exchange(kind)));
  const Event& written = play.later(passed, 20ms);
  play.delay("the blocks to rank 0", is_to_rank_0).from(begin).at_most(1).until(written);
  const Event& early = *play.watch("the early blocks", is_to_rank_0).from(written).first;
  const Event& release = play.later(early, 20ms);

  // A rank reads its socket only while it has some step open.
  const int other = play.program.barrier(play.all_nodes());
  play.drop("the votes to node 0",
            [&play, other](const Sent& sent) { return play.is_of(sent, other) && sent.to == 0; })
      .until(release);
  play.program.start(other);
  for (const int node : play.all_nodes())
    play.program.await(node, (node == 0 ? release : written).number);
  // Blocks from symmetric memory would wait for node 0 to enter.
  play.program.run(exchange(Memory::Kind::ordinary));
  play.program.finish(other);
}

/// In larger jobs the standing credit may be too small for an early block.
void blocks_between_steps(Play& play) {
  using enum Memory::Kind;
  play.scenario.credit_bytes = 4 << 20;
  for (const Memory::Kind kind : {symmetric, own, ordinary}) {
    const int step = play.program.run(play.program.barrier(play.all_nodes()));
    send_between_steps(play, play.all_passed(step), kind);
  }
}

/// The last node crashes before it enters, when another has voted.
void crash_before_vote(Play& play) {
  const int victim = play.nodes() - 1;
  const int step = play.program.barrier(play.all_nodes());
  Event& voted =
      *play.watch("the votes", [&play, step](const Sent& sent) { return play.is_of(sent, step); })
           .first;
  Event& crash = play.when("the others wait", [&voted, &joined = play.all_joined()] {
    return voted.has_happened() && joined.has_happened();
  });
  crash.then([&play, victim] { play.crash(victim); });
  play.program.await(victim, crash.number);
  play.program.run(step);
}

constexpr Schedule kSchedules[] = {
    {"late_block", 2, 9, late_block},
    {"late_entry", 3, 9, late_entry},
    {"block_of_last_step", 2, 9, block_of_last_step},
    {"blocks_between_steps", 2, 4, blocks_between_steps},
    {"crash_before_vote", 2, 9, crash_before_vote},
};

}  // namespace

std::span<const Schedule> step_schedules() { return kSchedules; }

}  // namespace landfall::directed
