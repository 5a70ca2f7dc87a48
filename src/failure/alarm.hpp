#pragma once

#include <bitset>

#include "failure/verdict_state.hpp"
#include "shm/node_status.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// One datagram of a verdict. It has the cause, or steps, or receipts and a summary.
struct Alarm {
  /// Each implies that the sender knows what the ones before it say.
  enum class Word : std::uint8_t {
    none,
    question,  ///< The step is in the state.
    decided,   ///< It was decided, and `holder` has the decision.
    request,   ///< The sender needs that decision.
    decision,
  };

  struct Step {
    Word word;
    StepId id;
    std::uint16_t holder = 0;
    std::optional<VoteMessage> decision{};
    /// Of a question, or zero: the clock of every engine had passed this before some node voted.
    Time voted_after{};
  };

  /// Which of a contact's last datagrams of steps have been read.
  struct Receipts {
    std::uint64_t newest = 0;
    std::bitset<128> before;  ///< Bit 0 stands for `newest`.

    void add(std::uint64_t added);
    bool has(std::uint64_t sent) const { return covers(sent) && before[newest - sent]; }
    bool covers(std::uint64_t sent) const { return newest - sent < before.size(); }
  };

  /// Each flood to a contact has one, with the sender's VerdictState.
  struct Summary {
    std::uint32_t serial = 0;
    std::uint32_t echo = 0;  ///< The newest serial from that contact.
    std::uint32_t progress = 0;
    std::uint32_t motion = 0;
    std::uint16_t lag_ms = 0;
    std::uint16_t queueing_ms = 0;  ///< The longest of that contact's datagrams since the last one.
    std::uint16_t slowest_ms = 0;   ///< See FloodPace::slowest.
    std::uint8_t is_last = 0;       ///< 1 if the sender has settled.
    std::uint8_t is_lossy = 0;      ///< 1 if either end has missed a flood of the other.
  };

  static constexpr std::size_t kNumberBytes = 5;  ///< What write_number() appends.

  // Each appends one part.
  static void write(std::vector<std::byte>& message, const Cause& cause);
  static void write(std::vector<std::byte>& message, const Receipts& receipts);
  /// Only zeros may follow it.
  static void write(std::vector<std::byte>& message, const Summary& summary,
                    const VerdictState& state, int nodes);
  /// Steps follow it.
  static void write_number(std::vector<std::byte>& message, std::uint32_t number, bool is_news);
  static void write(std::vector<std::byte>& message, Word word, const StepId& id, int holder);
  static void write_question(std::vector<std::byte>& message, const StepId& id, Time voted_after);
  static void write(std::vector<std::byte>& message, const VoteMessage& decision);

  /// Stops at the first part that is malformed.
  static Alarm read(Bytes message, int nodes);

  std::optional<Cause> cause;
  Receipts receipts;
  Summary summary;
  std::optional<VerdictState> state;  ///< Set if it has a summary.
  std::uint32_t number = 0;           ///< Counts the datagrams of steps to this contact, from 1.
  bool is_news = false;               ///< Some step is sent for the first time.
  std::vector<Step> steps;
};

}  // namespace landfall
