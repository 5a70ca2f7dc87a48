#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/rendezvous/switchboard.hpp"
#include "launcher/restart/coordinators.hpp"

namespace landfall {

/// Connects a launcher with those that it wants to hear, and with those that want to hear it.
///
/// Launcher I listens on the rendezvous port plus I. Each process gets a line of its own, so twins
/// are both heard. Lost connections are made again. Launcher 0 is also called by name, since it
/// knows nobody if it returns at a new address.
///
/// A line is two connections, and only the caller sends on each. A process that died with unread
/// input would reset its connection, and could then not be told from a firewall.
class Mesh {
 public:
  struct News {
    std::vector<std::pair<LauncherId, Fields>> messages;  ///< With their senders.
    std::vector<LauncherId> reached;  ///< They may have missed what was sent until now.
    /// They have hung up and their port is closed or taken, or another run has it.
    std::vector<LauncherId> dead;
    std::vector<LauncherId> displaced;  ///< A successor answers at their address.
    std::vector<Badge> outsiders;       ///< Launchers with another run id, which were turned away.
    bool has_lost_name = false;         ///< The name of this launcher 0 has led to another.
    std::string refusal;                ///< Why this launcher does not belong to the job.
  };

  /// The party's nodes are the launchers, spares included.
  Mesh(Party party, std::uint64_t incarnation, Meeting meeting, EventLoop& loop);

  /// While the run may be ending, a caller that does not fit may be early for the next one.
  void set_may_be_ending(bool may_be_ending) { may_be_ending_ = may_be_ending; }
  void show_stage(Badge::Stage stage, std::uint64_t serial) {
    switchboard_.show_stage(stage, serial);
  }
  News receive(Time now);
  /// Makes the calls that are due, and ends the lines that neither side has wanted for a while.
  void connect(const Wanted& wanted, Time now);
  Time deadline() const { return deadline_; }
  /// Dropped unless that launcher is connected.
  void send(const LauncherId& to, const Fields& fields);
  /// Those that send() reaches.
  std::vector<LauncherId> listeners() const;
  /// Whether a launcher that this one hears cannot hear it yet.
  bool owes_news(Time now) const;
  /// Gives what is still unsent a moment to go out, and hangs up.
  void finish();

  /// Where the launchers that it knows are, for a successor's recall().
  std::string directory() const;
  /// Without launcher 0, a launcher at a new address has no other way to meet the rest.
  void recall(const std::string& directory, std::uint64_t run);

  std::size_t lines() const { return lines_.size(); }
  /// The address that last led to it, and then its detours. Empty if none is known.
  std::vector<IpAddress> ways_to(const LauncherId& id) const;
  /// Whether a line leads to its machine, and that does not answer even as for a stopped launcher.
  bool is_unanswered(const LauncherId& id) const;
  bool is_unanswered_since(const LauncherId& id, Time since) const;
  /// The address by which this machine reaches the others, or nothing if it is loopback. A detour
  /// does not change it.
  std::string route() const;
  /// Why a caller was refused or node 0 has never been reached, or nothing.
  std::string trouble_meeting() const;

 private:
  /// Calls until a launcher has said who it is.
  struct Dialer {
    std::optional<TlsConnection> call;
    std::uint64_t number = 0;  ///< 0 until this launcher has introduced itself.
    bool was_answered = true;  ///< The last call, when it was given up.
    Time next_call;
    Duration pause{};
    std::size_t tries = 0;    ///< Since the last call that got through.
    bool has_choice = false;  ///< Of addresses.
    bool is_on_detour = false;

    void hang_up();
    void hang_up_unless_connected();
  };
  struct Line {
    Dialer dialer;
    std::optional<TlsConnection> outgoing;
    std::uint64_t outgoing_number = 0;
    bool is_stalled = false;  ///< `outgoing`, at the last look.
    std::optional<TlsConnection> incoming;
    std::uint64_t incoming_number = 0;
    Time heard_at;
    Time answered_at;  ///< By its machine, while the launcher itself was not heard.
    /// Its last connection was closed. A reset or a refusal alone may come from a firewall.
    bool has_closed = false;
    bool is_wanted_here = false;
    bool is_wanted_there = false;
    Time wanted_at;
    Time useful_at;  ///< When it was last heard, or no twin of it was.

    bool is_heard(Time now) const;
  };
  struct Whereabouts {
    IpAddress host;
    std::string detours;       ///< As it has offered them.
    bool is_recalled = false;  ///< The machine may have gone to another job since.
  };
  struct Caller {
    TlsConnection connection;
    std::vector<Fields> unread{};
  };

  IpAddress host_of(const LauncherId& id) const;
  Duration longest_handshake() const;
  Line& line_to(const LauncherId& id, Time now);
  bool is_heard(int launcher, Time now) const;
  bool has_vacancy(Time now) const;
  /// Returns whether the caller has been dealt with.
  bool admit(Caller& caller, Time now);
  void read(const LauncherId& id, Line& line, Time now, News& news);
  /// `id` is the launcher that was called, with no incarnation if that was by name.
  void follow_call(const LauncherId& id, Dialer& dialer, Time now, News& news);
  void take_answer(const LauncherId& id, Dialer& dialer, bool knows_few, Time now, News& news);
  void keep_calling(const LauncherId& id, Line& line, bool is_urgent, Time now);
  void follow_name(Time now);
  void add_entry(Fields& directory, const LauncherId& id, Time now) const;
  void learn_addresses(const Fields& directory, IpAddress sender_address, bool is_recalled = false);
  void spread_addresses(Time now);

  Party party_;
  LauncherId own_;
  Meeting meeting_;
  EventLoop& loop_;
  Switchboard switchboard_;
  std::map<LauncherId, Whereabouts> addresses_;
  std::map<LauncherId, Line> lines_;
  Dialer by_name_;
  std::uint64_t calls_ = 0;
  std::uint64_t recalled_run_ = 0;
  std::list<Caller> callers_;
  Fields unspread_;  ///< The entries of those that have called since the last spreading.
  Time next_spreading_;
  Time next_stall_check_;
  Time deadline_;
  bool may_be_ending_ = false;
  bool wants_all_ = false;
  std::string first_route_;
  std::string disagreement_;
  std::string node_0_trouble_ = "no answer";
};

}  // namespace landfall
