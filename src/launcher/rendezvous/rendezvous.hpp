#pragma once

#include <string>
#include <vector>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"

namespace landfall {

/// The first field of each message between launchers. The comments list the fields after it.
namespace message {

// To node 0.
inline constexpr const char* kJoin = "join";  ///< Node, layout, time left to the sender's deadline.
inline constexpr const char* kPart = "part";  ///< The packed bytes of the node's ranks.
inline constexpr const char* kBye = "bye";
// From node 0.
inline constexpr const char* kStart = "start";    ///< The address that reached the rendezvous.
inline constexpr const char* kAnswer = "answer";  ///< All parts, by node.
// Both ways. Node 0 passes the first of each on to all.
inline constexpr const char* kClosed = "closed";  ///< Why no gather can succeed any more.
inline constexpr const char* kFailed = "failed";  ///< Why the job failed, or was not joined.

}  // namespace message

inline bool is_message(const Fields& fields, std::string_view kind, std::size_t arguments) {
  return fields.size() == arguments + 1 && fields.front() == kind;
}

/// How long others wait beyond a deadline for node 0, whose error names who is missing.
inline constexpr Duration kHostAllowance = std::chrono::seconds(2);

/// "`what` within 60s", and how to wait longer.
std::string describe_lateness(std::string_view what, Duration timeout);

/// Who this launcher is among the launchers of its job.
struct Party {
  int node = 0;
  int nodes = 1;
  std::string layout;
  Duration timeout{};
};

/// A launcher's line to all the launchers of its job, itself included. Losing it only stops later
/// gathers: a running job does not depend on it.
class Rendezvous {
 public:
  Rendezvous() = default;
  Rendezvous(const Rendezvous&) = delete;
  Rendezvous& operator=(const Rendezvous&) = delete;
  virtual ~Rendezvous() = default;

  /// advance() is due after each wait of the EventLoop, and at the deadline.
  virtual Time deadline() const = 0;
  /// Never blocks. Returns the messages for this launcher.
  virtual std::vector<Fields> advance(Time now) = 0;
  virtual void send(const Fields& fields) = 0;
  /// Gives what is still unsent a moment to go out, and hangs up.
  virtual void finish() = 0;
};

}  // namespace landfall
