// Puts and gets. A quiet completes the _nbi forms, so they keep no handle.
#include <algorithm>
#include <cstring>
#include <vector>

#include "base/device_memory.hpp"
#include "strides.hpp"
#include "symmetric.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

/// How much a strided get reads at once, gaps included, to save round trips.
constexpr std::size_t kGetSpanBytes = 64 << 10;
/// A gap of this size may hold a whole page, which the program may have guarded or unmapped.
constexpr std::size_t kSmallestPage = 4096;

enum class Mode : std::uint8_t { blocking, nonblocking };

struct Transfer {
  void* dest;
  const void* source;
  std::size_t element_bytes;
  std::size_t count;  ///< Of each block, in a strided call.

  std::size_t bytes() const {
    if (count > 0 && (dest == nullptr || source == nullptr)) refuse("dest or source is NULL");
    return checked_product(count, element_bytes);
  }
};

struct Spacing {
  std::ptrdiff_t dest;
  std::ptrdiff_t source;
  std::size_t blocks;
};

void put(const Target& target, const Transfer& data, Mode mode = Mode::blocking) {
  guarded(target.call, [&] {
    const std::size_t bytes = data.bytes();
    if (bytes == 0) return;
    const int rank = target.world_rank();
    void* dest = symmetric("dest", data.dest, bytes, rank);
    if (mode == Mode::blocking) return job().put_bytes(dest, data.source, bytes, rank);
    job().start_put_bytes(dest, data.source, bytes, rank);
  });
}

void get(const Target& target, const Transfer& data, Mode mode = Mode::blocking) {
  guarded(target.call, [&] {
    const std::size_t bytes = data.bytes();
    if (bytes == 0) return;
    const int rank = target.world_rank();
    if (is_same_constant(data.source, bytes, rank)) {
      require_host_memory(data.dest, "dest");
      std::memcpy(data.dest, data.source, bytes);
      return;
    }
    const void* source = symmetric("source", data.source, bytes, rank);
    if (mode == Mode::blocking) return job().get_bytes(data.dest, source, bytes, rank);
    job().start_get_bytes(data.dest, source, bytes, rank);
  });
}

template <class T>
T get_one(const Target& target, const T* source) {
  T value{};
  get(target, {&value, source, sizeof(T), 1});
  return value;
}

void put_signal(const Target& target, const Transfer& data, std::uint64_t* signal,
                std::uint64_t value, int operation, Mode mode) {
  guarded(target.call, [&] {
    if (operation != SHMEM_SIGNAL_SET && operation != SHMEM_SIGNAL_ADD) {
      refuse("sig_op is {}, not SHMEM_SIGNAL_SET or SHMEM_SIGNAL_ADD", operation);
    }
    const int rank = target.world_rank();
    auto* word =
        static_cast<std::uint64_t*>(symmetric_words("sig_addr", signal, sizeof(*signal), rank));
    const std::size_t bytes = data.bytes();
    void* dest = bytes > 0 ? symmetric("dest", data.dest, bytes, rank) : word;
    const Signal how = operation == SHMEM_SIGNAL_ADD ? Signal::add : Signal::set;
    if (mode == Mode::blocking) {
      return job().put_signal_bytes(dest, data.source, bytes, word, value, rank, how);
    }
    job().start_put_signal_bytes(dest, data.source, bytes, word, value, rank, how);
  });
}

using StridedMove = void (*)(std::byte* dest, const Strides& into, const std::byte* source,
                             const Strides& from, int rank);

void put_blocks(std::byte* dest, const Strides& into, const std::byte* source, const Strides& from,
                int rank) {
  dest = static_cast<std::byte*>(symmetric("dest", dest, into.extent(), rank));
  if (into.extent() == into.packed_bytes()) {
    std::vector<std::byte> packed(from.packed_bytes());
    from.pack(packed.data(), source);
    return job().put_bytes(dest, packed.data(), packed.size(), rank);
  }
  for (std::size_t i = 0; i < into.blocks(); ++i) {
    job().put_bytes(dest + into.offset(i), source + from.offset(i), into.block_bytes(), rank);
  }
}

void get_each_block(std::byte* dest, const Strides& into, const std::byte* source,
                    const Strides& from, int rank) {
  std::vector<TransferId> transfers(from.blocks());
  for (std::size_t i = 0; i < from.blocks(); ++i) {
    transfers[i] = job().start_get_bytes(dest + into.offset(i), source + from.offset(i),
                                         from.block_bytes(), rank);
  }
  for (const TransferId transfer : transfers) {
    if (transfer != TransferId{}) job().wait(transfer);
  }
}

void get_blocks(std::byte* dest, const Strides& into, const std::byte* source, const Strides& from,
                int rank) {
  if (is_same_constant(source, from.extent(), rank)) {
    std::vector<std::byte> packed(from.packed_bytes());
    from.pack(packed.data(), source);
    return into.unpack(dest, packed.data());
  }
  source = static_cast<const std::byte*>(symmetric("source", source, from.extent(), rank));
  if (from.offset(1) - from.block_bytes() >= kSmallestPage)
    return get_each_block(dest, into, source, from, rank);
  const std::size_t at_once = std::max<std::size_t>(1, kGetSpanBytes / from.offset(1));
  std::vector<std::byte> span;
  for (std::size_t first = 0; first < from.blocks(); first += at_once) {
    const std::size_t count = std::min(at_once, from.blocks() - first);
    span.resize(from.offset(count - 1) + from.block_bytes());
    job().get_bytes(span.data(), source + from.offset(first), span.size(), rank);
    for (std::size_t i = 0; i < count; ++i) {
      std::memcpy(dest + into.offset(first + i), &span[from.offset(i)], from.block_bytes());
    }
  }
}

void strided(StridedMove move, const Target& target, const Transfer& data, const Spacing& spacing) {
  guarded(target.call, [&] {
    if (spacing.blocks == 0 || data.bytes() == 0) return;
    require_host_memory(data.dest, "dest");
    require_host_memory(data.source, "source");
    const Strides into("dst", spacing.dest, data.count, spacing.blocks, data.element_bytes);
    const Strides from("sst", spacing.source, data.count, spacing.blocks, data.element_bytes);
    auto* dest = static_cast<std::byte*>(data.dest);
    const auto* source = static_cast<const std::byte*>(data.source);
    const int rank = target.world_rank();
    if (rank != job().rank() || dest >= source + from.extent() || source >= dest + into.extent())
      return move(dest, into, source, from, rank);
    // A block may land on a later one's source, so all are read first.
    const Strides dense("bsize", 1, 1, spacing.blocks, from.block_bytes());
    std::vector<std::byte> packed(dense.packed_bytes());
    if (move == put_blocks) {
      from.pack(packed.data(), source);
      put_blocks(dest, into, packed.data(), dense, rank);
    } else {
      get_blocks(packed.data(), dense, source, from, rank);
      into.unpack(dest, packed.data());
    }
  });
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_COPY(T, BYTES, NAME, MOVE, MODE)                                                 \
  DEFINE_WITH_CTX(void, NAME, MOVE(target, {dest, source, BYTES, nelems}, Mode::MODE), T* dest, \
                  const T* source, size_t nelems, int pe)

#define DEFINE_PUT_SIGNAL(T, BYTES, NAME, MODE)                                                 \
  DEFINE_WITH_CTX(                                                                              \
      void, NAME,                                                                               \
      put_signal(target, {dest, source, BYTES, nelems}, sig_addr, signal, sig_op, Mode::MODE),  \
      T* dest, const T* source, size_t nelems, uint64_t* sig_addr, uint64_t signal, int sig_op, \
      int pe)

#define DEFINE_CONTIGUOUS(T, BYTES, PUT, GET)         \
  DEFINE_COPY(T, BYTES, PUT, put, blocking)           \
  DEFINE_COPY(T, BYTES, GET, get, blocking)           \
  DEFINE_COPY(T, BYTES, PUT##_nbi, put, nonblocking)  \
  DEFINE_COPY(T, BYTES, GET##_nbi, get, nonblocking)  \
  DEFINE_PUT_SIGNAL(T, BYTES, PUT##_signal, blocking) \
  DEFINE_PUT_SIGNAL(T, BYTES, PUT##_signal_nbi, nonblocking)

#define DEFINE_STRIDED(T, BYTES, ELEMENTS, BLOCKS, MOVE)                                        \
  DEFINE_WITH_CTX(void, ELEMENTS,                                                               \
                  strided(MOVE, target, {dest, source, BYTES, 1}, {dst, sst, nelems}), T* dest, \
                  const T* source, ptrdiff_t dst, ptrdiff_t sst, size_t nelems, int pe)         \
  DEFINE_WITH_CTX(void, BLOCKS,                                                                 \
                  strided(MOVE, target, {dest, source, BYTES, bsize}, {dst, sst, nblocks}),     \
                  T* dest, const T* source, ptrdiff_t dst, ptrdiff_t sst, size_t bsize,         \
                  size_t nblocks, int pe)

#define DEFINE_TYPED(T, N, A)                                                               \
  DEFINE_CONTIGUOUS(T, sizeof(T), N##_put, N##_get)                                         \
  DEFINE_STRIDED(T, sizeof(T), N##_iput, N##_ibput, put_blocks)                             \
  DEFINE_STRIDED(T, sizeof(T), N##_iget, N##_ibget, get_blocks)                             \
  DEFINE_WITH_CTX(void, N##_p, put(target, {dest, &value, sizeof(T), 1}), T* dest, T value, \
                  int pe)                                                                   \
  DEFINE_WITH_CTX(T, N##_g, return get_one(target, source), const T* source, int pe)

#define DEFINE_SIZED(BITS)                                              \
  DEFINE_CONTIGUOUS(void, BITS / 8, _put##BITS, _get##BITS)             \
  DEFINE_STRIDED(void, BITS / 8, _iput##BITS, _ibput##BITS, put_blocks) \
  DEFINE_STRIDED(void, BITS / 8, _iget##BITS, _ibget##BITS, get_blocks)

// NOLINTEND(bugprone-macro-parentheses)

LF_SHMEM_RMA(DEFINE_TYPED, )
LF_SHMEM_SIZES(DEFINE_SIZED)
DEFINE_CONTIGUOUS(void, 1, _putmem, _getmem)
