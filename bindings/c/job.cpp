// A job's identity, memory and counters.

#include "handles.hpp"

using landfall::Allocation;
using landfall::c::guarded;
using landfall::c::required;
using landfall::c::unwrap;
using landfall::c::value_or;

namespace {

void* keep(lf_job* job, Allocation allocation) {
  void* address = allocation.bytes().data();
  job->allocations.add(address, std::make_unique<Allocation>(std::move(allocation)));
  return address;
}

}  // namespace

lf_status lf_check(const lf_job* job) {
  return guarded([&] { unwrap(job).check(); });
}

lf_status lf_while_waiting(lf_job* job, void (*hook)(void* context), void* context) {
  return guarded([&] {
    std::function<void()> call;
    if (hook != nullptr) call = [=] { hook(context); };
    unwrap(job).while_waiting(std::move(call));
  });
}

int lf_rank(const lf_job* job) {
  return value_or(-1, [&] { return unwrap(job).rank(); });
}

int lf_size(const lf_job* job) {
  return value_or(-1, [&] { return unwrap(job).size(); });
}

int lf_node(const lf_job* job) {
  return value_or(-1, [&] { return unwrap(job).node(); });
}

int lf_nodes(const lf_job* job) {
  return value_or(-1, [&] { return unwrap(job).nodes(); });
}

int lf_node_of(const lf_job* job, int rank) {
  return value_or(-1, [&] { return unwrap(job).node_of(rank); });
}

void* lf_allocate(lf_job* job, size_t count, size_t element_bytes) {
  return value_or<void*>(
      nullptr, [&] { return keep(job, unwrap(job).allocate_bytes(count, element_bytes)); });
}

void* lf_allocate_aligned(lf_job* job, size_t count, size_t element_bytes, size_t alignment) {
  return value_or<void*>(nullptr, [&] {
    return keep(job, unwrap(job).allocate_bytes(count, element_bytes, alignment));
  });
}

void* lf_allocate_private(lf_job* job, size_t count, size_t element_bytes) {
  return value_or<void*>(
      nullptr, [&] { return keep(job, unwrap(job).allocate_private_bytes(count, element_bytes)); });
}

lf_status lf_free(lf_job* job, void* memory) {
  if (memory == nullptr) return LF_OK;
  return guarded([&] {
    auto allocation = required(job, "job").allocations.take(memory);
    if (!allocation) landfall::c::reject("memory is not the start of a live allocation");
    try {
      allocation->reset();
    } catch (...) {
      job->allocations.add(memory, std::move(allocation));
      throw;
    }
  });
}

bool lf_is_symmetric(const lf_job* job, const void* address, size_t bytes) {
  return value_or(false, [&] { return unwrap(job).is_symmetric(address, bytes); });
}

bool lf_is_allocated(const lf_job* job, const void* address, size_t bytes) {
  const auto holds = [&](const landfall::Allocation& allocation) {
    const std::span whole = allocation.bytes();
    const std::uintptr_t offset =
        reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(whole.data());
    return offset <= whole.size() && bytes <= whole.size() - offset;
  };
  return value_or(false,
                  [&] { return required(job, "job").allocations.test_nearest(address, holds); });
}

lf_status lf_get_counters(const lf_job* job, lf_counters* counters) {
  return guarded([&] {
    const landfall::Counters now = unwrap(job).counters();
    required(counters, "counters") = {now.datagrams,       now.udp_bytes, now.resent,
                                      now.duplicates,      now.reordered, now.rejected,
                                      now.control_messages};
  });
}

lf_status lf_get_last_step(const lf_job* job, lf_step_report* report) {
  return guarded([&] {
    const landfall::StepReport last = unwrap(job).last_step();
    required(report, "report") = {last.step, last.ready.count(), last.transfer.count(),
                                  last.commit.count(), last.last_rank};
  });
}
