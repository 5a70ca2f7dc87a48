#pragma once

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/rendezvous/tls_connection.hpp"

namespace landfall {

/// Connects every launcher of a job with every other, so that no host is needed after start-up.
///
/// Launcher I listens on the rendezvous port plus I. It sends on connections that it made, and
/// reads those that others made. Each carries the addresses that the caller knows. Lost ones
/// are made again, for as long as the launcher runs. Launcher 0 is also called by name, since it
/// knows nobody if it returns at a new address.
///
/// Each process has a line, and News name lines. The first line of launcher I is I. A successor
/// takes over the line of one that is gone or had its address. Any other is a twin, and gets a
/// further line.
class Mesh {
 public:
  struct News {
    std::vector<std::pair<int, Fields>> messages;  ///< With their senders.
    std::vector<int> reached;  ///< They may have missed what was sent until now.
    std::vector<int> gone;     ///< Their machines refuse the call, or another run has their port.
    std::vector<Badge> outsiders;  ///< Launchers with another run id, which were turned away.
    std::string refusal;           ///< Why this launcher does not belong to the job.
  };

  /// The party's nodes are the launchers, spares included.
  Mesh(Party party, Meeting meeting, Duration silence, EventLoop& loop);

  /// While the run may be ending, a caller that does not fit may be early for the next one.
  void set_may_be_ending(bool may_be_ending) { may_be_ending_ = may_be_ending; }
  void show_stage(Badge::Stage stage) { switchboard_.show_stage(stage); }
  News advance(Time now);
  Time deadline() const;
  /// Dropped unless that line is connected.
  void send(int line, const Fields& fields);
  /// Whether a launcher that this one hears cannot hear it yet.
  bool owes_news(Time now) const;
  /// Gives what is still unsent a moment to go out, and hangs up.
  void finish();

  int lines() const { return static_cast<int>(peers_.size()); }
  int launcher_at(int line) const { return peers_[line].launcher; }
  std::uint32_t host_of(int line) const { return peers_[line].address; }
  /// Whether its machine answers, even if the launcher is stopped.
  bool is_answered(int line) const;
  /// The address by which this machine reaches the others, or nothing if it is loopback.
  std::string route() const;
  /// Why a caller was refused or node 0 has never been reached, or nothing.
  std::string trouble_meeting() const;

 private:
  struct Peer {
    int launcher = 0;
    std::uint32_t address = 0;
    std::optional<TlsConnection> outgoing;
    std::uint64_t own_call_number = 0;  ///< Of `outgoing`.
    bool is_reached = false;
    bool was_answered = false;  ///< The last call, when it was given up.
    Time next_call;
    Duration pause{};
    std::optional<TlsConnection> probe;  ///< A further call, while `outgoing` is stalled.
    Time next_probe;
    std::optional<TlsConnection> incoming;
    Time heard_at;
    std::string ticket;  ///< Of its process, once that has called or a directory has named it.
    std::uint32_t source = 0;  ///< Where its last call came from.
    std::uint64_t call_number = 0;
    /// Its last connection was closed. A reset or a refusal alone may come from a firewall.
    bool has_closed = false;
    bool is_gone = false;

    bool has_hung_up() const { return heard_at != Time() && !incoming; }
    bool has_fallen_silent(Time now) const;
  };
  struct Caller {
    TlsConnection connection;
    Time since;
    std::vector<Fields> unread{};
  };

  /// The first line of that launcher, other than this process's own, that fits. Or else -1.
  int find_line(int launcher, const auto& fits) const;
  int add_line(int launcher);
  int line_for(int launcher, const std::string& ticket, std::uint32_t source);
  bool has_twins(int launcher, Time now) const;
  bool has_vacancy() const;
  /// Returns whether the caller has been dealt with.
  bool admit(Caller& caller, Time now, News& news);
  void read(int line, std::vector<Fields> messages, Time now, News& news);
  void learn_addresses(const Fields& directory, std::uint32_t sender_address);
  void learn_live_address(int launcher, std::string_view ticket, std::uint32_t address);
  Fields directory() const;
  void spread_addresses(Time now);
  void avoid_twin(Peer& peer, Time now) const;
  void keep_calling(int line, Time now, News& news);
  bool can_call(int line) const;
  void call(int line, Time now);
  void keep_probing(int line, Time now);
  void follow_name(Time now);
  /// Returns the number of the call.
  std::uint64_t introduce(TlsConnection& connection);
  Duration longest_call() const;

  Party party_;
  Meeting meeting_;
  Duration silence_;
  EventLoop& loop_;
  Switchboard switchboard_;
  std::string ticket_ = draw_ticket();
  std::uint64_t calls_ = 0;
  std::deque<Peer> peers_;  ///< By line.
  std::list<Caller> callers_;
  Fields spread_directory_;
  Time next_spreading_;
  bool may_be_ending_ = false;
  bool called_node_0_by_name_ = false;
  std::optional<TlsConnection> scout_;  ///< A call to where the name of a silent launcher 0 leads.
  Time next_look_up_;
  std::string disagreement_;
  std::string node_0_trouble_ = "no answer";
};

}  // namespace landfall
