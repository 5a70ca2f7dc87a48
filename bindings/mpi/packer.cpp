#include "packer.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "failure.hpp"
#include "interpose.hpp"

namespace landfall::mpi {
namespace {

constexpr std::int64_t kMostBytes = std::numeric_limits<int>::max();

/// A type of any number of bytes.
class ByteRun {
 public:
  explicit ByteRun(std::int64_t bytes) {
    constexpr int kUnit = 1 << 30;
    MPI_Datatype unit = MPI_DATATYPE_NULL;
    check(PMPI_Type_contiguous(kUnit, MPI_BYTE, &unit));
    const std::array counts = {static_cast<int>(bytes / kUnit), static_cast<int>(bytes % kUnit)};
    const std::array<MPI_Aint, 2> starts = {0, bytes - bytes % kUnit};
    const std::array<MPI_Datatype, 2> types = {unit, MPI_BYTE};
    check(PMPI_Type_create_struct(2, counts.data(), starts.data(), types.data(), &handle));
    check(PMPI_Type_commit(&handle));
    check(PMPI_Type_free(&unit));
  }
  ByteRun(const ByteRun&) = delete;
  ByteRun& operator=(const ByteRun&) = delete;
  ~ByteRun() { PMPI_Type_free(&handle); }

  MPI_Datatype handle = MPI_DATATYPE_NULL;
};

/// Elements that one MPI call converts.
struct Piece {
  void* address;
  int count;
  std::int64_t offset;  ///< In the packed bytes.
  std::int64_t bytes;
  bool packable;  ///< MPI_Pack takes only whole elements, below 2 GiB, and in MPICH no MPI_BOTTOM.
};

template <class Visit>
void for_each_piece(std::uintptr_t address, const Datatype& type, std::int64_t bytes, Visit visit) {
  for (std::int64_t done = 0; done < bytes;) {
    const std::int64_t whole = std::min(bytes - done, kMostBytes) / type.size;
    const std::int64_t count = std::max<std::int64_t>(whole, 1);
    const std::int64_t size = std::min(count * type.size, bytes - done);
    visit(Piece{reinterpret_cast<void*>(address), static_cast<int>(count), done, size,
                whole > 0 && address != 0});
    address += count * type.extent;
    done += size;
  }
}

}  // namespace

void Packer::check_usable(const Datatype& type) {
  char nothing = 0;
  int position = 0;
  check(PMPI_Pack(&nothing, 0, type.handle, &nothing, 1, &position, communicator_));
}

void Packer::pack(std::uintptr_t address, const Datatype& type, std::span<std::byte> packed) {
  for_each_piece(address, type, std::ssize(packed), [&](const Piece& piece) {
    std::byte* into = packed.data() + piece.offset;
    if (!piece.packable) {
      return send_to_self(piece.address, piece.count, type.handle, into, 1,
                          ByteRun(piece.bytes).handle);
    }
    int position = 0;
    check(PMPI_Pack(piece.address, piece.count, type.handle, into, static_cast<int>(piece.bytes),
                    &position, communicator_));
  });
}

void Packer::unpack(std::span<const std::byte> packed, std::uintptr_t address,
                    const Datatype& type) {
  for_each_piece(address, type, std::ssize(packed), [&](const Piece& piece) {
    const std::byte* from = packed.data() + piece.offset;
    if (!piece.packable) {
      return send_to_self(from, 1, ByteRun(piece.bytes).handle, piece.address, piece.count,
                          type.handle);
    }
    int position = 0;
    check(PMPI_Unpack(from, static_cast<int>(piece.bytes), &position, piece.address, piece.count,
                      type.handle, communicator_));
  });
}

void Packer::send_to_self(const void* from, int count, MPI_Datatype type, void* into, int room,
                          MPI_Datatype room_type) {
  int self = 0;
  check(PMPI_Comm_rank(communicator_, &self));
  const std::scoped_lock lock(sending_);
  check(LANDFALL_OWN(MPI_Sendrecv)(from, count, type, self, 0, into, room, room_type, self, 0,
                                   communicator_, MPI_STATUS_IGNORE));
}

}  // namespace landfall::mpi
