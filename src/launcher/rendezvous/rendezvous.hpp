#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/launch.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// The first field of each message between launchers. The comments list the fields after it.
namespace message {

// To node 0.
/// Node, layout, time left to the sender's deadline.
inline constexpr const char* kJoin = "join";
/// The packed bytes of the node's ranks. With a further field, the gather has no deadline.
inline constexpr const char* kPart = "part";
inline constexpr const char* kBye = "bye";  ///< The node's ranks are gone. Follows any `failed`.
inline constexpr const char* kStopped = "stopped";  ///< A job has, before its end. Precedes `bye`.
/// A random word, by which a guest is known again. Precedes `join`.
inline constexpr const char* kTicket = "ticket";
// From node 0.
/// The address that reached the rendezvous. Behind the hub, also a tag that no other job has.
inline constexpr const char* kStart = "start";
inline constexpr const char* kAnswer = "answer";    ///< All parts, by node.
inline constexpr const char* kDetours = "detours";  ///< Its further addresses. See Detours.
/// On every node. Then kStopped, if any has sent that. Guests echo the first word.
inline constexpr const char* kSucceeded = "succeeded";
/// The ticket. A guest that lost its connection begins the next with this, and node 0 echoes it.
inline constexpr const char* kReturn = "return";
// Both ways. Node 0 passes the first of each on to all.
/// Why no gather can succeed any more. Then the node, if that is the exit of one of its ranks.
inline constexpr const char* kClosed = "closed";
inline constexpr const char* kFailed = "failed";  ///< Why the job failed, or was not joined.
// Both ways, in a run with a job that lacks some of its ranks.
/// As in PartialJob. Node 0 passes on each that is later than all before.
inline constexpr const char* kPartialJob = "partial job";

}  // namespace message

/// How far a job has come that lacks some ranks of the run, such as its output servers.
struct PartialJob {
  enum Stage : std::uint8_t { joined, left };

  std::uint64_t program = 0;  ///< How often its ranks had called MPI_Init.
  std::uint64_t number = 0;   ///< How many such jobs they have joined.
  std::uint64_t stage = joined;

  static PartialJob from(const Fields& message) {
    return {std::stoull(message[1]), std::stoull(message[2]), std::stoull(message[3])};
  }
  auto operator<=>(const PartialJob&) const = default;
};

inline bool is_message(const Fields& fields, std::string_view kind, std::size_t arguments) {
  return fields.size() == arguments + 1 && fields.front() == kind;
}

/// Never 0. It tells this launcher from another with its node rank.
inline std::uint64_t draw_number() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(1)(source);
}
inline std::string draw_ticket() { return std::to_string(draw_number()); }

/// How long others wait beyond a deadline for node 0, whose error names who is missing.
inline constexpr Duration kHostAllowance = std::chrono::seconds(2);

inline void put_off(Time& deadline, Duration delay) {
  if (deadline != kNever) deadline += delay;
}

/// "`what` within 60s", and how to wait longer.
std::string describe_lateness(std::string_view what, Duration timeout);

/// Who this launcher is among the launchers of its job.
struct Party {
  int node = 0;
  int nodes = 1;
  std::string layout;  ///< From Launch::describe.
  Duration timeout{};
  Duration silence{};

  /// How long another launcher's machine may answer nothing before the connection counts as lost.
  Duration longest_silence() const { return silence + timeout; }
  /// How long a launcher that has nothing else to wait for waits for a lost connection's successor.
  Duration longest_absence() const { return silence + kHostAllowance; }
  /// How long a gather waits for that. Its ranks are due their error within 5/3 of the silence.
  Duration longest_gap() const { return silence / 2 * 3; }
};

inline Party party_of(const Launch& launch, const Settings& settings) {
  return {.node = launch.own_node(),
          .nodes = launch.seat ? launch.launchers() : 1,
          .layout = launch.describe(),
          .timeout = settings.startup_timeout,
          .silence = settings.silence};
}

/// Why another launcher, which has this layout, is refused.
std::string describe_disagreement(std::string_view node, std::string_view layout, const Party& own);

/// Why a launcher cannot exit with 0 although its own ranks did. `loss` is "lost node 3: ...".
std::string describe_doubt(std::string_view loss);

/// A launcher's line to all the launchers of its job, itself included. Losing it stops later
/// gathers, and hides how the job ended elsewhere: a running job does not depend on it.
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
  /// This launcher has not run for so long. If the whole job was suspended, nobody is late.
  virtual void excuse(Duration pause) = 0;
  virtual void send(const Fields& fields) = 0;
  /// This launcher's ranks have succeeded. Returns whether all have, and is asked again after each
  /// advance() until then. If that cannot be learnt, advance() gives a failure. Launchers that may
  /// restart agree on this by other means.
  virtual bool agree_on_success(Time /*now*/) { return true; }
  /// A node of the running job whose machine does not answer.
  virtual std::optional<int> unreachable_node() const = 0;
  /// One whose machine has not been heard for so long.
  virtual std::optional<int> silent_node(Duration limit) const = 0;
  /// Gives what is still unsent a moment to go out, and hangs up.
  virtual void finish() = 0;
};

}  // namespace landfall
