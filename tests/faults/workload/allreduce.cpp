#include <array>
#include <cmath>
#include <cstring>
#include <limits>

#include "collectives.hpp"

namespace workload {
namespace {

using landfall::Reduction;

/// Floats lie between 0 and 1, so that their sum depends on the order, but only slightly.
template <class T>
T contribution(std::uint64_t seed, int member, std::size_t index, int members) {
  const std::uint64_t bits = tag_of(seed, member, index);
  if constexpr (std::is_floating_point_v<T>) {
    if (bits % (16 * static_cast<std::uint64_t>(members)) == 0) {
      return std::numeric_limits<T>::quiet_NaN();
    }
    return static_cast<T>(std::ldexp(static_cast<double>(bits), -64));
  } else {
    return static_cast<T>(bits);
  }
}

template <class T>
T combine(T left, T right, Reduction reduction) {
  if constexpr (std::is_floating_point_v<T>) {
    if (reduction == Reduction::sum || std::isnan(left + right)) return left + right;
  } else if (reduction == Reduction::sum) {
    return static_cast<T>(static_cast<std::uint64_t>(left) + static_cast<std::uint64_t>(right));
  }
  return reduction == Reduction::min ? std::min(left, right) : std::max(left, right);
}

template <class T>
bool agrees(T got, T wanted, Reduction reduction, int members) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(wanted)) return std::isnan(got);
    const T rounding = std::numeric_limits<T>::epsilon() * static_cast<T>(members) * wanted;
    if (reduction == Reduction::sum) return std::abs(got - wanted) <= rounding;
  }
  return got == wanted;
}

template <class T>
void reduce(Rank& rank, Group& group, Draw& shared) {
  const int members = group.team.size();
  const auto reduction = static_cast<Reduction>(shared.below(3));
  const std::uint64_t seed = shared.next();
  std::vector<T> values(shared.one_in(3) ? 1 : shared.size(1 + rank.block() / 4));
  for (std::size_t i = 0; i < values.size(); ++i) {
    values[i] = contribution<T>(seed, group.team.rank(), i, members);
  }
  rank.history().call_for_value("allreduce", group.steps.advance(), [&] {
    if (values.size() == 1) {
      values[0] = group.team.allreduce(values[0], reduction);
    } else {
      group.team.allreduce(values, reduction);
    }
    return std::hash<std::string_view>{}(
        {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)});
  });
  std::size_t wrong = 0;
  for (std::size_t i = 0; i < values.size(); ++i) {
    T wanted = contribution<T>(seed, 0, i, members);
    for (int member = 1; member < members; ++member) {
      wanted = combine(wanted, contribution<T>(seed, member, i, members), reduction);
    }
    if (!agrees(values[i], wanted, reduction, members)) ++wrong;
  }
  rank.history().compared("reduction", values.size() * sizeof(T), wrong * sizeof(T));
}

}  // namespace

void run_allreduce(Rank& rank, Draw& shared) {
  constexpr std::array kTypes = {
      reduce<std::int8_t>,  reduce<std::int16_t>,  reduce<std::int32_t>,  reduce<std::int64_t>,
      reduce<std::uint8_t>, reduce<std::uint16_t>, reduce<std::uint32_t>, reduce<std::uint64_t>,
      reduce<float>,        reduce<double>};
  Group* group = rank.any_group(shared);
  if (group != nullptr) kTypes.at(shared.below(kTypes.size()))(rank, *group, shared);
}

}  // namespace workload
