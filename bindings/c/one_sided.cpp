#include "handles.hpp"

using landfall::Atomic;
using landfall::Compare;
using landfall::Signal;
using landfall::TransferId;
using landfall::c::guarded;
using landfall::c::required;
using landfall::c::to_enum;
using landfall::c::unwrap;

namespace {

static_assert(static_cast<int>(Signal::add) == LF_SIGNAL_ADD - LF_SIGNAL_SET);
static_assert(static_cast<int>(Compare::at_most) == LF_AT_MOST - LF_EQUAL);

template <class T>
lf_status wait_until(lf_job* job, const T* word, lf_compare compare, T value, T* seen) {
  return guarded([&] {
    const auto how = to_enum<Compare>(compare, LF_EQUAL, LF_AT_MOST, "compare");
    const T met = unwrap(job).wait_until(word, how, value);
    if (seen != nullptr) *seen = met;
  });
}

template <class T>
lf_status atomic(lf_job* job, Atomic operation, T* word, T expected, T value, int target, T* old) {
  return guarded([&] {
    const bool fetch = old != nullptr;
    const auto was = unwrap(job).atomic(operation, word, sizeof(T), value, expected, target, fetch);
    if (fetch) *old = static_cast<T>(was);
  });
}

template <class Start>
lf_status start(lf_transfer* transfer, Start body) {
  lf_transfer started = 0;
  const lf_status status = guarded([&] { started = static_cast<lf_transfer>(body()); });
  if (transfer != nullptr) *transfer = started;
  return status;
}

}  // namespace

lf_status lf_put(lf_job* job, void* destination, const void* source, size_t bytes, int target) {
  return guarded([&] { unwrap(job).put_bytes(destination, source, bytes, target); });
}

lf_status lf_put_signal(lf_job* job, void* destination, const void* source, size_t bytes,
                        uint64_t* signal, uint64_t value, lf_signal how, int target) {
  return guarded([&] {
    unwrap(job).put_signal_bytes(destination, source, bytes, signal, value, target,
                                 to_enum<Signal>(how, LF_SIGNAL_SET, LF_SIGNAL_ADD, "how"));
  });
}

lf_status lf_get(lf_job* job, void* destination, const void* source, size_t bytes, int target) {
  return guarded([&] { unwrap(job).get_bytes(destination, source, bytes, target); });
}

lf_status lf_start_put(lf_job* job, void* destination, const void* source, size_t bytes, int target,
                       lf_transfer* transfer) {
  return start(transfer,
               [&] { return unwrap(job).start_put_bytes(destination, source, bytes, target); });
}

lf_status lf_start_put_signal(lf_job* job, void* destination, const void* source, size_t bytes,
                              uint64_t* signal, uint64_t value, lf_signal how, int target,
                              lf_transfer* transfer) {
  return start(transfer, [&] {
    return unwrap(job).start_put_signal_bytes(
        destination, source, bytes, signal, value, target,
        to_enum<Signal>(how, LF_SIGNAL_SET, LF_SIGNAL_ADD, "how"));
  });
}

lf_status lf_start_get(lf_job* job, void* destination, const void* source, size_t bytes, int target,
                       lf_transfer* transfer) {
  return start(transfer,
               [&] { return unwrap(job).start_get_bytes(destination, source, bytes, target); });
}

lf_status lf_transfer_test(lf_job* job, lf_transfer transfer, bool* done) {
  return guarded([&] {
    required(done, "done") = false;
    *done = unwrap(job).test(TransferId{transfer});
  });
}

lf_status lf_transfer_wait(lf_job* job, lf_transfer transfer) {
  return guarded([&] { unwrap(job).wait(TransferId{transfer}); });
}

lf_status lf_fence(lf_job* job, int target) {
  return guarded([&] { unwrap(job).fence(target); });
}

lf_status lf_fence_all(lf_job* job) {
  return guarded([&] { unwrap(job).fence_all(); });
}

lf_status lf_flush(lf_job* job, int target) {
  return guarded([&] { unwrap(job).flush(target); });
}

lf_status lf_flush_all(lf_job* job) {
  return guarded([&] { unwrap(job).flush_all(); });
}

lf_status lf_wait_until(lf_job* job, const uint64_t* word, lf_compare compare, uint64_t value,
                        uint64_t* seen) {
  return wait_until(job, word, compare, value, seen);
}

lf_status lf_wait_until_i32(lf_job* job, const int32_t* word, lf_compare compare, int32_t value,
                            int32_t* seen) {
  return wait_until(job, word, compare, value, seen);
}

lf_status lf_wait_until_i64(lf_job* job, const int64_t* word, lf_compare compare, int64_t value,
                            int64_t* seen) {
  return wait_until(job, word, compare, value, seen);
}

lf_status lf_atomic_add_i32(lf_job* job, int32_t* word, int32_t value, int target, int32_t* old) {
  return atomic<int32_t>(job, Atomic::add, word, 0, value, target, old);
}

lf_status lf_atomic_add_i64(lf_job* job, int64_t* word, int64_t value, int target, int64_t* old) {
  return atomic<int64_t>(job, Atomic::add, word, 0, value, target, old);
}

lf_status lf_atomic_swap_i32(lf_job* job, int32_t* word, int32_t value, int target, int32_t* old) {
  return atomic<int32_t>(job, Atomic::swap, word, 0, value, target, old);
}

lf_status lf_atomic_swap_i64(lf_job* job, int64_t* word, int64_t value, int target, int64_t* old) {
  return atomic<int64_t>(job, Atomic::swap, word, 0, value, target, old);
}

lf_status lf_atomic_compare_swap_i32(lf_job* job, int32_t* word, int32_t expected, int32_t value,
                                     int target, int32_t* old) {
  return atomic(job, Atomic::compare_swap, word, expected, value, target, old);
}

lf_status lf_atomic_compare_swap_i64(lf_job* job, int64_t* word, int64_t expected, int64_t value,
                                     int target, int64_t* old) {
  return atomic(job, Atomic::compare_swap, word, expected, value, target, old);
}
