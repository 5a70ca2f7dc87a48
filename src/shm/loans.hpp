#pragma once

#include <mutex>
#include <vector>

#include "shm/copy_request.hpp"

namespace landfall {

/// Memory whose owner copies it on request. Each call returns false, and copies nothing, unless
/// all those addresses are lent for that use.
class Lendable {
 public:
  Lendable() = default;
  Lendable(const Lendable&) = delete;
  Lendable& operator=(const Lendable&) = delete;
  virtual ~Lendable() = default;

  virtual bool read_lent(std::uint64_t address, std::span<std::byte> into) const = 0;
  virtual bool write_lent(std::uint64_t address, Bytes bytes) const = 0;
};

/// What a rank's open steps have lent. A CopyRequest reaches nothing else. Any thread may call.
class Loans {
 public:
  /// While it lasts, requests reach `lent`, unless that is null.
  class Loan {
   public:
    Loan(Loans& loans, const Lendable* lent);
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    /// Waits for a copy that is under way.
    ~Loan();

   private:
    Loans& loans_;
    const Lendable* lent_;
  };

  /// Puts the caller's accesses before all later copies. The borrower's request does so too, but
  /// ThreadSanitizer cannot follow that through another process.
  void publish() { publications_.fetch_add(1, std::memory_order_release); }
  /// Answers `request`, if it has been asked. Once `halt` is set, it copies nothing.
  bool serve(CopyRequest& request, const std::atomic<std::uint32_t>& halt);
  /// Waits for a copy that is under way.
  void await_copy() { const std::scoped_lock lock(mutex_); }

 private:
  bool copy(Use use, std::uint64_t address, std::span<std::byte> bytes) const;

  std::atomic<std::uint32_t> publications_ = 0;
  std::recursive_mutex mutex_;  ///< A handler of SIGSEGV may abort the job from within a copy.
  std::vector<const Lendable*> lent_;
};

}  // namespace landfall
