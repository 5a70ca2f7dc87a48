#pragma once

#include <mutex>
#include <unordered_map>

#include "base/extent.hpp"

namespace landfall {

/// Asks Linux to move ordinary memory to huge pages once it is lent for the second time. The kernel
/// finds and pins each page anew for every copy, which can cost more than the copy. See
/// journal/huge-pages.md.
///
/// It takes only stretches in which the process already has every page to itself, so the program
/// needs no more memory than before.
class HugePages {
 public:
  /// MADV_COLLAPSE, of Linux 6.1, which older headers lack.
  static constexpr int kCollapse = 25;

  HugePages();

  void on_lent(const Extent& addresses);

 private:
  static constexpr std::uint64_t kTried = 0;

  void collapse(const Extent& page);

  std::mutex mutex_;
  std::uint64_t page_bytes_;  ///< 0 if the machine gives none.
  /// By page: where the first loan in it began, or kTried.
  std::unordered_map<std::uint64_t, std::uint64_t> first_loans_;
};

}  // namespace landfall
