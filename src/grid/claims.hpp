#pragma once

#include "collective/steps.hpp"
#include "grid/halos.hpp"

namespace landfall {

/// What a rank's open steps read and write, be they of collectives, plans or halos. Every call asks
/// here before it touches the program's memory. See journal/bugs/calls-overlook-open-steps.md.
///
/// A step is open from its release until the program has waited for it. So a refusal does not
/// depend on how far the step has come.
///
/// The checks throw Error(Code::invalid_argument) that begins with `subject`.
class Claims {
 public:
  Claims(const Steps& steps, const Halos& halos) : steps_(steps), halos_(halos) {}

  /// For a call that has read them when it returns. It may read nothing that is being filled.
  void check_read(const Footprint& cells, std::string_view subject) const;
  /// Nothing may be written that one fills or sends from.
  void check_write(const Footprint& cells, std::string_view subject) const;

  // The same for the two sides of a step, which is in no conflict with itself.
  void check_send(const Schedule& schedule) const;
  void check_receive(const Schedule& schedule) const;
  void check_send(const HaloExchange& halo, ScatteredBlock::Arrays arrays) const;
  void check_receive(const HaloExchange& halo, ScatteredBlock::Arrays arrays) const;

  /// Whether an open step has any of these addresses, even to read them only once it starts.
  bool needs(const Extent& addresses) const;
  bool has_started_step() const;

 private:
  void check_not_filled(const Footprint& cells, std::string_view subject, bool is_by_plan,
                        const HaloExchange* own_halo = nullptr) const;
  bool shares_any(ScatteredBlock::Arrays arrays, const HaloExchange& own) const;

  const Steps& steps_;
  const Halos& halos_;
};

}  // namespace landfall
