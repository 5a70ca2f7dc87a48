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

#include "base/fd.hpp"
#include "base/scope_exit.hpp"
#include "checkpoint/fortran_units.hpp"
#include "landfall/error.hpp"
#include "settings/settings.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
extern "C" {
[[gnu::weak]] void _gfortran_st_inquire(void*);
[[gnu::weak]] void _gfortran_st_flush(void*);
[[gnu::weak]] void _gfortran_st_write(void*);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

using Call = void (*)(void*);

/// These references make a program that has libgfortran linked into it export the names.
[[gnu::used, gnu::retain]] const std::array<Call, 3> kExported{
    _gfortran_st_inquire, _gfortran_st_flush, _gfortran_st_write};

/// What gfortran passes for INQUIRE, of which FLUSH takes the start. Compiled programs hold this
/// layout, so it lasts as long as libgfortran.so.5.
struct Statement {
  static constexpr std::int32_t kHasIostat = 1 << 5;
  static constexpr std::int32_t kHasOpened = 1 << 8;
  static constexpr std::int32_t kHasNumber = 1 << 9;
  static constexpr std::int32_t kHasFile = 1 << 14;
  static constexpr std::int32_t kHasName = 1 << 22;
  static constexpr std::int32_t kHasMoreFlags = INT32_MIN;
  static constexpr std::int32_t kHasSize = 1 << 6;  ///< One of the `more_flags`.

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
  std::array<void*, 11> asynchronous_to_pending{};
  std::int64_t* size = nullptr;
  std::array<void*, 32> rest{};
};

struct LoadedObject {
  std::string path;  ///< Empty for the program.
  FortranImage image;
};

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
    static_cast<std::vector<LoadedObject>*>(list)->push_back({info->dlpi_name, image});
    return 0;
  };
  ::dl_iterate_phdr(add, &objects);
  return objects;
}

/// The object's own function, and not that of a library which it needs.
Call own_function(void* handle, const FortranImage& image, const char* name) {
  void* function = ::dlsym(handle, name);
  const bool is_own = overlap({reinterpret_cast<std::uintptr_t>(function), 1}, image.addresses);
  return is_own ? reinterpret_cast<Call>(function) : nullptr;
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

/// Gives 0 or an errno. libgfortran reports no failure of a flush, but leaves errno.
int error_of(Call flushing, Statement statement) {
  errno = 0;
  flushing(&statement);
  // It repeats an interrupted write. A program whose output is closed has nowhere to lose it.
  return errno == EINTR || errno == EBADF ? 0 : errno;
}

int flush_by_number(Call flush, std::int32_t unit) {
  std::int32_t status = 0;
  return error_of(flush, {.flags = Statement::kHasIostat, .unit = unit, .iostat = &status});
}

/// Another thread may close a NEWUNIT just now, and its next internal WRITE then takes the number,
/// on which FLUSH crashes. To ask for the size of the unit's file flushes too, and needs no number.
/// Gives nothing if that has not reached the unit, which may have been closed.
std::optional<int> flush_by_file(Call inquire, Call flush, const WrittenUnit& unit) {
  const auto link = [](int to) { return fmt::format("/proc/thread-self/fd/{}", to); };
  const Fd file(::open(link(unit.descriptor).c_str(), O_PATH | O_CLOEXEC));
  struct stat found {};
  if (::fstat(file.get(), &found) != 0 || found.st_dev != unit.device ||
      found.st_ino != unit.inode) {
    return std::nullopt;
  }
  // The file may lead to another unit, which on a pipe would lose its input.
  if (unit.may_hold_more || !S_ISREG(found.st_mode)) return flush_by_number(flush, unit.number);
  const std::string path = link(file.get());
  std::int32_t status = 0;
  std::int32_t number = 0;
  std::int64_t size = 0;
  const int error = error_of(inquire, {.flags = Statement::kHasIostat | Statement::kHasNumber |
                                                Statement::kHasFile | Statement::kHasMoreFlags,
                                       .iostat = &status,
                                       .number = &number,
                                       .file = path.data(),
                                       .file_length = path.size(),
                                       .more_flags = Statement::kHasSize,
                                       .size = &size});
  constexpr std::int32_t kNotOpen = -1;
  if (number == kNotOpen) return 0;
  return number == unit.number || error != 0 ? std::optional(error) : std::nullopt;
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

std::optional<std::string> flush_units_of(void* handle, const FortranImage& image) {
  if (own_function(handle, image, "_gfortran_st_write") == nullptr) return std::nullopt;
  const Call inquire = own_function(handle, image, "_gfortran_st_inquire");
  const Call flush = own_function(handle, image, "_gfortran_st_flush");

  constexpr std::int32_t kNoUnit = -5;  // The search for it takes only the lock of the tree.
  const auto look = [&] { return written_units(image, [&] { is_open(inquire, kNoUnit); }); };
  const auto units = look();
  if (!units) {
    constexpr std::int32_t kOutputUnit = 6;
    if (!is_open(inquire, kOutputUnit)) return std::nullopt;
    return "cannot flush Fortran's units, since it does not know this version of libgfortran";
  }
  if (flush == nullptr) {
    if (std::ranges::none_of(*units, needs_flush)) return std::nullopt;
    return "cannot flush the units of a static libgfortran: link with "
           "-Wl,-u,_gfortran_st_inquire,-u,_gfortran_st_flush";
  }
  std::optional<std::string> loss;
  const auto note = [&](const WrittenUnit& unit, int error) {
    if (error == 0 || loss) return;
    loss = fmt::format("cannot flush {}: {}", name_of(inquire, unit.number),
                       std::generic_category().message(error));
  };
  std::vector<WrittenUnit> missed;
  for (const WrittenUnit& unit : *units) {
    const std::optional<int> error = unit.number >= 0 || inquire == nullptr
                                         ? flush_by_number(flush, unit.number)
                                         : flush_by_file(inquire, flush, unit);
    error ? note(unit, *error) : missed.push_back(unit);
  }
  if (missed.empty()) return loss;
  // Those that outlast any CLOSE under way have a file that leads to another unit.
  for (const WrittenUnit& unit : missed) is_open(inquire, unit.number);
  for (const WrittenUnit& unit : look().value_or(missed)) {
    if (is_among(unit, missed)) note(unit, flush_by_number(flush, unit.number));
  }
  return loss;
}

}  // namespace

std::optional<std::string> flush_fortran() try {
  std::optional<std::string> first_loss;
  for (const auto& [path, image] : loaded_objects()) {
    void* handle = ::dlopen(path.empty() ? nullptr : path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (handle == nullptr) continue;
    const ScopeExit closes([&] { ::dlclose(handle); });
    const std::optional<std::string> loss = flush_units_of(handle, image);
    if (!first_loss) first_loss = loss;
  }
  ::dlerror();  // NOLINT(concurrency-mt-unsafe): each thread has its own, which this clears.
  return first_loss;
} catch (const Error& error) {
  return error.what();
}

}  // namespace landfall
