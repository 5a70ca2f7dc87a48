#pragma once

#include <functional>
#include <thread>

#include "shm/loans.hpp"

namespace landfall {

/// Reaches a rank's ordinary memory for others, whatever the program and the rank's steps are
/// doing.
class CopyThread {
 public:
  /// It calls `serve` after each ring of `bell`, until that finds no work.
  CopyThread(Bell& bell, std::function<bool()> serve) : bell_(bell), serve_(std::move(serve)) {}
  CopyThread(Loans& loans, CopyRequest& request, const std::atomic<std::uint32_t>& halt)
      : CopyThread(request.owner_bell, [&] { return loans.serve(request, halt); }) {}
  CopyThread(const CopyThread&) = delete;
  CopyThread& operator=(const CopyThread&) = delete;
  ~CopyThread() { stop(); }

  /// Starts it unless it runs already. False if the process can have no further thread.
  bool start();
  /// For good.
  void stop();

 private:
  void run();

  Bell& bell_;
  std::function<bool()> serve_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  std::thread thread_;
};

}  // namespace landfall
