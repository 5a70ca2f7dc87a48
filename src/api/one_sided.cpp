#include <fmt/format.h>

#include "api/team_state.hpp"
#include "base/copy.hpp"
#include "base/device_memory.hpp"
#include "base/scope_exit.hpp"
#include "landfall/job.hpp"
#include "runtime/session.hpp"

namespace landfall {
namespace {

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
  require_host_memory(local, local_name);
  return session.memory().locate_symmetric(remote, bytes, remote_name);
}

std::uint64_t locate_word(const Session& session, const void* word, std::size_t bytes,
                          const char* argument) {
  const std::uint64_t offset = session.memory().locate_symmetric(word, bytes, argument);
  if (offset % bytes == 0) return offset;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` is not aligned to its {} bytes", argument, bytes));
}

/// Where `local` lies in the memory that this rank's lane can reach, if it does.
std::optional<Extent> locate_local(const Session& session, const void* local, std::size_t bytes,
                                   const char* argument) {
  if (bytes == 0) return std::nullopt;
  const std::optional<std::uint64_t> offset =
      session.memory().locate({static_cast<const std::byte*>(local), bytes}, argument);
  return offset ? std::optional(Extent{*offset, bytes}) : std::nullopt;
}

/// Copies at once if the two ends are the same rank's and may overlap. In pieces, or through a
/// second mapping, such a copy would read bytes that it has written.
bool move_if_overlapping(Session& session, Session::Call& call, int target, void* destination,
                         const void* source, std::size_t bytes) {
  auto* const to = static_cast<std::byte*>(destination);
  const Bytes from(static_cast<const std::byte*>(source), bytes);
  if (target != session.rank() || bytes == 0) return false;
  const Memory& memory = session.memory();
  const bool is_hidden =
      memory.may_be_second_address({to, bytes}) || memory.may_be_second_address(from);
  if (!is_hidden && !overlap(extent_of({to, bytes}), extent_of(from))) return false;
  call.flush(target);  // What a fence has put before it.
  call.await_unlocked([&] {
    if (!is_hidden) return word_safe_copy(to, from);
    const Workspace room(session.memory(), bytes);
    word_safe_copy(room.data(), from);
    word_safe_copy(to, {room.data(), bytes});
  });
  call.one_sided().wake_watchers();
  return true;
}

/// P5 puts what a rank fetches before a plan's start before the blocks, some of which have left.
void check_not_sent_early(const Session::Call& call, const void* place, std::size_t bytes,
                          const char* argument) {
  if (!call.steps().sends_early_from({reinterpret_cast<std::uintptr_t>(place), bytes})) return;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` lies in the `send` of a plan that is marked ready; fetch it before "
                          "the step's first `ready`, or into another buffer",
                          argument));
}

void stage(Session::Call& call, int target, std::uint64_t offset, const void* source,
           std::size_t bytes) {
  OneSided::Remote remote = call.one_sided().begin(target, offset);
  Bytes rest(static_cast<const std::byte*>(source), bytes);
  call.await([&] { return call.one_sided().put(remote, rest); });
}

/// A get within the node, in parts, between which the rank answers its peers. They end at aligned
/// offsets, so no word is torn.
bool load(Session::Call& call, int target, std::uint64_t offset, std::span<std::byte> rest) {
  for (;; call.poll()) {
    const std::size_t bytes = std::min(rest.size(), kCopyBytesPerPass - offset % kCopyBytesPerPass);
    if (!call.one_sided().load(target, offset, rest.first(bytes))) return false;
    offset += bytes;
    rest = rest.subspan(bytes);
    if (rest.empty()) return true;
  }
}

OneSided::Serial post_in_place(Session::Call& call, Opcode opcode, int target, std::uint64_t offset,
                               const Extent& local) {
  const OneSided::Remote remote = call.one_sided().begin(target, offset);
  call.await([&] { return call.one_sided().post_in_place(opcode, remote, local); });
  return remote.serial;
}

OneSided::Serial post_atomic(Session::Call& call, int target, std::uint64_t offset,
                             const Operands& operands, bool is_signal, void* old = nullptr) {
  const OneSided::Remote remote = call.one_sided().begin(target, offset);
  call.await([&] { return call.one_sided().atomic(remote, operands, is_signal, old); });
  return remote.serial;
}

/// The atomic fetches unless `old` is null.
TransferId post_checked_atomic(Session& session, Atomic operation, void* word, std::size_t bytes,
                               std::uint64_t operand, std::uint64_t expected, int target,
                               void* old) {
  check_target(session, target);
  if ((bytes != 4 && bytes != 8) || operation > Atomic::compare_swap) {
    throw Error(Code::invalid_argument,
                "an atomic needs a known `operation`, and `bytes` of 4 or 8");
  }
  const std::uint64_t offset = locate_word(session, word, bytes, "word");
  const Operands operands{operand, expected, static_cast<std::uint32_t>(bytes), operation,
                          static_cast<std::uint8_t>(old != nullptr)};
  Session::Call call(session);
  if (old != nullptr) check_not_sent_early(call, old, bytes, "old");
  return TransferId{post_atomic(call, target, offset, operands, false, old)};
}

OneSided::Serial serial_of(const Session::Call& call, TransferId transfer) {
  const auto serial = static_cast<OneSided::Serial>(transfer);
  if (serial <= call.one_sided().mark()) return serial;
  throw Error(Code::invalid_argument, "`transfer` is not one that this rank has started");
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
  if (!move_if_overlapping(*session_, call, target, destination, source, bytes))
    stage(call, target, offset, source, bytes);
}

void Job::put_signal_bytes(void* destination, const void* source, std::size_t bytes,
                           std::uint64_t* signal, std::uint64_t value, int target, Signal how) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, destination, "destination", source, "source", bytes);
  const std::uint64_t word = locate_word(*session_, signal, sizeof *signal, "signal");
  Session::Call call(*session_);
  if (!move_if_overlapping(*session_, call, target, destination, source, bytes))
    stage(call, target, offset, source, bytes);
  post_atomic(call, target, word,
              {value, 0, sizeof *signal, how == Signal::add ? Atomic::add : Atomic::swap}, true);
}

TransferId Job::start_put_bytes(void* destination, const void* source, std::size_t bytes,
                                int target) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, destination, "destination", source, "source", bytes);
  const std::optional<Extent> local = locate_local(*session_, source, bytes, "source");
  Session::Call call(*session_);
  if (move_if_overlapping(*session_, call, target, destination, source, bytes)) return {};
  // Errands are always staged, which bounds what waits at a target that is paused.
  if (local && bytes > WorkRequest::kInlineBytes && !is_errand(offset)) {
    return TransferId{post_in_place(call, Opcode::write, target, offset, *local)};
  }
  stage(call, target, offset, source, bytes);
  return {};
}

TransferId Job::start_put_signal_bytes(void* destination, const void* source, std::size_t bytes,
                                       std::uint64_t* signal, std::uint64_t value, int target,
                                       Signal how) {
  check_target(*session_, target);
  locate_word(*session_, signal, sizeof *signal, "signal");  // A call that is refused puts nothing.
  const TransferId transfer = start_put_bytes(destination, source, bytes, target);
  put_signal_bytes(nullptr, nullptr, 0, signal, value, target, how);
  return transfer;
}

TransferId Job::start_get_bytes(void* destination, const void* source, std::size_t bytes,
                                int target) {
  check_target(*session_, target);
  const std::uint64_t offset =
      locate(*session_, source, "source", destination, "destination", bytes);
  const std::optional<Extent> local = locate_local(*session_, destination, bytes, "destination");
  Session::Call call(*session_);
  check_not_sent_early(call, destination, bytes, "destination");
  if (move_if_overlapping(*session_, call, target, destination, source, bytes)) return {};
  std::span rest(static_cast<std::byte*>(destination), bytes);
  if (bytes == 0 || load(call, target, offset, rest)) return {};
  if (local && !is_errand(offset))
    return TransferId{post_in_place(call, Opcode::read, target, offset, *local)};
  OneSided::Remote remote = call.one_sided().begin(target, offset);
  call.await([&] { return call.one_sided().get(remote, rest); });
  return TransferId{remote.serial};
}

void Job::get_bytes(void* destination, const void* source, std::size_t bytes, int target) {
  const TransferId transfer = start_get_bytes(destination, source, bytes, target);
  if (transfer != TransferId{}) wait(transfer);
}

bool Job::test(TransferId transfer) {
  Session::Call call(*session_);
  return call.test(
      [&, serial = serial_of(call, transfer)] { return call.one_sided().is_done(serial); });
}

void Job::wait(TransferId transfer) {
  Session::Call call(*session_);
  call.await([&, serial = serial_of(call, transfer)] { return call.one_sided().is_done(serial); });
}

TransferId Job::start_atomic(Atomic operation, void* word, std::size_t bytes, std::uint64_t operand,
                             std::uint64_t expected, int target, void* old) {
  if (old == nullptr) throw Error(Code::invalid_argument, "`old` is null");
  require_host_memory(old, "old");
  return post_checked_atomic(*session_, operation, word, bytes, operand, expected, target, old);
}

std::uint64_t Job::atomic(Atomic operation, void* word, std::size_t bytes, std::uint64_t operand,
                          std::uint64_t expected, int target, bool fetch) {
  std::uint64_t old = 0;
  const TransferId transfer = post_checked_atomic(*session_, operation, word, bytes, operand,
                                                  expected, target, fetch ? &old : nullptr);
  if (fetch) wait(transfer);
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
  Session::Call(*session_).flush(target);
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
  call.sleep_lightly();  // Another thread's store rings no bell.
  call.await(holds, [&] { wait.look(); });
}

}  // namespace landfall
