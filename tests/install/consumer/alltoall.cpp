#include <iostream>
#include <landfall/landfall.hpp>

int main() {
  landfall::Job job;
  const int ranks = job.size();
  auto send = job.allocate<int>(ranks);
  auto receive = job.allocate<int>(ranks);
  for (int peer = 0; peer < ranks; ++peer) send[peer] = job.rank() * ranks + peer;
  job.world().alltoall(send, receive);

  int wrong = 1;
  try {
    job.flush(ranks);
  } catch (const landfall::Error&) {
    wrong = 0;  // The exception's type crosses the library's boundary.
  }
  for (int peer = 0; peer < ranks; ++peer) wrong += receive[peer] != peer * ranks + job.rank();
  wrong = job.world().allreduce(wrong, landfall::Reduction::sum);
  if (job.rank() == 0) std::cout << ranks << " ranks, " << wrong << " wrong\n";
}
