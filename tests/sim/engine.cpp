#include "engine.hpp"

#include "engine/lane.hpp"
#include "failure/control.hpp"

namespace landfall::sim {

class EngineThread : public Actor {
 public:
  using Actor::Actor;
  virtual void wake() = 0;
  virtual void discard_logic() = 0;
};

/// Drives a Lane or the Control as the EngineLoop does, but never spins: a wake-up that the
/// protocol forgets is never made good. A pass can be paused or killed before it finishes, and
/// between any two of its datagrams.
template <class Logic>
class Driven final : public EngineThread {
 public:
  template <class... Arguments>
  Driven(Engine& engine, int thread, Arguments&&... arguments)
      : EngineThread(engine.process),
        engine_(engine),
        stage_(engine.stage_),
        thread_(thread),
        socket_(socket_bytes(),
                [this](Time arrival) { run_after(std::max(arrival, naps_until_)); }) {
    if constexpr (kIsLane) {
      logic_.emplace(std::forward<Arguments>(arguments)..., open_rings());
    } else {
      logic_.emplace(std::forward<Arguments>(arguments)...);
    }
    engine.network_.bind(engine.node_.index, thread, socket_);
    wake();
  }

  void wake() override {
    woken_ = true;
    run_after(stage_.now());
  }
  void discard_logic() override { logic_.reset(); }

 private:
  enum class Part { asleep, begin, receive, finish, send };
  static constexpr bool kIsLane = std::is_same_v<Logic, Lane>;

  std::uint64_t socket_bytes() const {
    const Scenario& scenario = stage_.scenario;
    return kIsLane || scenario.weather.queue_bytes != 0 ? sim::socket_bytes(scenario) : 4 << 20;
  }

  /// Null without a fabric.
  Rings* open_rings() {
    const Scenario& scenario = stage_.scenario;
    if (scenario.ring_bytes == 0) return nullptr;
    const RingLayout layout(scenario.nodes, scenario.ring_bytes, std::min(scenario.mtu, 9000));
    port_ = &engine_.fabric_.add_port(engine_.node_.index, thread_, layout.memory_bytes(),
                                      [this] { run_after(stage_.now()); });
    return &rings_.emplace(*port_, layout, engine_.node_.index, scenario.credit_bytes);
  }

  void run_after(Time reason) {
    if (next_ == Part::asleep && reason != kNever) stage_.run_by(*this, reason + lag_);
  }

  bool is_stuck(int thread) const {
    return thread == 0 && !engine_.first_lane.runs_at(stage_.now());
  }

  void act() override {
    if (is_stuck(thread_)) return stage_.run_by(*this, engine_.first_lane.paused_until);
    if (next_ <= Part::begin) {
      if (!kIsLane && logic_->halted()) return;
      next_ = Part::receive;
      begin();
      if (stalls()) return;
    }
    if (next_ == Part::receive) {
      next_ = Part::finish;
      if (receive() && !passes_moment()) return;
    }
    if (next_ == Part::finish) {
      next_ = Part::send;
      worked_ = logic_->finish();
      if (engine_.status().engine_must_die.load() != 0) engine_.process.dead = true;
      if (kIsLane && worked_) engine_.on_landing();
      // The control thread has halted its node, and may lose its core before it reads the logs.
      if (!kIsLane && worked_) busy_for_ += stage_.dice.up_to(5ms);
      if (worked_ && (!passes_moment() || stalls())) return;
    }
    send();
  }

  bool stalls() {
    const double share = kIsLane ? stage_.scenario.weather.lane_stall : 0;
    if (share == 0 || !stage_.dice.chance(share)) return false;
    stage_.run_by(*this, stage_.now() + stage_.dice.up_to(20ms));
    return true;
  }

  Duration draw_wait_for_core() {
    const Duration most = stage_.scenario.weather.control_stall;
    if (kIsLane || most == Duration{} || !engine_.node_.has_halted()) return {};
    return stage_.dice.chance(0.5) ? stage_.dice.up_to(most) : Duration{};
  }

  void begin() {
    woken_ = false;
    // Stands in for the passes of idle lanes, which would make up for a lost wake-up.
    for (int lane = 0; !kIsLane && lane < engine_.node_.job.lanes; ++lane)
      if (!is_stuck(lane)) engine_.status().threads[lane].ran_at = engine_.clock();
    // Stands in for what Linux tells of a rank that waits for a core.
    for (const auto& [local, until] : engine_.starved_until) {
      if (!kIsLane && stage_.now() < until)
        engine_.node_.ranks[local].queues->ready_at = engine_.clock();
    }
    logic_->begin(engine_.clock());
  }

  bool receive() {
    const std::uint64_t most = kIsLane ? stage_.dice.one_of({1, 8, 64, 64}) : UINT64_MAX;
    std::uint64_t count = 0;
    for (; count < most; ++count) {
      const std::optional<Packet> packet = socket_.read(stage_.now());
      if (!packet) break;
      busy_for_ += 300ns + Duration(packet->size() / 8);
      const Duration waited = stage_.now() - socket_.arrived();
      if constexpr (kIsLane) {
        logic_->receive_all(std::array{std::pair(Bytes(*packet), waited)});
        engine_.on_landing();
      } else {
        logic_->receive(*packet, waited);
      }
    }
    if constexpr (kIsLane) {
      if (rings_) {
        logic_->read_rings();
        engine_.on_landing();
      }
    }
    return count != 0;
  }

  void write_rings() {
    if (!rings_ || logic_->halted()) return;
    for (const Outgoing& datagram : logic_->data_egress().pending()) {
      busy_for_ += 300ns + Duration(datagram.size() / 8);
      engine_.on_read(datagram);
      engine_.network_.watch_fabric(engine_.node_.index, datagram);
    }
    logic_->write_rings();
    woken_ |= port_->has_events();
  }

  void send() {
    for (const auto pending = logic_->egress().pending(); sent_ < pending.size();) {
      busy_for_ += 300ns + Duration(pending[sent_].size() / 8);
      if (kIsLane) engine_.on_read(pending[sent_]);
      const Outgoing& next = pending[sent_++];
      engine_.network_.send(engine_.node_.index, thread_,
                            kIsLane ? next : Control::as_it_leaves(next, engine_.clock()));
      if (!passes_moment()) return;
      if (const Duration wait = sent_ == 1 ? draw_wait_for_core() : Duration{}; wait != Duration{})
        return stage_.run_by(*this, stage_.now() + wait);
    }
    sent_ = 0;
    logic_->egress().clear();
    if constexpr (kIsLane) write_rings();
    const Time done = stage_.now() + std::exchange(busy_for_, 1us);
    if (worked_ || woken_) {
      next_ = Part::begin;
      return stage_.run_by(*this, done);
    }
    next_ = Part::asleep;
    lag_ = stage_.draw_lag();
    lag_ += draw_wait_for_core();
    const Time deadline = logic_->deadline();
    if (deadline != kNever) run_after(std::max(deadline - engine_.clock_offset_, done));
    if constexpr (!kIsLane) naps_until_ = done + logic_->nap();
    run_after(std::max({socket_.readable_at(), done, naps_until_}));
  }

  /// False if a fault has just stopped the engine. The pass then goes on when the engine does.
  bool passes_moment() {
    stage_.on_moment(engine_.node_.index);
    if (engine_.process.runs_at(stage_.now()) && !is_stuck(thread_)) return true;
    stage_.run_by(*this, stage_.now());
    return false;
  }

  Engine& engine_;
  Stage& stage_;
  int thread_;
  Socket socket_;
  Fabric::Port* port_ = nullptr;
  std::optional<Rings> rings_;
  std::optional<Logic> logic_;
  Part next_ = Part::asleep;
  bool woken_ = false;
  bool worked_ = false;
  std::size_t sent_ = 0;
  Time naps_until_;
  Duration lag_{};
  Duration busy_for_{};
};

Engine::Engine(Stage& stage, Network& network, Fabric& fabric, const JobMap& job, int index,
               std::vector<LocalRank> ranks)
    : stage_(stage),
      network_(network),
      fabric_(fabric),
      clock_offset_(stage.scenario.first_microsecond * 1us +
                    (index % 3 == 2 ? stage.dice.up_to(100h) : 0us)),
      node_{job, index, *status_.as<NodeStatus>(), *this, std::move(ranks)} {
  const Scenario& scenario = stage.scenario;
  uplink_.profile = scenario.profile;
  uplink_.seed = scenario.timing_seed;
  for (int lane = 0; lane < job.lanes; ++lane) {
    threads_[lane] =
        std::make_unique<Driven<Lane>>(*this, lane, node_, lane, uplink_, scenario.first_number);
  }
  threads_[kControl] = std::make_unique<Driven<Control>>(*this, kControl, node_, uplink_, clock(),
                                                         scenario.first_number);
}

Engine::~Engine() = default;

void Engine::wake_thread(int thread) { threads_[thread]->wake(); }

void Engine::dismantle() {
  for (const std::unique_ptr<EngineThread>& thread : threads_) {
    if (thread) thread->discard_logic();
  }
}

void Engine::on_rank_ended(int local) {
  if (status().ended_local.load() == 0) status().ended_local.store(local + 1);
  wake_thread(kControl);
}

}  // namespace landfall::sim
