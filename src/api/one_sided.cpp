#include <fmt/format.h>

#include "api/team_state.hpp"
#include "base/queue.hpp"
#include "base/scope_exit.hpp"
#include "landfall/job.hpp"
#include "runtime/session.hpp"

namespace landfall {
namespace {

/// Leaves staging room for the puts of other threads.
constexpr std::size_t kMostGetsInFlight = 48;

void check_target(const Session& session, int target) {
  session.check_not_forked();
  if (target >= 0 && target < session.job().ranks) return;
  throw Error(Code::invalid_argument, fmt::format("`target` is {}, but the job has ranks 0 to {}",
                                                  target, session.job().ranks - 1));
}

/// The offset of a transfer's remote end.
std::uint64_t locate(const Session& session, const void* remote, const char* remote_name,
                     const void* local, const char* local_name, std::size_t bytes) {
  if (bytes == 0) return 0;
  if (local == nullptr)
    throw Error(Code::invalid_argument, fmt::format("`{}` is null", local_name));
  return session.memory().locate_symmetric(remote, bytes, remote_name);
}

std::uint64_t locate_word(const Session& session, const void* word, std::size_t bytes,
                          const char* argument) {
  const std::uint64_t offset = session.memory().locate_symmetric(word, bytes, argument);
  if (offset % bytes == 0) return offset;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` is not aligned to its {} bytes", argument, bytes));
}

void stage(Session::Call& call, int target, std::uint64_t offset, const void* source,
           std::size_t bytes) {
  const Bytes all(static_cast<const std::byte*>(source), bytes);
  std::size_t done = 0;
  call.await([&] {
    done += call.one_sided().put(target, offset + done, all.subspan(done));
    return done == bytes;
  });
}

OneSided::CellIndex post_atomic(Session::Call& call, int target, std::uint64_t offset,
                                const Operands& request, bool is_signal) {
  std::optional<OneSided::CellIndex> cell;
  call.await([&] {
    return (cell = call.one_sided().atomic(target, offset, request, is_signal)).has_value();
  });
  return *cell;
}

}  // namespace

bool Job::is_symmetric(const void* address, std::size_t bytes) const {
  return session_->memory().is_symmetric(address, bytes);
}

void Job::put_bytes(void* destination, const void* source, std::size_t bytes, int target) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, destination, "destination", source, "source", bytes);
  Session::Call call(*session_);
  stage(call, target, offset, source, bytes);
}

void Job::put_signal_bytes(void* destination, const void* source, std::size_t bytes,
                           std::uint64_t* signal, std::uint64_t value, int target, Signal how) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, destination, "destination", source, "source", bytes);
  const std::uint64_t word = locate_word(*session_, signal, sizeof *signal, "signal");
  Session::Call call(*session_);
  stage(call, target, offset, source, bytes);
  post_atomic(call, target, word,
              {value, 0, sizeof *signal, how == Signal::add ? Atomic::add : Atomic::swap}, true);
}

void Job::get_bytes(void* destination, const void* source, std::size_t bytes, int target) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, source, "source", destination, "destination", bytes);
  const auto piece_at = [&](std::size_t at) {
    return std::span(static_cast<std::byte*>(destination) + at,
                     std::min(kStagingBytes, bytes - at));
  };
  Session::Call call(*session_);
  Queue<OneSided::CellIndex> cells;
  std::size_t asked = 0;
  std::size_t received = 0;
  call.await([&] {
    while (!cells.empty() && call.one_sided().take_reply(cells.front(), piece_at(received))) {
      cells.pop();
      received += piece_at(received).size();
    }
    while (asked < bytes && cells.size() < kMostGetsInFlight) {
      const auto cell = call.one_sided().get(target, offset + asked, piece_at(asked).size());
      if (!cell) break;
      cells.push(*cell);
      asked += piece_at(asked).size();
    }
    return received == bytes;
  });
}

std::uint64_t Job::atomic(Atomic operation, void* word, std::size_t bytes, std::uint64_t operand,
                          std::uint64_t expected, int target, bool fetch) {
  check_target(*session_, target);
  if ((bytes != 4 && bytes != 8) || operation > Atomic::compare_swap) {
    throw Error(Code::invalid_argument,
                "an atomic needs a known `operation`, and `bytes` of 4 or 8");
  }
  const std::uint64_t offset = locate_word(*session_, word, bytes, "word");
  const Operands request{operand, expected, static_cast<std::uint32_t>(bytes), operation,
                         static_cast<std::uint8_t>(fetch)};
  Session::Call call(*session_);
  const OneSided::CellIndex cell = post_atomic(call, target, offset, request, false);
  std::uint64_t old = 0;
  if (fetch)
    call.await([&] {
      return call.one_sided().take_reply(cell, std::as_writable_bytes(std::span(&old, 1)));
    });
  return old;
}

void Job::fence(int target) {
  check_target(*session_, target);
  const Session::Call call(*session_);
  call.one_sided().fence(target);
}

void Job::fence_all() { Session::Call(*session_).one_sided().fence_all(); }

void Job::flush(int target) {
  check_target(*session_, target);
  Session::Call call(*session_);
  const std::uint64_t mark = call.one_sided().mark();
  call.await([&] { return call.one_sided().is_flushed(target, mark); });
}

void Job::flush_all() { Session::Call(*session_).flush_all(); }

void Job::check_word(const void* word, std::size_t bytes) const {
  session_->check_not_forked();
  locate_word(*session_, word, bytes, "word");
}

void Job::wait_until(const std::function<bool()>& condition) { watch(condition, false); }

void Job::watch(const std::function<bool()>& condition, bool is_one_word) {
  Session::Call call(*session_);
  std::atomic<std::uint32_t>& watchers = session_->queues().watchers;
  ++watchers;
  const ScopeExit stops_watching([&] { --watchers; });
  using WaitKind = DeadlockDetector::Kind;
  const DeadlockDetector::Wait wait(*world_.state_->detector(), call,
                                    is_one_word ? WaitKind::word : WaitKind::condition,
                                    "wait_until");
  const auto holds = [&] {
    bool result = false;
    call.await_unlocked([&] { result = condition(); });  // It may be slow, and peers need answers.
    return result;
  };
  call.await(holds, [&] { wait.look(); });
}

}  // namespace landfall
