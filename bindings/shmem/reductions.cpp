// Reductions and scans. What Team::allreduce lacks is done in slices: each member receives its
// slice of every member's values, and combines them in the team's order.
#include <algorithm>
#include <cmath>
#include <complex>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <type_traits>
#include <vector>

#include "base/device_memory.hpp"
#include "base/float_mode.hpp"
#include "base/sliced_reduction.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

/// Smaller slices would only add datagrams.
constexpr std::size_t kLeastSliceBytes = 1024;

// Integers wrap and a NaN wins, as in Team::allreduce.

struct Sum {
  static constexpr const char* kName = "sum";
  static constexpr Reduction kBuiltIn = Reduction::sum;
  template <class T>
  T operator()(T left, T right) const {
    if constexpr (std::is_integral_v<T>) {
      __builtin_add_overflow(left, right, &left);
      return left;
    }
    return static_cast<T>(left + right);
  }
};

struct Product {
  static constexpr const char* kName = "prod";
  template <class T>
  T operator()(T left, T right) const {
    if constexpr (std::is_integral_v<T>) {
      __builtin_mul_overflow(left, right, &left);
      return left;
    }
    return static_cast<T>(left * right);
  }
};

struct Minimum {
  static constexpr const char* kName = "min";
  static constexpr Reduction kBuiltIn = Reduction::min;
  long double operator()(long double left, long double right) const {
    return std::isnan(left) || left < right ? left : right;
  }
};

struct Maximum {
  static constexpr const char* kName = "max";
  static constexpr Reduction kBuiltIn = Reduction::max;
  long double operator()(long double left, long double right) const {
    return std::isnan(left) || left > right ? left : right;
  }
};

struct And : std::bit_and<> {
  static constexpr const char* kName = "and";
};

struct Or : std::bit_or<> {
  static constexpr const char* kName = "or";
};

struct Xor : std::bit_xor<> {
  static constexpr const char* kName = "xor";
};

struct Arrays {
  void* dest;
  const void* source;
  std::size_t count;
};

/// Sets each of `count` values in `row` to that of `above` combined with itself.
using CombineRows = void (*)(const std::byte* above, std::byte* row, std::size_t count);

template <class T, class Operation>
void combine_rows(const std::byte* above, std::byte* row, std::size_t count) {
  const auto* left = reinterpret_cast<const T*>(above);
  auto* right = reinterpret_cast<T*>(row);
  for (std::size_t i = 0; i < count; ++i) right[i] = static_cast<T>(Operation()(left[i], right[i]));
}

enum class Outcome : std::uint8_t { total, inclusive_prefix, exclusive_prefix };

std::size_t bytes_of(const Arrays& arrays, std::size_t element_bytes) {
  if (arrays.count > 0 && (arrays.dest == nullptr || arrays.source == nullptr)) {
    refuse("dest or source is NULL");
  }
  if (arrays.count > 0) {
    require_host_memory(arrays.dest, "dest");
    require_host_memory(arrays.source, "source");
  }
  return checked_product(arrays.count, element_bytes);
}

void combine_in_slices(const Team& team, const Arrays& arrays, std::size_t element_bytes,
                       CombineRows combine, Outcome outcome, Tag tag) {
  const std::size_t bytes = bytes_of(arrays, element_bytes);
  const std::span source(static_cast<const std::byte*>(arrays.source), bytes);
  const std::span dest(static_cast<std::byte*>(arrays.dest), bytes);
  const auto members = static_cast<std::size_t>(team.size());
  const SlicedReduction sliced(arrays.count, element_bytes, kLeastSliceBytes, team.rank(),
                               team.size());
  const std::size_t row_bytes = sliced.row_bytes();

  // Row 0 is zero. Row i + 1 arrives from member i, and becomes the result of members 0 to i.
  std::vector<std::byte> table((members + 1) * row_bytes);
  const auto rows = [&](std::size_t first, std::size_t count) {
    return std::span(table).subspan(first * row_bytes, count * row_bytes);
  };
  team.run(sliced.collect(source, rows(1, members), tag));
  {
    const DefaultFloatMode mode;
    for (std::size_t i = 1; i < members; ++i) {
      combine(rows(i, 1).data(), rows(i + 1, 1).data(), row_bytes / element_bytes);
    }
  }
  if (outcome == Outcome::total) return team.run(sliced.share(rows(members, 1), dest));
  const std::size_t first = outcome == Outcome::inclusive_prefix ? 1 : 0;
  team.run(sliced.deal(rows(first, members), dest));
}

int sliced(const Members& members, const Arrays& arrays, std::size_t element_bytes,
           CombineRows combine, Outcome outcome, Tag tag) {
  guarded(members.call,
          [&] { combine_in_slices(members.team(), arrays, element_bytes, combine, outcome, tag); });
  return 0;
}

int built_in(const Members& members, const Arrays& arrays, std::size_t element_bytes, Scalar type,
             Reduction reduction) {
  guarded(members.call, [&] {
    const Team team = members.team();
    const std::size_t bytes = bytes_of(arrays, element_bytes);
    meet(team, "reduction");
    const auto* source = static_cast<const std::byte*>(arrays.source);
    std::vector values(source, source + bytes);
    team.allreduce(values.data(), arrays.count, type, reduction);
    std::ranges::copy(values, static_cast<std::byte*>(arrays.dest));
    meet(team, "end of reduction");
  });
  return 0;
}

/// C's complex types, as tag_of knows them.
template <class T>
using Standard = std::conditional_t<
    std::is_same_v<T, lf_shmem_complexf>, std::complex<float>,
    std::conditional_t<std::is_same_v<T, lf_shmem_complexd>, std::complex<double>, T>>;

Tag describe(const char* operation, Outcome outcome, const Tag& type) {
  if (outcome != Outcome::total)
    operation = outcome == Outcome::inclusive_prefix ? "inscan" : "exscan";
  return Tag(fmt::format("{} {}", operation, type.name()));
}

template <class T, class Operation, Outcome Wanted = Outcome::total>
int combine(const Members& members, const Arrays& arrays) {
  if constexpr (Wanted == Outcome::total && Number<T> && requires { Operation::kBuiltIn; }) {
    return built_in(members, arrays, sizeof(T), scalar_of<T>(), Operation::kBuiltIn);
  } else {
    static const Tag kTag = describe(Operation::kName, Wanted, tag_of<Standard<T>>());
    return sliced(members, arrays, sizeof(T), combine_rows<T, Operation>, Wanted, kTag);
  }
}

std::size_t count_of(const char* call, int nreduce) {
  return guarded(call, [&] {
    if (nreduce < 0) refuse("nreduce is {}", nreduce);
    return static_cast<std::size_t>(nreduce);
  });
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_FOR_TEAMS(T, NAME, ...)                                           \
  int shmem##NAME(shmem_team_t team, T* dest, const T* source, size_t nreduce) { \
    return combine<T, __VA_ARGS__>({__func__, team}, {dest, source, nreduce});   \
  }

#define DEFINE_REDUCE(T, NAME, OPERATION) DEFINE_FOR_TEAMS(T, NAME##_reduce, OPERATION)

#define DEFINE_TO_ALL(T, NAME, OPERATION)                                               \
  void shmem##NAME##_to_all(T* dest, const T* source, int nreduce, LF_SHMEM_ACTIVE_SET, \
                            T* /*pWrk*/, long* /*pSync*/) {                             \
    combine<T, OPERATION>(THE_ACTIVE_SET, {dest, source, count_of(__func__, nreduce)}); \
  }

#define DEFINE_BITWISE(T, N, DEFINE) \
  DEFINE(T, N##_and, And)            \
  DEFINE(T, N##_or, Or)              \
  DEFINE(T, N##_xor, Xor)
#define DEFINE_ORDERED(T, N, DEFINE) DEFINE(T, N##_max, Maximum) DEFINE(T, N##_min, Minimum)
#define DEFINE_ARITHMETIC(T, N, DEFINE) DEFINE(T, N##_sum, Sum) DEFINE(T, N##_prod, Product)
#define DEFINE_SCANS(T, N, A)                                         \
  DEFINE_FOR_TEAMS(T, N##_sum_inscan, Sum, Outcome::inclusive_prefix) \
  DEFINE_FOR_TEAMS(T, N##_sum_exscan, Sum, Outcome::exclusive_prefix)

// NOLINTEND(bugprone-macro-parentheses)

LF_SHMEM_BITWISE(DEFINE_BITWISE, DEFINE_REDUCE)
LF_SHMEM_RMA(DEFINE_ORDERED, DEFINE_REDUCE)
LF_SHMEM_ARITHMETIC(DEFINE_ARITHMETIC, DEFINE_REDUCE)
LF_SHMEM_ARITHMETIC(DEFINE_SCANS, )
LF_SHMEM_OLD_INTEGER(DEFINE_BITWISE, DEFINE_TO_ALL)
LF_SHMEM_OLD_ORDERED(DEFINE_ORDERED, DEFINE_TO_ALL)
LF_SHMEM_OLD_ARITHMETIC(DEFINE_ARITHMETIC, DEFINE_TO_ALL)
