#include "checkpoint/fortran_units.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "settings/settings.hpp"

namespace landfall {

/// What gfortran passes for INQUIRE, of which FLUSH takes the start. Compiled programs hold this
/// layout, so it lasts as long as libgfortran.so.5.
struct FortranStatement {
  static constexpr std::int32_t kHasIostat = 1 << 5;
  static constexpr std::int32_t kHasNumber = 1 << 9;
  static constexpr std::int32_t kHasNextRecord = 1 << 11;
  static constexpr std::int32_t kHasRecordLength = 1 << 12;
  static constexpr std::int32_t kHasFile = 1 << 14;
  static constexpr std::int32_t kHasAction = 1 << 19;

  std::int32_t flags = 0;
  std::int32_t unit = 0;
  const char* source = "";
  std::int32_t line = 0;
  std::array<void*, 2> iomsg{};
  std::int32_t* iostat = nullptr;
  std::array<void*, 2> exist_and_opened{};
  std::int32_t* number = nullptr;
  std::int32_t* named = nullptr;
  std::int64_t* next_record = nullptr;
  std::int64_t* record_length = nullptr;
  std::int64_t* stream_position = nullptr;
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<void*, 8> access_to_position{};
  std::size_t action_length = 0;
  char* action = nullptr;
  std::array<void*, 64> rest{};
};

}  // namespace landfall

// These make a program that has libgfortran linked into it export them.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
extern "C" {
[[gnu::weak]] void _gfortran_st_inquire(landfall::FortranStatement*);
[[gnu::weak]] void _gfortran_st_flush(landfall::FortranStatement*);
[[gnu::weak]] std::int32_t _gfortran_fnum_i4(std::int32_t* unit);
[[gnu::weak]] void _gfortran_st_write(landfall::FortranStatement*);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

using Statement = FortranStatement;

constexpr std::int32_t kErrorUnit = 0;
constexpr std::int32_t kInputUnit = 5;
constexpr std::int32_t kOutputUnit = 6;
constexpr std::int32_t kLastNumberedUnit = 9999;
/// NEWUNIT gives the first free number from here down.
constexpr std::int32_t kFirstNewUnit = -10;
constexpr std::int32_t kMostNewUnits = 4096;

/// A plug-in, such as a Python module, may have brought the library after this one was bound.
template <class Function>
Function* find(Function* bound, void* library, const char* name) {
  if (bound != nullptr || library == nullptr) return bound;
  return reinterpret_cast<Function*>(::dlsym(library, name));
}

/// libgfortran reports no failure of a flush, but leaves errno. It gets over these two itself.
int error_of(const auto& flush) {
  errno = 0;
  flush();
  return errno == EINTR || errno == ESPIPE ? 0 : errno;
}

}  // namespace

FortranUnits::FortranUnits()
    : library_(::dlopen("libgfortran.so.5", RTLD_LAZY | RTLD_NOLOAD)),
      inquire_(find(_gfortran_st_inquire, library_, "_gfortran_st_inquire")),
      flush_(find(_gfortran_st_flush, library_, "_gfortran_st_flush")),
      descriptor_of_(find(_gfortran_fnum_i4, library_, "_gfortran_fnum_i4")) {}

FortranUnits::~FortranUnits() {
  if (library_ != nullptr) ::dlclose(library_);
}

bool FortranUnits::may_hide_buffers() const {
  const std::string unbuffered = environment_value("GFORTRAN_UNBUFFERED_ALL").value_or("");
  return !can_flush() && _gfortran_st_write != nullptr && unbuffered.find_first_of("yY1") != 0;
}

std::optional<std::int32_t> FortranUnits::unit_of(const std::string& path) const {
  std::int32_t status = 0;
  std::int32_t unit = -1;
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasNumber | Statement::kHasFile,
                    .iostat = &status,
                    .number = &unit,
                    .file = path.data(),
                    .file_length = path.size()};
  inquire_(&inquiry);
  return status != 0 || unit == -1 ? std::nullopt : std::optional(unit);
}

/// An internal write leaves a unit behind that crashes FLUSH and most of INQUIRE. That one is
/// sequential and for both directions, and its record is as long as the string was.
bool FortranUnits::may_write(std::int32_t unit) const {
  constexpr std::int64_t kOfStreamAccess = -2;
  constexpr std::int64_t kUnlimited = 1 << 30;
  std::int32_t status = 0;
  std::int64_t next_record = 0;
  std::int64_t length = 0;
  std::array<char, sizeof "READ"> letters{};
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasNextRecord |
                             Statement::kHasRecordLength | Statement::kHasAction,
                    .unit = unit,
                    .iostat = &status,
                    .next_record = &next_record,
                    .record_length = &length,
                    .action_length = letters.size(),
                    .action = letters.data()};
  inquire_(&inquiry);
  const std::string_view action(letters.data(), letters.size());
  const bool is_external = unit >= 0 || action == "WRITE" || next_record > 0 ||
                           length == kOfStreamAccess || length >= kUnlimited;
  return status == 0 && is_external && (action == "WRITE" || action == "READW");
}

int FortranUnits::flush(std::int32_t unit) const {
  std::int32_t status = 0;
  Statement statement{.flags = Statement::kHasIostat, .unit = unit, .iostat = &status};
  return error_of([&] { flush_(&statement); });
}

int FortranUnits::flush_standard() const { return std::max(flush(kOutputUnit), flush(kErrorUnit)); }

int FortranUnits::flush_all(const std::function<bool(int descriptor)>& is_output) const {
  // A static library may not tell a unit's descriptor.
  const auto writes = [&](std::int32_t unit) {
    return may_write(unit) && (descriptor_of_ == nullptr || is_output(descriptor_of_(&unit)));
  };
  int error = 0;
  for (std::int32_t unit = 0; unit <= kLastNumberedUnit; ++unit) {
    if (unit != kInputUnit && writes(unit)) error = std::max(error, flush(unit));
  }
  for (int count = 0; count < kMostNewUnits; ++count) {
    const std::int32_t unit = kFirstNewUnit - count;
    if (writes(unit)) error = std::max(error, flush(unit));
  }
  return error;
}

}  // namespace landfall
