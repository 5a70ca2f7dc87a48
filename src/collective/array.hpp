#pragma once

#include <string>

#include "collective/packing.hpp"
#include "landfall/exchange.hpp"

namespace landfall {

/// A buffer, seen as the array that its Layout's `extents` and `byte_strides` describe.
///
/// Its calls throw Error(Code::invalid_argument) that begins with `argument`.
class Array {
 public:
  Array(const Layout& layout, std::uint64_t element_bytes, std::uint64_t buffer_bytes,
        std::string argument);

  std::uint64_t elements() const { return whole_.count; }
  Section range(std::uint64_t first, std::uint64_t count) const;
  /// The box that the layout gives to `member`.
  Section box(std::uint32_t member) const;

  // For an array that is written.
  void check_elements_apart() const;
  void check_boxes_apart() const;

 private:
  [[noreturn]] void reject(const std::string& complaint) const;

  Layout layout_;
  std::uint64_t unit_;
  std::string argument_;
  Section whole_;
};

}  // namespace landfall
