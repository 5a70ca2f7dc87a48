#include "checkpoint/flush_fortran.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <mutex>
#include <utility>

#include "base/scope_exit.hpp"
#include "checkpoint/aside.hpp"
#include "landfall/landfall.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
extern "C" {
// Null in a program without Fortran.
[[gnu::weak, gnu::visibility("default")]] void _gfortran_st_flush(void*);
[[gnu::weak, gnu::visibility("default")]] void _gfortran_st_inquire(void*);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

using Call = void (*)(void*);

constexpr std::int32_t kErrorUnit = 0, kOutputUnit = 6;

/// What gfortran passes for INQUIRE, of which FLUSH takes the start. Compiled programs hold this
/// layout, so it lasts as long as libgfortran.so.5.
struct Statement {
  static constexpr std::int32_t kHasIostat = 1 << 5, kHasFile = 1 << 14, kHasMoreFlags = INT32_MIN;
  static constexpr std::int32_t kHasSize = 1 << 6;  ///< In `more_flags`.

  std::int32_t flags = 0;
  std::int32_t unit = 0;
  const char* source = "";
  std::int32_t line = 0;
  std::array<void*, 2> iomsg{};
  std::int32_t* iostat = nullptr;
  std::array<void*, 7> exist_to_stream_position{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<void*, 32> access_to_convert{};
  std::int32_t more_flags = 0;
  std::array<void*, 11> asynchronous_to_pending{};
  std::int64_t* size = nullptr;
  std::array<void*, 32> rest{};
};

/// For this thread's next checkpoint only, since the caller may be unloaded after it.
thread_local Call offered_flush = nullptr;

struct LogFlush {
  bool await() const {
    return !done.valid() || done.wait_for(std::chrono::seconds(1)) == std::future_status::ready;
  }
  std::mutex mutex;
  std::future<void> done;
};

void flush_unit(Call flush, std::int32_t unit) {
  std::int32_t status = 0;
  Statement statement{.flags = Statement::kHasIostat, .unit = unit, .iostat = &status};
  flush(&statement);
}

/// No call lists the numbers of NEWUNIT, but to ask for a file's size flushes its unit.
void flush_file(const std::string& path) {
  std::int32_t status = 0;
  std::int64_t size = 0;
  Statement statement{
      .flags = Statement::kHasIostat | Statement::kHasFile | Statement::kHasMoreFlags,
      .iostat = &status,
      .file = path.data(),
      .file_length = path.size(),
      .more_flags = Statement::kHasSize,
      .size = &size};
  _gfortran_st_inquire(&statement);
}

bool is_written_file(int descriptor) {
  struct stat file {};
  return ::fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) &&
         (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

}  // namespace

void flush_fortran_log() {
  const Call offered = std::exchange(offered_flush, nullptr);
  const Call flush = offered != nullptr ? offered : _gfortran_st_flush;
  if (flush == nullptr) return;
  // Never destroyed, since the last flush of exit() comes after the statics. A thread_local's
  // destructor would need the loader's lock, which a constructor that waits for this thread holds.
  static LogFlush& latest = *new LogFlush;
  // One that was left behind must end before libgfortran frees its units.
  static const ScopeExit awaits_at_exit([] {
    if (const std::unique_lock lock(latest.mutex, std::try_to_lock); lock) latest.await();
  });
  const std::scoped_lock lock(latest.mutex);
  if (!latest.await()) return;
  latest.done = begin_aside([flush] { flush_unit(flush, kOutputUnit); });
  if (latest.await()) latest.done = {};
}

std::vector<std::future<void>> begin_last_fortran_flush() {
  std::vector<std::future<void>> flushes;
  for (const std::int32_t unit : {kOutputUnit, kErrorUnit}) {
    if (_gfortran_st_flush != nullptr)
      flushes.push_back(begin_aside([unit] { flush_unit(_gfortran_st_flush, unit); }));
  }
  if (_gfortran_st_inquire == nullptr) return flushes;
  std::error_code unlisted;
  for (const auto& link : std::filesystem::directory_iterator("/proc/thread-self/fd", unlisted)) {
    if (is_written_file(std::stoi(link.path().filename())))
      flushes.push_back(begin_aside([path = link.path().native()] { flush_file(path); }));
  }
  return flushes;
}

}  // namespace landfall

void lf_offer_fortran_calls(void (*)(void*), void (*)(void*), void (*flush)(void*)) {
  landfall::offered_flush = flush;
}
