#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace landfall {

struct FortranStatement;

/// The units of gfortran's run-time library, if the process has one. The flushes return 0 or an
/// errno.
class FortranUnits {
 public:
  FortranUnits();
  FortranUnits(const FortranUnits&) = delete;
  FortranUnits& operator=(const FortranUnits&) = delete;
  ~FortranUnits();

  bool can_flush() const { return inquire_ != nullptr && flush_ != nullptr; }
  /// A static libgfortran has WRITE, but not the statements that a flush takes.
  bool may_hide_buffers() const;

  // The rest needs can_flush().

  /// One of the units that are open on this file.
  std::optional<std::int32_t> unit_of(const std::string& path) const;
  int flush(std::int32_t unit) const;
  int flush_standard() const;
  /// Tries the numbers in turn, and so waits for a READ on any unit but the standard input.
  int flush_all(const std::function<bool(int descriptor)>& is_output) const;

 private:
  bool may_write(std::int32_t unit) const;

  void* library_;
  void (*inquire_)(FortranStatement*);
  void (*flush_)(FortranStatement*);
  std::int32_t (*descriptor_of_)(std::int32_t*);
};

}  // namespace landfall
