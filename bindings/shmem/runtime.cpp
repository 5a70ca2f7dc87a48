#include "runtime.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <exception>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/program_threads.hpp"
#include "base/quiet_thread.hpp"
#include "landfall/last_flush.hpp"
#include "landfall/pe.hpp"
#include "mpi_at_exit.hpp"

namespace landfall::shmem {
namespace {

constexpr std::string_view kGlobalExit = "shmem_global_exit with status ";
constexpr std::string_view kExitStatus = "exit status ";
constexpr std::string_view kWaitsInMpi = ", and its exit handler waits in MPI_Finalize";
constexpr auto kWatchPeriod = std::chrono::milliseconds(250);
constexpr auto kTimeToSeeParking = kWatchPeriod / 10;
/// The thread that ends the PE may need a lock that a parked one holds.
constexpr auto kLongestParking = std::chrono::seconds(60);
/// For a thread that keeps the lock of a stream or a Fortran unit.
constexpr auto kTimeToFlush = std::chrono::seconds(5);
constexpr auto kTimeToFinalize = std::chrono::seconds(4);

bool is_under_landfall_run() { return std::getenv("LANDFALL_RANK") != nullptr; }

std::optional<int> status_after(std::string_view words, const Error& error) {
  const std::size_t place = std::string_view(error.what()).find(words);
  if (error.code() != Code::rank_aborted || place == std::string_view::npos) return std::nullopt;
  return static_cast<int>(std::strtol(error.what() + place + words.size(), nullptr, 10));
}

/// The status of the shmem_global_exit that caused this error, if one did.
std::optional<int> global_exit_status(const Error& error) {
  return status_after(kGlobalExit, error);
}

bool is_from_mpi_finalize(const Error& error) {
  return std::strstr(error.what(), kWaitsInMpi.data()) != nullptr;
}

std::atomic<bool> main_has_begun_exit = false;

/// Whether a failing PE has only tired of waiting for this one's exit handlers, which then go on.
bool spares_this_pe(const Error& error) {
  return main_has_begun_exit && is_from_mpi_finalize(error);
}

/// The usual launcher, to which shmem_global_exit(0) is a good end although it aborts the job.
class Launcher final : public Bootstrap {
 public:
  int rank() const override { return actual_->rank(); }
  int size() const override { return actual_->size(); }
  PlainVector<std::string> allgather(std::string_view mine) override {
    return actual_->allgather(mine);
  }
  void joined() noexcept override { actual_->joined(); }
  void left() noexcept override { actual_->left(); }
  void report(const Error& error) noexcept override {
    // `landfall run` names the PE, and may restart. mpiexec would kill PEs that are still exiting.
    const std::optional<int> status = global_exit_status(error);
    if (status == 0 || (status && !is_under_landfall_run())) return left();
    if (is_under_landfall_run() || !spares_this_pe(error)) actual_->report(error);
  }

 private:
  std::unique_ptr<Bootstrap> actual_ = detect_bootstrap();
};

/// Not destroyed at exit, since exit handlers and other threads may call until the process is gone.
struct Runtime {
  explicit Runtime(const HeapRequest& heap) : job(std::make_unique<Launcher>(), heap) {}

  Job job;
  pid_t process = getpid();
  std::thread watcher;
  // Not a stop token, whose atomics the ThreadSanitizer of a program cannot see.
  std::mutex mutex;
  std::condition_variable wakes;
  bool watching = true;
};

Runtime* runtime = nullptr;
std::atomic<bool> initialized = false;
enum class Ending : std::uint8_t { not_yet, abruptly, after_exit_handlers };
std::atomic<Ending> ending = Ending::not_yet;
thread_local bool is_ending_thread = false;
std::atomic<bool> handlers_have_begun = false;
std::atomic<pid_t> ending_process = 0;
std::atomic<int> ending_status = EXIT_FAILURE;
std::atomic<bool> announced = false;
std::atomic<bool> preload_has_lost_a_pe = false;
std::atomic<Time> earliest_exit;
std::atomic<Duration> time_to_stay;
int exit_status = 0;

/// False if another thread was first, or this one already runs exit handlers.
bool begin_ending(Ending how) {
  Ending before = Ending::not_yet;
  if (ending == before) ending_process = getpid();
  if (!ending.compare_exchange_strong(before, how)) return false;
  is_ending_thread = true;
  return true;
}

/// Tells the user and the other PEs, unless the PE at fault has. Returns the status to exit with.
int announce(const char* call, const std::exception& cause) {
  const auto* error = dynamic_cast<const Error*>(&cause);
  if (error != nullptr && error->code() == Code::rank_aborted) {
    if (const auto status = global_exit_status(*error)) return *status;
    // That PE may never get to exit, and then its launcher would not learn its status.
    if (is_from_mpi_finalize(*error))
      return status_after(kExitStatus, *error).value_or(EXIT_FAILURE);
    // The library aborts for a PE that causes a deadlock.
    if (runtime == nullptr || error->rank() != runtime->job.rank() || announced)
      return EXIT_FAILURE;
  }
  announced = true;
  const std::string message = fmt::format("{}: {}", call, cause.what());
  const std::string who = runtime != nullptr ? fmt::format("PE {}: ", runtime->job.rank()) : "";
  std::fputs(fmt::format("landfall: {}{}\n", who, message).c_str(), stderr);
  if (initialized && runtime->process == getpid()) runtime->job.abort(message);
  return EXIT_FAILURE;
}

void flush_output() {
  detail::flush_streams();
  detail::flush_fortran_within(kTimeToFlush);
}

/// mpirun kills all PEs once one has failed, and takes its status. So each stays until the others
/// have flushed, and the one that has ended the job goes first. `error` is the job's, or null.
void allow_for_others(int status, const Error* error = nullptr) {
  if (status == 0 || !initialized || runtime->process != getpid() || runtime->job.size() == 1 ||
      is_under_landfall_run())
    return;
  Duration time = std::chrono::seconds(2);
  if (error != nullptr && error->ends_job() && error->rank() != runtime->job.rank()) {
    // A fault may have taken most of its 5 s already.
    time = error->code() == Code::rank_aborted ? time * 3 / 2 : 3 * kWatchPeriod;
  }
  Time unset;
  if (earliest_exit.compare_exchange_strong(unset, clock_now() + time)) time_to_stay = time;
}

void await_others() { std::this_thread::sleep_for(earliest_exit.load() - clock_now()); }

/// For when exit handlers are running already, or would pull memory from under the program.
[[noreturn]] void exit_without_handlers(int status) {
  if (initialized && runtime->process == getpid()) detail::pe_set_has_skipped(true);
  detail::flush_fortran_within(kTimeToFlush);
  detail::flush_and_keep_streams();
  await_others();
  std::quick_exit(status);
}

/// Nothing else would tell the user that output may be missing.
[[noreturn]] void skip_handlers(int status, const char* why) {
  dprintf(STDERR_FILENO, "landfall: exit handlers and destructors are skipped: %s\n", why);
  exit_without_handlers(status);
}

bool another_thread_exits() {
  return ending == Ending::abruptly && !is_ending_thread && ending_process == getpid();
}

/// Whether the program's other threads sleep for all that `time`, in waits that only a thread ends.
bool others_stay_parked(Duration time) {
  const std::optional<std::string> before = parked_threads({gettid()});
  if (!before) return false;
  std::this_thread::sleep_for(time);
  return before == parked_threads({gettid()});
}

/// The destructor of a condition variable waits for its sleepers, and that of a thread terminates.
void guard_handlers_against_idle_threads() try {
  std::set_terminate([] {
    skip_handlers(ending_status, "this PE has other threads, and one has called std::terminate");
  });
  start_quiet_thread([] {
    for (std::optional<std::string> before;; std::this_thread::sleep_for(kWatchPeriod)) {
      const std::optional<std::string> now = stuck_threads({});
      if (now && now == before)
        skip_handlers(ending_status, "this PE has other threads, and one waits for them");
      before = now;
    }
  }).detach();
} catch (const Error&) {
  skip_handlers(ending_status, "this PE has other threads");
}

/// After shmem_global_exit, the awaited PE may only be slow to save its results.
bool may_finalize_in_vain() {
  return announced || ((preload_has_lost_a_pe || detail::pe_has_any_skipped()) && is_mpi_running());
}

/// This PE exits with an error, and the others may be waiting for it in a call.
void abort_from_mpi_finalize() {
  const std::scoped_lock keeps_from_leaving(runtime->mutex);
  if (!runtime->watching || !begin_ending(Ending::after_exit_handlers)) return;
  flush_output();  // mpiexec kills this PE once another has exited.
  runtime->job.abort(fmt::format("{}{}{}", kExitStatus, ending_status.load(), kWaitsInMpi));
  allow_for_others(ending_status);
}

/// For a handler that calls MPI_Finalize, which may wait for PEs that never come.
int limit_this_handler() try {
  detail::pe_note_mpi_finalize();
  static std::atomic<bool> has_returned = false;
  const auto note_return = [] {
    has_returned = true;
    // The others' later handlers begin only now.
    if (const Duration time = time_to_stay; time != Duration()) earliest_exit = clock_now() + time;
  };
  if (std::atexit(note_return) != 0) return 0;  // That one runs next.
  const auto runs_out_of_time = [](bool (*counts)()) {
    for (Duration waited{}; waited < kTimeToFinalize && !has_returned;) {
      if (counts()) waited += kWatchPeriod;
      std::this_thread::sleep_for(kWatchPeriod);
    }
    return !has_returned;
  };
  start_quiet_thread([=] {
    if (is_member() && runs_out_of_time([] { return true; }) && !has_mpi_ended())
      abort_from_mpi_finalize();
    if (runs_out_of_time(may_finalize_in_vain))
      skip_handlers(ending_status, "one is slow to finalize MPI in a job that has ended");
  }).detach();
  return 0;
} catch (const std::exception&) {
  return 0;  // The launcher's grace is then the limit.
}

/// For the first thread that ends this PE. Destructors would free memory that running threads use.
[[noreturn]] void exit_with_handlers_if_alone(int status) {
  // First, since a thread that the flush is starting has no name yet, and counts as the program's.
  if (runtime != nullptr && runtime->process == getpid()) {
    const std::scoped_lock awaits_the_watchers_flush(runtime->mutex);
  }
  // This ends the threads of an idle OpenMP pool.
  constexpr int kSoftPause = 1;
  if (void* pause = dlsym(RTLD_DEFAULT, "omp_pause_resource_all"))
    reinterpret_cast<int (*)(int)>(pause)(kSoftPause);
  const std::optional<bool> is_alone = is_only_program_thread();
  if (!is_alone) skip_handlers(status, "without /proc, this PE cannot count its threads");
  if (!*is_alone) {
    if (!others_stay_parked(kTimeToSeeParking)) skip_handlers(status, "this PE has other threads");
    guard_handlers_against_idle_threads();
  }
  at_mpi_finalize(limit_this_handler);
  handlers_have_begun = true;
  std::exit(status);
}

/// For later threads.
[[noreturn]] void exit_after_the_first(int status) {
  if (is_exiting()) skip_handlers(status, "one has made a call after the job's end");
  park_if_another_thread_exits();
  exit_without_handlers(status);
}

[[noreturn]] void exit_between_calls(int status) {
  ending_status = status;
  // Any other status is a warning already, and a line from each PE would hide the cause.
  if (status == 0) skip_handlers(0, "this PE was in no call when the job ended");
  exit_without_handlers(status);
}

/// The job's error, if shmem_global_exit has caused one.
std::optional<Error> find_global_exit() try {
  if (initialized) runtime->job.check();
  return std::nullopt;
} catch (const Error& error) {
  return global_exit_status(error) ? std::optional(error) : std::nullopt;
}

/// For a thread in a carried MPI call, whose locks an exit handler could need.
[[noreturn]] void follow_global_exit() {
  const std::optional<Error> error = find_global_exit();
  const int status = error ? global_exit_status(*error).value_or(EXIT_FAILURE) : EXIT_FAILURE;
  allow_for_others(status, error ? &*error : nullptr);
  if (begin_ending(Ending::abruptly)) exit_between_calls(status);
  exit_after_the_first(status);
}

bool has_global_exit_begun() { return find_global_exit().has_value(); }

bool limit_mpi_finalize() {
  return preload_has_lost_a_pe = ending != Ending::not_yet || has_global_exit_begun();
}

constexpr detail::GlobalExit kForThePreload{has_global_exit_begun, follow_global_exit,
                                            limit_mpi_finalize};

/// Ends a PE that computes, or polls memory, while the job fails.
void watch() {
  const auto nap = [] {
    std::unique_lock lock(runtime->mutex);
    return !runtime->wakes.wait_for(lock, kWatchPeriod, [] { return !runtime->watching; });
  };
  try {
    while (nap()) runtime->job.check();
  } catch (const Error& error) {
    allow_for_others(global_exit_status(error).value_or(EXIT_FAILURE), &error);
    // Before another PE's exit makes the launcher kill this one.
    if (const std::scoped_lock lock(runtime->mutex); ending == Ending::not_yet) flush_output();
    // A thread that is in a call gets time to notice, since it can exit the normal way.
    if (nap() && !spares_this_pe(error) && begin_ending(Ending::abruptly)) {
      exit_between_calls(announce("between calls", error));
    }
  }
  // Nobody may be left to join it, and ThreadSanitizer fails a program with such an ended thread.
  std::unique_lock lock(runtime->mutex);
  runtime->wakes.wait(lock, [] { return !runtime->watching; });
}

/// Only a handler of on_exit learns the status. ISO C leaves that name to programs, so this takes
/// the C library's own.
void at_exit_with_status(void (*handler)(int, void*)) {
  using OnExit = int (*)(void (*)(int, void*), void*);
  void* function = dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "on_exit");
  reinterpret_cast<OnExit>(function)(handler, nullptr);
}

/// A mask would only send them to a parked thread.
void ignore_caught_signals() {
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    const bool is_timer = signal == SIGALRM || signal == SIGVTALRM || signal == SIGPROF;
    if (is_timer || (action.sa_handler != SIG_DFL && signal != SIGSEGV && signal != SIGBUS))
      std::signal(signal, SIG_IGN);
  }
}

/// Runs after the program's own exit handlers and destructors, which may still make calls.
[[gnu::destructor]] void finalize_at_exit() {
  park_if_another_thread_exits();
  if (is_member()) {
    begin_ending(Ending::after_exit_handlers);
    if (exit_status == 0) return guarded("exit without shmem_finalize", leave);
    runtime->job.abort(fmt::format("{}{}", kExitStatus, exit_status));
    allow_for_others(exit_status);
  }
  if (clock_now() >= earliest_exit.load()) return;
  // A thread or a signal's handler would meanwhile use what the destructors have freed.
  ignore_caught_signals();
  if (!handlers_have_begun && !is_only_program_thread().value_or(false) &&
      !others_stay_parked(kTimeToSeeParking))
    return;
  sigset_t all{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  flush_output();
  await_others();
}

/// Keeps main from beginning the exit handlers while another thread ends the PE. exit() destroys
/// its thread's objects before it takes the first handler, and nothing else destroys the main
/// thread's.
struct MainThreadsExit {
  ~MainThreadsExit() {
    park_if_another_thread_exits();
    if (!is_member() || !is_mpi_running()) return;
    main_has_begun_exit = true;
    // The newest handler runs first.
    at_exit_with_status([](int status, void*) {
      if (status == 0 || !is_member()) return;
      ending_status = status;
      at_mpi_finalize(limit_this_handler);
    });
  }
};

}  // namespace

void join(const HeapRequest& heap) {
  if (runtime == nullptr) at_exit_with_status([](int status, void*) { exit_status = status; });
  if (gettid() == getpid()) thread_local const MainThreadsExit kWatch;
  delete std::exchange(runtime, nullptr);
  runtime = new Runtime(heap);
  detail::pe_set_has_skipped(false);  // An earlier program of this script may have.
  initialized = true;
}

void start_watcher() {
  runtime->watcher = start_quiet_thread(watch);
  detail::promise_own_ending();
  detail::is_watched_as_a_pe() = true;
  detail::pe_global_exit() = &kForThePreload;
}

void leave() {
  {
    const std::scoped_lock lock(runtime->mutex);
    runtime->watching = false;
  }
  runtime->wakes.notify_one();
  runtime->watcher.join();
  runtime->job.leave();
  initialized = false;
  detail::is_watched_as_a_pe() = false;
}

void exit_everywhere(int status) {
  const bool member = is_member();
  if (!begin_ending(Ending::abruptly)) exit_after_the_first(status);
  ending_status = status;
  if (member) runtime->job.abort(fmt::format("{}{}", kGlobalExit, status));
  allow_for_others(status);
  flush_output();
  exit_with_handlers_if_alone(status);
}

void park_if_another_thread_exits() {
  if (!another_thread_exits()) return;
  // The first thread sees this one and ends the process, unless a handler has started this one.
  if (handlers_have_begun)
    skip_handlers(ending_status, "one has started a thread that ends the PE");
  std::this_thread::sleep_for(kLongestParking);
  skip_handlers(ending_status, "a second thread has waited a minute for the PE's end");
}

bool is_initialized() noexcept { return initialized; }

bool is_member() {
  return initialized && ending == Ending::not_yet && runtime->process == getpid();
}

bool is_exiting() { return ending == Ending::abruptly && is_ending_thread; }

Job& job() {
  if (!is_initialized()) {
    refuse("called {}", runtime == nullptr ? "before shmem_init" : "after shmem_finalize");
  }
  return runtime->job;
}

void stop(const char* call, const std::exception& cause) noexcept {
  const bool first = begin_ending(Ending::abruptly);
  const int status = announce(call, cause);
  if (first) ending_status = status;
  allow_for_others(status, dynamic_cast<const Error*>(&cause));
  flush_output();
  if (first) exit_with_handlers_if_alone(status);
  exit_after_the_first(status);
}

}  // namespace landfall::shmem
