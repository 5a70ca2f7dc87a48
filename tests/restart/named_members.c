/* Two members in one program. Without their names, the second one's checkpoint would fail. */

#include <landfall/landfall.h>
#include <stdio.h>

int main(void) {
  const char* const names[] = {"member1", "member2"};
  for (int member = 0; member < 2; ++member) {
    lf_job* job;
    const lf_array state = {&member, sizeof member};
    if (lf_join(&job) != LF_OK || lf_set_name(job, NULL) != LF_INVALID_ARGUMENT ||
        lf_set_name(job, names[member]) != LF_OK || lf_checkpoint(job, 1, &state, 1) != LF_OK ||
        lf_leave(job) != LF_OK) {
      puts(lf_last_error()->message);
      return 1;
    }
  }
  return 0;
}
