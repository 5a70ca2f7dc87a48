#include "collective/kept_schedules.hpp"

namespace landfall {
namespace {

/// Kept copies count against a rank's 16 MiB. Beside larger ones, a new Schedule costs little.
constexpr std::uint64_t kMostCopyBytes = 256 << 10;

/// Empty for other patterns, whose unused sides need not be readable.
std::vector<std::byte> arguments_of(const Exchange& call) {
  std::vector<std::byte> all;
  if (call.pattern != Pattern::alltoall && call.pattern != Pattern::alltoallv) return all;
  all.reserve(256);
  const auto add = [&](const auto&... values) { (append(all, bytes_of(values)), ...); };
  const auto add_lists = [&](const auto&... lists) {
    ((add(lists.size()), append(all, std::as_bytes(lists))), ...);
  };
  add(call.pattern, extent_of(call.send), extent_of(call.receive), call.element_bytes, call.tag);
  for (const Layout& layout : {call.send_layout, call.receive_layout})
    add_lists(layout.counts, layout.offsets, layout.extents, layout.byte_strides);
  return all;
}

}  // namespace

std::unique_ptr<KeptSchedules::Entry> KeptSchedules::take(
    const std::shared_ptr<const Membership>& team, const Exchange& exchange, NodeMemory& memory) {
  std::vector<std::byte> arguments = arguments_of(exchange);
  std::unique_ptr<Entry> kept;
  if (!arguments.empty()) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find_if(entries_, [&](const std::unique_ptr<Entry>& entry) {
      return entry && entry->team == team && entry->arguments == arguments;
    });
    if (found != entries_.end()) kept = std::move(*found);
  }
  if (kept && kept->schedule.still_fits()) return kept;
  kept.reset();
  // NOLINTNEXTLINE(modernize-make-unique): a Schedule cannot move
  return std::unique_ptr<Entry>(
      new Entry{std::move(arguments), team, {*team, exchange, memory, team->job().heap_bytes}});
}

void KeptSchedules::keep(std::unique_ptr<Entry> entry) {
  const Schedule& schedule = entry->schedule;
  if (entry->arguments.empty() || schedule.packs() ||
      schedule.send().copy_bytes() + schedule.receive().copy_bytes() > kMostCopyBytes)
    return;
  const std::scoped_lock lock(mutex_);
  for (auto place = entries_.begin(); entry && place != entries_.end(); ++place)
    std::swap(entry, *place);
}

}  // namespace landfall
