#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "bootstrap/answer_board.hpp"
#include "landfall/bootstrap.hpp"

// What `landfall run` and its ranks agree on. All ranks inherit the same two descriptors, so the
// launcher's own do not grow with the job: a packet socket for requests, and an AnswerBoard for
// answers.

namespace landfall {

inline constexpr const char* kRankVariable = "LANDFALL_RANK";
inline constexpr const char* kSizeVariable = "LANDFALL_SIZE";
/// How many restarts came before this attempt. Set only if the job may have any.
inline constexpr const char* kRestartsVariable = "LANDFALL_RESTARTS";
/// Tells apart the attempts that have used no restart, and is not set in any other.
inline constexpr const char* kRetryVariable = "LANDFALL_RETRY";
/// The two descriptors and their inodes, which show whether a wrapper has reused the numbers.
inline constexpr const char* kLinkVariable = "LANDFALL_LAUNCHER";
/// Begins PMIX_NAMESPACE if the PMI variables are those of `landfall run`, which are for MPI alone.
inline constexpr const char* kPmiJobPrefix = "landfall-";

/// Fields: kind, rank, bytes, the library's version.
inline constexpr const char* kGatherRequest = "gather";
/// Fields: kind, rank.
inline constexpr const char* kJoinedRequest = "joined";
/// Fields: kind, rank.
inline constexpr const char* kLeftRequest = "left";
/// Fields: kind, rank, the rank at fault or nothing, the node at fault or nothing, message,
/// and "unheard" if the node was not heard, "aborted" if the rank aborted, or nothing.
inline constexpr const char* kReportRequest = "report";
/// The same fields, for a failure that the program may not have noticed.
inline constexpr const char* kHaltRequest = "halt";
/// Fields: kind, rank. The Bulletin of its engine is attached.
inline constexpr const char* kBulletinRequest = "bulletin";
inline constexpr std::size_t kLargestRequest = std::size_t{64} * 1024;

std::string describe_link(int socket, int board);

struct LauncherLink {
  int socket = -1;
  int board = -1;
};

// `link` is the value of kLinkVariable. These throw if it was not inherited whole, or if the
// launcher is of another version.
LauncherLink open_link(const std::string& link);
/// Looks each time, since a program that has left may have closed or reused the descriptors.
std::optional<LauncherLink> find_link();
std::unique_ptr<Bootstrap> make_launcher_bootstrap(const std::string& link);

/// Waits while the launcher is behind. `attached` is a descriptor or -1.
void send_patiently(int socket, std::string_view request, int attached);

/// If both processes of `landfall run` are killed, the kernel kills their children, but no program
/// that a script has started. That would go on writing beside its successor.
class OrphanWatch {
 public:
  OrphanWatch();

  void die_if_orphaned() const;

 private:
  int socket_ = -1;
  ino_t inode_ = 0;  ///< The program may reuse the descriptor.
};

/// Tells `landfall run`, if that has started this process, that its job has failed. A rank that
/// waits inside MPI never gets its error, and a communicator passes none on.
class HaltReporter {
 public:
  HaltReporter();

  /// Never waits. One rank's report is enough for its launcher.
  void report(const Error& error) const;
  /// As in AnswerBoard.
  void await_leave_for_error() const {
    if (board_) board_->await_leave_for_error();
  }
  /// Hands over the file of the node's Bulletin. It waits while the launcher is behind.
  void send_bulletin(int file) const;

 private:
  int socket_ = -1;
  int rank_ = 0;
  std::optional<AnswerBoard> board_;
};

}  // namespace landfall
