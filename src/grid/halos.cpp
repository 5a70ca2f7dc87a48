#include "grid/halos.hpp"

#include <algorithm>

namespace landfall {

HaloExchange& Halos::add(std::unique_ptr<HaloExchange> exchange) {
  active_.reserve(all_.size() + 1);  // A release must not fail.
  claiming_.reserve(all_.size() + 1);
  return *all_.emplace_back(std::move(exchange));
}

void Halos::release(HaloExchange& exchange, ScatteredBlock::Arrays arrays) {
  exchange.release(arrays);
  active_.push_back(&exchange);
  if (std::ranges::count(claiming_, &exchange) == 0) claiming_.push_back(&exchange);
}

void Halos::retire(HaloExchange& exchange) {
  exchange.retire();
  std::erase(active_, &exchange);
  hand_back(exchange);
}

void Halos::prepare() {
  for (HaloExchange* each : active_) each->prepare();
}

bool Halos::finish() {
  bool worked = false;
  for (HaloExchange* each : active_) worked |= each->finish();
  if (worked) std::erase_if(active_, std::mem_fn(&HaloExchange::is_idle));
  return worked;
}

void Halos::tend() {
  std::erase_if(all_, [](const auto& each) { return each->is_retired() && each->try_to_end(); });
}

bool Halos::needs_socket() const {
  return std::ranges::any_of(active_, &HaloExchange::needs_socket);
}

Duration Halos::longest_wait(Time now) {
  Duration longest{};
  for (HaloExchange* each : active_) longest = std::max(longest, each->wait_for_other_nodes(now));
  return longest;
}

bool Halos::moves_blocks() const { return std::ranges::any_of(all_, &HaloExchange::moves_blocks); }

std::uint64_t Halos::open_regions() const {
  std::uint64_t count = 0;
  for (const auto& each : all_) count += each->open_regions();
  return count;
}

}  // namespace landfall
