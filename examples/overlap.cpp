// Hides a transpose behind the arithmetic that feeds it: each row leaves once it is computed.
// It times the same steps with and without that. They differ where the links are the limit.
//   landfall run --nodes 3 --ranks-per-node 2 -- example-overlap
#include <chrono>
#include <cmath>
#include <cstdio>
#include <landfall/landfall.hpp>
#include <vector>

namespace {

constexpr int kRows = 64;       // That a rank holds.
constexpr int kColumns = 1024;  // That it has for each rank.
constexpr int kSteps = 10;

double physics(int row, int column, int step) { return std::cbrt(row + 0.001 * column + step); }

/// Returns the milliseconds of a step, and counts the cells that arrive `wrong`.
double run(const landfall::Team& team, bool overlaps, int& wrong) {
  // The block for each rank is stored row by row, so a row is the same share of every block.
  std::vector<double> send(team.size() * kRows * kColumns);
  std::vector<double> receive(send.size());
  const auto cell = [](int rank, int row, int column) {
    return (rank * kRows + row) * kColumns + column;
  };
  landfall::Plan transpose = team.plan_alltoall(send, receive);

  const auto start = std::chrono::steady_clock::now();
  for (int step = 0; step < kSteps; ++step) {
    for (int row = 0; row < kRows; ++row) {
      if (overlaps) transpose.ready(row, kRows);  // The rows before this one are final.
      for (int to = 0; to < team.size(); ++to) {
        for (int column = 0; column < kColumns; ++column)
          send[cell(to, row, column)] =
              physics(team.rank() * kRows + row, to * kColumns + column, step);
      }
    }
    transpose.start();
    transpose.wait();
    for (int row = 0; row < team.size() * kRows; ++row) {
      const int column = (row + step) % kColumns;
      if (receive[cell(0, row, column)] != physics(row, team.rank() * kColumns + column, step))
        ++wrong;
    }
  }
  const std::chrono::duration<double, std::milli> time = std::chrono::steady_clock::now() - start;
  return time.count() / kSteps;
}

}  // namespace

int main() {
  landfall::Job job;
  int wrong = 0;
  const double plain = run(job.world(), false, wrong);
  const double hidden = run(job.world(), true, wrong);
  wrong = job.world().allreduce(wrong, landfall::Reduction::sum);
  if (job.rank() == 0)
    std::printf("a step takes %.1f ms, and %.1f with ready(); %d wrong cells\n", plain, hidden,
                wrong);
  return wrong == 0 ? 0 : 1;
}
