// Another library's rank: it enters a PMIx fence of the whole job, but publishes nothing of ours.

#include <unistd.h>

#include "bootstrap/pmix_library.hpp"

int main() {
  const landfall::PmixLibrary pmix;
  pmix_proc_t all = pmix.self;
  all.rank = PMIX_RANK_WILDCARD;
  const pmix_info_t collect = landfall::pmix_flag(PMIX_COLLECT_DATA);
  pmix.commit();
  pmix.fence_nb(
      &all, 1, &collect, 1, [](pmix_status_t, void*) {}, nullptr);
  pause();
}
