/* ISO C leaves the name on_exit to the program, so Landfall must not call this. */
#include <unistd.h>

void end_job(int status);

void on_exit(void);
void on_exit(void) { _exit(1); }

int main(void) { end_job(7); }
