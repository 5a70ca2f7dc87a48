#pragma once

#include <map>

#include "collective/parts.hpp"
#include "collective/schedule.hpp"
#include "collective/slots.hpp"
#include "rma/ordinary_memory.hpp"

namespace landfall {

/// A block that a rank is to copy or send.
struct Source {
  Bytes bytes;
  BlockReader* reader = nullptr;  ///< If there is one, only it may read `bytes`.
};

/// Finds the blocks of one step that lie on this node, wherever their owners show them.
class Sources {
 public:
  Sources(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
          const StepId& id)
      : parts_(parts),
        neighbours_(neighbours),
        schedule_(schedule),
        id_(id),
        lent_(parts.node, parts.memory) {}

  /// The block for `target` of this rank, or of a neighbour that has entered.
  Source block_of(int index, int target);
  /// The block from `source` that has landed at a proxy.
  Source relay_of(int index, int source);

  /// Reads straight into the program's memory. A failure is nobody's error, since that memory may
  /// be at fault.
  static bool try_to_read(const Source& source, std::byte* into);
  /// The same for several at once. See LentMemory.
  static bool begin_read(const Source& source, std::byte* into);
  std::size_t finish_reads() { return lent_.finish_reads(); }

 private:
  /// Reads what a neighbour has lent, or this rank's own blocks if they have gaps.
  class Reader final : public BlockReader {
   public:
    Reader(Sources& sources, int index) : sources_(sources), index_(index) {}

    bool read(std::span<const Bytes> parts, std::byte* into) override;
    std::optional<ProcessMemory::Fault> copy(std::span<const Bytes> parts, std::byte* into);
    bool begin_read(Bytes part, std::byte* into);

   private:
    Sources& sources_;
    int index_;
  };

  Source own_block(int target);
  Source shown(int index, const Blocks& blocks, bool is_lent, int member);
  Source through_reader(int index, const Extent& addresses);

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  const Schedule& schedule_;
  StepId id_;
  LentMemory lent_;
  std::map<int, Reader> readers_;
  std::vector<ProcessMemory::Stretch> stretches_;
};

}  // namespace landfall
