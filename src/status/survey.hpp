#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/time.hpp"
#include "status/report.hpp"

namespace landfall {

/// How engines fetch each other's reports. It owns no socket, thread or clock.
///
/// The asker requests each datagram of a report, and has only a few requests out. So the answers of
/// a thousand nodes cannot crowd the heartbeats out of its socket.
class Survey {
 public:
  struct Host {
    std::function<void(int node, std::vector<std::byte> message)> send;
    std::function<NodeReport(int asker)> own_report;
    /// Another node finds its link to this one slow.
    std::function<void(int node)> on_complaint;
  };

  static constexpr std::size_t kMostRequests = 32;
  /// It gives up on the rest when no node has answered for so long.
  static constexpr Duration kLongestLull = std::chrono::seconds(1);

  explicit Survey(Host host) : host_(std::move(host)) {}

  /// Replaces the one that is under way.
  void begin(const std::vector<int>& nodes, Time now);
  void complain_to(int node) const;
  /// Ignores what is malformed.
  void receive(int sender, Bytes message, Time now);
  /// Sends the requests that are due. Returns the reports of those that have answered, once.
  std::optional<std::vector<NodeReport>> advance(Time now);
  /// Ends it early.
  std::vector<NodeReport> finish();

  bool is_asking() const { return is_asking_; }
  Time deadline() const;

 private:
  struct Head {
    enum class Kind : std::uint32_t { request, answer, complaint };

    Kind kind;
    std::uint32_t survey = 0;
    std::uint16_t part = 0;
    std::uint16_t parts = 0;
  };
  struct Request {
    int node;
    std::uint16_t part;
    int tries = 0;
    Time sent = {};
  };
  struct Served {
    std::uint32_t survey = 0;
    Time at;
    std::vector<std::byte> report;
  };

  void send(int node, const Head& head, Bytes body = {}) const;
  void serve(int asker, const Head& head, Time now);
  void take_answer(int sender, const Head& head, Bytes body, Time now);

  Host host_;
  std::uint32_t number_ = 0;
  bool is_asking_ = false;
  Time answered_at_;
  std::deque<Request> unsent_;
  std::deque<Request> out_;
  std::map<int, std::vector<std::vector<std::byte>>> parts_;  ///< By node.
  std::map<int, Served> served_;  ///< By asker, so that all its parts are of one report.
};

}  // namespace landfall
