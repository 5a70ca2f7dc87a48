#pragma once

#include <deque>

#include "rma/ordinary_memory.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// A lane's way to the blocks that lie in its ranks' ordinary memory. Each copy is a system call,
/// so the datagrams that arrive together land in one call for each rank.
class OrdinaryBlocks {
 public:
  OrdinaryBlocks(const Node& node, int lane);

  BlockReader& reader_of(int local) { return ranks_[local]; }

  /// The caller keeps these bytes until it calls flush(), so writes of them can wait for that.
  void borrow(Bytes bytes) { borrowed_ = bytes; }
  void write(int local, std::uint64_t address, Bytes bytes);
  /// Afterwards all writes have landed, but for those to a rank that has_failed().
  void flush();
  /// Whether a copy has failed. The job then ends with that rank's error.
  bool has_failed(int local) const { return ranks_[local].has_failed; }

 private:
  struct Rank final : BlockReader {
    Rank(const Node& of, int index, ThreadStatus& lane)
        : node(of), local(index), status(lane), lent(of, lane) {}

    bool read(std::span<const Bytes> parts, std::byte* into) override;
    void copy(Use use, ProcessMemory::Stretches stretches);

    const Node& node;
    int local;
    ThreadStatus& status;
    LentMemory lent;
    std::vector<ProcessMemory::Stretch> reads;
    std::vector<ProcessMemory::Stretch> writes;
    bool has_failed = false;
  };

  std::deque<Rank> ranks_;
  std::vector<Rank*> written_;
  Bytes borrowed_;
};

}  // namespace landfall
