// The writers of a large job share one file server, so their calls must not grow with the square of
// the nodes.

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "checkpoint/disk/drain.hpp"
#include "medium.hpp"
#include "scheduler.hpp"

namespace landfall::disk_sim {
namespace {

using namespace std::chrono_literals;

constexpr int kNodes = 128;
constexpr int kRack = 16;
constexpr std::uint64_t kStep = 7;
/// Opens and listings. A node that opens every other's file needs kNodes for that alone.
constexpr int kMostReadsOfANode = 32;

class ManyWriters : public testing::Test {
 protected:
  struct Node final : disk::DrainHost {
    Node(ManyWriters& test, int node)
        : mount(test.root_, {[&test](Mount::Call call) { test.serve(call); },
                             [&test](Duration time) { test.scheduler_.sleep(time); }}),
          tenancy({mount, "/disk", "sea"}, {{"sea", kNodes, "", 0, ""}, 1, 1, 1, "", ""}),
          drain(*this, tenancy, node, kNodes) {
      auto snapshot = std::make_shared<disk::Snapshot>(disk::Snapshot{1, kStep, {}});
      const auto read = [](std::uint64_t, std::span<std::byte> into) {
        std::ranges::copy(bytes_of(kStep), into.begin());
      };
      for (const int part : {node, (node + kNodes / 2) % kNodes})
        snapshot->parts[part][part] = {sizeof kStep, disk::checksum_of(bytes_of(kStep)), read};
      wanted = {1, 1, false, {{1, snapshot}}};
    }

    disk::Orders orders() override { return wanted; }
    void show(const disk::DrainStatus& /*status*/) override {}
    void say(const std::string& line) override { ADD_FAILURE() << line; }

    Mount mount;
    disk::Tenancy tenancy;
    disk::Drain drain;
    disk::Orders wanted;
  };

  /// Runs `work` on the nodes from `first` on, and expects a whole checkpoint.
  void run(int first, const std::function<void(Node&)>& work) {
    for (int node = 0; node < kNodes; ++node) nodes_.emplace_back(*this, node);
    scheduler_.run([&] {
      nodes_[0].drain.open(disk::Tenancy::Right::none, {5s, 30s});
      for (int node = first; node < kNodes; ++node)
        writers_.push_back(&scheduler_.start([&, node] { work(nodes_[node]); }));
      while (!std::ranges::all_of(writers_, &Scheduler::Process::is_over)) scheduler_.sleep(100ms);
      EXPECT_LE(reads_ / kNodes, kMostReadsOfANode);
      const auto newest = nodes_[0].tenancy.folder().newest();
      EXPECT_EQ(newest ? newest->second.step : 0, kStep);
    });
  }

  static void close(Node& node) {
    node.wanted.is_closing = true;
    node.drain.close();
  }

  /// Those of the checkpoint that begin so. The server is not asked.
  std::vector<std::string> files(const char* prefix) const {
    const disk::Tenancy& tenancy = nodes_[0].tenancy;
    auto names = Mount(root_, {}).list(tenancy.folder().path_of(tenancy.key_of(1)));
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

  /// So many of the nodes that begin a record are lost before they finish it.
  int to_lose_ = 0;

 private:
  /// The server takes one call at a time, behind a round trip.
  void serve(Mount::Call call) {
    if (call == Mount::Call::read) ++reads_;
    if (to_lose_ > 0) lose_writers_of_records();
    free_at_ = std::max(free_at_, scheduler_.now()) + 200us;
    scheduler_.sleep(free_at_ - scheduler_.now() + 2ms);
  }

  void lose_writers_of_records() {
    for (const std::string& name : files("tmp-record")) {
      Scheduler::Process& writer = *writers_.at(std::stoi(name.substr(name.rfind('-') + 1)));
      if (writer.is_killed || to_lose_ == 0) continue;
      scheduler_.kill(writer);
      --to_lose_;
    }
  }

  std::shared_ptr<Inode> root_ = std::make_shared<Inode>(Inode{true});
  Scheduler scheduler_;
  std::deque<Node> nodes_;
  std::vector<Scheduler::Process*> writers_;
  Duration free_at_{};
  int reads_ = 0;
};

TEST_F(ManyWriters, ReadLittleWhenNewOrdersWakeThemAll) {
  run(0, [&](Node& node) {
    node.drain.advance();
    while (std::ssize(files("part-")) < kNodes) node.mount.sleep(100ms);
    while (node.drain.advance()) node.mount.sleep(200ms);
  });
}

TEST_F(ManyWriters, ReadLittleAsTheJobEnds) { run(0, close); }

TEST_F(ManyWriters, ReadLittleAsTheyStandInForTheRackOfNodeZero) { run(kRack, close); }

TEST_F(ManyWriters, ReplaceThoseThatAreLostWhileWritingTheRecord) {
  to_lose_ = 3;
  run(0, close);
  EXPECT_EQ(to_lose_, 0);
}

}  // namespace
}  // namespace landfall::disk_sim
