// simulate-disk: runs the writers' own logic, job after job, on a disk that fails, stalls and loses
// what was not synced. Jobs end by SIGTERM, the loss of a node or of the power, or are paused and
// wake beside their successors. A run that has woken restarts from memory.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "checkpoint/disk/drain.hpp"
#include "checkpoint/disk/finished_mark.hpp"
#include "judge.hpp"
#include "scheduler.hpp"

namespace landfall::disk_sim {
namespace {

using namespace std::chrono_literals;
using disk::Drain;

bool is_part(const std::string& name) { return name.find("part-") != std::string::npos; }

int count_parts(const Inode& folder) {
  int count = 0;
  for (const auto& [name, inode] : folder.entries) count += is_part(name) ? 1 : count_parts(*inode);
  return count;
}

struct World {
  World(std::uint64_t seed, bool traces, bool is_tight)
      : random(seed),
        is_traced(traces),
        may_fail(seed % 2 == 1 && !is_tight),
        tight_nodes(is_tight ? static_cast<int>(1 + seed % kRanks) : 0) {}

  void admit(const Path& file) const {
    if (tight_nodes != 0 && is_part(file.filename()) && count_parts(*disk) >= 3 * tight_nodes)
      throw disk::DiskError(ENOSPC, "the disk is full");
  }

  Duration up_to(Duration most) { return Duration(random.next() % most.count()); }
  void trace(const std::string& line) const {
    if (is_traced) fmt::print("{:12.6f} {}\n", scheduler.now() / 1.0s, line);
  }

  void before(Mount::Call call) {
    if (call != Mount::Call::read) judge.check(disk->after_power_loss(random));
    if (random.chance(0.3))
      scheduler.sleep(up_to(random.chance(0.02) && tight_nodes == 0 ? 30s : 10ms));
    if (!may_fail) return;
    if (random.chance(0.003)) full_until = scheduler.now() + up_to(10s);
    if (call == Mount::Call::grow && scheduler.now() < full_until)
      throw disk::DiskError(ENOSPC, "the disk is full");
    if (call != Mount::Call::read && random.chance(0.02))
      throw disk::DiskError(EIO, "the disk has failed");
  }

  Random random;
  bool is_traced;
  bool may_fail;
  /// If not 0, all jobs have so many nodes, and a sound disk has room for just three checkpoints.
  int tight_nodes;
  bool is_over = false;  ///< No further job begins.
  Duration full_until{};
  std::shared_ptr<Inode> disk = std::make_shared<Inode>(Inode{true});
  Scheduler scheduler;
  Judge judge;
  /// The newest job that had its claim when it restored, and the step that it got.
  std::pair<std::uint64_t, std::uint64_t> successor;
};

/// What a writer has, with a model of the ranks of its node.
struct Node final : disk::DrainHost {
  Node(World& of, std::uint64_t job_number, std::uint64_t attempt, int number, int nodes)
      : world(of),
        job(job_number),
        node(number),
        mount(of.disk, {[&of](Mount::Call call) { of.before(call); },
                        [&of](Duration time) { of.scheduler.sleep(time); },
                        [&of](const Path& file) { of.admit(file); }}),
        tenancy({mount, kRoot, "sea"},
                {{"sea", kRanks, "", 0, ""}, 10 * job + attempt, job, attempt, "", ""}),
        drain(*this, tenancy, node, nodes) {}

  disk::Orders orders() override { return wanted; }
  void say(const std::string& line) override {
    world.trace(fmt::format("job {} node {}: {}", job, node, line));
    world.judge.require(line.find("in memory") == std::string::npos, "overwritten: " + line);
  }
  void show(const disk::DrainStatus& now) override {
    const bool is_new = std::exchange(status, now).step_on_disk != now.step_on_disk;
    if (node != 0 || !is_new || !now.step_on_disk) return;
    say(fmt::format("reports step {}", *now.step_on_disk));
    world.judge.note_promise(*now.step_on_disk);
    const auto [successor, its_step] = world.successor;
    world.judge.require(job >= successor || *now.step_on_disk <= its_step || wanted.held.empty(),
                        "P9: a job reports a checkpoint that its successor has passed over");
  }

  /// As the writer's own loop does.
  void work() {
    while (!wanted.is_closing) {
      has_news = false;
      const Duration due = world.scheduler.now() + (drain.advance() ? 200ms : 1h);
      while (!has_news && world.scheduler.now() < due) world.scheduler.sleep(100ms);
    }
    drain.close();
    if (node != 0) return;
    drain.release(is_finished);
    // As the job's caller does.
    if (is_finished && !world.may_fail) mark_finished(tenancy.folder());
  }

  World& world;
  std::uint64_t job;
  int node;
  Mount mount;
  disk::Tenancy tenancy;
  Drain drain;
  disk::Orders wanted;
  disk::DrainStatus status;
  bool has_news = false;
  bool is_finished = false;
  Scheduler::Process* writer = nullptr;
};

enum class End { sigterm, lost_node, lost_power, pause, finish };

class Job {
 public:
  /// With `earlier` it is the next attempt of that run, and begins once that is gone.
  Job(World& world, std::uint64_t number, End end, const Job* earlier = nullptr)
      : world_(world), number_(number), end_(end), earlier_(earlier) {
    const int nodes = world.tight_nodes != 0 ? world.tight_nodes
                                             : static_cast<int>(1 + world.random.next() % kRanks);
    for (int node = 0; node < nodes; ++node)
      nodes_.emplace_back(world, number, earlier != nullptr ? 2 : 1, node, nodes);
    processes_.push_back(&world.scheduler.start([this] { run(); }));
  }

  bool has_ended() const { return has_ended_; }
  bool is_gone() const { return std::ranges::all_of(processes_, &Scheduler::Process::is_over); }
  /// 0 if there is none.
  std::uint64_t confirmed_step() const { return confirmed_ == 0 ? 0 : step_of(confirmed_); }
  void kill() const {
    for (Scheduler::Process* each : processes_) world_.scheduler.kill(*each);
  }

 private:
  std::uint64_t step_of(std::uint64_t sequence) const {
    return 1000 * number_ + (earlier_ != nullptr ? 500 : 0) + sequence;
  }

  void run() {
    if (earlier_ != nullptr ? resume() : restore()) {
      for (Node& node : nodes_)
        processes_.push_back(node.writer = &world_.scheduler.start([&node] { node.work(); }));
      const Duration pace = world_.random.chance(0.5) ? 20ms : 1s;
      while (checkpoint()) world_.scheduler.sleep(world_.up_to(pace));
      if (end_ == End::lost_node && nodes_.size() > 1)
        world_.scheduler.kill(*nodes_[world_.random.next() % nodes_.size()].writer);
    }
    for (Node& node : nodes_) {
      node.wanted.is_closing = node.has_news = true;
      node.is_finished = end_ == End::finish;
    }
    has_ended_ = true;
  }

  bool restore() try {
    Node& first = nodes_.front();
    first.drain.open(disk::Tenancy::Right::none, {5s, 30s});
    const std::uint64_t promised = world_.judge.promised();
    const auto newest = first.tenancy.folder().newest();
    const std::uint64_t step = newest ? newest->second.step : 0;
    first.say(fmt::format("restores step {} on {} nodes", step, nodes_.size()));
    world_.judge.require(step >= promised, "P9: a restore went back too far");
    if (newest) first.drain.retention().note_restored(newest->first, step);
    if (first.tenancy.is_held()) world_.successor = {number_, step};
    return true;
  } catch (const std::runtime_error& error) {
    world_.judge.require(world_.may_fail, fmt::format("a job was refused: {}", error.what()));
    return false;
  }

  bool resume() try {
    while (!earlier_->is_gone() || world_.successor.first <= number_) {
      if (world_.is_over) return false;
      world_.scheduler.sleep(1s);
    }
    Node& first = nodes_.front();
    first.say("restarts from memory");
    first.drain.open(disk::Tenancy::Right::resume, {5s, 30s});
    world_.judge.require(!first.tenancy.is_held(), "P9: a superseded run has claimed again");
    return true;
  } catch (const std::runtime_error& error) {
    world_.judge.require(world_.may_fail, fmt::format("a restart was refused: {}", error.what()));
    return false;
  }

  /// False if the job ends here. A paused one lets the next begin, and later goes on for a while.
  bool goes_on() {
    if (!world_.random.chance(0.12 / static_cast<double>(nodes_.size() + 1))) return true;
    if (end_ != End::pause || std::exchange(has_ended_, true)) return false;
    for (Scheduler::Process* each : processes_)
      each->due = world_.scheduler.now() + world_.up_to(20s);
    world_.scheduler.sleep({});
    return true;
  }

  /// In the order of Checkpoints::save.
  bool checkpoint() {
    const auto done = [](const Node& node) { return node.status.done; };
    target_ =
        disk::next_target(target_, confirmed_, done(*std::ranges::min_element(nodes_, {}, done)));
    ++begun_;
    for (Node& node : nodes_) {
      if (target_ != 0) order(node);
      if (!goes_on()) return false;
      node.wanted.held[begun_] = snapshot_of(node.node);
    }
    for (Node& node : nodes_) {
      if (!goes_on()) return false;
      confirmed_ = begun_;
      if (target_ == 0) target_ = confirmed_;
      order(node);
    }
    return goes_on();
  }

  void order(Node& node) const {
    node.wanted.target = target_;
    node.wanted.confirmed = confirmed_;
    std::erase_if(node.wanted.held,
                  [&](const auto& each) { return !node.wanted.wants(each.first); });
    node.has_news = true;
  }

  std::shared_ptr<disk::Snapshot> snapshot_of(int node) const {
    auto snapshot = std::make_shared<disk::Snapshot>(disk::Snapshot{begun_, step_of(begun_), {}});
    for (std::uint64_t rank = 0; rank < kRanks; ++rank) {
      const int home = static_cast<int>(rank % nodes_.size());
      if (home != node && (home + 1) % std::ssize(nodes_) != node) continue;
      const std::vector<std::byte> image = image_of(snapshot->step, rank);
      const auto read = [this, image, sequence = begun_](std::uint64_t, std::span<std::byte> into) {
        std::ranges::copy(image, into.begin());
        if (begun_ >= sequence + 2 && sequence != target_) into[0] = ~into[0];
      };
      snapshot->parts[home][rank] = {image.size(), disk::checksum_of(image), read};
    }
    return snapshot;
  }

  World& world_;
  std::uint64_t number_;
  End end_;
  const Job* earlier_;
  std::deque<Node> nodes_;
  std::vector<Scheduler::Process*> processes_;
  std::uint64_t begun_ = 0;
  std::uint64_t confirmed_ = 0;
  std::uint64_t target_ = 0;
  bool has_ended_ = false;
};

void direct(World& world, std::deque<Job>& jobs) {
  constexpr std::uint64_t kJobs = 4;
  const auto await = [&](const auto& holds) {
    while (!holds()) world.scheduler.sleep(world.up_to(300ms));
  };
  for (std::uint64_t number = 1; number <= kJobs; ++number) {
    End end = number == kJobs ? End::finish : static_cast<End>(world.random.next() % 4);
    if (world.tight_nodes != 0 && end == End::pause) end = End::sigterm;  // Two jobs need more.
    const Job& job = jobs.emplace_back(world, number, end);
    await([&] { return job.has_ended(); });
    world.trace(fmt::format("job {} ends in way {} with step {} confirmed", number,
                            static_cast<int>(end), job.confirmed_step()));
    if (end == End::pause) {
      jobs.emplace_back(world, number, End::sigterm, &job);
      continue;
    }
    if (end == End::lost_power) {
      std::ranges::for_each(jobs, &Job::kill);
      world.disk = world.disk->after_power_loss(world.random);
    }
    await([&] { return job.is_gone(); });
    // On a disk that works, the last write brings the last confirmed checkpoint there.
    if (end != End::lost_power && !world.may_fail) world.judge.demand(job.confirmed_step());
    if (end == End::finish && !world.may_fail) world.judge.note_finished();
    world.judge.check(world.disk->after_power_loss(world.random));
  }
  world.is_over = true;
}

}  // namespace
}  // namespace landfall::disk_sim

int main(int argc, char** argv) try {
  using landfall::disk_sim::Job;
  using landfall::disk_sim::World;
  CLI::App app("Runs the writers of checkpoints on a simulated disk. With an odd seed it fails.");
  std::uint64_t first = 0;
  std::uint64_t count = 1;
  bool traces = false;
  bool is_tight = false;
  std::vector<std::string> sought{""};
  app.add_option("--seed", first, "The first schedule");
  app.add_option("--count", count, "How many to run");
  app.add_flag("--trace", traces, "Print what happens");
  app.add_option("--seek", sought, "Go on until a violation begins with one of these texts");
  app.add_flag("--tight", is_tight, "Give a sound disk room for just three checkpoints");
  CLI11_PARSE(app, argc, argv);
  bool has_failed = false;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    World world(seed, traces, is_tight);
    std::deque<Job> jobs;
    world.scheduler.run([&] { direct(world, jobs); });
    if (world.judge.violation().empty()) continue;
    fmt::print("VIOLATION {} (--seed {})\n", world.judge.violation(), seed);
    has_failed = true;
    for (const std::string& text : sought) {
      if (world.judge.violation().starts_with(text)) return 1;
    }
  }
  if (has_failed) return 1;
  fmt::print("{} schedules passed\n", count);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
