#pragma once

#include <vector>

#include "rank.hpp"

namespace workload {

/// How a target learns that a series of puts has landed.
enum class Notice { signal_set, signal_add, fenced_put, fenced_atomic, flush, flush_all, barrier };
constexpr int kNotices = 7;

/// The one-sided calls. In each round, every rank writes to the rank a drawn distance ahead.
class OneSided {
 public:
  explicit OneSided(Rank& rank);

  void run_puts(Notice notice, Draw& shared);
  void run_atomics(Draw& shared);
  /// Times fenced puts and a flush to a near rank, while the same is pending to the last rank.
  void run_beside_far_target(bool bulk);

  /// A word that is safe to name in any call.
  std::uint64_t* spare_word() const;

 private:
  struct Put {
    Range range;
    std::uint64_t tag = 0;
  };
  struct Words {
    std::uint64_t set, added, relay, tickets, wide, spare;
    std::uint32_t narrow;
  };

  int ahead(int distance) const;
  std::vector<Put> draw_puts(int source, bool overlapping) const;
  void put(const Put& put, int target);
  /// Waits or polls.
  void finish(landfall::TransferId transfer);
  Area& any_source();
  void fence(int target);
  void read_back(const Put& put, int target);
  void read_between(const Put& put, const Put& next, int target);
  void signal(std::uint64_t* word, int target);
  void await(std::uint64_t* word, std::uint64_t value);
  void finish_with(Notice notice, const Put& last, int distance, int detour);
  template <class T>
  void check_atomics(T* word, int target);

  Rank* rank_;
  landfall::Job* job_;
  History* history_;
  Area* target_area_;
  Area* fetched_;  ///< The destination of gets that stay open.
  landfall::Buffer<Words> words_;
  std::vector<Area*> sources_;  ///< One in each kind of memory.
  std::uint64_t round_ = 0;
  std::uint64_t additions_ = 0;
  std::uint32_t ticket_rounds_ = 0;
};

}  // namespace workload
