// Preloaded into Brinewave. The rank in SLOW_RANK takes SLOW_PERCENT more CPU time from one
// transpose to the next, as it would on a throttled core.
#include <dlfcn.h>

#include <cstdlib>
#include <ctime>
#include <landfall/plan.hpp>
#include <string>

namespace {

double cpu_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

int number_in(const char* variable) {
  const char* value = std::getenv(variable);
  return value == nullptr ? -1 : std::stoi(value);
}

void call_next(const char* symbol, landfall::Plan* plan) {
  reinterpret_cast<void (*)(landfall::Plan*)>(dlsym(RTLD_NEXT, symbol))(plan);
}

double arithmetic_began = 0;

}  // namespace

void landfall::Plan::start() {
  if (arithmetic_began != 0 && number_in("LANDFALL_RANK") == number_in("SLOW_RANK")) {
    const double now = cpu_seconds();
    const double until = now + (now - arithmetic_began) * number_in("SLOW_PERCENT") / 100;
    while (cpu_seconds() < until) {
    }
  }
  call_next("_ZN8landfall4Plan5startEv", this);
}

void landfall::Plan::wait() {
  call_next("_ZN8landfall4Plan4waitEv", this);
  arithmetic_began = cpu_seconds();
}
