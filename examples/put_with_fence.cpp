// Each rank writes a message into its right-hand neighbour's memory, then raises a flag there.
//   landfall run --nodes 2 --ranks-per-node 2 -- example-put-with-fence
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <landfall/landfall.hpp>
#include <vector>

int main() {
  landfall::Job job;
  const int right = (job.rank() + 1) % job.size();
  const int left = (job.rank() + job.size() - 1) % job.size();

  // Symmetric: the address of my inbox also names the inbox of any other rank.
  auto inbox = job.allocate<int>(100'000);
  auto flag = job.allocate<std::uint64_t>(1);

  const std::vector<int> message(inbox.size(), job.rank() + 1);
  job.put(inbox.data(), message, right);  // Returns before anything has landed.
  job.fence(right);                       // Without this, the flag could overtake the message.
  job.put(flag.data(), std::array<std::uint64_t, 1>{1}, right);

  job.wait_until(flag.data(), landfall::Compare::equal, 1);
  const bool whole = std::ranges::all_of(inbox, [&](int value) { return value == left + 1; });
  std::printf("rank %d: the message from rank %d is %s\n", job.rank(), left,
              whole ? "whole" : "torn");
  return whole ? 0 : 1;
}
