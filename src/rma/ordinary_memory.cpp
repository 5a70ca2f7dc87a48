#include "rma/ordinary_memory.hpp"

#include <fmt/format.h>

#include "shm/owners_copy.hpp"
#include "shm/reader_thread.hpp"

namespace landfall {
namespace {

using Fault = ProcessMemory::Fault;

std::optional<Fault> write_counted(const LocalRank& rank, const auto&... arguments) {
  ++rank.queues->writing_lanes;
  const auto fault = rank.ordinary_memory->write(arguments...);
  --rank.queues->writing_lanes;
  return fault;
}

std::optional<Fault> copy_by_kernel(const LocalRank& rank, Use use,
                                    ProcessMemory::Stretches stretches) {
  const Gate::Key& gate = rank.queues->gate;
  const auto fault = use == Use::read ? rank.ordinary_memory->read(stretches, gate)
                                      : write_counted(rank, stretches, gate);
  if (!rank.ordinary_memory->has_pid()) rank.queues->is_out_of_reach.store(true);
  return fault;
}

bool is_real(const ProcessMemory::Stretch& stretch) { return stretch.address < kOwnersAddresses; }

}  // namespace

std::optional<Fault> LentMemory::copy(int local, Use use, ProcessMemory::Stretches stretches) {
  const LocalRank& rank = node_.ranks[local];
  if (reader_ != nullptr) {
    if (begin_read(local, stretches) && finish_reads() != 0) return std::nullopt;
  } else if (std::ranges::all_of(stretches, is_real)) {
    const auto fault = copy_by_kernel(rank, use, stretches);
    // A signal handler, or a pager for user mode, serves only the owner's own faults.
    const bool has_owner = rank.queues->pid != 0;
    if (!fault || (!fault->is_refusal() && (fault->error != EFAULT || !has_owner))) return fault;
  } else if (translate(local, stretches)) {
    // The owner has not touched the pages of rows, so it gets the signal for a bad one.
    if (!copy_by_kernel(rank, use, rows_)) return std::nullopt;
  }
  return have_owner_copy(node_, local, use, stretches, status_);
}

bool LentMemory::begin_read(int local, ProcessMemory::Stretches stretches) {
  const LocalRank& rank = node_.ranks[local];
  if (!translate(local, stretches)) return false;
  if (reader_ != nullptr) return reader_->add(*rank.queues, rows_);
  if (copy_by_kernel(rank, Use::read, rows_)) return false;
  ++reads_;
  return true;
}

std::size_t LentMemory::finish_reads() {
  return reader_ != nullptr ? reader_->run() : std::exchange(reads_, 0);
}

bool LentMemory::translate(int local, ProcessMemory::Stretches stretches) {
  const RowMaps::View view = [this, local](const Extent& extent) -> Bytes {
    return memory_ != nullptr ? memory_->view(local, extent) : node_.ranks[local].at(extent);
  };
  rows_.clear();
  return std::ranges::all_of(stretches, [&](const ProcessMemory::Stretch& stretch) {
    if (is_real(stretch)) rows_.push_back(stretch);
    return is_real(stretch) || node_.ranks[local].queues->row_maps.translate(stretch, view, rows_);
  });
}

void blame_memory(const Node& node, int local, std::string_view failure, const Fault& fault) {
  RankQueues& queues = *node.ranks[local].queues;
  // The control thread finds a rank's death by itself, and names it as such. After a halt the rank
  // may rightly have freed the memory.
  if (fault.is_gone() || node.has_halted() || queues.state.load() == RankState::aborted) return;
  if (queues.has_memory_fault.exchange(true)) return;  // Another thread is writing the reason.
  queues.abort_reason = to_text(fmt::format("{} its memory at {:#x}: {}", failure, fault.address,
                                            std::generic_category().message(fault.error)));
  queues.state.store(RankState::aborted);
  node.waker.wake_thread(kControl);
}

void line_up(std::span<const Bytes> parts, std::byte* into,
             std::vector<ProcessMemory::Stretch>& stretches) {
  stretches.clear();
  for (const Bytes part : parts) {
    stretches.push_back({extent_of(part).offset, {into, part.size()}});
    into += part.size();
  }
}

}  // namespace landfall
