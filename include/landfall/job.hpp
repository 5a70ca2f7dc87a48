#pragma once

#include <chrono>
#include <cstdio>
#include <functional>
#include <iosfwd>
#include <memory>
#include <string_view>
#include <vector>

#include "landfall/bootstrap.hpp"
#include "landfall/buffer.hpp"
#include "landfall/saved_array.hpp"
#include "landfall/team.hpp"

namespace landfall {

namespace detail {

struct Exposure;

enum class Language : std::uint8_t { cpp, c, fortran };
/// For the bindings. This thread's next checkpoint gives its advice in that language.
void note_caller(Language language) noexcept;

}  // namespace detail

/// This process's membership in a job.
///
/// Any thread may call, but one team or plan takes one call at a time. A forked child must not
/// call; its destructors do nothing. One-sided calls name a place on the target by the address of
/// the same place in the caller's own symmetric buffer, and name targets by world rank.
class LANDFALL_API Job {
 public:
  /// Joins through `landfall run`, PMIx or PMI, or runs as the only rank without a launcher.
  Job();
  /// `default_heap_bytes` applies if LANDFALL_HEAP is unset. 0 leaves the choice to the library.
  explicit Job(std::unique_ptr<Bootstrap> bootstrap, std::size_t default_heap_bytes = 0);
  Job(std::unique_ptr<Bootstrap> bootstrap, const HeapRequest& heap);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  /// Leaves, and prints any error. While an exception unwinds it aborts instead.
  ~Job();

  /// Collective. Flushes, and returns once every rank is leaving. Buffers stay readable.
  void leave();
  /// Ends the job: every rank's calls fail with Code::rank_aborted and `reason`. Returns when
  /// nothing more can land here.
  void abort(std::string_view reason) noexcept;

  int rank() const noexcept;
  int size() const noexcept;
  int node() const noexcept;
  int nodes() const noexcept;
  int node_of(int rank) const;
  const Team& world() const noexcept { return world_; }

  /// Collective over the world. Zeroed, symmetric and aligned to at least 64 bytes. Sizes may
  /// differ by rank: the largest is reserved everywhere. `alignment` is a power of two up to 2 MiB.
  Allocation allocate_bytes(std::size_t count, std::size_t element_bytes = 1,
                            std::size_t alignment = 64);
  template <class T>
  requires std::is_trivially_copyable_v<T> Buffer<T> allocate(std::size_t count) {
    return Buffer<T>(allocate_bytes(count, sizeof(T), alignof(T)));
  }

  /// Collective over the world, and a barrier on both sides. Resizes a symmetric block, which keeps
  /// its contents and is zeroed beyond them. It moves only if it must, and needs no room for a
  /// second copy. After an error it is as it was.
  void reallocate_bytes(Allocation& block, std::size_t count, std::size_t element_bytes = 1,
                        std::size_t alignment = 64);

  /// Not collective, not zeroed, and not counted against the heap's size. Collectives and plans use
  /// it without a copy, like the heap, but other ranks cannot name it.
  Allocation allocate_private_bytes(std::size_t count, std::size_t element_bytes = 1);
  template <class T>
  requires std::is_trivially_copyable_v<T> Buffer<T> allocate_private(std::size_t count) {
    return Buffer<T>(allocate_private_bytes(count, sizeof(T)));
  }

  /// Whether the range lies inside one live symmetric allocation.
  bool is_symmetric(const void* address, std::size_t bytes) const;

  /// Returns when `source`, which may be any memory, can be reused. Nothing has landed yet.
  void put_bytes(void* destination, const void* source, std::size_t bytes, int target);
  template <Elements S>
  void put(ElementOf<S>* destination, const S& source, int target) {
    put_bytes(destination, std::ranges::data(source), std::span(source).size_bytes(), target);
  }

  /// As put. The signal changes after this put and all earlier ones to `target` are visible.
  void put_signal_bytes(void* destination, const void* source, std::size_t bytes,
                        std::uint64_t* signal, std::uint64_t value, int target,
                        Signal how = Signal::set);
  template <Elements S>
  void put_signal(ElementOf<S>* destination, const S& source, std::uint64_t* signal,
                  std::uint64_t value, int target, Signal how = Signal::set) {
    put_signal_bytes(destination, std::ranges::data(source), std::span(source).size_bytes(), signal,
                     value, target, how);
  }

  /// Returns when the bytes are in `destination`, which may be any memory.
  void get_bytes(void* destination, const void* source, std::size_t bytes, int target);
  template <Elements R>
  void get(R&& destination, const ElementOf<R>* source, int target) {
    get_bytes(std::ranges::data(destination), source, std::span(destination).size_bytes(), target);
  }

  // The start_ calls wait only for room in this rank's queue. They use symmetric and private memory
  // in place, and stage other memory. The local buffer is the library's until wait() or test() says
  // that the transfer is done, or until a flush of its target or a collective returns, or the job
  // fails.

  /// As put. Done means that `source` may be reused, not that anything has landed.
  TransferId start_put_bytes(void* destination, const void* source, std::size_t bytes, int target);
  template <LentElements S>
  TransferId start_put(ElementOf<S>* destination, S&& source, int target) {
    return start_put_bytes(destination, std::ranges::data(source), std::span(source).size_bytes(),
                           target);
  }

  TransferId start_put_signal_bytes(void* destination, const void* source, std::size_t bytes,
                                    std::uint64_t* signal, std::uint64_t value, int target,
                                    Signal how = Signal::set);
  template <LentElements S>
  TransferId start_put_signal(ElementOf<S>* destination, S&& source, std::uint64_t* signal,
                              std::uint64_t value, int target, Signal how = Signal::set) {
    return start_put_signal_bytes(destination, std::ranges::data(source),
                                  std::span(source).size_bytes(), signal, value, target, how);
  }

  /// As get. Done means that the bytes are in `destination`.
  TransferId start_get_bytes(void* destination, const void* source, std::size_t bytes, int target);
  template <LentElements R>
  TransferId start_get(R&& destination, const ElementOf<R>* source, int target) {
    return start_get_bytes(std::ranges::data(destination), source,
                           std::span(destination).size_bytes(), target);
  }

  /// As atomic() with `fetch`. Done means that the `bytes` of the old value are in `old`.
  TransferId start_atomic(Atomic operation, void* word, std::size_t bytes, std::uint64_t operand,
                          std::uint64_t expected, int target, void* old);

  /// Whether it is done. A transfer may be asked about any number of times, or never.
  bool test(TransferId transfer);
  void wait(TransferId transfer);

  /// The untyped atomic on an aligned word of 4 or 8 bytes. With `fetch` it waits and returns the
  /// old value; without, it returns 0 at once, like a put.
  std::uint64_t atomic(Atomic operation, void* word, std::size_t bytes, std::uint64_t operand,
                       std::uint64_t expected, int target, bool fetch);
  template <Word T>
  void atomic_add(T* word, std::type_identity_t<T> value, int target) {
    atomic(Atomic::add, word, sizeof(T), value, 0, target, false);
  }
  template <Word T>
  T atomic_fetch_add(T* word, std::type_identity_t<T> value, int target) {
    return static_cast<T>(atomic(Atomic::add, word, sizeof(T), value, 0, target, true));
  }
  template <Word T>
  T atomic_swap(T* word, std::type_identity_t<T> value, int target) {
    return static_cast<T>(atomic(Atomic::swap, word, sizeof(T), value, 0, target, true));
  }
  template <Word T>
  T atomic_compare_swap(T* word, std::type_identity_t<T> expected, std::type_identity_t<T> value,
                        int target) {
    return static_cast<T>(
        atomic(Atomic::compare_swap, word, sizeof(T), value, expected, target, true));
  }

  /// Does not wait. Earlier operations on `target` take effect there before later ones.
  void fence(int target);
  /// fence() for every target, at a cost that does not grow with the job.
  void fence_all();
  /// Returns when all earlier operations on `target` have landed. Waits for no other target.
  void flush(int target);
  void flush_all();

  /// Sleeps until `condition` holds, and tries it again whenever a one-sided write lands here. The
  /// condition reads the heap with acquiring atomic loads, and does not call the library.
  void wait_until(const std::function<bool()>& condition);
  /// Returns the value that met the comparison. `word` is aligned and in the heap.
  template <std::integral T>
  T wait_until(const T* word, Compare compare, std::type_identity_t<T> value) {
    check_word(word, sizeof(T));
    T seen{};
    watch([&] { return holds(seen = __atomic_load_n(word, __ATOMIC_ACQUIRE), compare, value); },
          true);
    return seen;
  }

  /// Names the job in place of LANDFALL_JOB. Its checkpoints belong to that name, and each Job of a
  /// run that checkpoints needs its own. All ranks give the same, before they checkpoint or
  /// restore. A name is 1 to 64 letters, digits, '.', '_' or '-', and begins with a letter or
  /// digit.
  void set_name(std::string_view name);

  /// Collective over the world. Saves the arrays, which may be any memory and differ by rank, on
  /// this node and on another, if the job has one. Once it returns on any rank, they survive the
  /// loss of any one node. If all are named(), any number of ranks can restore them.
  template <detail::CheckpointArgument... A>
  void checkpoint(std::uint64_t step, const A&... arrays) {
    checkpoint_bytes(step,
                     std::array<std::span<const std::byte>, sizeof...(A)>{
                         std::as_bytes(detail::span_of(arrays))...},
                     std::array<ArrayForm, sizeof...(A)>{detail::form_of(arrays)...},
                     std::array<ArrayName, sizeof...(A)>{detail::name_of(arrays)...});
  }
  // The compiler quotes this line, but would not say which part of Saveable has failed.
  // clang-format off
  template <class... A>
  void checkpoint(std::uint64_t, const A&...) = delete;  // It holds a pointer, or is not plain. If not, add: template <> inline constexpr bool landfall::kIsPlainData<YourType> = true;
  // clang-format on
  void checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays);
  /// With a form for each array, or none.
  void checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays,
                        std::span<const ArrayForm> forms);
  /// And with a name for each, or none. All ranks give the same names in the same order.
  void checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays,
                        std::span<const ArrayForm> forms, std::span<const ArrayName> names);

  /// Declares an output file of this rank, which is open for appending. Checkpoints flush it, sync
  /// it and save its length. A restore cuts it back, or this call does if it comes later. The
  /// stream may be closed or destroyed at any time, but not moved. If the job can restart or
  /// resume, a checkpoint is refused while a file is open for writing that is not declared.
  void register_output(std::ofstream& stream);
  void register_output(std::fstream& stream);
  void register_output(std::FILE* stream);
  void register_output(int descriptor);
  /// For another kind of buffer, which `flush` empties while the file is open. After a cut, `seek`
  /// is told where its descriptor stands. Without `flush`, the file is closed at each checkpoint.
  void register_output(std::string_view path, std::function<void()> flush = {},
                       std::function<void(std::uint64_t position)> seek = {});
  /// For a file that cannot be cut back, such as NetCDF's. Checkpoints call `flush` while it is
  /// open, and sync it.
  void register_uncut_output(std::string_view path, std::function<void()> flush);
  /// Renames a closed output file or a folder of this rank, and replaces any file at `to`. A
  /// restore undoes that, so that the program can repeat it. Any other way to do so is refused.
  void rename_output(std::string_view from, std::string_view to);
  /// Likewise. `path` may be missing. Its room is free once no restore can need it.
  void remove_output(std::string_view path);
  /// A restart may lose or repeat what is written to this file, or anywhere below this folder.
  void waive_output(std::string_view path);

  /// Each checkpoint first runs the hooks, on the caller's thread and in the order of their adding.
  /// One that throws aborts the job, and no rank gets that checkpoint. A hook may make any call but
  /// a checkpoint.
  HookId before_checkpoint(std::function<void()> hook);
  /// The hook is not started again.
  void remove_hook(HookId hook);

  /// Collective over the world. Fills the arrays from the last checkpoint, and returns its step.
  /// If there has been none, or on an error, the arrays stay as they are.
  template <detail::RestoreArgument... A>
  std::optional<std::uint64_t> restore(A&&... arrays) {
    return restore_bytes(std::array<std::span<std::byte>, sizeof...(A)>{std::as_writable_bytes(
                             detail::span_of(arrays))...},
                         std::array<ArrayForm, sizeof...(A)>{detail::form_of(arrays)...},
                         std::array<ArrayName, sizeof...(A)>{detail::name_of(arrays)...});
  }
  // clang-format off
  template <class... A>
  std::optional<std::uint64_t> restore(A&&...) = delete;  // It holds a pointer, or is temporary. If not, add: template <> inline constexpr bool landfall::kIsPlainData<YourType> = true;
  // clang-format on
  std::optional<std::uint64_t> restore_bytes(std::span<const std::span<std::byte>> arrays);
  std::optional<std::uint64_t> restore_bytes(std::span<const std::span<std::byte>> arrays,
                                             std::span<const ArrayForm> forms);
  std::optional<std::uint64_t> restore_bytes(std::span<const std::span<std::byte>> arrays,
                                             std::span<const ArrayForm> forms,
                                             std::span<const ArrayName> names);
  /// Collective over the world. The bytes of each array that this rank saved in the checkpoint that
  /// restore() would take. Empty if there has been none.
  PlainVector<std::size_t> saved_sizes();

  /// Collective over the world, and does not wait for the disk. The step of the newest checkpoint
  /// in LANDFALL_CHECKPOINT_DIR that would survive a loss of power, as far as is known yet.
  std::optional<std::uint64_t> step_on_disk();
  /// Collective over the world. Returns true once the last checkpoint is on disk. Returns false if
  /// there is no checkpoint or no folder, or if the disk fails or stalls, which is then printed.
  bool wait_for_disk();
  /// For a program that stops early. The run does not count as finished when the job leaves, so the
  /// next one goes on from its checkpoint on disk. All ranks call it.
  void mark_unfinished();
  /// Collective over the world. Whether to checkpoint and leave now: some rank has got SIGTERM,
  /// SIGHUP or SIGUSR1, or the next call might leave less than `reserve` of Slurm's allocation. If
  /// so, it calls mark_unfinished(). From the first call on, those signals end no rank.
  bool should_stop(std::chrono::duration<double> reserve = std::chrono::minutes(1));

  /// Throws the error that ended the job, if one has. For loops that poll without other calls.
  void check() const;
  /// A waiting call runs `hook` every few milliseconds, so that another library can progress.
  /// It replaces the last hook, or the bootstrap's.
  void while_waiting(std::function<void()> hook);

  Counters counters() const;
  /// The processor time that this node's engine has used. Zero where Linux does not show it.
  std::chrono::nanoseconds engine_cpu_time() const;
  StepReport last_step() const;

 private:
  friend struct detail::Exposure;

  void check_word(const void* word, std::size_t bytes) const;
  void watch(const std::function<bool()>& condition, bool is_one_word);
  void expose(std::span<const std::span<std::byte>> ranges);

  Team world_;
  std::shared_ptr<Session> session_;
  int exceptions_at_start_;
};

}  // namespace landfall
