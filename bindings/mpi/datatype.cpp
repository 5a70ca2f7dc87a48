#include "datatype.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/scope_exit.hpp"
#include "failure.hpp"

namespace landfall::mpi {
namespace {

struct Envelope {
  int combiner = MPI_UNDEFINED;  ///< The call that made the type, unless that took large counts.
  int integers = 0;
  int addresses = 0;
};

Envelope envelope_of(MPI_Datatype type) {
  Envelope envelope;
#if MPI_VERSION >= 4
  MPI_Count integers = 0;
  MPI_Count addresses = 0;
  MPI_Count large_counts = 0;
  MPI_Count types = 0;
  check(PMPI_Type_get_envelope_c(type, &integers, &addresses, &large_counts, &types,
                                 &envelope.combiner));
  if (large_counts > 0) return {};
  envelope.integers = static_cast<int>(integers);
  envelope.addresses = static_cast<int>(addresses);
#else
  int types = 0;
  check(PMPI_Type_get_envelope(type, &envelope.integers, &envelope.addresses, &types,
                               &envelope.combiner));
#endif
  return envelope;
}

bool is_predefined(int combiner) {
  return combiner == MPI_COMBINER_NAMED || combiner == MPI_COMBINER_F90_INTEGER ||
         combiner == MPI_COMBINER_F90_REAL || combiner == MPI_COMBINER_F90_COMPLEX;
}

void release(MPI_Datatype type) {
  if (!is_predefined(envelope_of(type).combiner)) PMPI_Type_free(&type);
}

/// The arguments of a call that made a type by repeating one other at regular distances.
class Repetition {
 public:
  static bool made(const Envelope& envelope) {
    constexpr std::array<int, 6> kRegular = {MPI_COMBINER_DUP,     MPI_COMBINER_CONTIGUOUS,
                                             MPI_COMBINER_RESIZED, MPI_COMBINER_SUBARRAY,
                                             MPI_COMBINER_VECTOR,  MPI_COMBINER_HVECTOR};
    return std::ranges::count(kRegular, envelope.combiner) != 0;
  }

  Repetition(MPI_Datatype type, const Envelope& envelope)
      : combiner_(envelope.combiner),
        integers_(envelope.integers + 1),
        addresses_(envelope.addresses + 1) {
    check(PMPI_Type_get_contents(type, envelope.integers, envelope.addresses, 1, integers_.data(),
                                 addresses_.data(), &part_));
  }
  Repetition(const Repetition&) = delete;
  Repetition& operator=(const Repetition&) = delete;
  ~Repetition() { release(part_); }

  MPI_Datatype part() const { return part_; }
  bool descends() const {
    return (combiner_ == MPI_COMBINER_VECTOR && integers_[2] < 0) ||
           (combiner_ == MPI_COMBINER_HVECTOR && addresses_[0] < 0);
  }

  /// Turns the grid of one part, whose extent is given, into that of the type.
  void apply(Grid& grid, std::int64_t extent) const {
    if (combiner_ == MPI_COMBINER_CONTIGUOUS) grid.repeat(integers_[0], extent);
    if (combiner_ == MPI_COMBINER_VECTOR || combiner_ == MPI_COMBINER_HVECTOR) {
      grid.repeat(integers_[1], extent);
      grid.repeat(integers_[0],
                  combiner_ == MPI_COMBINER_VECTOR ? integers_[2] * extent : addresses_[0]);
    }
    if (combiner_ != MPI_COMBINER_SUBARRAY) return;
    const int dimensions = integers_[0];
    const int* sizes = &integers_[1];
    const int* subsizes = sizes + dimensions;
    const int* starts = subsizes + dimensions;
    const bool last_is_fastest = starts[dimensions] == MPI_ORDER_C;
    for (int i = 0; i < dimensions; ++i) {
      const int d = last_is_fastest ? dimensions - 1 - i : i;
      grid.shift(starts[d] * extent);
      grid.repeat(subsizes[d], extent);
      extent *= sizes[d];
    }
  }

 private:
  int combiner_;
  std::vector<int> integers_;
  std::vector<MPI_Aint> addresses_;
  MPI_Datatype part_ = MPI_DATATYPE_NULL;
};

/// Equal size and extent do not show that: an indexed type can reorder without leaving a gap.
// NOLINTNEXTLINE(misc-no-recursion): types nest.
bool is_in_order(MPI_Datatype type) {
  const Envelope envelope = envelope_of(type);
  if (is_predefined(envelope.combiner)) return true;
  if (!Repetition::made(envelope)) return false;
  const Repetition repetition(type, envelope);
  return !repetition.descends() && describe(repetition.part()).is_plain(2);
}

}  // namespace

Datatype describe(MPI_Datatype handle) {  // NOLINT(misc-no-recursion)
  if (handle == MPI_DATATYPE_NULL) throw Failure(MPI_ERR_TYPE, "a datatype is MPI_DATATYPE_NULL");
  MPI_Count size = 0;
  MPI_Count lower_bound = 0;
  MPI_Count extent = 0;
  MPI_Count first_byte = 0;
  MPI_Count true_extent = 0;
  check(PMPI_Type_size_x(handle, &size));
  check(PMPI_Type_get_extent_x(handle, &lower_bound, &extent));
  check(PMPI_Type_get_true_extent_x(handle, &first_byte, &true_extent));
  return {handle,     size,        extent,
          first_byte, true_extent, size == true_extent && is_in_order(handle)};
}

// NOLINTNEXTLINE(misc-no-recursion)
std::optional<Grid> grid_of(const Datatype& type, std::int64_t count) {
  std::optional<Grid> grid;
  if (type.dense) {
    grid.emplace(type.first_byte, type.size);
  } else if (const Envelope envelope = envelope_of(type.handle); Repetition::made(envelope)) {
    const Repetition repetition(type.handle, envelope);
    const Datatype part = describe(repetition.part());
    grid = grid_of(part, 1);
    if (grid) repetition.apply(*grid, part.extent);
  }
  if (grid) grid->repeat(count, type.extent);
  return grid;
}

std::shared_ptr<void> keep(Datatype& type) {
  if (is_predefined(envelope_of(type.handle).combiner)) return nullptr;
  // A type gives out a reference to its part. A new type would have to be committed, for which
  // MPICH 4.0 leaks, and MPI_Type_dup would run the callbacks of the program's attributes.
  MPI_Datatype holder = MPI_DATATYPE_NULL;
  check(PMPI_Type_contiguous(1, type.handle, &holder));
  const ScopeExit frees([&] { PMPI_Type_free(&holder); });
  int count = 0;
  MPI_Aint no_address = 0;
  check(PMPI_Type_get_contents(holder, 1, 0, 1, &count, &no_address, &type.handle));
  check(PMPI_Type_commit(&type.handle));  // It may be a copy.
  return {nullptr, [copy = type.handle](void* /*nothing*/) { release(copy); }};
}

}  // namespace landfall::mpi
