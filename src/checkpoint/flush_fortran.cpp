#include "checkpoint/flush_fortran.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <span>
#include <system_error>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/elf_object.hpp"
#include "base/fd.hpp"
#include "base/scope_exit.hpp"
#include "checkpoint/fortran_units.hpp"
#include "checkpoint/program_symbols.hpp"
#include "landfall/error.hpp"
#include "landfall/landfall.h"
#include "settings/settings.hpp"

// A program that has libgfortran linked into it exports what this library names, and a plugin with
// a shared libgfortran then calls that. So name only this obsolete function, which does nothing.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's name.
extern "C" [[gnu::weak]] void _gfortran_st_wait(void*);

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

/// An object's own functions. It holds a libgfortran if it has `mark`.
struct Calls {
  Calls() = default;
  explicit Calls(const std::function<Call(const char*)>& find)
      : mark(find("_gfortran_st_wait")), inquire(find(kInquire)), flush(find(kFlush)) {
    if (mark == nullptr) mark = find("_gfortran_st_write");
    if (mark == nullptr) mark = find("_gfortran_flush_i4");  // Linking with 0.4.0 exported this.
  }

  static constexpr auto kInquire = "_gfortran_st_inquire", kFlush = "_gfortran_st_flush";

  Call mark = nullptr, inquire = nullptr, flush = nullptr;
};

/// For this thread's next flush only, since the caller may be unloaded after it.
thread_local Calls offered_calls;

struct LoadedObject {
  std::string path;  ///< Empty for the program.
  FortranImage image;
  /// Nothing if only the loader can find them, or keep them from being unloaded. Its lock is
  /// avoided, since a plugin's constructor holds it, and may wait for this thread.
  std::optional<Calls> calls;
};

std::optional<Calls> lasting_calls_of(const dl_phdr_info& info) {
  const ElfObject object(info);
  if (!object.has_gnu_hash_table()) return std::nullopt;
  const Calls calls([&](const char* name) {
    const ElfObject::Symbol* symbol = object.definition(name);
    return symbol != nullptr ? reinterpret_cast<Call>(object.address_of(*symbol)) : nullptr;
  });
  // The loader keeps the object that this library's own reference is bound to.
  const bool stays = *info.dlpi_name == 0 || calls.mark == _gfortran_st_wait;
  return calls.mark == nullptr || stays ? std::optional(calls) : std::nullopt;
}

std::vector<LoadedObject> loaded_objects() {
  std::vector<LoadedObject> objects;
  const auto add = [](dl_phdr_info* info, std::size_t, void* list) {
    FortranImage image;
    for (const auto& segment : std::span(info->dlpi_phdr, info->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD) continue;
      const std::uint64_t start = info->dlpi_addr + segment.p_vaddr;
      if (image.addresses.bytes == 0) image.addresses.offset = start;
      image.addresses.bytes = start + segment.p_memsz - image.addresses.offset;
      image.variables.push_back({start + segment.p_filesz, segment.p_memsz - segment.p_filesz});
    }
    static_cast<std::vector<LoadedObject>*>(list)->push_back(
        {info->dlpi_name, image, lasting_calls_of(*info)});
    return 0;
  };
  ::dl_iterate_phdr(add, &objects);
  return objects;
}

bool is_within(const FortranImage& image, Call function) {
  return overlap({reinterpret_cast<std::uintptr_t>(function), 1}, image.addresses);
}

/// Adds those that the program has, but does not export.
Calls with_unexported(Calls calls, const FortranImage& image) {
  if (calls.mark == nullptr || (calls.inquire != nullptr && calls.flush != nullptr)) return calls;
  static const auto kFunctions = functions_of_program({Calls::kInquire, Calls::kFlush});
  for (const auto& [name, address] : kFunctions) {
    const auto function = reinterpret_cast<Call>(address);
    if (!is_within(image, function)) continue;
    (name == Calls::kInquire ? calls.inquire : calls.flush) = function;
  }
  return calls;
}

/// The object's own function, and not that of a library which it needs.
Call own_function(void* handle, const FortranImage& image, const char* name) {
  const auto function = reinterpret_cast<Call>(::dlsym(handle, name));
  return is_within(image, function) ? function : nullptr;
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

int flush_by_number(Call flush, const WrittenUnit& unit) {
  std::int32_t status = 0;
  Statement statement{.flags = Statement::kHasIostat, .unit = unit.number, .iostat = &status};
  const int error = error_of(flush, statement);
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

/// Another thread may close a NEWUNIT just now, and its next internal WRITE then takes the number,
/// on which FLUSH crashes. To ask for the size of the unit's file flushes too, and needs no number.
/// Gives nothing if that has not reached the unit, which may have been closed.
std::optional<int> flush_by_file(Call inquire, Call flush, const WrittenUnit& unit) {
  const FileOfUnit file(unit);
  if (!file.is_found()) return std::nullopt;
  if (unit.may_hold_more || !file.is_regular()) return flush_by_number(flush, unit);
  std::int32_t status = 0;
  std::int32_t number = 0;
  std::int64_t size = 0;
  Statement inquiry = file.inquiry(status, number);
  inquiry.more_flags = Statement::kHasSize;
  inquiry.size = &size;
  const int error = error_of(inquire, inquiry);
  constexpr std::int32_t kNotOpen = -1;
  if (number == kNotOpen) return 0;
  return number == unit.number || error != 0 ? std::optional(error) : std::nullopt;
}

/// Whether the last of an asynchronous unit's transfers is a READ. A FLUSH would take its error,
/// such as the end of the file, from the program's WAIT. INQUIRE does not.
bool ends_with_read(Call inquire, const WrittenUnit& unit) {
  if (!unit.is_asynchronous || !unit.may_be_read || inquire == nullptr) return false;
  const FileOfUnit file(unit);
  // Another thread may keep the unit busy for ever. FLUSH holds that one off.
  const Time deadline = clock_now() + std::chrono::seconds(1);
  while (file.is_regular() && clock_now() < deadline) {
    std::int32_t status = 0;
    std::int32_t number = 0;
    std::int32_t pending = 0;
    Statement inquiry = file.inquiry(status, number);
    inquiry.more_flags = Statement::kHasPending;
    inquiry.pending = &pending;
    inquire(&inquiry);
    if (number != unit.number) return false;
    if (pending == 0) return was_last_read(unit);
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  return false;
}

bool is_among(const WrittenUnit& unit, const std::vector<WrittenUnit>& units) {
  return std::ranges::any_of(units, [&](const WrittenUnit& other) {
    return other.number == unit.number && other.priority == unit.priority;
  });
}

bool needs_flush(const WrittenUnit& unit) {
  const std::string unbuffered = environment_value("GFORTRAN_UNBUFFERED_ALL").value_or("");
  return unit.is_stream || (unit.has_buffer && unbuffered.find_first_of("yY1") != 0);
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

std::optional<std::string> flush_units_of(const Calls& calls, const FortranImage& image) {
  if (calls.mark == nullptr) return std::nullopt;
  const Call inquire = calls.inquire;
  const Call flush = calls.flush;

  const auto ask_if_open = [&](std::int32_t unit) {
    return inquire != nullptr ? is_open(inquire, unit) : is_open_by_hidden_calls(image, unit);
  };
  constexpr auto kLacksCalls =
      "cannot flush the units of a static libgfortran: link with "
      "-Wl,-u,_gfortran_st_inquire,-u,_gfortran_st_flush, and -rdynamic if it is stripped";
  constexpr std::int32_t kNoUnit = -5;  // The search for it takes only the lock of the tree.
  const auto look = [&] {
    return written_units(
        image, [&] { ask_if_open(kNoUnit); },
        [&](std::int32_t unit) { return ask_if_open(unit).value_or(true); });
  };
  auto units = look();
  if (!units) {
    if (!ask_if_open(kNoUnit).has_value()) return kLacksCalls;
    return "cannot flush Fortran's units, since it does not know this version of libgfortran";
  }
  std::optional<std::string> loss = flush_and_remove_held(*units);
  const auto note = [&](const WrittenUnit& unit, int error) {
    if (error == 0 || loss) return;
    loss = fmt::format("cannot flush {}: {}", name_of(inquire, unit.number),
                       std::generic_category().message(error));
  };
  if (flush == nullptr) {
    for (const WrittenUnit& unit : *units) {
      if (!needs_flush(unit)) continue;
      const std::optional<int> error = flush_by_hidden_calls(image, unit);
      if (!error) return kLacksCalls;
      note(unit, unless_harmless(*error));
    }
    return loss;
  }
  std::vector<WrittenUnit> missed;
  for (WrittenUnit unit : *units) {
    const bool was_read = ends_with_read(inquire, unit);
    if (was_read) unit.may_hold_more = false;
    const std::optional<int> error = !was_read && (unit.number >= 0 || inquire == nullptr)
                                         ? flush_by_number(flush, unit)
                                         : flush_by_file(inquire, flush, unit);
    error ? note(unit, *error) : missed.push_back(unit);
  }
  if (missed.empty()) return loss;
  // Those that outlast any CLOSE under way have a file that leads to another unit.
  for (const WrittenUnit& unit : missed) is_open(inquire, unit.number);
  for (const WrittenUnit& unit : look().value_or(missed)) {
    if (is_among(unit, missed)) note(unit, flush_by_number(flush, unit));
  }
  return loss;
}

std::optional<std::string> flush_units_of(const LoadedObject& object, const Calls& offered) {
  const FortranImage& image = object.image;
  if (is_within(image, offered.mark) && is_within(image, offered.inquire) &&
      is_within(image, offered.flush)) {
    return flush_units_of(offered, image);
  }
  if (object.calls) return flush_units_of(with_unexported(*object.calls, image), image);
  const std::string& path = object.path;
  void* handle = ::dlopen(path.empty() ? nullptr : path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
  if (handle == nullptr) return std::nullopt;
  const ScopeExit closes([&] { ::dlclose(handle); });
  const Calls calls([&](const char* name) { return own_function(handle, image, name); });
  return flush_units_of(with_unexported(calls, image), image);
}

}  // namespace

std::optional<std::string> flush_fortran() try {
  const Calls offered = std::exchange(offered_calls, {});
  std::optional<std::string> first_loss;
  for (const LoadedObject& object : loaded_objects()) {
    const std::optional<std::string> loss = flush_units_of(object, offered);
    if (!first_loss) first_loss = loss;
  }
  ::dlerror();  // NOLINT(concurrency-mt-unsafe): each thread has its own, which this clears.
  return first_loss;
} catch (const Error& error) {
  return error.what();
}

}  // namespace landfall

void lf_offer_fortran_calls(void (*write)(void*), void (*inquire)(void*), void (*flush)(void*)) {
  landfall::offered_calls.mark = write;
  landfall::offered_calls.inquire = inquire;
  landfall::offered_calls.flush = flush;
}
