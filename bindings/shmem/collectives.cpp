// Barriers, and the collectives that move data. Each serves teams and active sets alike.
#include <array>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <vector>

#include "base/device_memory.hpp"
#include "strides.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

struct Blocks {
  void* dest;
  const void* source;
  std::size_t element_bytes;
  std::size_t count;  ///< In one block.
  Tag type = {};

  std::size_t bytes(std::size_t blocks) const {
    if (count > 0 && (dest == nullptr || source == nullptr)) refuse("dest or source is NULL");
    return checked_product(checked_product(count, element_bytes), blocks);
  }
  std::span<const std::byte> send(std::size_t blocks) const {
    return {static_cast<const std::byte*>(source), bytes(blocks)};
  }
  std::span<std::byte> receive(std::size_t blocks) const {
    return {static_cast<std::byte*>(dest), bytes(blocks)};
  }
};

/// Returns what a call on a team returns for success.
template <class Body>
int collective(const Members& members, const Body& body) {
  guarded(members.call, [&] { body(members.team()); });
  return 0;
}

int barrier(const Members& members) {
  return collective(members, [](const Team& team) { team.barrier(); });
}

int alltoall(const Members& members, const Blocks& data) {
  return collective(members, [&](const Team& team) {
    team.run({.pattern = Pattern::alltoall,
              .send = data.send(team.size()),
              .receive = data.receive(team.size()),
              .tag = data.type});
  });
}

int alltoalls(const Members& members, const Blocks& data, std::ptrdiff_t dst, std::ptrdiff_t sst) {
  return collective(members, [&](const Team& team) {
    const std::uint64_t elements = data.bytes(team.size()) / data.element_bytes;
    const Strides into("dst", dst, 1, elements, data.element_bytes);
    const Strides from("sst", sst, 1, elements, data.element_bytes);
    const std::array extents{elements};
    const std::array dest_step{static_cast<std::int64_t>(into.offset(1))};
    const std::array source_step{static_cast<std::int64_t>(from.offset(1))};
    const std::span source(static_cast<const std::byte*>(data.source), from.extent());
    const std::span dest(static_cast<std::byte*>(data.dest), into.extent());
    team.run({.pattern = Pattern::alltoall,
              .send = source,
              .receive = dest,
              .send_layout = {.extents = extents, .byte_strides = source_step},
              .receive_layout = {.extents = extents, .byte_strides = dest_step},
              .element_bytes = data.element_bytes,
              .tag = data.type});
  });
}

int broadcast(const Members& members, const Blocks& data, int root) {
  return collective(members, [&](const Team& team) {
    const bool is_root = team.rank() == root;
    // The root only reads.
    const std::span source(const_cast<std::byte*>(data.send(1).data()), data.bytes(1));
    team.run({.pattern = Pattern::broadcast,
              .receive = is_root ? source : data.receive(1),
              .root = root,
              .tag = data.type});
    // A team's broadcast fills the root's dest too. An active set's leaves it alone.
    if (!std::holds_alternative<shmem_team_t>(members.group)) return;
    if (is_root && data.count > 0) {
      require_host_memory(data.dest, "dest");
      std::memmove(data.dest, data.source, data.bytes(1));
    }
    meet(team, "end of broadcast");
  });
}

int fcollect(const Members& members, const Blocks& data) {
  return collective(members, [&](const Team& team) {
    team.run({.pattern = Pattern::allgather,
              .send = data.send(1),
              .receive = data.receive(team.size()),
              .tag = data.type});
  });
}

int collect(const Members& members, const Blocks& data) {
  return collective(members, [&](const Team& team) {
    const std::uint64_t mine = data.bytes(1);
    std::vector<std::uint64_t> sizes(team.size());
    Exchange of_sizes = make_exchange(Pattern::allgather, std::span(&mine, 1), sizes);
    of_sizes.tag = Tag("sizes of collect");
    team.run(of_sizes);
    const std::span receive(static_cast<std::byte*>(data.dest),
                            std::reduce(sizes.begin(), sizes.end()));
    team.run({.pattern = Pattern::allgatherv,
              .send = data.send(1),
              .receive = receive,
              .receive_layout = {sizes},
              .tag = data.type});
  });
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

void shmem_barrier_all() { barrier({__func__, SHMEM_TEAM_WORLD}); }
void shmem_sync_all() { barrier({__func__, SHMEM_TEAM_WORLD}); }
int shmem_team_sync(shmem_team_t team) { return barrier({__func__, team}); }
void shmem_barrier(LF_SHMEM_ACTIVE_SET, long* /*pSync*/) { barrier(THE_ACTIVE_SET); }
void shmem_sync(LF_SHMEM_ACTIVE_SET, long* /*pSync*/) { barrier(THE_ACTIVE_SET); }

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_FOR_TEAMS(T, BYTES, TYPE, N, MEM)                                             \
  int shmem##N##_alltoall##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems) { \
    return alltoall({__func__, team}, {dest, source, BYTES, nelems, TYPE});                  \
  }                                                                                          \
  int shmem##N##_alltoalls##MEM(shmem_team_t team, T* dest, const T* source, ptrdiff_t dst,  \
                                ptrdiff_t sst, size_t nelems) {                              \
    return alltoalls({__func__, team}, {dest, source, BYTES, nelems, TYPE}, dst, sst);       \
  }                                                                                          \
  int shmem##N##_broadcast##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems,  \
                                int PE_root) {                                               \
    return broadcast({__func__, team}, {dest, source, BYTES, nelems, TYPE}, PE_root);        \
  }                                                                                          \
  int shmem##N##_collect##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems) {  \
    return collect({__func__, team}, {dest, source, BYTES, nelems, TYPE});                   \
  }                                                                                          \
  int shmem##N##_fcollect##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems) { \
    return fcollect({__func__, team}, {dest, source, BYTES, nelems, TYPE});                  \
  }

#define DEFINE_TYPED(T, N, A) DEFINE_FOR_TEAMS(T, sizeof(T), landfall::tag_of<T>(), N, )

#define DEFINE_FOR_ACTIVE_SETS(BITS)                                                            \
  void shmem_alltoall##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET, \
                            long* /*pSync*/) {                                                  \
    alltoall(THE_ACTIVE_SET, {dest, source, BITS / 8, nelems});                                 \
  }                                                                                             \
  void shmem_alltoalls##BITS(void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst,      \
                             size_t nelems, LF_SHMEM_ACTIVE_SET, long* /*pSync*/) {             \
    alltoalls(THE_ACTIVE_SET, {dest, source, BITS / 8, nelems}, dst, sst);                      \
  }                                                                                             \
  void shmem_broadcast##BITS(void* dest, const void* source, size_t nelems, int PE_root,        \
                             LF_SHMEM_ACTIVE_SET, long* /*pSync*/) {                            \
    broadcast(THE_ACTIVE_SET, {dest, source, BITS / 8, nelems}, PE_root);                       \
  }                                                                                             \
  void shmem_collect##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET,  \
                           long* /*pSync*/) {                                                   \
    collect(THE_ACTIVE_SET, {dest, source, BITS / 8, nelems});                                  \
  }                                                                                             \
  void shmem_fcollect##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET, \
                            long* /*pSync*/) {                                                  \
    fcollect(THE_ACTIVE_SET, {dest, source, BITS / 8, nelems});                                 \
  }

// NOLINTEND(bugprone-macro-parentheses)

LF_SHMEM_RMA(DEFINE_TYPED, )
DEFINE_FOR_TEAMS(void, 1, {}, , mem)
LF_SHMEM_OLD_SIZES(DEFINE_FOR_ACTIVE_SETS)
