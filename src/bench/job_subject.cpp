#include "bench/job_subject.hpp"

namespace landfall::bench {
namespace {

/// A symmetric buffer would reserve the root's or the hottest rank's size on every rank.
Allocation allocate(Job& job, BenchOperation operation, std::uint64_t bytes) {
  return has_symmetric_buffers(operation) ? job.allocate_bytes(bytes)
                                          : job.allocate_private_bytes(bytes);
}

}  // namespace

JobSubject::JobSubject(Job& job, BenchOperation operation, const Workload& workload)
    : job_(job),
      send_(allocate(job, operation, workload.send().bytes)),
      receive_(allocate(job, operation, workload.receive().bytes)) {}

void JobSubject::max_over_ranks(std::span<double> values) {
  job_.world().allreduce(values, Reduction::max);
}

void JobSubject::sum_over_ranks(std::span<std::uint64_t> values) {
  job_.world().allreduce(values, Reduction::sum);
}

void JobSubject::put_block(int target) {
  const std::size_t block = send_.bytes().size() / job_.size();
  job_.put_bytes(receive_.bytes().data() + job_.rank() * block,
                 send_.bytes().data() + target * block, block, target);
}

}  // namespace landfall::bench
