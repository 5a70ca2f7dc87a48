#include "checkpoint/fortran_units.hpp"

#include <dlfcn.h>

#include <array>
#include <cerrno>

namespace landfall {

/// What gfortran passes for INQUIRE, of which FLUSH takes the start. Compiled programs hold this
/// layout, so it lasts as long as libgfortran.so.5.
struct FortranStatement {
  static constexpr std::int32_t kHasIostat = 1 << 5;
  static constexpr std::int32_t kHasNumber = 1 << 9;
  static constexpr std::int32_t kHasFile = 1 << 14;

  std::int32_t flags = 0;
  std::int32_t unit = 0;
  const char* source = "";
  std::int32_t line = 0;
  std::array<void*, 2> iomsg{};
  std::int32_t* iostat = nullptr;
  std::array<void*, 2> exist_and_opened{};
  std::int32_t* number = nullptr;
  std::array<void*, 4> named_to_position{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<void*, 64> rest{};
};

}  // namespace landfall

// These make a program that has libgfortran linked into it export them.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
extern "C" {
[[gnu::weak]] void _gfortran_st_inquire(landfall::FortranStatement*);
[[gnu::weak]] void _gfortran_st_flush(landfall::FortranStatement*);
[[gnu::weak]] void _gfortran_flush_i4(std::int32_t* unit);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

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
      flush_all_(find(_gfortran_flush_i4, library_, "_gfortran_flush_i4")) {}

FortranUnits::~FortranUnits() {
  if (library_ != nullptr) ::dlclose(library_);
}

int FortranUnits::flush_file(const std::string& path) const {
  if (inquire_ == nullptr || flush_ == nullptr) return 0;
  using Statement = FortranStatement;
  std::int32_t status = 0;
  std::int32_t unit = -1;
  Statement inquiry{.flags = Statement::kHasIostat | Statement::kHasNumber | Statement::kHasFile,
                    .iostat = &status,
                    .number = &unit,
                    .file = path.data(),
                    .file_length = path.size()};
  inquire_(&inquiry);
  if (status != 0 || unit == -1) return 0;
  Statement flush{.flags = Statement::kHasIostat, .unit = unit, .iostat = &status};
  return error_of([&] { flush_(&flush); });
}

int FortranUnits::flush_numbered() const {
  return flush_all_ == nullptr ? 0 : error_of([&] { flush_all_(nullptr); });
}

}  // namespace landfall
