#include "datatype.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <vector>

#include "base/scope_exit.hpp"
#include "failure.hpp"

namespace landfall::mpi {
namespace {

struct Envelope {
  int combiner = MPI_UNDEFINED;  ///< The call that made the type.
  MPI_Count integers = 0;
  MPI_Count addresses = 0;
  MPI_Count large_counts = 0;
};

Envelope envelope_of(MPI_Datatype type) {
  Envelope envelope;
#if MPI_VERSION >= 4
  MPI_Count types = 0;
  check(PMPI_Type_get_envelope_c(type, &envelope.integers, &envelope.addresses,
                                 &envelope.large_counts, &types, &envelope.combiner));
#else
  int integers = 0;
  int addresses = 0;
  int types = 0;
  check(PMPI_Type_get_envelope(type, &integers, &addresses, &types, &envelope.combiner));
  envelope.integers = integers;
  envelope.addresses = addresses;
#endif
  return envelope;
}

/// The numbers that a type of one `part` was made with, in the order of the call's parameters.
std::vector<std::int64_t> arguments_of(MPI_Datatype type, const Envelope& envelope,
                                       MPI_Datatype& part) {
  std::vector<int> integers(envelope.integers + 1);
  std::vector<MPI_Aint> addresses(envelope.addresses + 1);
  std::vector<MPI_Count> large_counts(envelope.large_counts + 1);
#if MPI_VERSION >= 4
  check(PMPI_Type_get_contents_c(type, envelope.integers, envelope.addresses, envelope.large_counts,
                                 1, integers.data(), addresses.data(), large_counts.data(), &part));
#else
  check(PMPI_Type_get_contents(type, static_cast<int>(envelope.integers),
                               static_cast<int>(envelope.addresses), 1, integers.data(),
                               addresses.data(), &part));
#endif
  std::vector<std::int64_t> all(integers.begin(), integers.end() - 1);
  all.insert(all.end(), addresses.begin(), addresses.end() - 1);
  // Those of a subarray stand between its dimensions and its order. The others have no integers.
  all.insert(all.begin() + (all.empty() ? 0 : 1), large_counts.begin(), large_counts.end() - 1);
  return all;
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
      : combiner_(envelope.combiner), arguments_(arguments_of(type, envelope, part_)) {}
  Repetition(const Repetition&) = delete;
  Repetition& operator=(const Repetition&) = delete;
  ~Repetition() { release(part_); }

  MPI_Datatype part() const { return part_; }
  bool descends() const { return is_vector() && arguments_[2] < 0; }

  /// Turns the grid of one part, whose extent is given, into that of the type.
  void apply(Grid& grid, std::int64_t extent) const {
    if (combiner_ == MPI_COMBINER_CONTIGUOUS) grid.repeat(arguments_[0], extent);
    if (is_vector()) {
      grid.repeat(arguments_[1], extent);
      grid.repeat(arguments_[0], arguments_[2] * (combiner_ == MPI_COMBINER_VECTOR ? extent : 1));
    }
    if (combiner_ != MPI_COMBINER_SUBARRAY) return;
    const std::int64_t dimensions = arguments_[0];
    const std::int64_t* sizes = &arguments_[1];
    const std::int64_t* subsizes = sizes + dimensions;
    const std::int64_t* starts = subsizes + dimensions;
    const bool last_is_fastest = starts[dimensions] == MPI_ORDER_C;
    for (std::int64_t i = 0; i < dimensions; ++i) {
      const std::int64_t d = last_is_fastest ? dimensions - 1 - i : i;
      grid.shift(starts[d] * extent);
      grid.repeat(subsizes[d], extent);
      extent *= sizes[d];
    }
  }

 private:
  bool is_vector() const {
    return combiner_ == MPI_COMBINER_VECTOR || combiner_ == MPI_COMBINER_HVECTOR;
  }

  int combiner_;
  MPI_Datatype part_ = MPI_DATATYPE_NULL;
  std::vector<std::int64_t> arguments_;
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

/// Holds a type that is committed, and equal to one of the program's.
struct Reference {
  Reference() = default;
  Reference(const Reference&) = delete;
  Reference& operator=(const Reference&) = delete;
  ~Reference() {
    if (handle != MPI_DATATYPE_NULL) PMPI_Type_free(&handle);
  }

  MPI_Datatype handle = MPI_DATATYPE_NULL;
};
using Kept = std::shared_ptr<Reference>;

/// A type gives out a reference to its part. A new type would have to be committed, for which
/// MPICH 4.0 leaks, and MPI_Type_dup would run the callbacks of the program's attributes.
Kept refer_to(MPI_Datatype type) {
  Kept kept = std::make_shared<Reference>();
  MPI_Datatype holder = MPI_DATATYPE_NULL;
  check(PMPI_Type_contiguous(1, type, &holder));
  const ScopeExit frees([&] { PMPI_Type_free(&holder); });
  int count = 0;
  MPI_Aint no_address = 0;
  check(PMPI_Type_get_contents(holder, 1, 0, 1, &count, &no_address, &kept->handle));
  check(PMPI_Type_commit(&kept->handle));  // It may be a copy.
  return kept;
}

/// Of an attribute that owns a Kept.
int make_key() {
  const auto drop = [](MPI_Datatype /*type*/, int /*key*/, void* attribute,
                       void* /*state*/) -> int {
    delete static_cast<Kept*>(attribute);
    return MPI_SUCCESS;
  };
  int key = MPI_KEYVAL_INVALID;
  check(PMPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, drop, &key, nullptr));
  return key;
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
  static std::mutex mutex;
  static const int kKey = make_key();
  const std::scoped_lock lock(mutex);
  Kept* known = nullptr;
  int is_known = 0;
  check(PMPI_Type_get_attr(type.handle, kKey, &known, &is_known));
  const Kept kept = is_known != 0 ? *known : refer_to(type.handle);
  // Open MPI has made a copy, which takes longer than an exchange where a type lists its places.
  // A reference of MPICH's would keep the type that holds it for ever.
  if (is_known == 0 && kept->handle != type.handle) {
    auto attribute = std::make_unique<Kept>(kept);
    check(PMPI_Type_set_attr(type.handle, kKey, attribute.get()));
    std::ignore = attribute.release();
  }
  type.handle = kept->handle;
  return kept;
}

}  // namespace landfall::mpi
