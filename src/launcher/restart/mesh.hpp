#pragma once

#include <functional>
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
class Mesh {
 public:
  struct News {
    std::vector<std::pair<int, Fields>> messages;  ///< With their senders.
    std::vector<int> reached;  ///< They may have missed what was sent until now.
    std::vector<int> gone;     ///< Their machines refuse the call, or another run has their port.
    std::vector<Badge> outsiders;  ///< Launchers with another run id, which were turned away.
    std::string refusal;           ///< Why this launcher does not belong to the job.
  };

  /// Says whether a caller with this card takes the place of the launcher that has its number.
  using Referee = std::function<bool(int launcher, const std::string& card)>;

  /// The party's nodes are the launchers, spares included.
  Mesh(Party party, Meeting meeting, Duration silence, EventLoop& loop, Referee referee);

  /// While the run may be ending, a caller that does not fit may be early for the next one.
  void set_may_be_ending(bool may_be_ending) { may_be_ending_ = may_be_ending; }
  void show_stage(Badge::Stage stage) { switchboard_.show_stage(stage); }
  /// What other launchers' referees are shown of this one.
  void show_card(std::string card) { card_ = std::move(card); }
  News advance(Time now);
  Time deadline() const;
  /// Dropped unless that launcher is connected.
  void send(int launcher, const Fields& fields);
  /// Whether a launcher that this one hears cannot hear it yet.
  bool owes_news(Time now) const;
  /// Gives what is still unsent a moment to go out, and hangs up.
  void finish();

  std::uint32_t host_of(int launcher) const { return peers_[launcher].address; }
  /// Whether its machine answers, even if the launcher is stopped.
  bool is_answered(int launcher) const;
  /// The address by which this machine reaches the others, or nothing if it is loopback.
  std::string route() const;
  /// Why a caller was refused or node 0 has never been reached, or nothing.
  std::string trouble_meeting() const;

 private:
  struct Peer {
    std::uint32_t address = 0;
    std::optional<TlsConnection> outgoing;
    bool is_reached = false;
    bool was_answered = false;  ///< The last call, when it was given up.
    Time next_call;
    Duration pause{};
    std::optional<TlsConnection> probe;  ///< A further call, while `outgoing` is stalled.
    Time next_probe;
    std::optional<TlsConnection> incoming;
    Time heard_at;
    std::string ticket;              ///< Of the process that made `incoming`.
    std::uint32_t twin_address = 0;  ///< Of a rival that has lost to that process.
    std::uint64_t call_number = 0;
    /// Its last connection was closed. A reset or a refusal alone may come from a firewall.
    bool has_closed = false;

    bool has_hung_up() const { return heard_at != Time() && !incoming; }
    bool has_fallen_silent(Time now) const;
  };
  struct Caller {
    TlsConnection connection;
    Time since;
    std::vector<Fields> unread{};
  };

  bool has_vacancy() const;
  /// Returns whether the caller has been dealt with.
  bool admit(Caller& caller, Time now, News& news);
  void read(int launcher, std::vector<Fields> messages, Time now, News& news);
  void learn_addresses(const Fields& directory, std::uint32_t sender_address);
  Fields directory() const;
  void spread_addresses(Time now);
  static void avoid_twin(Peer& peer);
  void keep_calling(int launcher, Time now, News& news);
  bool can_call(int launcher) const;
  void call(int launcher, Time now);
  void keep_probing(int launcher, Time now);
  void follow_name(Time now);
  void introduce(TlsConnection& connection);
  Duration longest_call() const;

  Party party_;
  Meeting meeting_;
  Duration silence_;
  EventLoop& loop_;
  Referee referee_;
  std::string card_;
  Switchboard switchboard_;
  std::string ticket_ = draw_ticket();
  std::uint64_t calls_ = 0;
  std::vector<Peer> peers_;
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
