#include "checkpoint/flush_fortran.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <system_error>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/fortran_units.hpp"
#include "checkpoint/fortran_writes.hpp"
#include "checkpoint/null_fault.hpp"
#include "landfall/error.hpp"
#include "landfall/landfall.h"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using Call = void (*)(void*);

/// What gfortran passes for INQUIRE, of which FLUSH takes the start. Compiled programs hold this
/// layout, so it lasts as long as libgfortran.so.5.
struct Statement {
  static constexpr std::int32_t kOutcome = 3;  ///< The library sets these bits after a failure.
  static constexpr std::int32_t kHasIostat = 1 << 5;
  static constexpr std::int32_t kHasOpened = 1 << 8;
  static constexpr std::int32_t kHasNumber = 1 << 9;
  static constexpr std::int32_t kHasFile = 1 << 14;
  static constexpr std::int32_t kHasName = 1 << 22;
  static constexpr std::int32_t kHasMoreFlags = INT32_MIN;
  static constexpr std::int32_t kHasPending = 1 << 5, kHasSize = 1 << 6;  ///< In `more_flags`.

  std::int32_t flags = 0;
  std::int32_t unit = 0;
  const char* source = "";
  std::int32_t line = 0;
  std::array<void*, 2> iomsg{};
  std::int32_t* iostat = nullptr;
  void* exist = nullptr;
  std::int32_t* opened = nullptr;
  std::int32_t* number = nullptr;
  std::array<void*, 4> named_to_stream_position{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<void*, 14> access_to_pad{};
  char* name = nullptr;
  std::size_t name_length = 0;
  std::array<void*, 16> sequential_to_convert{};
  std::int32_t more_flags = 0;
  std::array<void*, 10> asynchronous_to_sign{};
  std::int32_t* pending = nullptr;
  std::int64_t* size = nullptr;
  std::array<void*, 32> rest{};
};

/// Null where a static libgfortran lacks the statement, or has no symbol for it.
struct Calls {
  Call inquire = nullptr, flush = nullptr;
};

/// For this thread's next flush only, since the caller may be unloaded after it.
thread_local Calls offered_calls;

Calls calls_of(const FortranImage& image, const Calls& offered) {
  const auto is_own = [&](Call function) {
    return overlap({reinterpret_cast<std::uintptr_t>(function), 1}, image.addresses);
  };
  if (is_own(offered.inquire) && is_own(offered.flush)) return offered;
  return {reinterpret_cast<Call>(image.function(FortranImage::kInquire)),
          reinterpret_cast<Call>(image.function(FortranImage::kFlush))};
}

bool is_open(Call inquire, std::int32_t unit) {
  std::int32_t status = 0;
  std::int32_t opened = 0;
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasOpened,
                    .unit = unit,
                    .iostat = &status,
                    .opened = &opened};
  if (inquire != nullptr) inquire(&inquiry);
  return opened != 0;
}

std::string name_of(Call inquire, std::int32_t unit) {
  std::int32_t status = 0;
  std::string name(PATH_MAX, ' ');
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasName,
                    .unit = unit,
                    .iostat = &status,
                    .name = name.data(),
                    .name_length = name.size()};
  if (inquire != nullptr) inquire(&inquiry);
  name.erase(name.find_last_not_of(' ') + 1);
  return name.empty() ? fmt::format("Fortran's unit {}", unit) : name;
}

/// libgfortran repeats an interrupted write. A program whose output is closed has nowhere to lose
/// it.
int unless_harmless(int error) { return error == EINTR || error == EBADF ? 0 : error; }

/// Gives 0 or an errno. libgfortran reports no failure of a flush, but leaves errno.
int error_of(Call flushing, Statement& statement) {
  errno = 0;
  flushing(&statement);
  return unless_harmless(errno);
}

int flush_by_number(const FortranImage& image, Call flush, const WrittenUnit& unit) {
  std::int32_t status = 0;
  Statement statement{.flags = Statement::kHasIostat, .unit = unit.number, .iostat = &status};
  int error = 0;
  const auto run = [&] { error = error_of(flush, statement); };
  if (unit.number >= 0) {
    run();
  } else if (faults_on_null(run)) {
    // Another thread has closed the NEWUNIT, which flushed it, and then used its number for an
    // internal WRITE. That leaves a unit without a stream, which FLUSH locks but does not check.
    return unlock_internal_unit(image, unit.number) ? 0 : EFAULT;
  }
  constexpr std::int32_t kBadOption = 5002, kBadUnit = 5005;  // Either means that it is closed.
  if ((statement.flags & Statement::kOutcome) == 0 || !unit.is_asynchronous ||
      status == kBadOption || std::abs(status) == kBadUnit) {
    return error;
  }
  unlock_if_held(unit);
  return EIO;  // The cause is in the errno of the library's thread.
}

/// The unit's file, under a name that stays while this lasts.
class FileOfUnit {
 public:
  explicit FileOfUnit(const WrittenUnit& unit)
      : file_(::open(link(unit.descriptor).c_str(), O_PATH | O_CLOEXEC)), path_(link(file_.get())) {
    struct stat found {};
    is_found_ = ::fstat(file_.get(), &found) == 0 && found.st_dev == unit.device &&
                found.st_ino == unit.inode;
    is_regular_ = is_found_ && S_ISREG(found.st_mode);
  }

  /// Otherwise the unit may have been closed.
  bool is_found() const { return is_found_; }
  /// A file may lead to another unit, which on a pipe would lose its input or wait for more.
  bool is_regular() const { return is_regular_; }

  /// Gives `number` the unit that answers.
  Statement inquiry(std::int32_t& status, std::int32_t& number) const {
    return {.flags = Statement::kHasIostat | Statement::kHasNumber | Statement::kHasFile |
                     Statement::kHasMoreFlags,
            .iostat = &status,
            .number = &number,
            .file = path_.data(),
            .file_length = path_.size()};
  }

 private:
  static std::string link(int to) { return fmt::format("/proc/thread-self/fd/{}", to); }

  Fd file_;
  std::string path_;
  bool is_found_ = false, is_regular_ = false;
};

/// To ask for the size of a NEWUNIT's file flushes too. It needs no number, and so no signal
/// handler. Gives nothing if that has not reached the unit, which may have been closed.
std::optional<int> flush_by_file(const FortranImage& image, const Calls& calls,
                                 const WrittenUnit& unit) {
  const FileOfUnit file(unit);
  if (!file.is_found()) return std::nullopt;
  // A formatted record that a full disk has refused waits in a buffer that only FLUSH empties.
  if (unit.is_formatted || unit.may_hold_more || !file.is_regular()) {
    return flush_by_number(image, calls.flush, unit);
  }
  std::int32_t status = 0;
  std::int32_t number = 0;
  std::int64_t size = 0;
  Statement inquiry = file.inquiry(status, number);
  inquiry.more_flags = Statement::kHasSize;
  inquiry.size = &size;
  const int error = error_of(calls.inquire, inquiry);
  constexpr std::int32_t kNotOpen = -1;
  if (number == kNotOpen) return 0;
  return number == unit.number || error != 0 ? std::optional(error) : std::nullopt;
}

bool has_pending_transfer(Call inquire, const WrittenUnit& unit) {
  std::int32_t status = 0;
  std::int32_t pending = 0;
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasMoreFlags,
                    .unit = unit.number,
                    .iostat = &status,
                    .more_flags = Statement::kHasPending,
                    .pending = &pending};
  // INQUIRE does not check for a unit that has been closed meanwhile. It then holds no lock.
  return !faults_on_null([&] { inquire(&inquiry); }) && pending != 0;
}

bool may_wait_for_input(const WrittenUnit& unit) {
  return unit.is_asynchronous && unit.may_be_read && !FileOfUnit(unit).is_regular();
}

enum class LastTransfer { write, read, read_without_input };

/// FLUSH waits for all transfers of an asynchronous unit. If the last is a READ, FLUSH would take
/// its error, such as the end of the file, from the program's WAIT. Nothing shows whether a WRITE
/// is queued behind a READ that still waits.
LastTransfer await_transfers(Call inquire, const WrittenUnit& unit) {
  using namespace std::chrono_literals;
  if (!unit.is_asynchronous || !unit.may_be_read || inquire == nullptr) return LastTransfer::write;
  const bool may_lack_input = may_wait_for_input(unit);
  // Counting the naps leaves out this rank's own pauses.
  constexpr Duration kNap = 500us, kPatienceWithOthers = 1s, kPatienceForInput = 2s;
  for (Duration waited{}; waited < kPatienceForInput; waited += kNap) {
    // INQUIRE would wait for a READ that is not asynchronous.
    const bool is_busy =
        (may_lack_input && is_in_statement(unit)) || has_pending_transfer(inquire, unit);
    const bool is_reading = was_last_read(unit);
    if (!is_busy) return is_reading ? LastTransfer::read : LastTransfer::write;
    // Another thread may keep the unit busy for ever. FLUSH holds that one off.
    if (waited >= kPatienceWithOthers && !(may_lack_input && is_reading))
      return LastTransfer::write;
    std::this_thread::sleep_for(kNap);
  }
  return LastTransfer::read_without_input;
}

bool is_among(const WrittenUnit& unit, const std::vector<WrittenUnit>& units) {
  return std::ranges::any_of(units, [&](const WrittenUnit& other) {
    return other.number == unit.number && other.priority == unit.priority;
  });
}

bool needs_flush(const WrittenUnit& unit) {
  // The oldest versions keep the file and the count of dirty bytes elsewhere.
  return unit.may_hold_more ||
         (unit.has_buffer && (unit.is_buffer_dirty || !FileOfUnit(unit).is_found()));
}

/// A function in the list of a WRITE may take the checkpoint.
std::optional<std::string> flush_and_remove_held(std::vector<WrittenUnit>& units) {
  std::optional<std::string> loss;
  for (const WrittenUnit& held : units) {
    if (!held.is_held) continue;
    const int error = held.may_hold_more ? EDEADLK : unless_harmless(flush_held(held));
    if (error != 0) {
      loss = fmt::format("cannot flush Fortran's unit {} from within a statement on it: {}",
                         held.number, std::generic_category().message(error));
    }
    // These go by their numbers, since the file may lead to the held unit.
    for (WrittenUnit& other : units) {
      other.may_hold_more |=
          !other.is_held && other.device == held.device && other.inode == held.inode;
    }
  }
  std::erase_if(units, [](const WrittenUnit& unit) { return unit.is_held; });
  return loss;
}

using Choice = std::function<void(std::vector<WrittenUnit>&)>;

std::optional<std::string> flush_units_of(const Calls& calls, const FortranImage& image,
                                          const Choice& choose, std::vector<WrittenUnit>& seen) {
  const Call inquire = calls.inquire;
  const Call flush = calls.flush;

  const auto ask_if_open = [&](std::int32_t unit) {
    return inquire != nullptr ? is_open(inquire, unit) : is_open_by_hidden_calls(image, unit);
  };
  const auto lacks_calls = [&] {
    return fmt::format(
        "cannot flush the units of the static libgfortran in {}: flush them before the checkpoint, "
        "or link with -Wl,-u,_gfortran_st_inquire,-u,_gfortran_st_flush, and either export those "
        "or do not strip it",
        image.path.empty() ? "the program" : image.path);
  };
  constexpr std::int32_t kNoUnit = -5;  // The search for it takes only the lock of the tree.
  const auto look = [&] {
    return written_units(
        image, [&] { ask_if_open(kNoUnit); },
        [&](std::int32_t unit) { return ask_if_open(unit).value_or(true); });
  };
  auto units = look();
  if (!units) {
    if (!ask_if_open(kNoUnit).has_value()) return lacks_calls();
    return "cannot flush Fortran's units, since it does not know this version of libgfortran";
  }
  seen.insert(seen.end(), units->begin(), units->end());
  choose(*units);
  std::optional<std::string> loss = flush_and_remove_held(*units);
  const auto note = [&](const WrittenUnit& unit, int error) {
    if (error == 0 || loss) return;
    loss = fmt::format("cannot flush {}: {}", name_of(inquire, unit.number),
                       std::generic_category().message(error));
  };
  if (flush == nullptr) {
    for (const WrittenUnit& unit : *units) {
      const std::optional<int> error = flush_by_hidden_calls(image, unit);
      if (!error && needs_flush(unit)) return lacks_calls();
      note(unit, unless_harmless(error.value_or(0)));
    }
    return loss;
  }
  std::vector<WrittenUnit> missed;
  for (const WrittenUnit& unit : *units) {
    if (inquire == nullptr && may_wait_for_input(unit)) return lacks_calls();
    const LastTransfer last = await_transfers(inquire, unit);
    if (last == LastTransfer::read_without_input) {
      return fmt::format(
          "cannot flush Fortran's unit {}, which is asynchronous and waits for input: open it with "
          "action=\"read\", or WAIT for it before the checkpoint",
          unit.number);
    }
    if (last == LastTransfer::read) continue;
    const std::optional<int> error = unit.number >= 0 || inquire == nullptr
                                         ? flush_by_number(image, flush, unit)
                                         : flush_by_file(image, calls, unit);
    error ? note(unit, *error) : missed.push_back(unit);
  }
  if (missed.empty()) return loss;
  // Those that outlast any CLOSE under way have a file that leads to another unit.
  for (const WrittenUnit& unit : missed) is_open(inquire, unit.number);
  for (const WrittenUnit& unit : look().value_or(missed)) {
    if (is_among(unit, missed)) note(unit, flush_by_number(image, flush, unit));
  }
  return loss;
}

std::optional<std::string> flush_chosen(const Choice& choose) try {
  const Calls offered = std::exchange(offered_calls, {});
  std::optional<std::string> first_loss;
  std::vector<WrittenUnit> units;
  for_each_fortran_image([&](const FortranImage& image, bool is_ready) {
    if (!is_ready && !has_open_unit(image)) return;
    std::optional<DestructorsHeldBack> held_back;
    if (is_ready) watch_writes(image);
    if (!is_ready) held_back.emplace(image);
    const std::optional<std::string> loss =
        flush_units_of(calls_of(image, offered), image, choose, units);
    if (!first_loss) first_loss = loss;
  });
  const std::optional<std::string> earlier_loss = take_failed_write(units);
  return first_loss ? first_loss : earlier_loss;
} catch (const Error& error) {
  return error.what();
}

/// A program may write before it joins.
[[gnu::constructor]] void watch_from_start() {
  if (!environment_value(kRestartsVariable) && !environment_value("LANDFALL_CHECKPOINT_DIR"))
    return;
  for (const FortranImage& image : lasting_fortran_images()) watch_writes(image);
}

}  // namespace

std::optional<std::string> flush_fortran() {
  return flush_chosen([](std::vector<WrittenUnit>&) {});
}

bool flush_fortran_at_end(pid_t waiter, BusyUnits busy) {
  bool has_skipped = false;
  flush_chosen([&](std::vector<WrittenUnit>& units) {
    for (WrittenUnit& unit : units) unit.is_held |= is_held_by(unit, waiter);
    std::erase_if(units, [&](const WrittenUnit& unit) {
      if (unit.is_held || !is_in_statement(unit)) return false;
      if (!needs_flush(unit)) return true;
      has_skipped = busy == BusyUnits::skip;
      return has_skipped;
    });
  });
  return has_skipped;
}

void watch_fortran() {
  for_each_fortran_image([](const FortranImage& image, bool is_ready) {
    if (is_ready) watch_writes(image);
  });
}

}  // namespace landfall

void lf_offer_fortran_calls(void (*)(void*), void (*inquire)(void*), void (*flush)(void*)) {
  landfall::offered_calls = {inquire, flush};
}
