#include "runtime.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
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

#include "base/watcher_thread.hpp"
#include "imports.hpp"
#include "on_exit.hpp"
#include "streams.hpp"
#include "threads.hpp"

namespace landfall::shmem {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kGlobalExit = "shmem_global_exit with status ";
constexpr auto kWatchPeriod = std::chrono::milliseconds(250);
/// Exit handlers that poll for a parked thread look like slow ones, and must not hang the job.
constexpr auto kLongestParking = std::chrono::minutes(1);

/// The status of the shmem_global_exit that caused this error, if one did.
std::optional<int> global_exit_status(const Error& error) {
  const char* text = std::strstr(error.what(), kGlobalExit.data());
  if (error.code() != Code::rank_aborted || text == nullptr) return std::nullopt;
  return static_cast<int>(std::strtol(text + kGlobalExit.size(), nullptr, 10));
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
    if (status == 0 || (status && std::getenv("LANDFALL_RANK") == nullptr)) return left();
    actual_->report(error);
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
enum class Ending : std::uint8_t { not_yet, from_a_call, otherwise };
std::atomic<Ending> ending = Ending::not_yet;
thread_local bool is_ending_thread = false;
std::atomic<bool> main_thread_exits = false;
std::atomic<pid_t> ending_process = 0;
std::atomic<Clock::time_point> parked_until = Clock::time_point::max();
std::atomic<bool> announced = false;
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

/// For when exit handlers are running already, or would pull memory from under the program.
[[noreturn]] void exit_without_handlers(int status) {
  flush_and_keep_streams();
  std::quick_exit(status);
}

[[noreturn]] void skip_handlers(int status, const char* why) {
  // Nothing else would tell the user that output may be missing.
  if (status == 0)
    dprintf(STDERR_FILENO, "landfall: exit handlers and destructors are skipped: %s\n", why);
  exit_without_handlers(status);
}

bool another_thread_exits() {
  return ending == Ending::from_a_call && !is_ending_thread && ending_process == getpid();
}

/// A later thread must not cut the first one's exit handlers short. If those wait for it, their
/// guard ends the process.
void park_if_another_thread_exits() {
  if (!another_thread_exits()) return;
  parked_until = Clock::now() + kLongestParking;
  // The guard takes only a futex without a timeout for a wait.
  for (int zero = 0;;) syscall(SYS_futex, &zero, FUTEX_WAIT_PRIVATE, 0, nullptr, nullptr, 0);
}

/// Registers `handler` anew for the next thread before it parks. That also sends the first thread
/// back to the head of glibc's list, of which this one may have freed a part.
void park_in_handler_if_another_thread_exits(void (*handler)(int, void*)) {
  if (!another_thread_exits()) return;
  on_exit_only(handler);
  park_if_another_thread_exits();
}

/// Lies twice on top of the exit handlers. The first thread takes one, and runs the rest from here.
/// The other stays on top for a later thread.
void run_remaining_handlers(int status, void* /*unused*/) {
  park_in_handler_if_another_thread_exits(run_remaining_handlers);
  // A handler that calls exit takes the other. The next such call must bring its status here too.
  thread_local bool is_running = false;
  if (std::exchange(is_running, true)) on_exit_only(run_remaining_handlers);
  run_exit_handlers(status);
  is_running = false;
}

[[noreturn]] void exit_unless_another_thread_does(int status) {
  park_if_another_thread_exits();
  reinterpret_cast<void (*)(int)>(definition_of("exit"))(status);
  std::abort();
}

/// A later thread's exit() would take the next handler, and the first would not wait for that.
void keep_handlers_for_this_thread() {
  if (can_run_exit_handlers()) {
    for (int copy = 0; copy < 2; ++copy) on_exit_only(run_remaining_handlers);
  } else {
    redirect("exit", reinterpret_cast<std::uintptr_t>(exit_unless_another_thread_does));
  }
}

/// For the first thread that ends this PE.
[[noreturn]] void exit_with_handlers_if_safe(int status) {
  static const int kStatus = status;
  if (!other_threads_are_idle()) skip_handlers(status, "other threads are busy");
  if (main_thread_exits && gettid() != getpid()) skip_handlers(status, "main has begun them");
  keep_handlers_for_this_thread();
  // Destructors expect that main has ended its threads. That of a std::thread would abort, and that
  // of a condition variable wait for its sleepers.
  std::set_terminate([] { skip_handlers(kStatus, "one called std::terminate"); });
  pthread_t guard{};  // Not a std::thread, which throws if there is no room for it.
  pthread_create(
      &guard, nullptr,
      [](void* /*unused*/) -> void* {
        const bool is_stuck = await_deadlock([] { return Clock::now() < parked_until.load(); });
        skip_handlers(kStatus, is_stuck ? "one waits for ever"
                                        : "a second thread has waited a minute for them");
      },
      nullptr);
  std::exit(status);
}

/// For later threads.
[[noreturn]] void exit_after_the_first(int status) {
  if (is_exiting()) skip_handlers(status, "one has made a call after the job's end");
  park_if_another_thread_exits();
  exit_without_handlers(status);
}

/// mpirun kills all PEs once one has failed, so shmem_global_exit gives their watchers time.
void flush_and_await_others(int status) {
  flush_streams();
  if (status != 0) std::this_thread::sleep_for(3 * kWatchPeriod);
}

/// Ends a PE that computes, or polls memory, while the job fails.
void watch() {
  pthread_setname_np(pthread_self(), kWatcherThreadName);
  const auto nap = [] {
    std::unique_lock lock(runtime->mutex);
    return !runtime->wakes.wait_for(lock, kWatchPeriod, [] { return !runtime->watching; });
  };
  try {
    while (nap()) runtime->job.check();
  } catch (const Error& error) {
    // A thread that is in a call gets time to notice, since it can exit the normal way.
    if (nap() && begin_ending(Ending::otherwise))
      exit_without_handlers(announce("between calls", error));
  }
  // Nobody may be left to join it, and ThreadSanitizer fails a program with such an ended thread.
  std::unique_lock lock(runtime->mutex);
  runtime->wakes.wait(lock, [] { return !runtime->watching; });
}

void note_exit(int status, void* /*unused*/) {
  park_in_handler_if_another_thread_exits(note_exit);
  exit_status = status;
}

/// Runs after the program's own exit handlers and destructors, which may still make calls.
[[gnu::destructor]] void finalize_at_exit() {
  // The first thread is past note_exit. This one must finish the other libraries' destructors.
  if (another_thread_exits()) on_exit_only(note_exit);
  if (!is_member()) return;
  begin_ending(Ending::otherwise);
  if (exit_status != 0) return runtime->job.abort(fmt::format("exit status {}", exit_status));
  guarded("exit without shmem_finalize", leave);
}

/// Two threads must not run exit handlers at once. exit() destroys its thread's objects before it
/// takes the first handler, and nothing else destroys the main thread's.
struct MainThreadsExit {
  ~MainThreadsExit() {
    park_if_another_thread_exits();
    main_thread_exits = true;
  }
};

}  // namespace

void join(const HeapRequest& heap) {
  if (runtime == nullptr) on_exit_only(note_exit);
  if (gettid() == getpid()) thread_local const MainThreadsExit kWatch;
  delete std::exchange(runtime, nullptr);
  runtime = new Runtime(heap);
  initialized = true;
}

void start_watcher() { runtime->watcher = std::thread(watch); }

void leave() {
  {
    const std::scoped_lock lock(runtime->mutex);
    runtime->watching = false;
  }
  runtime->wakes.notify_one();
  runtime->watcher.join();
  runtime->job.leave();
  initialized = false;
}

void exit_everywhere(int status) {
  const bool member = is_member();
  if (!begin_ending(Ending::from_a_call)) exit_after_the_first(status);
  if (member) runtime->job.abort(fmt::format("{}{}", kGlobalExit, status));
  flush_and_await_others(member ? status : 0);
  exit_with_handlers_if_safe(status);
}

bool is_initialized() noexcept { return initialized; }

bool is_member() {
  return initialized && ending == Ending::not_yet && runtime->process == getpid();
}

bool is_exiting() { return ending == Ending::from_a_call && is_ending_thread; }

Job& job() {
  if (!is_initialized()) {
    refuse("called {}", runtime == nullptr ? "before shmem_init" : "after shmem_finalize");
  }
  return runtime->job;
}

void stop(const char* call, const std::exception& cause) noexcept {
  const bool first = begin_ending(Ending::from_a_call);
  const int status = announce(call, cause);
  const auto* error = dynamic_cast<const Error*>(&cause);
  flush_and_await_others(error != nullptr ? global_exit_status(*error).value_or(0) : 0);
  if (first) exit_with_handlers_if_safe(status);
  exit_after_the_first(status);
}

}  // namespace landfall::shmem
