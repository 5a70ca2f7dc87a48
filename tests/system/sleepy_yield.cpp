#include <sched.h>
#include <unistd.h>

/// Preloaded, this turns each yield into a short sleep, so that spinning counts as wake-ups.
extern "C" [[gnu::visibility("default")]] int sched_yield() noexcept { return usleep(100); }
