// Waits and tests on this PE's own words.
#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <random>
#include <thread>

#include "runtime.hpp"
#include "shmem.h"
#include "symmetric.hpp"

namespace landfall::shmem {
namespace {

enum class Mode : std::uint8_t { wait, test };

static_assert(Compare{SHMEM_CMP_EQ} == Compare::equal &&
              Compare{SHMEM_CMP_NE} == Compare::not_equal &&
              Compare{SHMEM_CMP_GT} == Compare::greater &&
              Compare{SHMEM_CMP_GE} == Compare::at_least &&
              Compare{SHMEM_CMP_LT} == Compare::less && Compare{SHMEM_CMP_LE} == Compare::at_most);

Compare comparison(int cmp) {
  if (cmp < SHMEM_CMP_EQ || cmp > SHMEM_CMP_LE) refuse("cmp is {}, not a SHMEM_CMP_ constant", cmp);
  return static_cast<Compare>(cmp);
}

bool is_caught(int signal) {
  struct sigaction action {};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
         action.sa_handler != SIG_IGN;
}

/// Whether a timer or another process can start a handler, which may store to a word.
bool catches_signals() {
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) {
    if (is_caught(signal)) return true;
  }
  return std::ranges::any_of(
      std::array{SIGALRM, SIGUSR1, SIGUSR2, SIGINT, SIGTERM, SIGHUP, SIGIO, SIGCHLD}, is_caught);
}

/// A wait that a signal may end begins anew again and again, and so is never taken for a deadlock.
template <class Condition>
void await(const Condition& condition) {
  using Clock = std::chrono::steady_clock;
  // Each new wait spins at first. The search for deadlocks needs 1.5 s or more of the same one.
  constexpr auto kLookPeriod = std::chrono::seconds(1);
  bool is_met = false;
  Clock::time_point next_look = Clock::now() + kLookPeriod;
  const auto ends = [&] {
    is_met = is_met || condition();
    if (is_met || Clock::now() < next_look) return is_met;
    next_look = Clock::now() + kLookPeriod;
    return catches_signals();
  };
  // NOLINTNEXTLINE(bugprone-infinite-loop): `ends` sets it.
  while (!is_met) detail::Exposure::wait_until(job(), std::cref(ends));
}

/// A program may poll for as long as a call gives any one result, and that loop must end with the
/// job. An exit handler or a forked child may still read a word.
void end_with_the_job() {
  if (is_member()) job().check();
}

template <class Condition>
bool meet(Mode mode, const Condition& condition) {
  if (condition()) {
    if (mode == Mode::test) end_with_the_job();
    return true;
  }
  if (mode == Mode::wait) {
    await(condition);
    return true;
  }
  // Programs test in a loop. It must end with the job, and leave the engine a core.
  job().check();
  std::this_thread::yield();
  return false;
}

/// Where a search for any word begins, so that no word is passed over for ever.
std::size_t random_index(std::size_t count) {
  thread_local std::minstd_rand random;
  return random() % count;
}

/// The words that one call looks at, and what they are compared with.
template <class T>
class WaitSet {
 public:
  WaitSet(const char* call, const volatile T* words, std::size_t count, const int* excluded,
          int cmp, T value)
      : call_(call), words_(words), count_(count), excluded_(excluded), value_(value) {
    guarded(call, [&] {
      compare_ = comparison(cmp);
      if (count > 0) symmetric_words("ivar", words, sizeof(T), job().rank(), count);
    });
  }
  WaitSet(const char* call, const volatile T* words, std::size_t count, const int* excluded,
          int cmp, const T* values)
      : WaitSet(call, words, count, excluded, cmp, T{}) {
    values_ = values;
  }

  int all(Mode mode) const {
    std::size_t done = 0;
    const auto condition = [&] {
      while (done < count_ && (is_excluded(done) || is_met(done))) ++done;
      return done == count_;
    };
    return guarded(call_, [&] { return meet(mode, condition) ? 1 : 0; });
  }

  std::size_t any(Mode mode) const {
    if (is_empty()) return SIZE_MAX;
    const std::size_t first = random_index(count_);
    std::size_t index = 0;
    const auto condition = [&] {
      for (std::size_t step = 0; step < count_; ++step) {
        index = (first + step) % count_;
        if (is_met(index)) return true;
      }
      return false;
    };
    return guarded(call_, [&] { return meet(mode, condition) ? index : SIZE_MAX; });
  }

  std::size_t some(Mode mode, std::size_t* indices) const {
    if (is_empty()) return 0;
    std::size_t found = 0;
    const auto condition = [&] {
      found = 0;
      for (std::size_t index = 0; index < count_; ++index) {
        if (is_met(index)) indices[found++] = index;
      }
      return found > 0;
    };
    return guarded(call_, [&] { return meet(mode, condition) ? found : 0; });
  }

 private:
  bool is_excluded(std::size_t index) const {
    return excluded_ != nullptr && excluded_[index] != 0;
  }
  bool is_empty() const {
    std::size_t index = 0;
    while (index < count_ && is_excluded(index)) ++index;
    return index == count_;
  }
  bool is_met(std::size_t index) const {
    return !is_excluded(index) && holds<T>(load_word(words_ + index), compare_,
                                           values_ != nullptr ? values_[index] : value_);
  }

  const char* call_;
  const volatile T* words_;
  std::size_t count_;
  const int* excluded_;
  Compare compare_{};
  T value_;
  const T* values_ = nullptr;
};

const std::uint64_t* signal_word(const std::uint64_t* address) {
  return static_cast<std::uint64_t*>(
      symmetric_words("sig_addr", address, sizeof(*address), job().rank()));
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_FOR_SET(T, NAME, MODE, ALL_RESULT, FORM, V, VALUES)                               \
  ALL_RESULT NAME##_all##FORM(T* ivars, size_t nelems, const int* status, int cmp, V VALUES) {   \
    return static_cast<ALL_RESULT>(                                                              \
        WaitSet<T>(__func__, ivars, nelems, status, cmp, VALUES).all(MODE));                     \
  }                                                                                              \
  size_t NAME##_any##FORM(T* ivars, size_t nelems, const int* status, int cmp, V VALUES) {       \
    return WaitSet<T>(__func__, ivars, nelems, status, cmp, VALUES).any(MODE);                   \
  }                                                                                              \
  size_t NAME##_some##FORM(T* ivars, size_t nelems, size_t* indices, const int* status, int cmp, \
                           V VALUES) {                                                           \
    return WaitSet<T>(__func__, ivars, nelems, status, cmp, VALUES).some(MODE, indices);         \
  }

#define DEFINE_FORMS(T, NAME, MODE, RESULT)                                                       \
  RESULT NAME(volatile T* ivar, int cmp, T cmp_value) {                                           \
    return static_cast<RESULT>(WaitSet<T>(__func__, ivar, 1, nullptr, cmp, cmp_value).all(MODE)); \
  }                                                                                               \
  DEFINE_FOR_SET(T, NAME, MODE, RESULT, , T, cmp_value)                                           \
  DEFINE_FOR_SET(T, NAME, MODE, RESULT, _vector, const T*, cmp_values)

#define DEFINE_WAITS(T, N, A)                              \
  DEFINE_FORMS(T, shmem##N##_wait_until, Mode::wait, void) \
  DEFINE_FORMS(T, shmem##N##_test, Mode::test, int)

#define DEFINE_OLD_WAIT(T, N, A)                          \
  void shmem##N##_wait(volatile T* ivar, T cmp_value) {   \
    shmem##N##_wait_until(ivar, SHMEM_CMP_NE, cmp_value); \
  }

// NOLINTEND(bugprone-macro-parentheses)

LF_SHMEM_WAIT(DEFINE_WAITS, )
LF_SHMEM_OLD_INTEGER(DEFINE_OLD_WAIT, )

void shmem_wait(volatile long* ivar, long cmp_value) { shmem_long_wait(ivar, cmp_value); }

void shmem_wait_until(volatile long* ivar, int cmp, long cmp_value) {
  shmem_long_wait_until(ivar, cmp, cmp_value);
}

uint64_t shmem_signal_fetch(const uint64_t* sig_addr) {
  return guarded(__func__, [&] {
    end_with_the_job();
    return load_word(signal_word(sig_addr));
  });
}

uint64_t shmem_signal_wait_until(uint64_t* sig_addr, int cmp, uint64_t cmp_value) {
  return guarded(__func__, [&] {
    const uint64_t* word = signal_word(sig_addr);
    const landfall::Compare compare = comparison(cmp);
    uint64_t seen = 0;
    await([&] { return holds(seen = load_word(word), compare, cmp_value); });
    return seen;
  });
}
