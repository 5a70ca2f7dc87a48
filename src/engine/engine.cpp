#include "engine/engine.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <thread>

#include "base/engine_exit.hpp"
#include "base/scope_exit.hpp"
#include "engine/card_trial.hpp"
#include "engine/cores.hpp"
#include "engine/engine_loop.hpp"
#include "engine/held_threads.hpp"
#include "engine/lane.hpp"
#include "engine/local_ranks.hpp"
#include "engine/status_service.hpp"
#include "failure/control.hpp"
#include "shm/handover.hpp"
#include "status/local_socket.hpp"

namespace landfall {
namespace {

/// A lane alternates reading and sending. The control thread reads all that has come before it
/// decides anything. Both count trains.
constexpr int kLaneReads = 8;
constexpr int kControlReads = 16384;
/// It delays the engine's exit after a failure by this much.
constexpr Duration kHaltedLaneSleep = std::chrono::milliseconds(10);

class Engine {
 public:
  Engine()
      : segment_(segment_file_),
        config_(segment_.config()),
        doorbells_(segment_.status(), config_.name, config_.job.key) {
    uplink_.profile = config_.network;
    uplink_.seed = config_.seed;
  }

  bool run() {
    try {
      prepare();
    } catch (const Error& error) {
      local_ranks_.turn_away(error.what());
      throw;
    }
    const Node node{config_.job, config_.node, segment_.status(), doorbells_, local_ranks_.ranks()};
    std::vector<std::jthread> threads;
    // Without this, an exception here would wait for the lanes for ever.
    const ScopeExit halts_lanes([&] { node.halt_lanes(); });
    threads.reserve(config_.job.lanes + 2);
    for (int lane = 0; lane < config_.job.lanes; ++lane) {
      threads.emplace_back(
          [this, &node, lane](const std::stop_token& stop) { run_lane(node, lane, stop); });
    }
    threads.emplace_back([&](const std::stop_token& stop) {
      node.status.ended_local.store(local_ranks_.await_end(stop) + 1);
      doorbells_.wake_thread(kControl);
    });
    threads.emplace_back([this](const std::stop_token& stop) { run_status(stop); });
    local_ranks_.welcome(segment_file_, bulletin_file_, config_.job);
    run_control(node);
    if (node.status.engine_must_die.load() != 0) _exit(kEngineSawFailure);
    return node.status.ending.load() == NodeStatus::Ending::left;
  }

 private:
  void prepare() {
    segment_.config().survives_calls_by_pid = ProcessMemory::survives_calls_by_pid();
    may_refer_ = PagePipe::is_safe();
    local_ranks_.admit(Fd(kListenerFd), segment_);
    settle_on_cores();
    prctl(PR_SET_TIMERSLACK, 1000);  // The default 50 µs would stretch every short timer.
    for (int lane = 0; lane < config_.job.lanes; ++lane) add_thread(lane, lane + 1);
    add_thread(kControl, 0);
    status_mail_.emplace();
    status_listener_ = listen_for_status(config_.job.key);
    bulletin_file_ = make_memory_file("landfall-bulletin", sizeof(Bulletin));
    if (!config_.fabric.is_used) return;
    cards_ = open_cards(segment_, RingLayout(config_.job).memory_bytes(), clock_now);
    if (cards_[0]->needs_trial()) try_one_write(*cards_[0], segment_.config());
  }

  void settle_on_cores() {
    EngineConfig& config = segment_.config();
    // First, since the engine starts out on its rank's core, beside the rank.
    checked(config.cpus.bind_this_thread(), "run the engine on the cores of LANDFALL_ENGINE_CPUS");
    // Where ranks share CPUs no order helps, and a machine may be starting hundreds of engines.
    config.cpu_order = config.machine_ranks <= config.cpus.count()
                           ? find_cores(CpuSet::of_this_thread())
                           : in_numerical_order(config.cpus);
    const int cpus = std::min(config.cpu_quota, config.cpus.count());
    const int lanes = config.machine_nodes * config.job.lanes;
    lane_cpus_ = nearest(config.cpu_order, config.card_cpus, lanes);
    if (lane_cpus_.count < config.cpu_order.count) lane_cpus_.as_set().bind_this_thread();
    // Unbound threads that spin on so few cores would keep meeting on one.
    const bool has_room = cpus > 2 || config.ranks_are_bound;
    lanes_share_cores_ = has_room && lanes > cpus;
    config.engine_spins = has_room && !lanes_share_cores_;
    config.ranks_spin = config.engine_spins && config.machine_ranks <= cpus;
    // Under a quota, more ranks could spin at once than it pays for.
    config.may_take_turns = has_room && config.machine_ranks > cpus && cpus == config.cpus.count();
    config.ranks_yield = config.engine_spins && config.may_take_turns;
  }

  /// `place` is that of its sockets among those that the engine was started with.
  void add_thread(int thread, int place) {
    RailSockets sockets;
    for (int rail = 0; rail < config_.job.rails; ++rail)
      sockets[rail] = Fd(kFirstSocketFd + place * config_.job.rails + rail);
    rings_[thread] = doorbells_.listen_as_thread(thread);
    sockets_[thread].emplace(std::move(sockets), config_, thread, segment_.status(),
                             segment_.status().threads[thread].counts);
  }

  EngineLoop loop(int thread, int most_reads) {
    return {*sockets_[thread],    rings_[thread], segment_.status().threads[thread],
            config_.engine_spins, most_reads,     cards_[thread].get()};
  }

  /// The control thread shares that of lane 0.
  HomeCore home_of(int lane) const {
    const int lanes = config_.job.lanes;
    return {lane_cpus_, config_.machine_index * lanes + lane, config_.machine_nodes * lanes};
  }

  void run_lane(const Node& node, int index, const std::stop_token& stop) {
    prctl(PR_SET_NAME, fmt::format("lane-{}", index).c_str());
    // Each train would otherwise have its receiver preempt its sender. See
    // journal/who-gets-the-core.md.
    if (const sched_param none{}; lanes_share_cores_) sched_setscheduler(0, SCHED_BATCH, &none);
    held_threads_.enrol(index);
    std::optional<Rings> rings;
    if (cards_[index] != nullptr)
      rings.emplace(*cards_[index], RingLayout(node.job), node.index, node.job.socket_bytes);
    Lane lane(node, index, uplink_, 0, rings ? &*rings : nullptr);
    if (lanes_share_cores_) lane.share_core();
    EngineLoop its_loop = loop(index, kLaneReads);
    if (may_refer_) its_loop.allow_references();
    its_loop.run(lane, home_of(index));
    UdpSocket& socket = *sockets_[index];
    while (node.status.ending.load() == NodeStatus::Ending::none && !stop.stop_requested()) {
      if (!wait_any_readable({socket.fd()}, clock_now() + kHaltedLaneSleep)) continue;
      lane.begin(clock_now());
      for (const auto& [bytes, waited] : socket.receive()) lane.receive(bytes, waited);
    }
  }

  void run_status(const std::stop_token& stop) try {
    prctl(PR_SET_NAME, "status");
    const Mapping page(bulletin_file_);
    auto& bulletin = *reinterpret_cast<Bulletin*>(page.bytes().data());
    StatusService(segment_, local_ranks_.pids(), *status_mail_, doorbells_, status_listener_,
                  bulletin)
        .run(stop);
    bulletin.is_over.store(true);
  } catch (const std::exception& error) {
    // log_line needs the heap.
    std::fprintf(stderr, "landfall: node %d goes on without status: %s\n", config_.node,
                 error.what());
  }

  void run_control(const Node& node) {
    Control control(node, uplink_, clock_now());
    control.carry(*status_mail_);
    const std::vector<pid_t> pids = local_ranks_.pids();
    for (std::size_t local = 0; local < pids.size(); ++local)
      held_threads_.enrol(*node.ranks[local].queues, pids[local]);
    loop(kControl, kControlReads).run(control, home_of(0), &held_threads_);
    if (node.status.ending.load() != NodeStatus::Ending::failed) return;
    // The verdict counts on its last floods, and those on an emulated path would end with the
    // engine.
    control.egress().release_delayed();
    sockets_[kControl]->send(control.egress().pending());
  }

  Fd segment_file_{kSegmentFd};
  Segment segment_;
  const EngineConfig& config_;
  Doorbells doorbells_;
  LocalRanks local_ranks_;
  HeldThreads held_threads_{segment_.status(), doorbells_, config_.job.lanes};
  std::optional<StatusMail> status_mail_;
  Fd status_listener_;
  Fd bulletin_file_;
  Uplink uplink_;
  CpuOrder lane_cpus_{};
  bool lanes_share_cores_ = false;
  bool may_refer_ = false;
  std::array<std::optional<UdpSocket>, kMaxLanes + 1> sockets_;
  SystemCards cards_;
  std::array<Fd, kMaxLanes + 1> rings_;
};

}  // namespace

bool run_engine() { return Engine().run(); }

}  // namespace landfall
