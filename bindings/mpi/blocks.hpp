#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "datatype.hpp"
#include "failure.hpp"
#include "packer.hpp"

namespace landfall::mpi {

/// A range of memory and the blocks in it, in bytes, as an Exchange takes them.
struct Area {
  std::span<std::byte> bytes;
  std::vector<std::uint64_t> offsets;  ///< Empty: the blocks follow each other.
};

/// From the lowest address of a block's data to the end of its highest, with all gaps.
struct Hull {
  std::uintptr_t first = 0;
  std::uintptr_t end = 0;
};

/// The send or receive side of an MPI call: typed blocks in the program's memory. The makers throw
/// a Failure for arguments that MPI would refuse.
class Blocks {
 public:
  /// A side that this rank does not use.
  Blocks() = default;

  /// `blocks` blocks of `count` elements, one after the other.
  static Blocks even(const void* buffer, std::int64_t count, MPI_Datatype type, int blocks);

  template <class Count, class Displacement>
  static Blocks varying(const void* buffer, const Count* counts, const Displacement* displacements,
                        MPI_Datatype type, int blocks) {
    require_arrays(counts != nullptr && displacements != nullptr);
    Blocks result(buffer, blocks);
    const std::int64_t extent = result.types_.emplace_back(describe(type)).extent;
    for (int i = 0; i < blocks; ++i) result.add(buffer, counts[i], displacements[i] * extent);
    return result;
  }

  /// A type for each block, and displacements in bytes.
  template <class Count, class Displacement>
  static Blocks typed(const void* buffer, const Count* counts, const Displacement* displacements,
                      const MPI_Datatype* types, int blocks) {
    require_arrays(counts != nullptr && displacements != nullptr && types != nullptr);
    Blocks result(buffer, blocks);
    for (int i = 0; i < blocks; ++i) {
      // MPICH lets an empty block have no type.
      result.types_.push_back(counts[i] == 0 ? Datatype{} : describe(types[i]));
      result.add(buffer, counts[i], displacements[i]);
    }
    return result;
  }

  /// Block `index` alone.
  Blocks only(int index) const;

  /// Lets the blocks outlive the program's handles of their types.
  void keep_types();

  /// Throws now what packing or unpacking would throw later.
  void check_types(Packer& packer) const;

  /// The bytes of data in each block.
  const std::vector<std::uint64_t>& sizes() const { return sizes_; }
  std::uint64_t total_size() const;
  /// A side with one block has it for whichever member.
  std::size_t block_for(int member) const { return sizes_.size() == 1 ? 0 : member; }

  /// Empty for an empty block.
  Hull hull(std::size_t block) const;
  /// Whether a block is the same bytes, in the same order, as a block of `other`.
  bool coincides(std::size_t block, const Blocks& other, std::size_t others_block) const;
  /// Judged by the first block that has data.
  bool is_on_device() const;

  /// Whether the blocks can travel from and to where they are, which area() describes.
  bool plain() const { return plain_; }
  Area area() const;

  /// `packed` holds the blocks' data one after the other. Plain blocks need no MPI call.
  void pack(Packer& packer, std::span<std::byte> packed) const;
  /// `sizes` are those of the packed blocks, which may be shorter than these.
  void unpack(Packer& packer, std::span<const std::byte> packed,
              std::span<const std::uint64_t> sizes) const;

  /// Whether pieces can be taken of each block with at least that many bytes.
  bool can_split(std::uint64_t least_bytes) const;
  // One block, or the piece of it from `start` in its packed bytes on.
  void pack(Packer& packer, std::size_t block, std::uint64_t start,
            std::span<std::byte> packed) const;
  void unpack(Packer& packer, std::span<const std::byte> packed, std::size_t block,
              std::uint64_t start) const;

 private:
  Blocks(const void* buffer, int blocks);
  static void require_arrays(bool present) {
    if (!present) throw Failure(MPI_ERR_ARG, "an array of counts, displacements or types is null");
  }
  /// A block of the newest type.
  void add(const void* buffer, std::int64_t count, std::int64_t displacement);
  const Datatype& type_of(std::size_t block) const { return types_[types_.size() > 1 ? block : 0]; }
  bool is_plain(std::size_t block) const;
  std::optional<Grid> grid_of(std::size_t block) const;
  std::byte* data_of(std::size_t block) const;

  std::vector<Datatype> types_;  ///< One, or one for each block.
  std::vector<std::shared_ptr<void>> kept_;
  std::vector<std::uint64_t> sizes_;
  std::vector<std::uintptr_t> addresses_;  ///< Not pointers, since MPI_BOTTOM is null.
  bool plain_ = true;
};

}  // namespace landfall::mpi
