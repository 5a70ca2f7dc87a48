#pragma once

#include <link.h>

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/extent.hpp"

namespace landfall {

/// The program or shared library that holds a copy of libgfortran.
struct FortranImage {
  static constexpr std::string_view kInquire = "_gfortran_st_inquire";
  static constexpr std::string_view kFlush = "_gfortran_st_flush";
  // FLUSH is made of these, which a static libgfortran has even without that statement.
  static constexpr std::string_view kFindUnit = "_gfortrani_find_unit";
  static constexpr std::string_view kUnlockUnit = "_gfortrani_unlock_unit";
  static constexpr std::string_view kFlushLine = "_gfortrani_fbuf_flush";
  static constexpr std::string_view kFlushBuffered = "buf_flush", kFlushUnbuffered = "raw_flush";

  /// 0 if the image lacks it, or a symbol for it.
  std::uintptr_t function(std::string_view name) const {
    const auto found = functions.find(std::string(name));
    return found != functions.end() ? found->second : 0;
  }

  std::string path;  ///< Empty for the program.
  dl_phdr_info object{};
  Extent addresses;
  std::vector<Extent> variables;  ///< Those that start as zero.
  std::multimap<std::string, std::uintptr_t> functions;
};

/// Finds each copy, also one without any symbol, and keeps it loaded during its visit. Unless it
/// `is_ready`, another thread may be loading or unloading it.
void for_each_fortran_image(const std::function<void(const FortranImage&, bool is_ready)>& visit);

/// Only the copies that cannot be unloaded. A constructor may call this, since it never waits for
/// the loader.
std::vector<FortranImage> lasting_fortran_images();

/// While this lasts, a dlclose that has yet to reach the image's destructors waits before them,
/// since they close the units. The image's constructors must have run.
class DestructorsHeldBack {
 public:
  explicit DestructorsHeldBack(const FortranImage& image);
  DestructorsHeldBack(const DestructorsHeldBack&) = delete;
  DestructorsHeldBack& operator=(const DestructorsHeldBack&) = delete;
  ~DestructorsHeldBack();

 private:
  const FortranImage& image_;
  std::scoped_lock<std::mutex> lock_;
  const std::uintptr_t* first_;
};

}  // namespace landfall
