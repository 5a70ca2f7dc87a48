#pragma once

#include <cstdint>
#include <functional>

namespace landfall {

/// Reserving or copying gibibytes takes seconds, which must not put off the error of a failed job.
class LongWork {
 public:
  /// Throws if the job has failed. It may be empty.
  using Check = std::function<void()>;

  explicit LongWork(Check check) : check_(std::move(check)) {}

  /// Call after each small part of the work.
  void count(std::uint64_t bytes) {
    if ((unchecked_ += bytes) < kBytesBetweenChecks) return;
    unchecked_ = 0;
    if (check_) check_();
  }

  static constexpr std::uint64_t kBytesBetweenChecks = 4 << 20;

 private:
  Check check_;
  std::uint64_t unchecked_ = 0;
};

}  // namespace landfall
