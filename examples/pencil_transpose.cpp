// Turns a 3-D array from x pencils into y pencils and then z pencils, as a 3-D FFT does. The ranks
// form a grid whose rows and columns are teams, and the array's sides need not divide evenly.
//   landfall run --nodes 3 --ranks-per-node 2 -- example-pencil-transpose
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <landfall/landfall.hpp>
#include <vector>

namespace {

constexpr std::array<int, 3> kSides = {37, 29, 23};

struct Range {
  int begin, end;
  int size() const { return end - begin; }
};
using Box = std::array<Range, 3>;

/// The box, with one axis cut down to a member's share of it.
Box share(Box box, int axis, int member, int members) {
  box[axis] = {kSides[axis] * member / members, kSides[axis] * (member + 1) / members};
  return box;
}

template <class Visit>
void for_each_cell(const Box& box, Visit visit) {
  for (int z = box[2].begin; z < box[2].end; ++z) {
    for (int y = box[1].begin; y < box[1].end; ++y) {
      for (int x = box[0].begin; x < box[0].end; ++x) visit(x, y, z);
    }
  }
}

int volume(const Box& box) { return box[0].size() * box[1].size() * box[2].size(); }

struct Pencil {
  Box box;
  std::vector<double> cells = std::vector<double>(volume(box));

  double& at(int x, int y, int z) {
    return cells[((z - box[2].begin) * box[1].size() + y - box[1].begin) * box[0].size() + x -
                 box[0].begin];
  }
};

/// Gives each member the box of a pencil that is its share of one axis.
struct Cut {
  Cut(const Box& box, int axis, int members) {
    for (int d = 2; d >= 0; --d) extents.push_back(box[d].size());  // x runs fastest.
    for (int member = 0; member < members; ++member) {
      const Box theirs = share(box, axis, member, members);
      for (int d = 2; d >= 0; --d) {
        counts.push_back(theirs[d].size());
        offsets.push_back(theirs[d].begin - box[d].begin);
      }
    }
  }
  landfall::Layout layout() const { return {counts, offsets, extents}; }

  std::vector<std::uint64_t> counts, offsets, extents;
};

/// Within a team, cuts up the axis `from` and makes the axis `to` whole.
Pencil transpose(const landfall::Team& team, const Pencil& old, int from, int to) {
  Box box = share(old.box, from, team.rank(), team.size());
  box[to] = {0, kSides[to]};
  Pencil next{box};
  team.alltoallv(old.cells, Cut(old.box, from, team.size()).layout(), next.cells,
                 Cut(box, to, team.size()).layout());
  return next;
}

double value_at(int x, int y, int z) { return x + 100 * y + 10'000 * z; }

}  // namespace

int main() {
  landfall::Job job;
  int columns = static_cast<int>(std::sqrt(job.size()));
  while (job.size() % columns != 0) --columns;
  const auto row = job.world().split(job.rank() / columns, job.rank()).value();
  const auto column = job.world().split(job.rank() % columns, job.rank()).value();

  const Box whole = {{{0, kSides[0]}, {0, kSides[1]}, {0, kSides[2]}}};
  Pencil along_x{share(share(whole, 1, row.rank(), row.size()), 2, column.rank(), column.size())};
  for_each_cell(along_x.box, [&](int x, int y, int z) { along_x.at(x, y, z) = value_at(x, y, z); });

  const Pencil along_y = transpose(row, along_x, 0, 1);  // All rows do this at the same time.
  Pencil along_z = transpose(column, along_y, 1, 2);

  int right = 0;
  for_each_cell(along_z.box, [&](int x, int y, int z) {
    if (along_z.at(x, y, z) == value_at(x, y, z)) ++right;
  });
  right = job.world().allreduce(right, landfall::Reduction::sum);
  if (job.rank() == 0) std::printf("%d of %d cells are in place\n", right, volume(whole));
  return right == volume(whole) ? 0 : 1;
}
