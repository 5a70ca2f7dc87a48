#include "shm/process_memory.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "base/extent.hpp"

namespace landfall::test {
namespace {

TEST(ProcessMemory, ReadsWhatItHasWritten) {
  const ProcessMemory memory(ProcessMemory::open_own());
  std::vector<std::byte> source(100'000), place(source.size()), back(source.size());
  for (std::size_t i = 0; i < source.size(); ++i) source[i] = static_cast<std::byte>(i % 251);
  EXPECT_FALSE(memory.write(extent_of(place).offset, source));
  EXPECT_FALSE(memory.read(extent_of(place).offset, back));
  EXPECT_EQ(place, source);
  EXPECT_EQ(back, source);
}

TEST(ProcessMemory, ACopyThatStopsShortNamesTheFirstBadAddress) {
  const ProcessMemory memory(ProcessMemory::open_own());
  const std::size_t page = getpagesize();
  std::vector<std::byte> bytes(16);
  auto* start = static_cast<std::byte*>(
      mmap(nullptr, 3 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(munmap(start + page, page), 0);
  const auto hole = reinterpret_cast<std::uintptr_t>(start + page);
  for (const auto& fault : {memory.write(hole - 8, bytes), memory.read(hole - 8, bytes)}) {
    const ProcessMemory::Fault found = fault.value_or(ProcessMemory::Fault{});
    EXPECT_EQ(found.address, hole);
    EXPECT_EQ(found.error, EFAULT);
  }
  munmap(start, 3 * page);
}

TEST(ProcessMemory, AProcessThatHasEndedIsGone) {
  static long word = 1;
  const pid_t child = fork();
  if (child == 0) {
    for (;;) pause();
  }
  const std::string path = "/proc/" + std::to_string(child) + "/mem";
  const ProcessMemory memory(Fd(open(path.c_str(), O_RDWR)));
  const std::uint64_t address = extent_of(bytes_of(word)).offset;
  EXPECT_FALSE(memory.write(address, bytes_of(2L)));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(memory.write(address, bytes_of(3L)).value_or(ProcessMemory::Fault{}).is_gone());
  EXPECT_EQ(word, 1);
}

TEST(ProcessMemory, WithoutADescriptorEveryCopyFails) {
  const long word = 1;
  EXPECT_TRUE(ProcessMemory().write(extent_of(bytes_of(word)).offset, bytes_of(word)));
}

}  // namespace
}  // namespace landfall::test
