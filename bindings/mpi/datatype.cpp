#include "datatype.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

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

/// The one type that `type` is made of, if its maker keeps the elements in ascending order.
/// Equal size and extent do not show that: an indexed type can reorder without leaving a gap.
std::optional<MPI_Datatype> ascending_part(MPI_Datatype type, const Envelope& envelope) {
  constexpr std::array<int, 6> kOrderly = {MPI_COMBINER_DUP,     MPI_COMBINER_CONTIGUOUS,
                                           MPI_COMBINER_RESIZED, MPI_COMBINER_SUBARRAY,
                                           MPI_COMBINER_VECTOR,  MPI_COMBINER_HVECTOR};
  if (std::ranges::count(kOrderly, envelope.combiner) == 0) return std::nullopt;
  std::vector<int> integers(envelope.integers + 1);
  std::vector<MPI_Aint> addresses(envelope.addresses + 1);
  MPI_Datatype part = MPI_DATATYPE_NULL;
  check(PMPI_Type_get_contents(type, envelope.integers, envelope.addresses, 1, integers.data(),
                               addresses.data(), &part));
  const bool descends = (envelope.combiner == MPI_COMBINER_VECTOR && integers[2] < 0) ||
                        (envelope.combiner == MPI_COMBINER_HVECTOR && addresses[0] < 0);
  if (!descends) return part;
  release(part);
  return std::nullopt;
}

// NOLINTNEXTLINE(misc-no-recursion): types nest.
bool is_in_order(MPI_Datatype type) {
  const Envelope envelope = envelope_of(type);
  if (is_predefined(envelope.combiner)) return true;
  const std::optional<MPI_Datatype> part = ascending_part(type, envelope);
  if (!part) return false;
  const bool plain = describe(*part).is_plain(2);
  release(*part);
  return plain;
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
  return {handle, size, extent, first_byte, size == true_extent && is_in_order(handle)};
}

std::shared_ptr<void> keep(Datatype& type) {
  if (is_predefined(envelope_of(type.handle).combiner)) return nullptr;
  // MPI_Type_dup would run the callbacks of the program's attributes.
  check(PMPI_Type_contiguous(1, type.handle, &type.handle));
  check(PMPI_Type_commit(&type.handle));
  return {nullptr, [copy = type.handle](void* /*nothing*/) { release(copy); }};
}

}  // namespace landfall::mpi
