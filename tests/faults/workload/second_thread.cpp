#include "second_thread.hpp"

#include <array>
#include <future>

namespace workload {

SecondThread::SecondThread(Rank& rank) : rank_(&rank) {
  Group& world = rank.world();
  rank.history().call("split", world.steps.advance(), [&] { team_ = world.team.split(0, 0); });
  rank.history().call("allocate", world.steps.advance(),
                      [&] { word_ = rank.job().allocate<std::uint64_t>(1); });
}

void SecondThread::run(Draw& shared, const std::function<void()>& meanwhile) {
  auto result = std::async(std::launch::async, &SecondThread::exchange, this, shared.next());
  meanwhile();
  bool right = false;
  rank_->history().call("join_thread", [&] { right = result.get(); });
  rank_->history().compared_value("thread", right);
}

bool SecondThread::exchange(std::uint64_t tag) const {
  landfall::Job& job = rank_->job();
  const std::array mine{tag_of(tag, job.rank())};
  std::vector<std::uint64_t> all(job.size());
  team_->allgather(mine, all);
  for (int source = 0; source < job.size(); ++source) {
    if (all[source] != tag_of(tag, source)) return false;
  }
  const int target = (job.rank() + job.size() / 2) % job.size();
  std::array<std::uint64_t, 1> seen{};
  job.put(word_.data(), mine, target);
  job.fence(target);
  job.get(seen, word_.data(), target);
  return seen == mine;
}

}  // namespace workload
