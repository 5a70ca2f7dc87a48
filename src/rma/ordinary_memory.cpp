#include "rma/ordinary_memory.hpp"

#include <fmt/format.h>

namespace landfall {
namespace {

void blame(const Node& node, int local, const char* deed, const ProcessMemory::Fault& fault) {
  RankQueues& queues = *node.ranks[local].queues;
  // The control thread finds a rank's death by itself, and names it as such.
  if (fault.is_gone() || queues.state.load() == RankState::aborted) return;
  if (queues.has_memory_fault.exchange(true)) return;  // Another lane is writing the reason.
  queues.abort_reason =
      to_text(fmt::format("its engine cannot {} its memory at {:#x}: {}", deed, fault.address,
                          std::generic_category().message(fault.error)));
  queues.state.store(RankState::aborted);
  node.waker.wake_thread(kControl);
}

bool read_with(const Node& node, int local, const auto&... arguments) {
  const auto fault = node.ranks[local].ordinary_memory->read(arguments...);
  if (fault) blame(node, local, "read", *fault);
  return !fault;
}

bool write_with(const Node& node, int local, const auto&... arguments) {
  const LocalRank& rank = node.ranks[local];
  ++rank.queues->writing_lanes;
  const auto fault = rank.ordinary_memory->write(arguments...);
  --rank.queues->writing_lanes;
  if (fault) blame(node, local, "write to", *fault);
  return !fault;
}

}  // namespace

bool read_ordinary(const Node& node, int local, std::uint64_t address, std::span<std::byte> into) {
  return read_with(node, local, address, into);
}

bool write_ordinary(const Node& node, int local, std::uint64_t address, Bytes bytes) {
  return write_with(node, local, address, bytes);
}

bool read_ordinary(const Node& node, int local, ProcessMemory::Stretches stretches) {
  return read_with(node, local, stretches, node.ranks[local].queues->gate);
}

bool write_ordinary(const Node& node, int local, ProcessMemory::Stretches stretches) {
  return write_with(node, local, stretches, node.ranks[local].queues->gate);
}

}  // namespace landfall
