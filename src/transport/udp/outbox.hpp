#pragma once

#include <utility>

#include "base/queue.hpp"
#include "transport/udp/inbox.hpp"
#include "transport/udp/mtu_search.hpp"
#include "transport/udp/path.hpp"
#include "transport/udp/piece.hpp"
#include "transport/udp/routes.hpp"

namespace landfall {

/// The sending half of a connection: remembers each piece until it has taken effect at the peer.
///
/// Its ring has a place for each number. A run uses only the first of its places, and is split when
/// a part of it arrives or is lost.
class Outbox {
 public:
  struct Resend {
    std::size_t from;  ///< The first byte that has yet to leave.
    Route route;
    Route lost_on;
    bool was_overtaken;  ///< Its route has failed, which says nothing of congestion.
  };

  /// Resends wait for the `pacer`.
  Outbox(std::uint64_t first_number, Pacer& pacer, Routes& routes)
      : first_(first_number), pacer_(pacer), routes_(routes) {}

  bool empty() const { return entries_.empty(); }
  std::size_t size() const { return entries_.size(); }
  std::size_t room() const { return kReach - entries_.size(); }
  bool has_losses() const { return !lost_.empty(); }
  /// Whether some fragments of a lost piece have been resent, and the others wait for the pacer.
  bool is_amid_piece() const { return resent_bytes_ != 0; }
  Path& path() { return path_; }
  const Path& path() const { return path_; }

  /// Of the pieces that have yet to take effect.
  template <class Predicate>
  bool all_of(Predicate predicate) const {
    for (std::size_t i = 0; i < entries_.size(); i += entries_[i].piece.count) {
      if (!entries_[i].is_done() && !predicate(entries_[i].piece)) return false;
    }
    return true;
  }

  /// Calls send(number, piece).
  template <class Send>
  void add(Piece&& piece, Route route, Time now, Send send) {
    const std::size_t index = entries_.size();
    entries_.extend(piece.count);
    path_.on_send(now);
    path_.set_held(false);
    holes_.on_send(piece.largest());
    send(first_ + index, piece);
    entries_[index] = {std::move(piece), now, route};
    start_travelling(entries_[index]);
  }

  /// A larger piece travels in fragments, and its loss says less: any one of them may be missing.
  void set_max_payload(std::size_t bytes) { max_payload_ = bytes; }

  /// Takes the feedback of any datagram, whose echo was sent at `echo`. Calls done(piece) for each
  /// piece that has now taken effect. False if the peer acknowledges what was never sent.
  template <class Done>
  bool acknowledge(const Datagram& datagram, Time echo, Time now, const Done& done) {
    const Feedback& feedback = datagram.header.feedback;
    const bool is_ack = datagram.header.kind == Kind::ack;
    const Bytes bits = is_ack ? datagram.payload : Bytes();
    if (feedback.next > first_ + entries_.size() || bits.size() % 8 != 0) return false;
    arrivals_ = losses_ = 0;
    if (feedback.next > first_) path_.on_progress(now);
    Time answered = kNever;
    for (; first_ < feedback.next; drop_first()) {
      Entry& entry = shorten(0, feedback.next - first_);
      // Of a piece that was resent, any copy may have come.
      if (!entry.resent && entry.sent != kNever) answered = entry.sent;
      if (!entry.is_done()) done(entry.piece);
      on_arrival(entry);
    }
    if (answered != kNever) path_.on_life(answered, now);
    read_bits(feedback.next / 64 * 64, bits, now, done);
    const bool is_whole = is_ack || (feedback.flags & Feedback::kHasGap) == 0;
    if (is_whole && find_losses(echo, feedback.echo_route(), now)) pacer_.on_lost_resend();
    pacer_.on_outcomes(arrivals_, losses_, now);
    path_.set_held(travelling_ == 0 && !lost_.empty());
    return true;
  }

  /// Calls has_arrived(piece) for each unordered piece that is still out. It may change the piece,
  /// or say that the peer is known to have it.
  template <class HasArrived>
  void revise(HasArrived has_arrived) {
    for (std::size_t i = 0; i < entries_.size(); i += entries_[i].piece.count) {
      Entry& entry = entries_[i];
      if (!entry.arrived && !entry.is_ordered() && has_arrived(entry.piece)) on_arrival(entry);
    }
    while (!entries_.empty() && entries_.front().is_done()) drop_first();
  }
  void split_all_runs() {
    for (std::size_t i = 0; i < entries_.size(); ++i) shorten(i, 1);
  }

  /// Calls send(number, piece, Resend) for each lost piece, which returns up to which byte it has
  /// now sent that, until it has sent all. A piece keeps its number, so it lands only once.
  template <class Send>
  void resend(Time now, Send send) {
    while (!lost_.empty()) {
      const bool is_missing = lost_.front() >= first_ && !entries_[lost_.front() - first_].arrived;
      if (is_missing && !may_resend(entries_[lost_.front() - first_], now)) return;
      path_.set_held(false);
      if (is_missing) {
        Entry& entry = entries_[lost_.front() - first_];
        entry.is_repeat = entry.resent && entry.piece.kind >= Kind::message;
        // Most losses are mended by one resend, which is not worth a copy.
        if (std::exchange(entry.resent, true)) entry.piece.freeze();
        path_.on_send(now);
        const Route route = routes_.for_resend(entry.route);
        resent_bytes_ = send(lost_.front(), entry.piece,
                             Resend{resent_bytes_, route, entry.route, entry.was_overtaken});
        if (resent_bytes_ < entry.piece.payload().size()) continue;
        entry.sent = now;
        entry.route = route;
        start_travelling(entry);
      }
      lost_.pop();
      resent_bytes_ = 0;
    }
  }

  /// Once, when the losses suggest a black hole, or leave no doubt of one.
  std::optional<BlackHole> take_suspected_hole() {
    if (!holes_.suspects(pacer_.rate() != 0)) return std::nullopt;
    forget_losses();
    return holes_.take_suspected();
  }
  std::optional<BlackHole> take_sure_hole() {
    if (!holes_.is_sure()) return std::nullopt;
    forget_losses();
    return holes_.take_sure();
  }
  std::size_t largest_payload() const { return holes_.largest_payload(); }

 private:
  /// No window or pacer holds votes back. Thousands that were resent again and again would keep
  /// their peer's socket full, and leave no room for an answer. So those have a window.
  static constexpr std::size_t kLeastRepeatWindow = 4;

  struct Entry {
    Piece piece;
    Time sent;  ///< kNever while it waits in lost_.
    Route route = {};
    bool arrived = false;
    std::uint16_t each_bytes = 0;  ///< What its route was charged for each datagram.
    bool resent = false;
    bool is_repeat = false;  ///< It needs no window, and has been resent before.
    bool was_overtaken = false;
    std::uint8_t losses = 0;

    std::uint64_t bytes() const { return std::uint64_t{each_bytes} * piece.count; }
    bool is_ordered() const { return (piece.flags & kOrdered) != 0; }
    /// The peer holds an ordered piece until the gap below it closes.
    bool is_done() const { return arrived && !is_ordered(); }
  };

  /// The last piece on a rail that an acknowledgment has shown beyond a gap.
  struct Passed {
    Route route;
    Time sent = Time::min();
  };

  /// The entry at `index`, split if it has more than `most` pieces.
  Entry& shorten(std::size_t index, std::size_t most) {
    Entry& entry = entries_[index];
    if (entry.piece.count > most)
      entries_[index + most] = {entry.piece.split(most), entry.sent, entry.route, entry.arrived,
                                entry.each_bytes};
    return entry;
  }

  void drop_first() {
    Piece& piece = entries_.front().piece;
    piece.owned = std::vector<std::byte>();
    first_ += piece.count;
    entries_.drop(piece.count);
  }

  /// The next way of sending is judged by its own losses.
  void forget_losses() {
    for (std::size_t i = 0; i < entries_.size(); ++i) entries_[i].losses = 0;
  }

  bool may_resend(const Entry& entry, Time now) {
    if (entry.resent && entry.piece.kind >= Kind::message && repeats_ >= repeat_window_)
      return false;
    return pacer_.admits(now);
  }

  void start_travelling(Entry& entry) {
    entry.each_bytes = static_cast<std::uint16_t>(entry.piece.largest());
    routes_.on_send(entry.route, entry.bytes(), entry.piece.count);
    travelling_ += entry.piece.count;
    repeats_ += entry.is_repeat ? 1 : 0;
  }

  void stop_travelling(const Entry& entry) {
    routes_.on_gone(entry.route, entry.bytes());
    travelling_ -= entry.piece.count;
    repeats_ -= entry.is_repeat ? 1 : 0;
  }

  void on_arrival(Entry& entry) {
    if (std::exchange(entry.arrived, true)) return;
    const std::size_t size = entry.piece.largest();
    arrivals_ += entry.piece.count * (size <= max_payload_ ? 1 : divide_up(size, max_payload_));
    if (entry.sent != kNever) {
      stop_travelling(entry);
      routes_.on_delivery(entry.route, entry.each_bytes);
    }
    if (entry.is_repeat)
      repeat_window_ = std::min(repeat_window_ + 1, kLeastRepeatWindow + entries_.size());
    holes_.on_arrival(size, entry.resent);
  }

  template <class Done>
  void read_bits(std::uint64_t base, Bytes bits, Time now, const Done& done) {
    const auto has = [&](std::uint64_t number) {
      const std::uint64_t bit = number - base;
      return bit / 8 < bits.size() && (std::to_integer<int>(bits[bit / 8]) >> bit % 8 & 1) != 0;
    };
    const std::uint64_t end = std::min(base + 8 * bits.size(), first_ + entries_.size());
    for (std::uint64_t number = first_; number < end;) {
      Entry& entry = entries_[number - first_];
      if (!entry.arrived) {
        std::size_t alike = 1;
        while (alike < entry.piece.count && has(number + alike) == has(number)) ++alike;
        shorten(number - first_, alike);
      }
      if (!entry.arrived && has(number)) {
        if (!entry.resent && entry.sent != kNever)
          passed_[entry.route.rail] = {entry.route, entry.sent};
        on_arrival(entry);
        highest_arrived_ = std::max(highest_arrived_, number);
        path_.on_progress(now);
        if (entry.is_done()) done(entry.piece);
      }
      number += entry.piece.count;
    }
  }

  void declare_lost(std::size_t index) {
    Entry& entry = entries_[index];
    entry.sent = kNever;
    lost_.push(first_ + index);
    stop_travelling(entry);
  }

  void on_loss(std::size_t index, Time now) {
    Entry& entry = shorten(index, 1);
    const bool may_be_overload = routes_.on_loss(entry.route, entry.each_bytes, entry.sent, now);
    if (may_be_overload && entry.piece.payload().size() <= max_payload_) {
      ++losses_;
    } else if (may_be_overload) {
      pacer_.on_incomplete(entry.sent);
    }
    holes_.on_loss(entry.piece.payload().size(), ++entry.losses, entry.resent, entry.sent, now);
    if (entry.is_repeat) repeat_window_ = std::max(repeat_window_ * 7 / 8, kLeastRepeatWindow);
    entry.was_overtaken = false;
    declare_lost(index);
  }

  /// True if a resend was among them. Routes differ in their queues, so a datagram that came by
  /// another must have left much later to prove a loss.
  bool find_losses(Time echo, Route echoed, Time now) {
    Time suspect = kNever;
    bool is_again = false;
    for (std::size_t i = 0; i < entries_.size(); i += entries_[i].piece.count) {
      Entry& entry = entries_[i];
      if (entry.arrived || entry.sent == kNever) continue;
      const Passed& last = passed_[entry.route.rail];
      const Time passed = entry.route == echoed       ? echo
                          : last.route == entry.route ? last.sent
                                                      : Time::min();
      const Time limit = entry.sent + path_.reorder_allowance();
      if (limit < passed) {
        on_loss(i, now);
        is_again |= entry.resent;
      } else if (limit < echo &&
                 echo - limit > routes_.patience(entry.route, echoed, path_.round_trip())) {
        routes_.on_overtaken(entry.route, echoed, entry.sent, echo);
        shorten(i, 1).was_overtaken = true;
        // What a second route loses too may be too large for all.
        entry.resent ? on_loss(i, now) : declare_lost(i);
        is_again |= entry.resent;
      } else if (first_ + i < highest_arrived_ && !entry.resent) {
        if (last.route == entry.route && (routes_.has_one_route() || entry.sent <= last.sent))
          suspect = std::min(suspect, entry.sent);
      } else if (!entry.resent && limit >= echo) {
        break;  // All later ones were sent later still.
      }
    }
    path_.suspect(suspect);
    if (is_again) holes_.on_lost_round();
    return is_again;
  }

  Queue<Entry> entries_;
  std::uint64_t first_;
  std::uint64_t highest_arrived_ = 0;
  Queue<std::uint64_t> lost_;
  std::size_t resent_bytes_ = 0;  ///< Of the first of those.
  std::size_t travelling_ = 0;    ///< Neither arrived nor known to be lost.
  std::size_t repeats_ = 0;       ///< Of those.
  std::size_t arrivals_ = 0;      ///< That the current feedback shows,
  std::size_t losses_ = 0;        ///< and likewise.
  std::size_t repeat_window_ = kLeastRepeatWindow;
  std::size_t max_payload_ = kTrainBytes;
  BlackHoleDetector holes_;
  Path path_;
  std::array<Passed, kMaxRails> passed_ = {};
  Pacer& pacer_;
  Routes& routes_;
};

}  // namespace landfall
