#include "api/split.hpp"

#include <algorithm>
#include <array>
#include <numeric>

namespace landfall {
namespace {

using Run = std::function<void(const Exchange&)>;

/// Up to here one allgather is faster than two steps through a root. Beyond, its datagram from each
/// member to each node costs more. See journal/large-jobs.md.
constexpr int kMostForAllgather = 128;

/// What the root tells a member of its team. Rows, columns and most other teams are evenly spaced,
/// and so need no list.
struct Fellows {
  int first = 0;
  int stride = 0;
  int count = 0;
  int offset = 0;      ///< In the sorted list of all members.
  int needs_list = 0;  ///< Some team is not evenly spaced, so the root broadcasts that list.
};

std::vector<int> sort_members(const std::vector<Wish>& wishes) {
  std::vector<int> members(wishes.size());
  std::iota(members.begin(), members.end(), 0);
  std::ranges::sort(members, {}, [&](int member) { return std::pair(wishes[member], member); });
  return members;
}

/// By member.
std::vector<Fellows> describe_teams(const std::vector<Wish>& wishes,
                                    const std::vector<int>& sorted) {
  const int size = static_cast<int>(wishes.size());
  std::vector<Fellows> all(size);
  bool needs_list = false;
  for (int begin = 0, end = 0; begin < size; begin = end) {
    const int colour = wishes[sorted[begin]].colour;
    while (end < size && wishes[sorted[end]].colour == colour) ++end;
    const int stride = end - begin > 1 ? sorted[begin + 1] - sorted[begin] : 0;
    for (int index = begin; index < end; ++index) {
      all[sorted[index]] = {sorted[begin], stride, end - begin, begin};
      needs_list |= colour >= 0 && sorted[index] != sorted[begin] + (index - begin) * stride;
    }
  }
  for (Fellows& fellows : all) fellows.needs_list = needs_list ? 1 : 0;
  return all;
}

std::vector<int> ask_all(int size, Wish wish, const Run& run) {
  std::vector<Wish> wishes(size);
  run(make_exchange(Pattern::allgather, std::array{wish}, wishes));
  std::vector<int> members = sort_members(wishes);
  std::erase_if(members, [&](int member) { return wishes[member].colour != wish.colour; });
  return members;
}

std::vector<int> ask_root(bool is_root, int size, Wish wish, const Run& run) {
  std::vector<Wish> wishes(is_root ? size : 0);
  run(make_exchange(Pattern::gather, std::array{wish}, wishes));
  std::vector<int> sorted = sort_members(wishes);
  std::array<Fellows, 1> answer{};
  run(make_exchange(Pattern::scatter, describe_teams(wishes, sorted), answer));
  const Fellows& fellows = answer[0];
  if (fellows.needs_list != 0) {
    sorted.resize(size);
    run(make_exchange(Pattern::broadcast, sorted, sorted));
  }
  std::vector<int> members(fellows.count);
  for (int index = 0; index < fellows.count; ++index) {
    members[index] = fellows.needs_list != 0 ? sorted[fellows.offset + index]
                                             : fellows.first + index * fellows.stride;
  }
  return members;
}

}  // namespace

std::vector<int> find_fellows(int member, int size, Wish wish, const Run& run) {
  return size <= kMostForAllgather ? ask_all(size, wish, run)
                                   : ask_root(member == 0, size, wish, run);
}

}  // namespace landfall
