/* The sanitizer's on_exit lies in the executable. Its handlers must run before destructors. */
#include <stdio.h>
#include <stdlib.h>

extern int library_is_closed;
void end_job(int status);

static void save(int status, void* unused) {
  (void)unused;
  if (!library_is_closed) printf("saved %d\n", status);
}

int main(void) {
  if (on_exit(save, NULL) != 0) return 2;
  end_job(7);
}
