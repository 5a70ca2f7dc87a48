#include "collective/schedule.hpp"

#include "collective/driver.hpp"

namespace landfall {
namespace {

Bytes source_of(const Exchange& exchange) {
  return exchange.pattern == Pattern::broadcast ? exchange.receive : exchange.send;
}

bool shares_blocks(Pattern pattern) {
  using enum Pattern;
  return pattern == allgather || pattern == allgatherv || pattern == broadcast;
}

bool is_from_root(Pattern pattern) {
  using enum Pattern;
  return pattern == scatter || pattern == scatterv || pattern == broadcast;
}

}  // namespace

const BlockBuffer::Shown Schedule::kNothing;

Schedule::Schedule(const Membership& team, const Exchange& exchange, NodeMemory& memory,
                   std::uint64_t heap_bytes, bool is_plan)
    : team_(team),
      memory_(memory),
      shape_(shape_of(exchange, team.member(), team.size())),
      element_bytes_(exchange.element_bytes),
      is_shared_(shares_blocks(exchange.pattern)),
      is_from_root_(is_from_root(exchange.pattern)),
      send_(memory, shape_.send, source_of(exchange), Use::read, shape_.arguments.operation),
      receive_(memory, shape_.receive, exchange.receive, Use::write, shape_.arguments.operation),
      sends_symmetric_(send_.may_be_symmetric(heap_bytes)),
      receives_symmetric_(receive_.may_be_symmetric(heap_bytes)),
      packs_(may_overwrite_send()),
      is_in_place_(packs_ || (is_plan && may_land_in_unsent(exchange))),
      least_for_ranks_(is_plan || is_shared_ ? UINT64_MAX : least_block_for_ranks(team)),
      totals_(count_blocks()),
      driver_(choose_driver(team, is_plan && !send_.is_ordinary() && !receive_.is_ordinary())),
      was_out_of_reach_(memory.is_out_of_reach()),
      room_(memory.room_for_copies()) {
  const bool may_leave_to_ranks = driver_ != choose_driver(team, false);
  if (has_both_drivers() && (totals_.small_incoming + totals_.small_outgoing).blocks == 0)
    leave_to_ranks();
  place_receive();
  place_send(may_leave_to_ranks);
  if (driver_ == Driver::lanes) list_blocks();
}

bool Schedule::still_fits() const {
  const auto is_as_before = [&](const BlockBuffer& buffer, bool was_symmetric) {
    if (!buffer.is_unmoved(shape_.arguments.operation)) return false;
    return !buffer.is_ordinary() ||
           (!was_symmetric && !buffer.may_be_symmetric(team_.job().heap_bytes));
  };
  return is_as_before(send_, sends_symmetric_) && is_as_before(receive_, receives_symmetric_) &&
         memory_.is_out_of_reach() == was_out_of_reach_ && !may_share_pages();
}

bool Schedule::may_share_pages(const Footprint& read) const {
  return (send_.is_ordinary() || receive_.is_ordinary()) &&
         memory_.may_alias(read.addresses(), writes().addresses());
}

bool Schedule::may_overwrite_send() const {
  // A second address would hide an overlap.
  if (sends_symmetric_ && receives_symmetric_ &&
      (send_.may_be_second_address() || receive_.may_be_second_address()))
    return true;
  if (may_share_pages()) return true;
  const Stamina stamina([this] { return memory_.check_job(), false; });
  if (send_.has_gaps()) return reads().overlaps(writes(), stamina);
  // A rank's block for itself may be in place already, as in an allgather in place.
  const Bytes own = send_.at(send_.block(team_.member()));
  const bool is_in_place =
      !receive_.has_gaps() && own.data() == receive_.at(receive_.block(team_.member())).data();
  return reads().overlaps(writes(), stamina, is_in_place ? extent_of(own) : Extent{});
}

bool Schedule::may_land_in_unsent(const Exchange& exchange) const {
  if (shape_.send.uneven.empty()) return false;  // Even blocks take all of it.
  const Side side = whole_send_of(exchange);
  const Footprint all(side, exchange.send.data());
  const Stamina stamina([this] { return memory_.check_job(), false; });
  return all.overlaps(writes(), stamina) || may_share_pages(all);
}

Schedule::Totals Schedule::count_blocks() const {
  Totals totals;
  for (int member = 0; member < team_.size(); ++member) {
    const std::uint64_t bytes = receive_.block(member).bytes;
    totals.receive_bytes += bytes;
    if (member == team_.member()) continue;
    const std::uint64_t sent = send_.block(member).bytes;
    totals.hears_from_all &= bytes != 0;
    if (arrives_here(member)) totals.incoming.add(bytes);
    (team_.is_remote(member) ? totals.outgoing : totals.to_neighbours).add(sent);
    if (arrives_here(member) && bytes < least_for_ranks_) totals.small_incoming.add(bytes);
    if (team_.is_remote(member) && sent < least_for_ranks_) totals.small_outgoing.add(sent);
  }
  totals.large_blocks = (totals.incoming + totals.outgoing).blocks -
                        (totals.small_incoming + totals.small_outgoing).blocks;
  return totals;
}

bool Schedule::needs_no_carrier() const {
  const auto [blocks, bytes] = totals_.outgoing;
  // A halo gains nothing from a carrier. A root does, since its neighbours would be idle.
  const bool is_sparse = 4 * blocks < team_.remote().size();
  const bool has_flows = blocks * team_.neighbours().size() <= kMostRankFlows;
  return team_.neighbours().size() == 1 ||
         (!is_from_root_ && has_flows && (is_sparse || bytes >= blocks * kLargeBlockBytes));
}

int Schedule::proxy_of(int source) const {
  return team_.proxy(source, receive_.block(source).bytes, team_.position_of(team_.member()));
}

bool Schedule::arrives_here(int source) const {
  return team_.is_remote(source) && (!is_shared_ || proxy_of(source) == team_.member());
}

bool Schedule::relays() const {
  return is_shared_ && team_.neighbours().size() > 1 && totals_.incoming.bytes != 0;
}

bool Schedule::crosses(int source, int target, std::uint64_t bytes) const {
  return bytes != 0 &&
         (!is_shared_ || team_.proxy(source, bytes, team_.position_of(target)) == target);
}

/// Whether the `borrower` gets those blocks in a copy, for which it then takes room.
bool Schedule::takes_copy(const BlockBuffer& buffer, Borrower borrower, const Traffic& traffic) {
  if (traffic.bytes == 0 || buffer.is_shared()) return false;
  const bool should_lend =
      traffic.bytes > room_ ||
      (memory_.is_faster_in_place(borrower, buffer.by_rows(traffic)) && buffer.is_plain());
  if (should_lend && memory_.prepare_to_lend()) return false;
  room_ -= std::min(room_, traffic.bytes);
  return true;
}

/// Only the blocks from other nodes concern anybody else.
void Schedule::place_receive() {
  if (totals_.small_incoming.bytes == 0 || (driver_ != Driver::lanes && !relays())) return;
  const Borrower borrower = relays() ? Borrower::many : Borrower::lanes;
  const bool is_copied = takes_copy(receive_, borrower, totals_.small_incoming);
  if (is_copied) receive_.reserve_copy([&](int source) { return arrives_by(driver_, source); });
  landing_ = is_copied ? &receive_.show_copy() : &receive_.show_in_place();
}

void Schedule::place_send(bool may_leave_to_ranks) {
  const bool is_carried = (driver_ == Driver::ranks || may_leave_to_ranks) && !needs_no_carrier();
  const Traffic by_lanes = driver_ == Driver::lanes ? totals_.small_outgoing : Traffic{};
  const Traffic by_neighbours = totals_.to_neighbours + (is_carried ? totals_.outgoing : Traffic{});

  bool lanes_get_copy = packs_;
  bool neighbours_get_copy = packs_;
  if (const Traffic all = by_lanes + by_neighbours; !packs_ && is_shared_ && all.blocks != 0) {
    const Traffic once{1, all.bytes / all.blocks};
    lanes_get_copy = neighbours_get_copy = takes_copy(send_, Borrower::many, once);
  } else if (!packs_) {
    const bool has_carriers = is_carried && totals_.outgoing.bytes != 0;
    neighbours_get_copy =
        takes_copy(send_, has_carriers ? Borrower::many : Borrower::neighbours, by_neighbours);
    lanes_get_copy = takes_copy(send_, Borrower::lanes, by_lanes);
  }
  if (lanes_get_copy || neighbours_get_copy) {
    send_.reserve_copy([&](int target) {
      if (target == team_.member()) return packs_;
      if (!team_.is_remote(target)) return neighbours_get_copy;
      if (send_.block(target).bytes >= least_for_ranks_) return packs_;
      return lanes_get_copy || (is_carried && neighbours_get_copy);
    });
  }
  const auto show = [&](bool is_copied) {
    return is_copied ? &send_.show_copy() : &send_.show_in_place();
  };
  if (by_lanes.bytes != 0) for_lanes_ = show(lanes_get_copy);
  if (by_neighbours.bytes != 0) for_neighbours_ = show(neighbours_get_copy);
}

void Schedule::list_blocks() {
  std::vector<std::pair<int, Extent>> blocks;
  blocks.reserve(for_lanes_->blocks.count);
  for (const int position : team_.partners()) {
    for (const int target : team_.members_at(position)) {
      const Extent block = for_lanes_->of(target);
      if (block.bytes < least_for_ranks_ && crosses(team_.member(), target, block.bytes))
        blocks.emplace_back(target, block);
    }
  }
  block_list_.emplace(team_, memory_, blocks, is_from_root_, landing_->blocks, landing_->hull(),
                      totals_.small_incoming.bytes);
  block_list_->set_ordinary(for_lanes_->is_lent, landing_->is_lent);
}

bool Schedule::stage(std::uint64_t& done, Fraction sent) const {
  const LentPages& pages = send_.lent_pages();
  pages.fault_in(memory_, done);
  if (done < pages.bytes()) return false;
  if (packs_late()) return true;
  std::uint64_t copied = done - pages.bytes();
  pack(copied, rest_from(sent));
  done = pages.bytes() + copied;
  return copied == send_.copy_bytes();
}

bool Schedule::stage_early(std::uint64_t& done, const BlockPart& part) const {
  pack(done, part);
  return done == send_.copy_bytes();
}

bool Schedule::packs_late() const { return sends_symmetric_ && send_.copy_bytes() != 0; }

bool Schedule::pack(std::uint64_t& done, const BlockPart& part) const {
  if (done == send_.copy_bytes()) return false;
  send_.fill_copy(done, part, kCopyBytesPerPass, memory_.is_bulk(send_.copy_bytes()));
  return true;
}

}  // namespace landfall
