#pragma once

#include <memory>
#include <thread>

#include "shm/process_memory.hpp"

namespace landfall {

struct RankQueues;

/// Reads the ordinary memory of a rank's neighbours, while that rank waits. process_vm_readv sleeps
/// for as long as the neighbour withholds a page or locks its address space, and no signal
/// interrupts it. So a rank that called it itself could not return its error in time (P4).
///
/// One thread at a time may call. journal/reader-thread.md has the costs.
class ReaderThread {
 public:
  explicit ReaderThread(const std::atomic<std::uint32_t>& halt) : halt_(halt) {}
  ReaderThread(const ReaderThread&) = delete;
  ReaderThread& operator=(const ReaderThread&) = delete;
  ~ReaderThread();

  /// Adds a read to the next run(). False if that is full, or the kernel cannot make this read.
  bool add(RankQueues& owner, ProcessMemory::Stretches stretches);
  /// How many of the reads have succeeded before the first that has not. If the node halts, it may
  /// return 0 without waiting. Nothing lands once it has returned.
  std::size_t run();

 private:
  class Batch;

  bool start();
  void follow_caller();

  const std::atomic<std::uint32_t>& halt_;
  std::shared_ptr<Batch> batch_;  ///< A thread that is left behind keeps it.
  std::thread thread_;
  int core_ = -1;
};

}  // namespace landfall
