#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"

// What engines tell each other and `landfall status`. Times are in seconds, and shares from 0 to 1.
// Counts and shares are of the report's window, unless they say otherwise.

namespace landfall {

struct RankReport {
  std::uint64_t steps_in_all = 0;
  std::int32_t rank = 0;
  std::int32_t pid = 0;  ///< 0 if the engine cannot see the process, and so its use of cores.
  // See RankActivity.
  float steps = 0;
  float shared_steps = 0;
  float came_last = 0;
  float chances = 0;
  float waiting = 0;  ///< The share of the time for which it waited in the library.
  float running = 0;  ///< That for which the thread that makes its steps had a core,
  float starved = 0;  ///< and that for which it waited for one.
  float cores = 0;    ///< What all its threads used.
  float unchanged_for = 0;
  std::uint8_t is_waiting = 0;
  std::uint8_t polls = 0;           ///< It waits by testing, which looks like work.
  std::uint8_t has_more_steps = 0;  ///< It has entered more than the report lists.
  char thread_state = '?';          ///< Linux's letter for it.
};

struct OperationReport {
  std::uint32_t operation = 0;
  float steps = 0;  ///< Summed over the node's ranks.
  float p50 = 0;
  float p99 = 0;
};

/// What a node has sent on one rail: to one other node, or for the whole card to all.
struct LinkReport {
  static constexpr std::int16_t kWholeCard = -1;

  std::int16_t rail = 0;
  std::int16_t peer = kWholeCard;
  std::int32_t peers = 0;  ///< With enough traffic to judge.
  float sent = 0;          ///< In bytes a second, like the next.
  float received = 0;
  float datagrams = 0;
  float lost = 0;
  // For a card, these are of its median peer, so that one bad peer does not show.
  float wait = 0;   ///< A quarter of the bursts stood in queues for so long.
  float loss = 0;   ///< The share lost, less what chance explains.
  float speed = 1;  ///< Now, where the best link between the same nodes has 1. 0 if it is down.
  std::int32_t refusal = 0;  ///< The errno with which the kernel has refused a datagram, or 0.

  bool is_timed() const { return wait > 0; }
  bool is_down() const { return speed == 0; }
  bool is_card() const { return peer == kWholeCard; }
};

/// A step that some of a node's ranks have entered.
struct OpenStepReport {
  struct Head {
    std::uint64_t context = 0;
    std::uint64_t number = 0;
    float age = 0;
    std::uint16_t operation = 0;
    std::uint16_t all_entered = 0;
  };

  Head head;
  std::vector<int> entered;  ///< Sorted, like the next.
  std::vector<int> members;  ///< Empty unless the step has lasted.
};

struct NodeReport {
  struct Head {
    /// The same on nodes whose ranks one scheduler treats alike, on the same cores.
    std::uint64_t cores_id = 0;
    std::uint64_t checkpoint_step = 0;
    float checkpoint_age = -1;  ///< Negative if there is none.
    std::int32_t node = 0;
    float window = 0;
    float cores_per_rank = 0;  ///< That it may use.
    float engine_cores = 0;    ///< That the engine used.
    float frozen = 0;          ///< The share of the time for which the node stood still.
    float loop_time = 0;       ///< What a fixed loop takes here, or 0.
    std::uint32_t may_wait_elsewhere = 0;
  };

  Head head;
  std::vector<RankReport> ranks;
  std::vector<OperationReport> operations;
  std::vector<LinkReport> links;  ///< Each card, and its worst links.
  std::vector<OpenStepReport> open_steps;
};

/// What every engine knows of a node, whether that answers or not.
struct NodeNames {
  std::string host;
  std::vector<std::string> cards;  ///< By rail, like the next.
  std::vector<std::string> addresses;
  std::vector<int> ranks;
};

/// An engine's answer to `landfall status`.
struct JobReport {
  struct Head {
    float age = 0;
    std::int32_t asked_node = 0;
    // See Bulletin.
    std::int32_t spares = 0;
    std::int32_t restarts = 0;
    std::int32_t most_restarts = 0;
  };

  Head head;
  std::string program;
  std::string name;
  std::string run;
  std::string spare_names;
  std::string failure;  ///< Empty unless the job is ending for that reason.
  std::vector<NodeNames> names;
  std::vector<NodeReport> nodes;  ///< Those that answered, in order.
};

std::vector<std::byte> write_report(const NodeReport& report);
std::vector<std::byte> write_report(const JobReport& report);
// Empty if it is malformed.
std::optional<NodeReport> read_node_report(Bytes bytes);
std::optional<JobReport> read_job_report(Bytes bytes);

}  // namespace landfall
