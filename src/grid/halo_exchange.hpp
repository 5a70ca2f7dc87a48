#pragma once

#include "grid/halo_links.hpp"
#include "shm/node.hpp"
#include "shm/node_memory.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// What all the halos of one rank share.
struct HaloParts {
  const Node& node;
  int local;
  NodeMemory& memory;
  Transport& transport;  ///< On the rank's own socket.
};

/// One rank's part in the steps of a halo. Nothing here waits. See journal/halos.md.
///
/// In each step every link carries a block each way, if only of one byte. A block for another node
/// is a put to the region that its target opens as it releases, and its last byte is its signal.
/// Within a node the source stamps its copy, and the target reads that once it has released.
///
/// A block of step n + 1 shows that its source has all of step n. So a rank keeps two copies of
/// what it sends, and needs neither a vote nor an acknowledgment to use one again.
///
/// A step goes: release(), pack(), start(), and passes until is_idle().
class HaloExchange final : private Region {
 public:
  /// Takes all the memory that its steps need. The links have world ranks.
  HaloExchange(const HaloParts& parts, std::vector<HaloLink> links);

  /// What the other end of the link to `rank`, on this node, must be told.
  std::uint64_t place_for(int rank) const;
  /// Call once, before any step. Only the ranks of this halo have its `context`. `place_of` gives
  /// the place_for() this rank that another has.
  void connect(std::uint64_t context, const std::function<std::uint64_t(int rank)>& place_of);

  /// Gives up the margins of these arrays. Their list lasts until the step is over.
  void release(ScatteredBlock::Arrays arrays);
  /// Only this may run beside a pass.
  void pack() const;
  void start() { state_ = State::started; }
  /// For one that is not started, or once the node has halted. It no longer touches the arrays.
  void retire();

  /// Whether `test` holds for any of the cells of `arrays` that a step would send, or receive.
  bool any_section(ScatteredBlock HaloLink::*side, ScatteredBlock::Arrays arrays,
                   const std::function<bool(const Footprint&)>& test) const;
  /// Whether the arrays of its last release have any of these addresses.
  bool uses(const Extent& addresses) const;
  /// Whether the margins that it fills in those do.
  bool fills(const Footprint& footprint) const;

  bool is_idle() const { return state_ == State::idle; }
  bool is_started() const { return state_ == State::started; }
  bool is_retired() const { return state_ == State::retired; }
  /// How many steps have been released.
  std::uint64_t step() const { return step_; }

  // For Halos, whose calls of these names say more.
  void prepare();
  bool finish();
  bool needs_socket() const { return !remote_.empty(); }
  bool moves_blocks() const;
  Duration wait_for_other_nodes(Time now);
  std::uint64_t open_regions() const { return opened_ - closed_; }
  /// For one that is retired. True, and closes all, once no neighbour needs its copies.
  bool try_to_end();

 private:
  enum class State : std::uint8_t { idle, released, started, retired };

  struct Link : HaloLink {
    std::uint64_t place = 0;            ///< Of its Mailbox in the workspace.
    std::uint64_t arrived = 0;          ///< Bytes of this step's block.
    const std::byte* theirs = nullptr;  ///< The Mailbox of a rank of this node.
  };

  bool write(std::uint32_t source, std::uint64_t offset, Bytes bytes) override;
  bool is_awaited() const override { return is_started(); }
  bool take(Link& link, std::uint64_t& budget);
  void close_up_to(std::uint64_t step, Closing closing);
  RegionId region(std::uint64_t step) const;
  std::uint64_t stamp(std::uint64_t step) const { return context_ + step; }
  std::byte* own(const Link& link) const { return workspace_.data() + link.place; }

  HaloParts parts_;
  std::vector<Link> remote_;  ///< By rising rank.
  std::vector<Link> local_;
  ScatteredBlock::Arrays arrays_;
  Workspace workspace_;
  std::uint64_t context_ = 0;

  State state_ = State::idle;
  std::uint64_t step_ = 0;
  std::size_t missing_ = 0;  ///< Blocks of this step.
  Time waits_since_ = kNever;
  // The last step whose region has been opened, written to, and closed.
  std::uint64_t opened_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t closed_ = 0;
};

}  // namespace landfall
