#include "grid/claims.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall {
namespace {

[[noreturn]] void refuse(std::string_view subject, std::string_view claimed) {
  throw Error(Code::invalid_argument,
              fmt::format("{} overlaps {}; start and wait for that step first, or release it later",
                          subject, claimed));
}

}  // namespace

void Claims::check_not_filled(const Footprint& cells, std::string_view subject, bool is_by_plan,
                              const HaloExchange* own_halo) const {
  if (is_by_plan) refuse(subject, "the receive area of a released or started plan");
  for (const HaloExchange* halo : halos_.claiming()) {
    if (halo != own_halo && halo->fills(cells))
      refuse(subject, "the margins of a released or started halo");
  }
}

void Claims::check_read(const Footprint& cells, std::string_view subject) const {
  check_not_filled(cells, subject, steps_.fills_now(cells));
}

/// A halo copies what it sends as it starts, so it claims only its margins.
void Claims::check_write(const Footprint& cells, std::string_view subject) const {
  check_not_filled(cells, subject, steps_.fills(cells, nullptr));
  if (steps_.sends(cells)) refuse(subject, "the `send` of a plan that is started or marked ready");
}

void Claims::check_send(const Schedule& schedule) const {
  check_not_filled(schedule.reads(), "`send`", steps_.fills(schedule.reads(), &schedule));
}

void Claims::check_receive(const Schedule& schedule) const {
  check_write(schedule.writes(), "`receive`");
}

void Claims::check_send(const HaloExchange& halo, ScatteredBlock::Arrays arrays) const {
  if (!shares_any(arrays, halo)) return;
  halo.any_section(&HaloLink::send, arrays, [&](const Footprint& cells) {
    return check_not_filled(cells, "halo: what it would send", steps_.fills_now(cells), &halo),
           false;
  });
}

void Claims::check_receive(const HaloExchange& halo, ScatteredBlock::Arrays arrays) const {
  if (!shares_any(arrays, halo)) return;
  halo.any_section(&HaloLink::receive, arrays, [&](const Footprint& cells) {
    return check_write(cells, "halo: what it would fill"), false;
  });
}

/// Spares most steps of a halo the look at each of their sections.
bool Claims::shares_any(ScatteredBlock::Arrays arrays, const HaloExchange& own) const {
  return std::ranges::any_of(arrays, [&](Bytes array) {
    const auto has_it = [&](const HaloExchange* halo) {
      return halo != &own && halo->uses(extent_of(array));
    };
    return steps_.needs(extent_of(array)) || std::ranges::any_of(halos_.claiming(), has_it);
  });
}

bool Claims::needs(const Extent& addresses) const {
  const auto has_them = [&](const HaloExchange* halo) { return halo->uses(addresses); };
  return steps_.needs(addresses) || std::ranges::any_of(halos_.claiming(), has_them);
}

bool Claims::has_started_step() const {
  return steps_.has_started_step() ||
         std::ranges::any_of(halos_.claiming(), &HaloExchange::is_started);
}

}  // namespace landfall
