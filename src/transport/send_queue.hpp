#pragma once

#include <vector>

#include "transport/transport.hpp"

namespace landfall {

/// An access between its posting and its completion.
struct OpenAccess : Access {
  std::uint64_t started = 0;  ///< Bytes of `local`, from its front.
  std::uint64_t finished = 0;
  std::uint16_t next = 0;  ///< The index of the one behind it in its stream.

  std::uint64_t unstarted() const { return local.size() - started; }
};

/// All that one transport has been posted, by id.
class AccessTable {
 public:
  void add(const Access& access);
  OpenAccess& operator[](AccessId id) { return senders_[id.sender][id.index]; }
  /// Null for an id that was never posted.
  OpenAccess* find(AccessId id);
  /// `bytes` more have taken effect. True if that completes it.
  bool finish(OpenAccess& access, std::uint64_t bytes);
  Queue<AccessId>& completions() { return completions_; }

 private:
  std::vector<std::vector<OpenAccess>> senders_;
  Queue<AccessId> completions_;
};

/// The accesses to one node that have yet to start, and whose turn it is.
///
/// Streams take turns as the flows of FQ-CoDel (RFC 8290) do: one that was idle goes first, once.
/// A read takes effect when its bytes have come, so a fence waits here for the reads before it.
/// Errands keep their order among themselves, so only an access to the heap waits for those.
class SendQueue {
 public:
  explicit SendQueue(AccessTable& table) : table_(table) {}

  bool empty() const { return queued_ == 0; }
  void push(const Access& access);
  /// Null if nothing can start now.
  OpenAccess* front();
  /// `bytes` more of front() have started.
  void advance(std::uint64_t bytes);
  /// An access has completed by an answer.
  void on_answered(const Access& access);

 private:
  struct StreamId {
    std::uint16_t sender;
    std::uint16_t target;
  };

  struct Stream {
    std::uint16_t size = 0;
    std::uint16_t first = 0;
    std::uint16_t last = 0;
    std::uint16_t open_reads = 0;
    std::uint16_t open_errands = 0;
    bool has_turn = false;  ///< It is in `fresh_` or `busy_`, or is `current_`.
  };

  Stream& stream(StreamId id) { return streams_[id.sender][id.target]; }
  OpenAccess* first_of(StreamId id);
  void wake(StreamId id);

  AccessTable& table_;
  std::vector<std::vector<Stream>> streams_;
  std::size_t queued_ = 0;
  Queue<StreamId> fresh_;
  Queue<StreamId> busy_;
  std::optional<StreamId> current_;
  bool current_is_fresh_ = false;
  std::uint64_t turn_bytes_ = 0;
};

}  // namespace landfall
