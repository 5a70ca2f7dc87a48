// Gives a GPU's memory to one of the calls that copy by themselves, or to a plain put.
#include <shmem.h>

#include <array>
#include <string_view>

#include "fake_driver.hpp"

int main(int /*argc*/, char** argv) {
  static std::array<int, 8> symmetric;
  const std::string_view call = argv[1];
  shmem_init();
  const GpuMemory memory(GpuMemory::Kind::device, 4096);
  int* const device = memory.as<int>().data();
  if (call == "put") shmem_int_put(symmetric.data(), device, 4, 0);
  if (call == "iput") shmem_int_iput(symmetric.data(), device, 1, 2, 4, 0);
  if (call == "iget") shmem_int_iget(device, symmetric.data(), 1, 2, 4, 0);
  if (call == "broadcast") shmem_int_broadcast(SHMEM_TEAM_WORLD, device, symmetric.data(), 4, 0);
  if (call == "reduce") shmem_int_sum_reduce(SHMEM_TEAM_WORLD, symmetric.data(), device, 4);
  shmem_finalize();
}
