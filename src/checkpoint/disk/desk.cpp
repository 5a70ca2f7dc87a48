#include "checkpoint/disk/desk.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/log.hpp"
#include "base/waiting.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/packet.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "shm/handover.hpp"

namespace landfall::disk {
namespace {

constexpr std::size_t kFieldsOfAPiece = 5;

/// A program may answer these by leaving in good order, though its run is not finished. All signals
/// are blocked, so they stay pending.
bool was_told_to_end() {
  sigset_t pending;
  ::sigpending(&pending);
  return std::ranges::any_of(std::array{SIGTERM, SIGINT, SIGHUP},
                             [&](int number) { return ::sigismember(&pending, number) == 1; });
}

void take_pieces(Desk::Line& line, const Fields& message, const std::shared_ptr<const Fd>& file) {
  for (std::size_t at = 1; at < message.size(); at += kFieldsOfAPiece) {
    const auto read = [weak = std::weak_ptr(file), start = number_at(message, at + 2)](
                          std::uint64_t offset, std::span<std::byte> into) {
      // What cannot be read fails the checksum.
      if (const auto open = weak.lock())
        std::ignore =
            ::pread(open->get(), into.data(), into.size(), static_cast<off_t>(start + offset));
    };
    line.arriving.emplace_back(
        number_at(message, at), number_at(message, at + 1),
        Source{number_at(message, at + 3), number_at(message, at + 4), read});
  }
}

bool has_hung_up(const Desk::Line& line) {
  std::array<pollfd, 2> ends{{{line.socket.get(), POLLRDHUP, 0}, {line.process.get(), POLLIN, 0}}};
  return ::poll(ends.data(), ends.size(), 0) > 0;
}

}  // namespace

void Desk::listen(Duration timeout) {
  // Only this thread adds lines or ends them.
  std::vector<pollfd> sources{{listener_.get(), POLLIN, 0}};
  for (const Line& line : lines_) {
    if (line.has_ended) continue;
    for (const Fd* each : {&line.socket, &line.process})
      sources.push_back({each->get(), POLLIN, 0});
  }
  if (poll_for(sources, timeout) <= 0) return;

  // Not under the lock, since other users can make it take long.
  std::vector<Fd> callers = accept_waiting(listener_);
  const std::scoped_lock lock(mutex_);
  // Orders follow the pieces of all ranks, which may have come on lines that were read earlier.
  for (;; callers = accept_waiting(listener_)) {
    const std::uint64_t known = orders_.confirmed + requests_.size();
    for (Fd& socket : callers) lines_.push_back({std::move(socket)});
    for (Line& line : lines_) read(line);
    if (known == orders_.confirmed + requests_.size()) break;
  }
  std::erase_if(orders_.held, [&](const auto& each) { return !orders_.wants(each.first); });
  std::erase_if(gathering_, [&](const auto& each) { return !orders_.wants(each.first); });
  std::erase_if(files_, [&](const auto& each) { return !orders_.wants(each.first); });
  send_status();
  if (has_changed_) changed_.notify_one();
}

void Desk::read(Line& line) {
  if (line.has_ended) return;
  const bool is_last = has_hung_up(line);
  while (auto packet = receive_packet(line.socket.get()))
    handle(line, unpack(packet->bytes), std::move(packet->attached));
  if (is_last) line.has_ended = orders_.is_closing = has_changed_ = true;
}

void Desk::handle(Line& line, Fields message, Fd attached) {
  const std::string kind = message.at(0);
  if (kind == kHello) {
    line.rank = number_at(message, 1);
    line.wants_status = message.at(2) == "1";
    line.is_up_to_date = message.at(3) == "0";
    line.memory = std::make_shared<const Fd>(std::move(attached));
    send_packet(line.socket.get(), pack({kPulse}), listener_.get());
  } else if (kind == kCaughtUp) {
    line.is_up_to_date = true;
  } else if (kind == kUnshared) {
    orders_.is_unshared = true;
  } else if (kind == kProcess) {
    line.process = std::move(attached);
  } else if (kind == kLauncher) {
    if (!launcher_) launcher_ = std::move(attached);
  } else if (kind == kPieces) {
    std::shared_ptr<const Fd> file = line.memory;
    if (attached) file = std::make_shared<const Fd>(std::move(attached));
    take_pieces(line, message, file);
    line.arriving_files.push_back(std::move(file));
  } else if (kind == kStored) {
    store(line, message);
  } else if (kind == kOrders) {
    orders_.target = number_at(message, 1);
    orders_.confirmed = number_at(message, 2);
    orders_.wait_for_claim = Duration(number_at(message, 3));
    has_changed_ = true;
    send_packet(line.socket.get(), pack({kPulse}));
  } else if (kind == kFinished) {
    // A signal that comes once the ranks are leaving has cut nothing short.
    if (finished_ranks_++ == 0) is_cut_short_ = was_told_to_end();
  } else {
    ++line.open_questions;
    requests_.push_back({&line, std::move(message)});
    has_changed_ = true;
  }
}

void Desk::store(Line& line, const Fields& message) {
  const std::uint64_t sequence = number_at(message, 1);
  const auto pieces = std::exchange(line.arriving, {});
  for (auto& file : std::exchange(line.arriving_files, {}))
    files_.emplace(sequence, std::move(file));
  auto& [snapshot, ranks] = gathering_[sequence];
  snapshot.sequence = sequence;
  snapshot.step = number_at(message, 2);
  for (const std::string& folder : unpack(message.at(4))) snapshot.output_folders.insert(folder);
  // Those before them are of a checkpoint whose last packet found the socket full.
  for (const auto& [node, rank, source] : std::span(pieces).last(number_at(message, 3)))
    snapshot.parts[node][rank] = source;
  ranks.insert(line.rank);
  if (std::ssize(ranks) < local_ranks_) return;
  orders_.held[sequence] = std::make_shared<const Snapshot>(std::move(snapshot));
  gathering_.erase(sequence);
  ++news_;
  has_changed_ = true;
}

void Desk::send_status() {
  for (Line& line : lines_) {
    if (!line.wants_status || line.shown == status_) continue;
    const Fields message =
        fields_of(kStatus, status_.done, status_.has_claim, status_.sealed,
                  status_.step_on_disk.has_value(), status_.step_on_disk.value_or(0), status_.loss);
    if (send_packet(line.socket.get(), pack(message)) == 0) line.shown = status_;
  }
}

void Desk::send_pulses() {
  const std::scoped_lock lock(mutex_);
  send_status();
  for (const Line& line : lines_) {
    if (line.open_questions > 0 || line.has_ended) send_packet(line.socket.get(), pack({kPulse}));
  }
}

std::optional<Desk::Request> Desk::await(std::optional<Duration> timeout) {
  std::unique_lock lock(mutex_);
  const auto has_work = [&] { return has_changed_ || !requests_.empty(); };
  if (timeout) {
    changed_.wait_for(lock, *timeout, has_work);
  } else {
    changed_.wait(lock, has_work);
  }
  has_changed_ = !requests_.empty();  // The orders get their turn after the last request.
  if (requests_.empty()) return std::nullopt;
  Request request = std::move(requests_.front());
  requests_.pop_front();
  return request;
}

void Desk::answer(const Request& request, const char* kind, const Fields& values) {
  const std::scoped_lock lock(mutex_);
  --request.line->open_questions;
  send_packet(request.line->socket.get(), pack({kind, request.fields.at(1)}) + pack(values));
}

Desk::Ending Desk::ending() {
  const std::scoped_lock lock(mutex_);
  const bool has_all = std::ranges::count_if(lines_, &Line::is_up_to_date) >= local_ranks_;
  const auto has_ended_behind = [](const Line& line) {
    return line.has_ended && !line.is_up_to_date;
  };
  return {.news = news_,
          .is_complete = std::ranges::all_of(lines_, &Line::has_ended),
          .is_finished = finished_ranks_ == std::ssize(lines_) && !is_cut_short_,
          .has_requests = !requests_.empty(),
          .has_all_ranks = has_all,
          .awaits_ranks = !has_all && std::ranges::none_of(lines_, has_ended_behind)};
}

void Desk::dismiss() {
  const std::scoped_lock lock(mutex_);
  for (const Line& line : lines_) {
    if (!line.has_ended) continue;
    // Ranks that leave wait for the folder to say so, unless their job fails.
    send_packet(line.socket.get(), pack({finished_ranks_ > 0 ? kAwaitsRanks : kFarewell}));
    if (finished_ranks_ == 0) ::shutdown(line.socket.get(), SHUT_RDWR);
  }
}

void Desk::exit(int status) {
  const bool has_had_all = ending().has_all_ranks;
  if (status == 0) stop_listening(listener_);
  const std::scoped_lock lock(mutex_);
  for (const Line& line : lines_) send_packet(line.socket.get(), pack({kFarewell}));
  // Otherwise the backup has pieces that this writer has lacked.
  if (has_had_all) ::shutdown(listener_.get(), SHUT_RDWR);
  ::_exit(status);
}

Orders Desk::orders() {
  const std::scoped_lock lock(mutex_);
  return orders_;
}

void Desk::await_sent_orders() {
  const auto is_unread = [](const Line& line) {
    return !line.has_ended && wait_readable(line.socket, clock_now());
  };
  std::unique_lock lock(mutex_);
  while (std::ranges::any_of(lines_, is_unread)) changed_.wait_for(lock, kLookPeriod);
}

void Desk::tell_of_loss(const std::string& loss) {
  std::unique_lock lock(mutex_);
  if (!launcher_ || !status_.loss.empty()) return;
  lock.unlock();
  ask_on_link(launcher_.get(), pack_request(kLostOutputRequest, {loss}), Duration::max());
}

void Desk::show(const DrainStatus& status) {
  if (!status.loss.empty()) tell_of_loss(status.loss);
  const std::scoped_lock lock(mutex_);
  status_ = status;
  send_status();
}

void Desk::say(const std::string& line) { log_line("{}", line); }

}  // namespace landfall::disk
