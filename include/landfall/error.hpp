#pragma once

#include <array>
#include <cstdint>
#include <exception>
#include <stdexcept>
#include <string>
#include <string_view>

#include "landfall/export.h"

namespace landfall {

enum class Code : int {
  // The job goes on. The call changed nothing, but a mismatch leaves its receive blocks undefined.
  invalid_argument = 1,  ///< Misuse that no other rank saw, or on all a bad folder.
  mismatch = 2,          ///< Ranks disagree on a collective's arguments. All members get this.
  out_of_memory = 3,     ///< The heap or the machine's memory is too small.
  // The job is over, and every later call fails at once.
  startup = 4,       ///< The job could not be formed, or its checkpoint is lost.
  rank_died = 5,     ///< A rank was killed, or exited without leaving.
  rank_silent = 6,   ///< A rank was paused beyond the silence limit.
  rank_aborted = 7,  ///< A rank called abort(), or an exception unwound its Job.
  engine_lost = 8,   ///< This node's engine died or was paused beyond the silence limit.
  node_silent = 9,   ///< Another node, or the path to it, was silent beyond the limit.
};

/// The code's spelling in this header, such as "rank_died".
LANDFALL_API const char* to_string(Code code) noexcept;

namespace detail {

/// A thread's newest Error, for as long as it exists. It lets a destructor say why it runs, since
/// C++ gives no access to an exception that is still unwinding.
struct NewestError {
  const void* object;  ///< Only compared: another thread may have destroyed it.
  std::array<char, 400> message;
};
inline thread_local NewestError newest_error{};

}  // namespace detail

/// Every failure that the library reports. what() names the cause and the rank or node.
class LANDFALL_API Error : public std::runtime_error {
 public:
  Error(Code code, const std::string& message, std::uint64_t step = 0, int rank = -1, int node = -1)
      : std::runtime_error(message), code_(code), step_(step), rank_(rank), node_(node) {
    if (std::uncaught_exceptions() != 0) return;
    detail::newest_error = {this, {}};
    message.copy(detail::newest_error.message.data(), detail::newest_error.message.size() - 1);
  }
  Error(const Error&) = default;
  Error& operator=(const Error&) = default;
  ~Error() override {
    if (detail::newest_error.object == this) detail::newest_error.object = nullptr;
  }

  Code code() const noexcept { return code_; }
  /// The failed step, counted from 1 by its team or plan. 0 outside a collective. An allreduce
  /// may take several steps, and allocate three or more.
  std::uint64_t step() const noexcept { return step_; }
  /// The world rank at fault, or -1.
  int rank() const noexcept { return rank_; }
  /// The node at fault, or -1.
  int node() const noexcept { return node_; }
  bool ends_job() const noexcept { return code_ >= Code::startup; }
  /// Whether the job has failed with a verdict that a majority of its nodes agreed on. Each step
  /// has then ended alike on all ranks for which this is true, on any network. Otherwise the step
  /// that failed here may have succeeded elsewhere, or the one before it may have failed there.
  bool is_agreed() const noexcept;

 private:
  Code code_;
  std::uint64_t step_;
  int rank_;
  int node_;
};

/// Prints "program: message" to stderr, once for each machine if all ranks fail for one reason.
/// `landfall run` prints why a job failed itself, so that cause is left out. Under other launchers
/// the rank that prints takes a second to return, during which the others keep quiet.
LANDFALL_API void print_failure(std::string_view program, std::string_view message);

}  // namespace landfall
