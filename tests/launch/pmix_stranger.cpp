// Another library's rank: it enters a PMIx fence of the whole job, but publishes nothing of ours.
// With an argument it names the job by a wildcard.

#include <unistd.h>

#include <vector>

#include "bootstrap/pmix_library.hpp"

int main(int argc, char** /*argv*/) {
  const landfall::PmixLibrary pmix;
  // PMIx would not pair a wildcard's fence with Landfall's, which lists the ranks.
  constexpr pmix_rank_t kRanks = 5;
  std::vector<pmix_proc_t> all(kRanks, pmix.self);
  for (pmix_rank_t rank = 0; rank < kRanks; ++rank) all[rank].rank = rank;
  if (argc > 1) {
    all.resize(1);
    all[0].rank = PMIX_RANK_WILDCARD;
  }
  const pmix_info_t collect = landfall::pmix_flag(PMIX_COLLECT_DATA);
  pmix.commit();
  pmix.fence_nb(
      all.data(), all.size(), &collect, 1, [](pmix_status_t, void*) {}, nullptr);
  pause();
}
