// Its constructor, and so dlopen, waits for the semaphore whose address is in $SEMAPHORE.

#include <semaphore.h>

#include <cstdio>
#include <cstdlib>

[[gnu::constructor]] static void wait_for_semaphore() {
  const char* address = std::getenv("SEMAPHORE");
  void* semaphore = nullptr;
  if (address != nullptr && std::sscanf(address, "%p", &semaphore) == 1)
    sem_wait(static_cast<sem_t*>(semaphore));
}
