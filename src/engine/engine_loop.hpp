#pragma once

#include <poll.h>

#include "base/clock.hpp"
#include "base/core_wait.hpp"
#include "base/home_core.hpp"
#include "base/silence.hpp"
#include "base/spinner.hpp"
#include "base/waiting.hpp"
#include "engine/held_threads.hpp"
#include "shm/doorbells.hpp"
#include "transport/fabric/open_cards.hpp"
#include "transport/udp/udp_socket.hpp"

namespace landfall {

/// Gives a Lane or the Control a socket, a clock and this thread, until it halts.
class EngineLoop {
 public:
  /// Only a lane on a fabric has a `card`.
  EngineLoop(UdpSocket& socket, const Fd& doorbell, ThreadStatus& status, bool spins,
             int most_reads, SystemCard* card = nullptr)
      : socket_(socket),
        card_(card),
        doorbell_(doorbell),
        status_(status),
        spins_(spins),
        most_reads_(most_reads) {}

  void allow_references() { may_refer_ = true; }

  /// It looks at `lanes`, if any, before each pass.
  template <class Logic>
  void run(Logic& logic, const HomeCore& home, HeldThreads* lanes = nullptr) {
    bool dozing = false;
    bool is_idle = false;
    while (!logic.halted()) {
      const Time now = clock_now();
      show_core_wait(now);
      if (lanes != nullptr) lanes->look(now);
      const bool worked = pass(logic, now);
      bool takes_turns = false;
      if constexpr (requires { logic.takes_turns(); }) takes_turns = logic.takes_turns();
      if (worked) {
        bool spins = spins_;
        if constexpr (requires { logic.is_link_bound(); }) spins &= !logic.is_link_bound();
        if (spins) spinner_.on_work(now, status_.rung_at.load(std::memory_order_relaxed));
        if (takes_turns || (spins && !spinner_.is_resting(now))) home.go();
        if constexpr (requires { logic.ranks_are_entering(); }) {
          if (spins && logic.ranks_are_entering()) sched_yield();
        }
        // Without spinning, the next pass may as well be the last look before a sleep.
        const bool may_sleep = !spins && !takes_turns && !socket_.may_have_more();
        if (may_sleep || dozing) status_.asleep.exchange(may_sleep ? 1 : 0);
        dozing = may_sleep;
      } else if (!dozing && spinner_.spin(now, takes_turns)) {
        continue;
      } else if (!dozing) {
        // One more pass finds what was posted before anybody could see this flag.
        status_.asleep.exchange(1);
        dozing = true;
      } else if (!logic.halted()) {
        const Time deadline = std::min(logic.deadline(), now + kLongestSleep);
        status_.ran_at.store(deadline, std::memory_order_relaxed);
        if constexpr (requires { logic.nap(); }) {
          if (const Duration nap = logic.nap(); nap != Duration{})
            wait_readable(doorbell_, std::min(deadline, now + nap));
        }
        // Waking 16 lanes three times a second takes up to half a percent of a core.
        is_idle = is_idle && lanes == nullptr && logic.deadline() > deadline;
        status_.is_idle.store(is_idle, std::memory_order_relaxed);
        const Time until = is_idle ? std::min(logic.deadline(), now + kIdleSleep) : deadline;
        sleep_until(until);
        status_.is_idle.store(false, std::memory_order_relaxed);
        is_idle = until - now >= kLongestSleep && clock_now() >= until;
        status_.asleep.store(0);
        dozing = false;
      }
    }
  }

 private:
  static constexpr Duration kLongestSleep = HeldThreads::kLongestSleep;
  /// A lost wake-up would stall a step for so long.
  static constexpr Duration kIdleSleep = std::chrono::seconds(3);

  void show_core_wait(Time now) {
    if (now < next_showing_) return;
    next_showing_ = now + kBeatPeriod;
    status_.core_wait.store(core_wait_.total());
  }

  template <class Logic>
  bool pass(Logic& logic, Time now) {
    logic.begin(now);
    if constexpr (requires { logic.lands_in_ordinary_memory(); })
      socket_.take_long_trains_singly(!logic.lands_in_ordinary_memory());
    int reads = 0;
    do {
      const std::span datagrams = socket_.receive(now);
      if constexpr (requires { logic.receive_all(datagrams); }) {
        logic.receive_all(datagrams);
      } else {
        // One arrival that is dated too early makes all later ones seem queued. So the time counts
        // up to `now`, and no step of the system's clock takes it back beyond the last drain.
        const Duration into_pass = clock_now() - now;
        for (const auto& [bytes, waited] : datagrams)
          logic.receive(bytes, std::min(waited - into_pass, now - drained_at_));
      }
    } while (socket_.may_have_more() && (reads += socket_.trains_read()) < most_reads_);
    if (!socket_.may_have_more()) drained_at_ = now;
    if constexpr (requires { logic.read_rings(); }) logic.read_rings();
    if constexpr (requires { logic.data_egress(); })
      logic.data_egress().fetch_into(socket_.rooms());
    const bool worked = logic.finish();
    if constexpr (requires { logic.referred_buffers(); }) {
      if (may_refer_) socket_.refer_to(logic.referred_buffers());
    }
    if constexpr (requires { Logic::as_it_leaves; }) {
      send_singly<Logic>(logic.egress().pending());
    } else {
      socket_.send(logic.egress().pending());
    }
    logic.egress().clear();
    if constexpr (requires { logic.write_rings(); }) logic.write_rings();
    return worked;
  }

  /// Each may wake a thread that takes this one's core.
  template <class Logic>
  void send_singly(std::span<const Outgoing> rest) {
    while (!rest.empty()) {
      socket_.send(std::array{Logic::as_it_leaves(rest.front(), clock_now())});
      rest = rest.subspan(1);
      // Every further call would wait for the full socket again.
      if (std::ranges::count(socket_.refused(), EAGAIN, &UdpSocket::Refused::error) != 0)
        return socket_.send(rest);
    }
  }

  void sleep_until(Time deadline) {
    if (card_ != nullptr && !card_->prepare_to_sleep()) return;
    std::array<pollfd, 3> sources{{{socket_.fd(), POLLIN, 0},
                                   {doorbell_.get(), POLLIN, 0},
                                   {card_ == nullptr ? -1 : card_->fd(), POLLIN, 0}}};
    poll_for(sources, deadline - clock_now());
    if (sources[1].revents != 0) Doorbells::answer(doorbell_);
  }

  UdpSocket& socket_;
  SystemCard* card_;
  const Fd& doorbell_;
  ThreadStatus& status_;
  bool spins_;
  bool may_refer_ = false;
  Spinner spinner_;
  int most_reads_;
  CoreWait core_wait_;
  Time next_showing_;
  Time drained_at_;  ///< When the last pass began that emptied the socket.
};

}  // namespace landfall
