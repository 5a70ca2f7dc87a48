// The named collectives work out the sizes of their buffers, and then take the general form.

#include <algorithm>

#include "handles.hpp"

using landfall::Exchange;
using landfall::Layout;
using landfall::Pattern;
using landfall::Reduction;
using landfall::Scalar;
using landfall::Team;
using landfall::c::guarded;
using landfall::c::reject;
using landfall::c::required;
using landfall::c::to_enum;
using landfall::c::unwrap;

namespace {

static_assert(static_cast<int>(Pattern::broadcast) == LF_PATTERN_BROADCAST - LF_PATTERN_ALLTOALL);
static_assert(static_cast<int>(Scalar::complex_f64) == LF_COMPLEX_F64 - LF_I8);
static_assert(static_cast<int>(Reduction::max) == LF_MAX - LF_SUM);

std::size_t product(std::size_t count, std::size_t bytes) {
  std::size_t result = 0;
  if (__builtin_mul_overflow(count, bytes, &result)) reject("a buffer's size overflows 64 bits");
  return result;
}

Layout to_layout(lf_layout layout, const lf_shape& array, const Team& team) {
  if (array.dimensions != 0) required(array.extents, "an array's extents");
  const std::size_t count = product(team.size(), array.boxes ? array.dimensions : 1);
  const auto entries = [&](const std::uint64_t* first) {
    return std::span(first, first != nullptr ? count : 0);
  };
  return {entries(layout.counts),
          entries(layout.offsets),
          {array.extents, array.dimensions},
          {array.byte_strides, array.byte_strides != nullptr ? array.dimensions : 0}};
}

Exchange to_exchange(const lf_exchange& call, const Team& team) {
  const auto is_unused = [&](lf_pattern even, lf_pattern uneven) {
    return team.rank() != call.root && (call.pattern == even || call.pattern == uneven);
  };
  return {to_enum<Pattern>(call.pattern, LF_PATTERN_ALLTOALL, LF_PATTERN_BROADCAST, "pattern"),
          {static_cast<const std::byte*>(call.send), call.send_bytes},
          {static_cast<std::byte*>(call.receive), call.receive_bytes},
          call.root,
          is_unused(LF_PATTERN_SCATTER, LF_PATTERN_SCATTERV)
              ? Layout{}
              : to_layout(call.send_layout, call.send_array, team),
          is_unused(LF_PATTERN_GATHER, LF_PATTERN_GATHERV)
              ? Layout{}
              : to_layout(call.receive_layout, call.receive_array, team),
          std::max<std::size_t>(call.element_bytes, 1),
          landfall::Tag(call.tag != nullptr ? call.tag : "")};
}

/// Who has a block in one side of a call.
enum class Blocks { one, each_member, by_layout };

struct Side {
  Blocks blocks;
  std::size_t count = 1;  ///< Elements in a block, unless the layout says.
  lf_layout layout = {};
  bool root_only = false;
};

std::size_t elements_of(const Side& side, const Team& team) {
  if (side.blocks == Blocks::one) return side.count;
  if (side.blocks == Blocks::each_member) return product(side.count, team.size());
  required(side.layout.counts, "a layout's counts");
  std::size_t extent = 0;
  for (int member = 0; member < team.size(); ++member) {
    if (side.layout.counts[member] == 0) continue;
    std::size_t end = side.layout.offsets != nullptr ? side.layout.offsets[member] : extent;
    if (__builtin_add_overflow(end, side.layout.counts[member], &end)) {
      reject("a layout's end overflows 64 bits");
    }
    extent = std::max(extent, end);
  }
  return extent;
}

struct Call {
  lf_pattern pattern;
  const void* send;
  Side from;
  void* receive;
  Side into;
  std::size_t element_bytes = 1;
  int root = 0;
};

Exchange to_exchange(const Call& call, const Team& team) {
  if (call.element_bytes == 0) reject("element_bytes is 0");
  lf_exchange general = {call.pattern, call.root, call.send,          0,       call.receive, 0,
                         {},           {},        call.element_bytes, nullptr, {},           {}};
  const bool at_root = team.rank() == call.root;
  if (at_root || !call.from.root_only) {
    general.send_bytes = product(elements_of(call.from, team), call.element_bytes);
    general.send_layout = call.from.layout;
  }
  if (at_root || !call.into.root_only) {
    general.receive_bytes = product(elements_of(call.into, team), call.element_bytes);
    general.receive_layout = call.into.layout;
  }
  return to_exchange(general, team);
}

Side one(std::size_t count) { return {Blocks::one, count}; }
Side each(std::size_t count) { return {Blocks::each_member, count}; }
Side laid_out(lf_layout layout) { return {Blocks::by_layout, 0, layout}; }
Side on_root(Side side) {
  side.root_only = true;
  return side;
}

template <class Description = Call>
lf_status run(lf_team* team, const Description& call) {
  return guarded([&] {
    const Team& members = unwrap(team);
    members.run(to_exchange(call, members));
  });
}

template <class Description = Call>
lf_status make_plan(lf_team* team, const Description& call, lf_plan** plan) {
  return guarded([&] {
    required(plan, "plan") = nullptr;
    const Team& members = unwrap(team);
    *plan = team->owner->plans.add({team->owner, members.plan(to_exchange(call, members))});
  });
}

}  // namespace

lf_status lf_barrier(lf_team* team) {
  return guarded([&] { unwrap(team).barrier(); });
}

lf_status lf_alltoall(lf_team* team, const void* send, void* receive, size_t block_bytes) {
  return run(team, {LF_PATTERN_ALLTOALL, send, each(block_bytes), receive, each(block_bytes)});
}

lf_status lf_allgather(lf_team* team, const void* send, void* receive, size_t block_bytes) {
  return run(team, {LF_PATTERN_ALLGATHER, send, one(block_bytes), receive, each(block_bytes)});
}

lf_status lf_scatter(lf_team* team, const void* send, void* receive, size_t block_bytes, int root) {
  return run(team, {LF_PATTERN_SCATTER, send, on_root(each(block_bytes)), receive, one(block_bytes),
                    1, root});
}

lf_status lf_gather(lf_team* team, const void* send, void* receive, size_t block_bytes, int root) {
  return run(team, {LF_PATTERN_GATHER, send, one(block_bytes), receive, on_root(each(block_bytes)),
                    1, root});
}

lf_status lf_broadcast(lf_team* team, void* data, size_t bytes, int root) {
  return run(team, {LF_PATTERN_BROADCAST, data, one(bytes), data, one(bytes), 1, root});
}

lf_status lf_alltoallv(lf_team* team, const void* send, lf_layout from, void* receive,
                       lf_layout into, size_t element_bytes) {
  return run(team,
             {LF_PATTERN_ALLTOALLV, send, laid_out(from), receive, laid_out(into), element_bytes});
}

lf_status lf_allgatherv(lf_team* team, const void* send, size_t count, void* receive,
                        lf_layout into, size_t element_bytes) {
  return run(team,
             {LF_PATTERN_ALLGATHERV, send, one(count), receive, laid_out(into), element_bytes});
}

lf_status lf_scatterv(lf_team* team, const void* send, lf_layout from, void* receive, size_t count,
                      size_t element_bytes, int root) {
  return run(team, {LF_PATTERN_SCATTERV, send, on_root(laid_out(from)), receive, one(count),
                    element_bytes, root});
}

lf_status lf_gatherv(lf_team* team, const void* send, size_t count, void* receive, lf_layout into,
                     size_t element_bytes, int root) {
  return run(team, {LF_PATTERN_GATHERV, send, one(count), receive, on_root(laid_out(into)),
                    element_bytes, root});
}

lf_status lf_allreduce(lf_team* team, void* values, size_t count, lf_scalar type,
                       lf_reduction reduction) {
  return guarded([&] {
    unwrap(team).allreduce(values, count, to_enum<Scalar>(type, LF_I8, LF_COMPLEX_F64, "type"),
                           to_enum<Reduction>(reduction, LF_SUM, LF_MAX, "reduction"));
  });
}

lf_status lf_allreduce_array(lf_team* team, void* values, size_t bytes, lf_shape array,
                             lf_scalar type, lf_reduction reduction) {
  return guarded([&] {
    const Team& members = unwrap(team);
    members.allreduce({static_cast<std::byte*>(values), bytes}, to_layout({}, array, members),
                      to_enum<Scalar>(type, LF_I8, LF_COMPLEX_F64, "type"),
                      to_enum<Reduction>(reduction, LF_SUM, LF_MAX, "reduction"));
  });
}

lf_status lf_run(lf_team* team, const lf_exchange* exchange) {
  if (exchange == nullptr) return lf_fail(LF_INVALID_ARGUMENT, "exchange is null");
  return run(team, *exchange);
}

lf_status lf_plan_alltoall(lf_team* team, const void* send, void* receive, size_t block_bytes,
                           lf_plan** plan) {
  return make_plan(team, {LF_PATTERN_ALLTOALL, send, each(block_bytes), receive, each(block_bytes)},
                   plan);
}

lf_status lf_plan_allgather(lf_team* team, const void* send, void* receive, size_t block_bytes,
                            lf_plan** plan) {
  return make_plan(team, {LF_PATTERN_ALLGATHER, send, one(block_bytes), receive, each(block_bytes)},
                   plan);
}

lf_status lf_plan_alltoallv(lf_team* team, const void* send, lf_layout from, void* receive,
                            lf_layout into, size_t element_bytes, lf_plan** plan) {
  return make_plan(
      team, {LF_PATTERN_ALLTOALLV, send, laid_out(from), receive, laid_out(into), element_bytes},
      plan);
}

lf_status lf_plan_exchange(lf_team* team, const lf_exchange* exchange, lf_plan** plan) {
  if (exchange == nullptr) return lf_fail(LF_INVALID_ARGUMENT, "exchange is null");
  return make_plan(team, *exchange, plan);
}
