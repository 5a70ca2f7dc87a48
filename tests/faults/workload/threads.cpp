#include "threads.hpp"

#include <algorithm>
#include <array>
#include <future>
#include <numeric>
#include <thread>

namespace workload {
namespace {

constexpr std::size_t kThreads = 150;
/// An allreduce of this many words takes two steps.
constexpr std::size_t kMostWords = 10'000;

using Words = std::vector<std::uint64_t>;

// Each of these returns whether all values were right.

bool reduce(landfall::Job& /*job*/, const landfall::Team& team, Draw draw) {
  const std::uint64_t tag = draw.next();
  Words values(draw.size(kMostWords));
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = tag_of(tag, i) * (team.rank() + 1);
  team.allreduce(values, landfall::Reduction::sum);
  const std::uint64_t factors = team.size() * (team.size() + 1) / 2;
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (values[i] != tag_of(tag, i) * factors) return false;
  }
  return true;
}

template <class Array, class Call>
bool exchange(const landfall::Team& team, std::uint64_t tag, Array send, Array receive, Call call) {
  for (int peer = 0; peer < team.size(); ++peer) send[peer] = tag_of(tag, team.rank(), peer);
  call(send, receive);
  for (int peer = 0; peer < team.size(); ++peer) {
    if (receive[peer] != tag_of(tag, peer, team.rank())) return false;
  }
  return true;
}

bool alltoall(landfall::Job& /*job*/, const landfall::Team& team, Draw draw) {
  return exchange(team, draw.next(), Words(team.size()), Words(team.size()),
                  [&](auto& send, auto& receive) { team.alltoall(send, receive); });
}

bool plan(landfall::Job& job, const landfall::Team& team, Draw draw) {
  return exchange(team, draw.next(), job.allocate_private<std::uint64_t>(team.size()),
                  job.allocate_private<std::uint64_t>(team.size()), [&](auto& send, auto& receive) {
                    landfall::Plan once = team.plan_alltoall(send, receive);
                    once.start();
                    once.wait();
                  });
}

bool split(landfall::Job& job, const landfall::Team& team, Draw draw) {
  const std::optional reversed = team.split(0, -team.rank());
  return reversed && reversed->rank() == team.size() - 1 - team.rank() &&
         alltoall(job, *reversed, draw);
}

bool work(landfall::Job& job, const landfall::Team& team, Draw draw) {
  constexpr std::array kCalls = {reduce, alltoall, plan, split};
  try {
    const auto call = kCalls.at(draw.below(kCalls.size()));
    return call(job, team, draw);
  } catch (const landfall::Error& error) {
    if (!error.ends_job()) job.abort(error.what());  // The other ranks would wait for ever.
    throw;
  }
}

}  // namespace

Threads::Threads(Rank& rank) : rank_(&rank) {
  std::vector<int> all(rank.job().size());
  std::iota(all.begin(), all.end(), 0);
  for (std::size_t tag = 0; tag < kThreads; ++tag) {
    teams_.push_back(rank.world().team.subset(all, tag));
  }
}

void Threads::run(Draw& shared) {
  const std::uint64_t seed = shared.next();
  const bool backwards = rank_->own().one_in(2);
  bool right = true;
  rank_->history().call("join_thread", [&] {
    std::vector<std::future<bool>> results;
    for (std::size_t turn = 0; turn < kThreads; ++turn) {
      const std::size_t index = backwards ? kThreads - 1 - turn : turn;
      results.push_back(std::async(std::launch::async, work, std::ref(rank_->job()),
                                   std::cref(teams_[index]), Draw(tag_of(seed, index))));
    }
    for (auto& result : results) right = result.get() && right;
  });
  rank_->history().compared_value("thread", right);
}

}  // namespace workload
