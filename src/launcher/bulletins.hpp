#pragma once

#include <string>
#include <vector>

#include "base/mapping.hpp"
#include "shm/bulletin.hpp"

namespace landfall {

/// What the engines of this launcher's nodes say of their jobs, and what they should tell
/// `landfall status` of the launchers. No call waits.
class Bulletins {
 public:
  /// Throws if `file` is no Bulletin.
  void add(const Fd& file, std::string_view run);

  /// Whether an engine has said that its machine has stayed slow.
  bool is_slow() const;
  /// Grows with each step of each rank, at most 0.5 s later.
  std::uint64_t steps() const;
  /// Of an average rank over 9 s, at most 3 s ago. Zero in a job's first 3 s.
  double steps_per_second() const;

  void show(const std::vector<int>& spares, int restarts, int most_restarts);

 private:
  struct Page {
    Mapping mapping;

    Bulletin* operator->() const { return reinterpret_cast<Bulletin*>(mapping.bytes().data()); }
  };

  void show_on(const Page& page) const;

  std::vector<Page> pages_;
  std::uint64_t steps_of_ended_jobs_ = 0;
  int spares_ = 0;
  std::string spare_names_;
  int restarts_ = 0;
  int most_restarts_ = 0;
};

}  // namespace landfall
