#pragma once

#include <memory>
#include <string>

#include "transport/fabric/card.hpp"
#include "transport/fabric/ring_reader.hpp"
#include "transport/fabric/ring_writer.hpp"

namespace landfall {

/// Carries one lane's datagrams by RMA writes, as UdpSocket does by UDP. It owns no thread or
/// clock.
///
/// A link can be *renewed*: both ends greet each other on new connections, and write again what has
/// not been returned.
class Rings {
 public:
  /// A write that was refused for an error, or has failed. After a failed one, nothing more goes to
  /// its peer until the link is renewed.
  struct Failure {
    int peer = 0;
    Time time;
    std::string reason;
  };

  /// The card's memory has the size that `layout` asks for. `credit_bytes` is about the most that
  /// the protocol has on its way to one peer.
  Rings(FabricCard& card, const RingLayout& layout, int self, std::uint64_t credit_bytes);

  int mtu() const { return layout_.mtu(); }

  /// What has arrived, without waiting. Valid until the next call.
  std::span<const Bytes> receive(Time now);
  /// Whether the last receive() has left frames unread.
  bool has_more() const { return !arrivals_.empty(); }
  /// It also writes what had to wait, and returns what was read. So it must end every pass.
  void send(std::span<const Outgoing> datagrams, Time now);
  bool can_renew() const { return card_.can_connect_anew(); }
  /// Tries to renew the link for a second, unless it has just been.
  void renew(int peer, Time now);

  /// When to offer the card a write again that it has refused.
  Time deadline() const { return deadline_; }
  /// The last, or null.
  const Failure* failure(int peer) const;
  /// Of the links that have not been renewed since, or null.
  const Failure* oldest_open_failure() const;

 private:
  struct Link {
    int peer;
    RingWriter writer;
    RingReader reader = {};
    std::uint32_t connection = 0;  ///< Counts the renewals.
    int unsent_writes = 0;         ///< That the card has taken on this connection.
    Time refused_since = kNever;
    Time retry_at = {};
    bool is_listed = false;  ///< In busy_.
    bool has_failed = false;
    std::optional<Failure> failure = {};

    Time greets_until = {};
    Time greet_at = {};
    Time greeted_at = {};
    Time asked_at = {};  ///< By the peer, which has then just made a new connection.
    bool asks = false;   ///< In the next greeting.
    /// The peer has abandoned a connection, from which labels of any age may still come.
    bool may_bring_strays = false;
  };

  /// The next send() looks at it.
  Link& touch(int peer);
  void on_event(const FabricCard::Event& event, Time now);
  /// Returns how much of `room` the frame has taken.
  std::size_t read_frame(Label label, std::span<std::byte> room);
  void on_greeting(Link& link, Label label, Time now);
  void on_return(Link& link, Label label);
  void greet_until(Link& link, Time time);
  void tend_spares(Time now);
  void greet(Link& link, Time now);
  void flush(Link& link, Time now);
  FabricCard::Write to_ring(const Link& link, std::size_t offset, std::size_t bytes,
                            Label label) const;
  bool write_frame(Link& link, Time now);
  bool write(Link& link, const FabricCard::Write& write, Time now);

  FabricCard& card_;
  RingLayout layout_;
  int self_;
  std::uint64_t most_waiting_;
  std::vector<std::unique_ptr<Link>> links_;  ///< By peer. Null until it is needed.
  std::vector<Link*> busy_;
  Time deadline_ = kNever;
  Time greets_until_;         ///< The latest of all links.
  Time next_spare_ = kNever;  ///< Never while the card has none.

  Queue<std::uint32_t> arrivals_;  ///< The labels of unread frames.
  std::vector<std::byte> inlet_;
  std::vector<Bytes> received_;
};

}  // namespace landfall
