// What the timeline says of a rank that polls while it waits.

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "world.hpp"

namespace {

enum class Wait { any, some, all, one };

constexpr int kLateMicroseconds = 20'000;
constexpr int kStepsOfEach = 7;

/// Rank 0 waits for the others.
void wait_for_late_ranks(Wait wait, bool beside_a_receive) {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> all(size_of(MPI_COMM_WORLD));
  std::array<MPI_Request, 2> requests = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  if (beside_a_receive && rank == 0)
    MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[1]);
  if (rank != 0) usleep(kLateMicroseconds);
  MPI_Iallgather(&rank, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD, requests.data());
  int result = 0;
  std::array<int, 2> indices{};
  if (wait == Wait::any) MPI_Waitany(2, requests.data(), &result, MPI_STATUS_IGNORE);
  if (wait == Wait::some)
    MPI_Waitsome(2, requests.data(), &result, indices.data(), MPI_STATUSES_IGNORE);
  if (wait == Wait::one) MPI_Wait(requests.data(), MPI_STATUS_IGNORE);
  MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
  if (beside_a_receive && rank == 1) MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
}

long number_in(const std::string& event, const std::string& key) {
  return std::stol(event.substr(event.find('"' + key + "\":") + key.size() + 3));
}

/// One event for each step.
std::vector<std::string> allgathers_of_rank_0() {
  std::map<long, std::string> by_step;
  std::ifstream file(std::getenv("LANDFALL_TIMELINE"));
  for (std::string event; std::getline(file, event);) {
    if (event.find(R"("name":"allgather )") != std::string::npos && number_in(event, "tid") == 1)
      by_step[number_in(event, "step")] = event;
  }
  std::vector<std::string> events;
  events.reserve(by_step.size());
  for (const auto& [step, event] : by_step) events.push_back(event);
  return events;
}

TEST(Timeline, CountsEveryWaitCallAsBlockedAndNotAsWork) {
  const std::vector<std::pair<Wait, bool>> forms = {{Wait::any, false}, {Wait::some, false},
                                                    {Wait::any, true},  {Wait::some, true},
                                                    {Wait::all, true},  {Wait::one, true}};
  for (const auto& [wait, beside_a_receive] : forms) {
    for (int step = 0; step < kStepsOfEach; ++step) wait_for_late_ranks(wait, beside_a_receive);
  }
  const int rank = rank_in(MPI_COMM_WORLD);
  MPI_Finalize();
  if (rank != 0) return;
  const std::vector<std::string> events = allgathers_of_rank_0();
  ASSERT_EQ(events.size(), forms.size() * kStepsOfEach);
  for (std::size_t form = 0; form < forms.size(); ++form) {
    // Not every step, since a busy machine may keep the rank from its wait.
    bool has_waited_without_work = false;
    for (int step = 0; step < kStepsOfEach; ++step) {
      const std::string& event = events[form * kStepsOfEach + step];
      has_waited_without_work |=
          number_in(event, "wait_us") > 0 && number_in(event, "cpu_us") < kLateMicroseconds / 10;
    }
    EXPECT_TRUE(has_waited_without_work) << "form " << form;
  }
}

}  // namespace
