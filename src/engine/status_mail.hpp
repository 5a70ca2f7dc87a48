#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "failure/control.hpp"

namespace landfall {

/// Carries the status thread's datagrams to and from the control thread, whose socket they use.
/// The control thread never waits here: it drops a datagram, or sends it in its next pass.
class StatusMail final : public Control::Passenger {
 public:
  struct Letter {
    int node;
    std::vector<std::byte> message;
  };

  // For the status thread.
  /// Readable while letters have arrived.
  const Fd& bell() const { return bell_; }
  std::vector<Letter> collect() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    const std::scoped_lock lock(arrived_mutex_);
    return std::exchange(arrived_, {});
  }
  /// The caller then wakes the control thread.
  void post(std::vector<Letter> letters, bool awaits_answers) {
    awaits_answers_.store(awaits_answers);
    if (letters.empty()) return;
    const std::scoped_lock lock(leaving_mutex_);
    if (leaving_.size() < kMostLetters) std::ranges::move(letters, std::back_inserter(leaving_));
  }

  // For the control thread.
  void receive(int sender, Bytes message) override {
    {
      const std::unique_lock lock(arrived_mutex_, std::try_to_lock);
      if (!lock || arrived_.size() >= kMostLetters) return;
      arrived_.push_back({sender, {message.begin(), message.end()}});
      if (arrived_.size() > 1) return;
    }
    eventfd_write(bell_.get(), 1);
  }
  void send(Egress& egress) override {
    const std::unique_lock lock(leaving_mutex_, std::try_to_lock);
    if (!lock) return;
    for (const auto& [node, message] : leaving_)
      egress.send(node, {.kind = Kind::status, .number = ++sent_}, egress.keep(message));
    leaving_.clear();
  }
  bool awaits_answers() const override { return awaits_answers_.load(); }

 private:
  static constexpr std::size_t kMostLetters = 256;

  Fd bell_{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")};
  std::mutex arrived_mutex_;
  std::vector<Letter> arrived_;
  std::mutex leaving_mutex_;
  std::vector<Letter> leaving_;
  std::uint64_t sent_ = 0;
  std::atomic<bool> awaits_answers_ = false;
};

}  // namespace landfall
