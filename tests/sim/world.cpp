#include "world.hpp"

#include <malloc.h>

#include <deque>

#include "director.hpp"
#include "rank.hpp"

namespace landfall::sim {
namespace {

constexpr Duration kSilence = 3s;

std::uint64_t allocated_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

JobMap map_of(const Scenario& scenario, const Script& script) {
  JobMap job{};
  job.key = {scenario.script_seed, ~scenario.script_seed};
  job.ranks = scenario.ranks();
  job.nodes = scenario.nodes;
  job.lanes = scenario.lanes;
  job.radix = scenario.radix;
  job.rails = scenario.rails;
  job.is_ipv6 = scenario.is_ipv6;
  job.may_have_many_paths = scenario.has_many_paths;
  job.mtu = scenario.mtu;
  job.heap_bytes = script.heap_bytes;
  job.socket_bytes = scenario.credit_bytes;
  job.crowding = scenario.forced_crowding.value_or(1 << scenario.script_seed % 4);
  job.driver = scenario.driver();
  job.silence = kSilence;
  job.join_limit = scenario.join_limit;
  std::vector<std::uint16_t> locals(scenario.nodes);
  for (int rank = 0; rank < job.ranks; ++rank) {
    const auto node = static_cast<std::uint16_t>(scenario.node_of[rank]);
    job.places[rank] = {node, locals[node]++};
  }
  return job;
}

/// A whole job: its engines, ranks and network, and the faults that wait for their moment.
class World final : Actor {
 public:
  World(const Scenario& scenario, bool traced, Director* director)
      : Actor(kUnharmed),
        stage_(scenario, traced),
        script_(director != nullptr ? director->script() : write_script(scenario)),
        job_(map_of(scenario, script_)),
        queues_(job_.ranks * sizeof(RankQueues)),
        memory_(job_.ranks * script_.memory_bytes()),
        heaps_(memory_.bytes().data(), script_.memory_bytes()),
        judges_(stage_, script_, heaps_),
        network_(stage_),
        fabric_(stage_, network_),
        pending_(scenario.faults) {
    stage_.on_moment = [this](int node) { on_moment(node); };
    network_.on_mark = [this](int node, std::size_t bytes) {
      ++marked_;
      engines_[node].status().port_room.on_marked(bytes);
    };
    for (int node = 0; node < job_.nodes; ++node) add_engine(node);
    for (int rank = 0; rank < job_.ranks; ++rank) {
      Engine& engine = engines_[job_.places[rank].node];
      ranks_.emplace_back(stage_, script_, judges_, job_, engine, network_, heaps_, rank).on_enter =
          [this](int call) { last_call_ = std::max(last_call_, call); };
    }
    if (director == nullptr) return;
    stage_.director = director;
    director->begin({&stage_, [this](const Fault& fault) { strike(fault); },
                     [this](int node) -> const NodeStatus& { return engines_[node].status(); }});
  }

  Outcome play() {
    Outcome outcome;
    try {
      run_and_judge();
    } catch (const std::exception& error) {
      outcome.violation = fmt::format("{} (at {:.6f} s)", error.what(), seconds());
      trace_waiting_ranks();
    }
    outcome.digest = stage_.digest();
    outcome.reductions_digest = judges_.steps.digest();
    outcome.steps = judges_.steps.successes();
    const auto count = [&](const Counts& counts) {
      outcome.datagrams += counts.datagrams.get();
      outcome.resent += counts.resent.get();
    };
    const std::uint64_t allocated = allocated_bytes();
    for (Rank& rank : ranks_) rank.dismantle();
    for (Engine& engine : engines_) {
      engine.dismantle();
      for (const ThreadStatus& thread : engine.status().threads) count(thread.counts);
      for (const LocalRank& local : engine.node().ranks) count(local.queues->counts);
    }
    outcome.engine_bytes = allocated - allocated_bytes();
    outcome.marked = marked_;
    outcome.overflows = network_.overflows();
    outcome.most_tree_messages = network_.most_tree_messages();
    outcome.most_deposits = network_.most_deposits();
    outcome.faults = judges_.failures.faults();
    outcome.failed = judges_.failures.has_errors();
    outcome.agreed = judges_.failures.untouched_errors(true);
    outcome.not_agreed = judges_.failures.untouched_errors(false);
    outcome.slowest_error = judges_.failures.slowest_error();
    outcome.length = ended_at_.time_since_epoch();
    outcome.longest_queue = stage_.longest_queue(Time{}, kNever);
    outcome.longest_lull = network_.longest_lull();
    outcome.untroubled_bytes = network_.cards().untroubled_bytes();
    return outcome;
  }

 private:
  double seconds() const { return stage_.now().time_since_epoch() / 1.0s; }
  LocalRank local_rank(int rank) const {
    // Without a gate, as under Yama, a rank copies its lent blocks itself.
    if (hash_of(stage_.scenario.timing_seed, rank, 2) % 4 != 0)
      queues_.as<RankQueues>()[rank].gate = gate_.key();
    // Workspaces lie anywhere.
    return {rank,
            &queues_.as<RankQueues>()[rank],
            {heaps_.of(rank), SIZE_MAX - 1},
            nullptr,
            &own_memory_};
  }

  void add_engine(int node) {
    std::vector<LocalRank> locals;
    for (int rank = 0; rank < job_.ranks; ++rank) {
      if (job_.places[rank].node == node) locals.push_back(local_rank(rank));
    }
    Engine& engine =
        engines_.emplace_back(stage_, network_, fabric_, job_, node, std::move(locals));
    engine.on_landing = [this, node] { judges_.letters.on_landing(node); };
    engine.on_read = [this](const Outgoing& datagram) {
      const std::uint64_t offset =
          extent_of(datagram.payload).offset - extent_of(memory_.bytes()).offset;
      if (datagram.header.address.region == 0 || offset >= memory_.bytes().size()) return;
      ranks_[offset / script_.memory_bytes()].check_lane_may_read(datagram.header.address.region);
    };
    engine.on_ring = [this, node](Bell& bell) {
      judges_.failures.look_at(node, engines_[node].status());
      ranks_[(reinterpret_cast<std::byte*>(&bell) - queues_.bytes().data()) / sizeof(RankQueues)]
          .ring(bell);
    };
  }

  void run() {
    for (const Rank& rank : ranks_) {
      while (!rank.has_ended() && !rank.process.is_gone()) {
        if (!stage_.advance()) judges_.failures.report_hang();
        judges_.failures.check_progress();
      }
    }
    ended_at_ = stage_.now();
    // Whatever is still on its way, or still paused, gets its chance to do harm.
    pending_.clear();
    while (stage_.now() - ended_at_ < 10s && stage_.advance()) {
    }
  }

  /// A hang, or an error that is late or needless, must not hide a wrong answer.
  void run_and_judge() {
    try {
      run();
    } catch (const Violation& violation) {
      const std::string_view what = violation.what();
      if (what.starts_with("P4") || what.starts_with("P7")) judge_the_answers();
      throw;
    }
    judge_the_answers();
    judge_the_end();
  }

  void judge_the_answers() const {
    judges_.steps.check_agreement(judges_.failures.agreed_circle(), "P6 among agreed nodes");
    judges_.steps.check_agreement(judges_.failures.circles(), "P6");
    for (int rank = 0; rank < job_.ranks; ++rank) judges_.steps.check_areas(rank, "P2");
  }

  void judge_the_end() {
    judges_.letters.on_end(judges_.failures.is_harmless());
    std::ranges::for_each(ranks_, &Rank::check_halos);
    judges_.failures.on_end();
    for (int rank = 0; rank < job_.ranks; ++rank) {
      const int node = job_.places[rank].node;
      const Engine& engine = engines_[node];
      if (is_left_to_launcher(node)) continue;
      if (engine.process.is_gone() || engine.status().ending.load() != NodeStatus::Ending::none)
        continue;
      throw Violation("P4: the engine of node {} outlives its job", node);
    }
  }

  /// An engine whose ranks are all stopped for good, and which no alarm has reached, sees what it
  /// would see of a suspended job. Only launchers can tell, and the simulator has none.
  bool is_left_to_launcher(int node) const {
    for (int rank = 0; rank < job_.ranks; ++rank) {
      const Process& process = ranks_[rank].process;
      if (job_.places[rank].node == node && (process.dead || !process.is_gone())) return false;
    }
    return judges_.failures.may_miss_alarm(node);
  }

  void trace_waiting_ranks() const {
    for (const Rank& rank : ranks_) {
      if (stage_.is_traced() && !rank.has_ended()) stage_.trace(rank.describe());
    }
  }

  void on_moment(int node) {
    judges_.failures.look_at(node, engines_[node].status());
    if (stage_.director != nullptr) stage_.director->on_moment();
    if (pending_.empty()) return;
    alarmed_ = alarmed_ || engines_[node].status().halt.load() != 0;
    Fault& fault = pending_.front();
    const bool armed = fault.armed_by == Fault::kAlarm ? alarmed_ : fault.armed_by <= last_call_;
    if (fault.after != Duration{}
            ? stage_.now() < struck_at_ + fault.after
            : !armed || job_.places[fault.rank].node != node || moments_++ < fault.moment)
      return;
    struck_at_ = stage_.now();
    do {
      strike(pending_.front());
      pending_.erase(pending_.begin());
    } while (!pending_.empty() && pending_.front().with_the_last);
    moments_ = 0;
    if (!pending_.empty() && pending_.front().is_punctual)
      stage_.run_by(*this, struck_at_ + pending_.front().after);
  }

  void act() override { on_moment(0); }

  void strike(const Fault& fault) {
    using enum Fault::Type;
    judges_.failures.on_fault(fault);
    if (fault.is_cut()) return network_.cut(fault);
    if (fault.type == abort_rank) return ranks_[fault.rank].abort();

    const auto hit = [&](Process& process) {
      if (fault.type < pause_rank) process.dead = true;
      const Time until = fault.length == Fault::kForever ? kNever : stage_.now() + fault.length;
      process.paused_until = std::max(process.paused_until, until);
    };
    const Place place = job_.places[fault.rank];
    if (fault.only_lane) return hit(engines_[place.node].first_lane);
    hit(fault.hits_only_rank() ? ranks_[fault.rank].process : engines_[place.node].process);
    if (fault.type == pause_rank && fault.is_starvation)
      engines_[place.node].starved_until[place.local] = stage_.now() + fault.length;
    if (fault.type == crash_rank) engines_[place.node].on_rank_ended(place.local);
    if (fault.type != crash_node && fault.type != pause_node) return;
    for (int rank = 0; rank < job_.ranks; ++rank) {
      if (job_.places[rank].node == place.node) hit(ranks_[rank].process);
    }
  }

  Stage stage_;
  Script script_;
  JobMap job_;
  Pages queues_;
  Pages memory_;
  Heaps heaps_;
  Gate gate_;
  ProcessMemory own_memory_{ProcessMemory::open_own(), getpid()};
  Judges judges_;
  Network network_;
  Fabric fabric_;
  std::deque<Engine> engines_;
  std::deque<Rank> ranks_;

  std::vector<Fault> pending_;
  std::uint64_t moments_ = 0;
  std::uint64_t marked_ = 0;
  int last_call_ = -1;
  bool alarmed_ = false;
  Time struck_at_;
  Time ended_at_;
};

}  // namespace

Outcome simulate(const Scenario& scenario, bool traced, Director* director) {
  return World(scenario, traced, director).play();
}

}  // namespace landfall::sim
