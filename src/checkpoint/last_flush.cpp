#include "landfall/last_flush.hpp"

#include <stdio_ext.h>

#include <chrono>
#include <cstdio>
#include <future>
#include <thread>

#include "base/blocked_signals.hpp"
#include "checkpoint/aside.hpp"
#include "checkpoint/flush_fortran.hpp"
#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

/// For a thread that keeps a stream's lock, or whose reader is behind.
constexpr auto kPatience = std::chrono::seconds(5);

/// A thread in fgets may keep its lock for ever, and has nothing to flush.
/// ThreadSanitizer does not see the lock of the list.
[[gnu::no_sanitize("thread")]] bool flush_all_that_are_free(bool keep) {
  bool all = true;
  for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
    if (stream->_lock == nullptr) continue;  // That of a dprintf under way, which flushes itself.
    if (ftrylockfile(stream) != 0) {
      all = all && __fwriting(stream) == 0;
      continue;
    }
    if (__fpending(stream) > 0) std::fflush(stream);
    if (!keep) funlockfile(stream);
  }
  return all;
}

void flush_all(bool keep) {
  const BlockedSignals blocked;  // A flush that is interrupted drops its buffer.
  _IO_list_lock();
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!flush_all_that_are_free(keep) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
  if (!keep) _IO_list_unlock();
}

}  // namespace

void detail::flush_within(std::chrono::milliseconds patience) noexcept try {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  const std::future<void> streams = begin_aside(flush_streams);
  flush_fortran_within(patience);
  streams.wait_until(deadline);
} catch (const std::exception&) {
  flush_streams();
}

void detail::flush_fortran_within(std::chrono::milliseconds patience) noexcept try {
  static std::atomic<bool> has_waited_in_vain = false;
  // A statement that has outlasted one wait would outlast the next too.
  const auto deadline = std::chrono::steady_clock::now() + patience / (has_waited_in_vain ? 10 : 1);
  for (const std::future<void>& flush : begin_last_fortran_flush()) {
    if (flush.wait_until(deadline) != std::future_status::ready) has_waited_in_vain = true;
  }
} catch (const std::exception&) {
  // It needs memory too.
}

void detail::flush_streams() { flush_all(false); }

void detail::flush_and_keep_streams() { flush_all(true); }

std::atomic<bool>& detail::is_watched_as_a_pe() noexcept {
  static std::atomic<bool> is_watched = false;
  return is_watched;
}

}  // namespace landfall
