#pragma once

// What the opaque C handles point to. A job owns the others, so that leaving frees everything.

#include <map>
#include <memory>
#include <mutex>

#include "landfall/landfall.hpp"
#include "status.hpp"

namespace landfall::c {

/// Owns objects that C code knows by an address. Any thread may call.
template <class T>
class Registry {
 public:
  void add(const void* address, std::unique_ptr<T> object) {
    const std::scoped_lock lock(mutex_);
    objects_.emplace(address, std::move(object));
  }

  T* add(T object) {
    auto owned = std::make_unique<T>(std::move(object));
    T* const address = owned.get();
    add(address, std::move(owned));
    return address;
  }

  /// Null for an unknown address. The caller destroys the object, outside the lock.
  std::unique_ptr<T> take(const void* address) {
    const std::scoped_lock lock(mutex_);
    auto node = objects_.extract(address);
    return node ? std::move(node.mapped()) : nullptr;
  }

  /// Applies `test` to the last object at or below `address`. False if there is none.
  template <class Test>
  bool test_nearest(const void* address, Test test) const {
    const std::scoped_lock lock(mutex_);
    const auto above = objects_.upper_bound(address);
    return above != objects_.begin() && test(*std::prev(above)->second);
  }

  /// Only for when no other thread uses the job.
  void clear() { objects_.clear(); }

 private:
  mutable std::mutex mutex_;
  std::map<const void*, std::unique_ptr<T>> objects_;
};

}  // namespace landfall::c

struct lf_team {
  lf_job* owner;
  landfall::Team team;
};

struct lf_plan {
  lf_job* owner;
  landfall::Plan plan;
};

struct lf_decomposition {
  lf_job* owner;
  landfall::Decomposition decomposition;
};

struct lf_halo {
  lf_job* owner;
  landfall::HaloPlan halo;
};

struct lf_job {
  lf_job() = default;
  explicit lf_job(std::unique_ptr<landfall::Bootstrap> bootstrap) : job(std::move(bootstrap)) {}

  landfall::Job job;
  lf_team world{this, job.world()};
  landfall::c::Registry<landfall::Allocation> allocations;
  landfall::c::Registry<lf_team> teams;
  landfall::c::Registry<lf_plan> plans;
  landfall::c::Registry<lf_decomposition> decompositions;
  landfall::c::Registry<lf_halo> halos;
};

namespace landfall::c {

inline Job& unwrap(lf_job* job) { return required(job, "job").job; }
inline const Job& unwrap(const lf_job* job) { return required(job, "job").job; }
inline const Team& unwrap(const lf_team* team) { return required(team, "team").team; }
inline Plan& unwrap(lf_plan* plan) { return required(plan, "plan").plan; }
inline const Decomposition& unwrap(const lf_decomposition* grid) {
  return required(grid, "grid").decomposition;
}
inline HaloPlan& unwrap(lf_halo* halo) { return required(halo, "halo").halo; }

GridArray to_grid_array(const lf_grid_array& array, const Decomposition& grid);

}  // namespace landfall::c
