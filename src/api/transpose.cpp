#include <fmt/format.h>

#include <utility>

#include "api/agreement.hpp"
#include "api/plan.hpp"
#include "api/team_state.hpp"
#include "base/device_memory.hpp"
#include "base/hash.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"

namespace landfall {
namespace {

/// One side's Layout, which has the layers as its first dimension.
class BoxLayout {
 public:
  /// The block of each of the `members` is what `box` has in common with its own of `boxes`. Its
  /// cells travel with the grid's dimensions in that `order`.
  BoxLayout(const StoredBox& stored, const GridBox& box, std::span<const GridBox> boxes,
            std::span<const int> members, const Indices& order) {
    const GridBox& held = stored.held();
    const Section whole = stored.section(held);
    add(whole.dimensions[0]);
    for (const std::int64_t d : order) add(whole.dimensions[1 + d]);
    for (const int member : members) {
      const GridBox block = intersection(box, boxes[member]);
      counts_.push_back(extents_[0]);
      offsets_.push_back(0);
      for (const std::int64_t d : order) {
        counts_.push_back(block.count[d]);
        offsets_.push_back(block.first[d] - held.first[d]);
      }
    }
  }

  Layout layout() const { return {counts_, offsets_, extents_, strides_}; }

 private:
  void add(const Section::Dimension& dimension) {
    extents_.push_back(dimension.extent);
    strides_.push_back(dimension.stride);
  }

  std::vector<std::uint64_t> counts_;
  std::vector<std::uint64_t> offsets_;
  std::vector<std::uint64_t> extents_;
  std::vector<std::int64_t> strides_;
};

bool have_same_members(const Team& one, const Team& other) {
  if (one.size() != other.size()) return false;
  for (int member = 0; member < one.size(); ++member) {
    if (one.world_rank(member) != other.world_rank(member)) return false;
  }
  return true;
}

/// Collective. That of the first member with a box, so that sources mostly send their cells in the
/// order in which they lie.
Indices common_order(const Decomposition& from, const Indices& own) {
  const auto first = std::ranges::find_if(from.boxes(), &GridBox::cells) - from.boxes().begin();
  std::vector<std::int64_t> order(own.begin(), own.end());
  from.team().broadcast(order, static_cast<int>(first % from.team().size()));
  return Indices(order);
}

/// Into how many parts the box divides, in the order of its memory, such that each has the same
/// part of every block.
std::int64_t count_slabs(const GridBox& box, const GridArray& array, const Indices& stored,
                         const Indices& sent, std::span<const GridBox> targets) {
  if (box.cells() == 0) return 1;
  if (array.storage.layers > 1) return array.storage.layers;
  const auto is_long = [&](std::int64_t d) { return box.count[d] > 1; };
  const auto* slowest = std::ranges::find_if(stored, is_long);
  if (slowest == stored.end() || *slowest != *std::ranges::find_if(sent, is_long)) return 1;
  const auto is_cut_by = [&](const GridBox& target) {
    return meet(box, target) && intersection(box, target).count[*slowest] != box.count[*slowest];
  };
  return std::ranges::any_of(targets, is_cut_by) ? 1 : box.count[*slowest];
}

}  // namespace

struct TransposePlanner {
  /// One of the two arrays.
  struct End {
    const Decomposition& grid;
    const GridArray& array;
    StoredBox stored;
  };

  /// Whatever can be refused comes before the first step.
  static Plan plan(const End& from, const End& to, const GridArray& model) {
    const Team& team = from.grid.team();
    return team.state_->run_whole("transpose", [&] {
      const std::vector<int> members =
          linked_ranks(from.grid.boxes(), to.grid.boxes(), team.rank());
      const Team row =
          team.subset(members, hash_of(hash_text("transpose"), team.steps_begun()), true);
      std::optional<PlanDraft> draft;
      const auto draw_up = [&](const Indices& order) {
        const BoxLayout send(from.stored, from.grid.box(), to.grid.boxes(), members, order);
        const BoxLayout receive(to.stored, to.grid.box(), from.grid.boxes(), members, order);
        draft.emplace(row.state_,
                      Exchange{Pattern::alltoallv, from.stored.bytes(), to.stored.bytes(), 0,
                               send.layout(), receive.layout(), model.element_bytes, model.tag});
      };
      draw_up(from.stored.order());
      // Members that disagree would go on to look for each other in different teams.
      const bool has_cells = from.grid.box().cells() + to.grid.box().cells() != 0;
      agree_on(team, "transpose",
               {{"`from`", fingerprint(from.grid.shape(), from.grid.boxes())},
                {"`to`", fingerprint(to.grid.shape(), to.grid.boxes())},
                {"the type or the layers of their arrays",
                 has_cells ? std::optional(hash_of_cells(model)) : std::nullopt}});
      return team.state_->past_refusal("transpose", [&] {
        const Indices order = common_order(from.grid, from.stored.order());
        if (order != from.stored.order()) draw_up(order);
        Plan plan = draft->agree();
        const std::int64_t slabs =
            count_slabs(from.grid.box(), from.array, from.stored.order(), order, to.grid.boxes());
        plan.count_in_slabs(std::in_range<int>(slabs) ? static_cast<int>(slabs) : 1);
        // Each row has agreed by itself, and a fault must fail this call on all or on none.
        team.barrier();
        return plan;
      });
    });
  }
};

Plan plan_transpose(const Decomposition& from, const GridArray& source, const Decomposition& to,
                    const GridArray& destination) {
  const auto reject = [](const std::string& complaint) {
    throw Error(Code::invalid_argument, "transpose: " + complaint);
  };
  const Team& team = from.team();
  if (!have_same_members(team, to.team())) reject("`from` and `to` belong to different teams");
  if (from.shape() != to.shape()) {
    reject(fmt::format("`from` has a shape of {}, but `to` has {}", describe(from.shape()),
                       describe(to.shape())));
  }
  const bool sends = from.box().cells() != 0;
  const bool receives = to.box().cells() != 0;
  const GridArray& model = sends ? source : destination;
  if (receives && hash_of_cells(model) != hash_of_cells(destination))
    reject("`source` and `destination` differ in their type or their layers");
  const StoredBox sent(from.box(), source, "transpose: `source`");
  const StoredBox received(to.box(), destination, "transpose: `destination`");
  require_host_memory(sent.bytes().data(), "source", "transpose");
  require_host_memory(received.bytes().data(), "destination", "transpose");
  return TransposePlanner::plan({from, source, sent}, {to, destination, received}, model);
}

}  // namespace landfall
