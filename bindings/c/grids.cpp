// Decompositions, transposes and halos.

#include <algorithm>
#include <vector>

#include "handles.hpp"

using landfall::Decomposition;
using landfall::GridArray;
using landfall::GridBox;
using landfall::HaloOptions;
using landfall::HaloPlan;
using landfall::Indices;
using landfall::c::guarded;
using landfall::c::reject;
using landfall::c::required;
using landfall::c::to_grid_array;
using landfall::c::unwrap;

namespace {

static_assert(LF_MAX_DIMENSIONS == landfall::kMaxDimensions);

/// Empty for null.
Indices to_indices(const int64_t* entries, int dimensions) {
  if (dimensions < 1 || dimensions > LF_MAX_DIMENSIONS)
    reject("a grid has 1 to 4 dimensions, not " + std::to_string(dimensions));
  return Indices(std::span(entries, entries != nullptr ? dimensions : 0));
}

}  // namespace

GridArray landfall::c::to_grid_array(const lf_grid_array& array, const Decomposition& grid) {
  const int dimensions = grid.shape().size();
  const int64_t layers = array.layers == LF_NO_LAYERS ? 0 : array.layers == 0 ? 1 : array.layers;
  return {{static_cast<std::byte*>(array.data), array.bytes},
          array.element_bytes,
          landfall::Tag(array.tag != nullptr ? array.tag : ""),
          {to_indices(array.margins, dimensions), to_indices(array.margins_after, dimensions),
           layers, to_indices(array.order, dimensions)}};
}

lf_status lf_decompose(lf_team* team, int dimensions, const int64_t* shape, const int64_t* first,
                       const int64_t* count, lf_decomposition** grid) {
  return guarded([&] {
    required(grid, "grid") = nullptr;
    Decomposition made(unwrap(team), to_indices(&required(shape, "shape"), dimensions),
                       {to_indices(first, dimensions), to_indices(count, dimensions)});
    *grid = team->owner->decompositions.add({team->owner, std::move(made)});
  });
}

lf_status lf_decompose_evenly(lf_team* team, int dimensions, const int64_t* shape,
                              const int64_t* parts, lf_decomposition** grid) {
  return guarded([&] {
    required(grid, "grid") = nullptr;
    Decomposition made =
        Decomposition::even(unwrap(team), to_indices(&required(shape, "shape"), dimensions),
                            to_indices(parts, dimensions));
    *grid = team->owner->decompositions.add({team->owner, std::move(made)});
  });
}

lf_status lf_decomposition_box(const lf_decomposition* grid, int member, int64_t* first,
                               int64_t* count) {
  return guarded([&] {
    unwrap(grid).team().world_rank(member);  // Refuses a rank that the team lacks.
    const GridBox& box = unwrap(grid).boxes()[member];
    std::ranges::copy(box.first, &required(first, "first"));
    std::ranges::copy(box.count, &required(count, "count"));
  });
}

void lf_decomposition_free(lf_decomposition* grid) {
  if (grid != nullptr) grid->owner->decompositions.take(grid);
}

lf_status lf_plan_transpose(const lf_decomposition* from, const lf_grid_array* source,
                            const lf_decomposition* to, const lf_grid_array* destination,
                            lf_plan** plan) {
  return guarded([&] {
    required(plan, "plan") = nullptr;
    const Decomposition& before = required(from, "from").decomposition;
    const Decomposition& after = required(to, "to").decomposition;
    landfall::Plan made =
        plan_transpose(before, to_grid_array(required(source, "source"), before), after,
                       to_grid_array(required(destination, "destination"), after));
    *plan = from->owner->plans.add({from->owner, std::move(made)});
  });
}

lf_status lf_plan_halo(const lf_decomposition* grid, const lf_grid_array* arrays, size_t count,
                       const lf_halo_options* options, lf_halo** halo) {
  return guarded([&] {
    required(halo, "halo") = nullptr;
    if (count != 0) required(arrays, "arrays");
    const int dimensions = unwrap(grid).shape().size();
    HaloOptions reach{to_indices(required(options, "options").widths, dimensions),
                      to_indices(options->widths_after, dimensions),
                      {},
                      !options->without_corners};
    for (int d = 0; d < dimensions; ++d) reach.periodic.push_back(options->periodic[d] ? 1 : 0);
    std::vector<GridArray> all;
    for (const lf_grid_array& array : std::span(arrays, count))
      all.push_back(to_grid_array(array, unwrap(grid)));
    *halo = grid->owner->halos.add({grid->owner, HaloPlan(unwrap(grid), all, reach)});
  });
}

lf_status lf_halo_use(lf_halo* halo, const lf_array* arrays, size_t count) {
  return guarded([&] {
    if (count != 0) required(arrays, "arrays");
    std::vector<std::span<std::byte>> all;
    for (const lf_array& array : std::span(arrays, count))
      all.emplace_back(static_cast<std::byte*>(array.data), array.bytes);
    unwrap(halo).use_bytes(all);
  });
}

lf_status lf_halo_run(lf_halo* halo) {
  return guarded([&] { unwrap(halo).run(); });
}

lf_status lf_halo_release(lf_halo* halo) {
  return guarded([&] { unwrap(halo).release(); });
}

lf_status lf_halo_start(lf_halo* halo) {
  return guarded([&] { unwrap(halo).start(); });
}

lf_status lf_halo_test(lf_halo* halo, bool* done) {
  return guarded([&] {
    required(done, "done") = false;
    *done = unwrap(halo).test();
  });
}

lf_status lf_halo_wait(lf_halo* halo) {
  return guarded([&] { unwrap(halo).wait(); });
}

lf_status lf_halo_free(lf_halo* halo) {
  if (halo == nullptr) return LF_OK;
  const auto owned = halo->owner->halos.take(halo);
  return lf_halo_wait(halo);
}
