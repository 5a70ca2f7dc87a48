#include <fmt/format.h>

#include "api/agreement.hpp"
#include "base/device_memory.hpp"
#include "base/hash.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"

namespace landfall {
namespace {

/// One side's Layout, which has the layers as its first dimension.
class BoxLayout {
 public:
  /// The block of each of the `members` is what `box` has in common with its own of `boxes`.
  BoxLayout(const StoredBox& stored, const GridBox& box, std::span<const GridBox> boxes,
            std::span<const int> members) {
    const GridBox& held = stored.held();
    const Section whole = stored.section(held);
    for (const auto& [extent, stride] : whole.dimensions) {
      extents_.push_back(extent);
      strides_.push_back(stride);
    }
    for (const int member : members) {
      const GridBox block = intersection(box, boxes[member]);
      counts_.push_back(extents_[0]);
      offsets_.push_back(0);
      for (int d = 0; d < block.count.size(); ++d) {
        counts_.push_back(block.count[d]);
        offsets_.push_back(block.first[d] - held.first[d]);
      }
    }
  }

  Layout layout() const { return {counts_, offsets_, extents_, strides_}; }

 private:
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

}  // namespace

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
  // Members that disagree would go on to look for each other in different teams.
  agree_on(team, "transpose",
           {{"`from`", fingerprint(from.shape(), from.boxes())},
            {"`to`", fingerprint(to.shape(), to.boxes())},
            {"the type or the layers of their arrays",
             sends || receives ? std::optional(hash_of_cells(model)) : std::nullopt}});

  const std::vector<int> members = linked_ranks(from.boxes(), to.boxes(), team.rank());
  const BoxLayout send(sent, from.box(), to.boxes(), members);
  const BoxLayout receive(received, to.box(), from.boxes(), members);
  constexpr std::uint64_t kTag = hash_text("transpose");
  return team.subset(members, kTag)
      .plan({Pattern::alltoallv, sent.bytes(), received.bytes(), 0, send.layout(), receive.layout(),
             model.element_bytes, model.tag});
}

}  // namespace landfall
