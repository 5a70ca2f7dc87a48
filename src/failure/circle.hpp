#pragma once

#include <optional>

#include "base/time.hpp"
#include "failure/contacts.hpp"

namespace landfall {

/// Whom an engine sends its heartbeats to. That is its contacts, and strangers if contacts fall
/// silent: each node greets those that follow it, up to the first that it hears. So the survivors
/// of any number of faults form a ring. Times are on the job's clock.
class Circle {
 public:
  Circle(int self, int nodes) : self_(self), contacts_(contacts_of(self, nodes)), peers_(nodes) {}

  void on_heartbeat(int node, bool greets, Time now) {
    peers_[node].heard = now;
    peers_[node].is_known = true;
    if (greets) peers_[node].greeted = now;
  }

  /// Call with each beat. A node that has not been heard after `since` is silent.
  void review(Time since) {
    const int nodes = static_cast<int>(peers_.size());
    std::vector<int> following;
    for (int node = (self_ + 1) % nodes; node != self_; node = (node + 1) % nodes) {
      if (!is_contact(node)) following.push_back(node);
      if (peers_[node].heard >= since) break;
    }
    greets_ = !following.empty();
    strangers_.clear();
    for (std::size_t left = std::min(following.size(), kMostGreetings); left > 0; --left)
      strangers_.push_back(following[greetings_++ % following.size()]);
    if (greets_) strangers_.push_back(following.back());
    for (int node = 0; node < nodes; ++node) {
      if (peers_[node].greeted > std::max(since, Time{}) && !is_contact(node))
        strangers_.push_back(node);
    }
    std::ranges::sort(strangers_);
    strangers_.erase(std::unique(strangers_.begin(), strangers_.end()), strangers_.end());
  }

  /// A contact that has been heard, but not after `since`.
  std::optional<int> lost_contact(Time since) const {
    for (const int node : contacts_) {
      if (peers_[node].is_known && peers_[node].heard <= since) return node;
    }
    return std::nullopt;
  }

  Time heard_at(int node) const { return peers_[node].heard; }
  const std::vector<int>& contacts() const { return contacts_; }
  /// Whether strangers are to answer.
  bool greets() const { return greets_; }
  const std::vector<int>& strangers() const { return strangers_; }

 private:
  /// In one beat. It reaches all of 1,024 nodes before any gives up on this one.
  static constexpr std::size_t kMostGreetings = 64;

  struct Peer {
    Time heard;
    Time greeted;
    bool is_known = false;
  };

  bool is_contact(int node) const { return std::ranges::binary_search(contacts_, node); }

  int self_;
  std::vector<int> contacts_;
  std::vector<Peer> peers_;
  std::vector<int> strangers_;
  std::size_t greetings_ = 0;
  bool greets_ = false;
};

}  // namespace landfall
