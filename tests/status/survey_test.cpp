#include "status/survey.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "base/hash.hpp"
#include "shm/activity.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

NodeReport report_of(int node) {
  NodeReport report;
  report.head.node = node;
  for (int local = 0; local < 64; ++local) report.ranks.push_back({.rank = 64 * node + local});
  report.open_steps.push_back({{}, {3}, {0, 1, 2, 5, 9, 13, 14, kMaxRanks - 1}});
  return report;
}

/// Node 0 asks all others, over a network that delays by up to 50 ms, loses and duplicates.
class Surveys : public testing::Test {
 protected:
  struct Datagram {
    int from;
    int to;
    std::vector<std::byte> bytes;
  };

  std::vector<NodeReport> ask(int nodes, double loss) {
    while (std::ssize(surveys_) < nodes) add_node();
    loss_ = loss;
    std::vector<int> others(nodes - 1);
    std::iota(others.begin(), others.end(), 1);
    surveys_[0].begin(others, now_);
    for (;; now_ += 1ms) {
      while (!network_.empty() && network_.begin()->first <= now_) {
        const Datagram datagram = network_.extract(network_.begin()).mapped();
        surveys_[datagram.to].receive(datagram.from, datagram.bytes, now_);
      }
      if (auto reports = surveys_[0].advance(now_)) return *reports;
      most_under_way_ = std::max(most_under_way_, network_.size());
    }
  }

  void add_node() {
    const int node = static_cast<int>(surveys_.size());
    const auto send = [this, node](int to, const std::vector<std::byte>& bytes) {
      if (silent_.contains(to) || random_.chance(loss_)) return;
      for (int copies = random_.chance(loss_) ? 2 : 1; copies > 0; --copies)
        network_.insert({now_ + static_cast<int>(random_.next() % 50) * 1ms, {node, to, bytes}});
    };
    const auto report = [this, node](int /*asker*/) {
      NodeReport own = report_of(node);
      ++reports_made_;
      for (RankReport& rank : own.ranks) rank.steps_in_all = reports_made_;
      return own;
    };
    surveys_.emplace_back(Survey::Host{send, report, {}});
  }

  std::vector<Survey> surveys_;
  std::multimap<Time, Datagram> network_;
  std::set<int> silent_;
  Random random_{1};
  double loss_ = 0;
  Time now_;
  std::size_t most_under_way_ = 0;
  std::uint64_t reports_made_ = 0;
};

TEST_F(Surveys, OfTheLargestJobHaveFewDatagramsUnderWay) {
  EXPECT_EQ(ask(kMaxNodes, 0).size(), kMaxNodes - 1);
  EXPECT_LE(most_under_way_, Survey::kMostRequests);
  EXPECT_TRUE(network_.empty());
  EXPECT_EQ(surveys_[0].deadline(), kNever);
}

TEST_F(Surveys, GetEachReportWholeAndNewDespiteLosses) {
  for (int round = 0; round < 20; ++round) {
    const std::uint64_t earlier = reports_made_;
    const std::vector<NodeReport> reports = ask(64, 0.1);
    EXPECT_EQ(reports.size(), 63);
    for (const NodeReport& report : reports) {
      EXPECT_GT(report.ranks.front().steps_in_all, earlier);
      EXPECT_EQ(report.ranks.front().steps_in_all, report.ranks.back().steps_in_all);
    }
  }
}

TEST_F(Surveys, GiveUpOnASilentNodeBeforeTheJobDoes) {
  silent_ = {3};
  EXPECT_EQ(ask(16, 0).size(), 14);
  EXPECT_LT(now_, Time(1500ms));
}

TEST_F(Surveys, ReachANodeBehindManySilentOnes) {
  for (int node = 1; node < 511; ++node) silent_.insert(node);
  const std::vector<NodeReport> reports = ask(512, 0);
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].head.node, 511);
}

TEST(Reports, AreReadAsWrittenOrNotAtAll) {
  const std::vector<std::byte> bytes = write_report(report_of(7));
  EXPECT_EQ(read_node_report(bytes).value().open_steps.at(0).members,
            report_of(7).open_steps[0].members);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(read_node_report(Bytes(bytes).first(size)));
  EXPECT_FALSE(read_node_report(std::vector(bytes.size(), std::byte{0xff})));
}

TEST(StepLengths, AreKeptToWithinFourPercent) {
  for (Duration length = 1us; length < 4h; length += length / 37)
    EXPECT_LE(abs(StepLengths::middle_of(StepLengths::class_of(length)) - length), length / 25);
  EXPECT_EQ(StepLengths::class_of(1000h), StepLengths::kClasses - 1);
}

}  // namespace
}  // namespace landfall
