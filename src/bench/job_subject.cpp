#include "bench/job_subject.hpp"

namespace landfall::bench {

JobSubject::Area::Area(Job& job, BenchMemory memory, std::uint64_t size) {
  if (memory == BenchMemory::ordinary) {
    ordinary_.resize(size);
  } else {
    allocation_ = memory == BenchMemory::symmetric ? job.allocate_bytes(size)
                                                   : job.allocate_private_bytes(size);
  }
}

JobSubject::JobSubject(Job& job, BenchMemory memory, const Workload& workload)
    : job_(job),
      send_(job, memory, workload.send().bytes),
      receive_(job, memory, workload.receive().bytes) {}

void JobSubject::max_over_ranks(std::span<double> values) {
  job_.world().allreduce(values, Reduction::max);
}

void JobSubject::sum_over_ranks(std::span<std::uint64_t> values) {
  job_.world().allreduce(values, Reduction::sum);
}

void JobSubject::put_block(int target, bool no_copy) {
  const std::size_t block = send_.bytes().size() / job_.size();
  std::byte* destination = receive_.bytes().data() + job_.rank() * block;
  const std::span source = send_.bytes().subspan(target * block, block);
  if (no_copy) {
    job_.start_put(destination, source, target);
  } else {
    job_.put(destination, source, target);
  }
}

}  // namespace landfall::bench
