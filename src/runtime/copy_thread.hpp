#pragma once

#include <thread>

#include "shm/loans.hpp"

namespace landfall {

/// Serves a rank's CopyRequest, whatever the program and the rank's steps are doing.
class CopyThread {
 public:
  CopyThread(Loans& loans, CopyRequest& request, const std::atomic<std::uint32_t>& halt)
      : loans_(loans), request_(request), halt_(halt) {}
  CopyThread(const CopyThread&) = delete;
  CopyThread& operator=(const CopyThread&) = delete;
  ~CopyThread();

  /// Starts it unless it runs already. False if the process can have no further thread.
  bool start();

 private:
  void run();

  Loans& loans_;
  CopyRequest& request_;
  const std::atomic<std::uint32_t>& halt_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  std::thread thread_;
};

}  // namespace landfall
