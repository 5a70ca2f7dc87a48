#pragma once

#include <cstdint>
#include <string>

namespace landfall {

struct FortranStatement;

/// The units of gfortran's run-time library, if the process has one. The calls return 0 or an
/// errno.
class FortranUnits {
 public:
  FortranUnits();
  FortranUnits(const FortranUnits&) = delete;
  FortranUnits& operator=(const FortranUnits&) = delete;
  ~FortranUnits();

  bool exist() const { return flush_all_ != nullptr || (inquire_ != nullptr && flush_ != nullptr); }
  /// Flushes the unit that is open on this file, if any. Those of NEWUNIT can only be found so:
  /// trying negative numbers crashes on the ones that internal writes have used.
  int flush_file(const std::string& path) const;
  int flush_numbered() const;

 private:
  void* library_;
  void (*inquire_)(FortranStatement*);
  void (*flush_)(FortranStatement*);
  void (*flush_all_)(std::int32_t*);
};

}  // namespace landfall
