#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/fd.hpp"
#include "shm/node_memory.hpp"

namespace landfall {

/// Finds out whether two ranges of this process's addresses show the same memory. It opens its
/// files once, since that costs more than a question, and the program may use up its descriptors.
/// Any thread may call.
class SharedPages {
 public:
  SharedPages();

  /// Whether a store to the `written` addresses may show at another of the `read` ones, since both
  /// map one part of a file. Also true if Linux does not tell.
  bool may_alias(const BlockAddresses& read, const BlockAddresses& written) const;

 private:
  /// The part of one mapping that lies within a range.
  struct View {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    std::uint64_t shift = 0;  ///< From an offset in the file to its address.
    Extent offsets{};
    bool is_shared = false;
  };
  using Views = std::optional<std::vector<View>>;

  Views query_views(const Extent& addresses) const;
  Views read_views(const Extent& addresses) const;
  bool is_private(std::span<const Extent> stretches) const;

  Fd maps_;
  Fd pagemap_;
  mutable std::mutex reading_;  ///< The text of the maps is whole only if it is read in order.
};

}  // namespace landfall
