#include "shm/process_memory.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <numeric>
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

/// A forked child with a gate of its own, and a copy of `words`.
class GatedChild {
 public:
  GatedChild() {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
    const Fd ours(ends[0]), theirs(ends[1]);
    pid_ = fork();
    if (pid_ == 0) {
      const Gate gate;
      std::ignore = ::write(theirs.get(), &gate.key(), sizeof key_);
      for (;;) pause();
    }
    checked(::read(ours.get(), &key_, sizeof key_), "read the key");
  }
  GatedChild(const GatedChild&) = delete;
  GatedChild& operator=(const GatedChild&) = delete;
  ~GatedChild() { kill(pid_, SIGKILL), waitpid(pid_, nullptr, 0); }

  pid_t pid() const { return pid_; }
  const Gate::Key& key() const { return key_; }
  Fd descriptor() const {
    return Fd(open(("/proc/" + std::to_string(pid_) + "/mem").c_str(), O_RDWR));
  }

 private:
  pid_t pid_;
  Gate::Key key_{};
};

std::array<long, 1000> words;

/// Every other word, which is more than one call takes.
std::vector<ProcessMemory::Stretch> every_other_word(std::vector<long>& local) {
  std::vector<ProcessMemory::Stretch> all;
  all.reserve(local.size());
  for (std::size_t i = 0; i < local.size(); ++i) {
    all.push_back({extent_of(bytes_of(words.at(2 * i))).offset,
                   std::as_writable_bytes(std::span(&local[i], 1))});
  }
  return all;
}

std::vector<long> every_other_word_of(const GatedChild& child) {
  std::vector<long> found(words.size() / 2, -1);
  const ProcessMemory memory(child.descriptor());
  for (const auto& [address, local] : every_other_word(found))
    EXPECT_FALSE(memory.read(address, local));
  return found;
}

TEST(ProcessMemory, AGateNeedsNoDescriptor) {
  const GatedChild child;
  if (child.key().address == 0) GTEST_SKIP() << "there is no room for a gate";
  const ProcessMemory memory(Fd(), child.pid());
  std::vector<long> source(words.size() / 2), back(source.size());
  std::iota(source.begin(), source.end(), 1);
  EXPECT_FALSE(memory.write(every_other_word(source), child.key()));
  EXPECT_FALSE(memory.read(every_other_word(back), child.key()));
  EXPECT_EQ(back, source);
  EXPECT_EQ(every_other_word_of(child), source);

  const std::array stretches = {every_other_word(back)[0],
                                ProcessMemory::Stretch{16, every_other_word(back)[1].local}};
  for (const auto& fault :
       {memory.write(stretches, child.key()), memory.read(stretches, child.key())})
    EXPECT_EQ(fault.value_or(ProcessMemory::Fault{}).address, 16U);
}

TEST(ProcessMemory, APidThatHasPassedToAnotherProcessIsNotReached) {
  std::optional<GatedChild> first(std::in_place);
  const GatedChild heir;
  const Gate::Key key = first->key();
  const ProcessMemory writer(first->descriptor(), heir.pid());
  const ProcessMemory reader(first->descriptor(), heir.pid());
  first.reset();
  std::vector<long> source(words.size() / 2, 7);
  for (const auto& fault :
       {writer.write(every_other_word(source), key), reader.read(every_other_word(source), key)})
    EXPECT_TRUE(fault.value_or(ProcessMemory::Fault{}).is_refusal());
  EXPECT_EQ(every_other_word_of(heir), std::vector<long>(source.size()));
}

TEST(ProcessMemory, ANeighbourReadsNothingFromTheHeirOfAPid) {
  const Gate::Key key = GatedChild().key();
  const GatedChild heir;
  const ProcessMemory neighbour(Fd(), heir.pid());
  std::vector<long> found(words.size() / 2, 7);
  const auto fault = neighbour.read(every_other_word(found), key);
  EXPECT_TRUE(fault.value_or(ProcessMemory::Fault{}).is_refusal());
  EXPECT_EQ(found, std::vector<long>(found.size(), 7));
}

TEST(ProcessMemory, AForkedChildLacksItsParentsGate) {
  const Gate gate;
  const GatedChild child;
  std::vector<long> source(words.size() / 2, 7);
  EXPECT_TRUE(ProcessMemory(Fd(), child.pid()).write(every_other_word(source), gate.key()));
  EXPECT_EQ(every_other_word_of(child), std::vector<long>(source.size()));
}

}  // namespace
}  // namespace landfall::test
