#include "checkpoint/writer_line.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "base/format.hpp"
#include "base/log.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "runtime/engine_start.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTry = 100ms;
/// Keeps a packet well below kLargestRequest.
constexpr std::size_t kMostFields = 1000;
/// The topic of all questions but kOpen, which every later writer needs too.
constexpr const char* kQuestion = "question";

struct OpenLines {
  std::atomic<pid_t> process = 0;  ///< A forked child has none.
  std::mutex mutex;
  std::set<WriterLine*> all;
};

/// Never destroyed, since a static Job may end after the other statics.
OpenLines& open_lines() {
  static OpenLines& lines = *new OpenLines;
  return lines;
}

bool has_hung_up(const Fd& socket) {
  pollfd line{socket.get(), POLLRDHUP, 0};
  return ::poll(&line, 1, 0) > 0;
}

}  // namespace

WriterLine::WriterLine(Job& job, Setup setup)
    : job_(job), rank_(job.rank()), node_(job.node()), setup_(std::move(setup)) {
  setup_.patience += 1s;  // The writer gives up first, and says why.
  if (setup_.is_first) {
    listener_ = listen_locally(LocalName(setup_.address));
    connect();  // A writer without a line would never learn of the job's end.
    start_writer(disk::kFirstWriter);
  }
  if (setup_.watched != nullptr) return;
  OpenLines& lines = open_lines();
  const std::scoped_lock lock(lines.mutex);
  if (lines.process.exchange(::getpid()) != ::getpid()) lines.all.clear();
  lines.all.insert(this);
}

WriterLine::~WriterLine() {
  OpenLines& lines = open_lines();
  if (lines.process != ::getpid()) return;
  const std::scoped_lock lock(lines.mutex);
  lines.all.erase(this);
}

void WriterLine::handle_exit() try {
  OpenLines& lines = open_lines();
  if (lines.process != ::getpid()) return;
  const std::scoped_lock lock(lines.mutex);
  for (WriterLine* line : lines.all) {
    // It stays locked, so that no other thread goes on to confirm checkpoints without a writer.
    if (!line->mutex_.try_lock()) continue;
    line->catch_up();
    if (line->ends_at_exit_) line->end();
  }
} catch (const std::bad_alloc&) {
  // The writer learns of this end as of a kill.
}

void WriterLine::add_backup(std::uint64_t address) {
  const std::scoped_lock lock(mutex_);
  backup_ = std::make_unique<WriterLine>(job_, Setup{setup_.memory, address, setup_.arguments,
                                                     setup_.is_first, setup_.patience, &listener_});
}

void WriterLine::pass_on_launcher() {
  const auto link = find_link();
  if (!link) return;
  const auto socket = std::make_shared<const Fd>(
      checked(::fcntl(link->socket, F_DUPFD_CLOEXEC, 0), "copy a descriptor"));
  post({disk::kLauncher, 0, {{{disk::kLauncher}, socket}}});
}

void WriterLine::start_writer(disk::WriterRole role) {
  std::vector<int> sockets{listener_.get()};
  if (setup_.watched != nullptr) {
    if (!*setup_.watched) return;  // The node's first rank has it.
    sockets.push_back(setup_.watched->get());
    role = disk::kBackup;
  }
  Fields arguments = setup_.arguments;
  arguments.push_back(field_of(role));
  start_helper(disk::kWriterName, arguments, sockets);
}

std::optional<pid_t> WriterLine::find_writer() const {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (::fcntl(listener_.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

void WriterLine::connect() {
  const std::scoped_lock lock(mutex_);
  const char* const action = "reach this node's writer of checkpoints";
  is_behind_ = static_cast<bool>(socket_);
  Fd fresh = connect_locally(LocalName(setup_.address));
  checked(fresh.get(), action);
  const Time deadline = clock_now() + setup_.patience;
  errno = send_parcel(fresh, pack(fields_of(disk::kHello, rank_, setup_.is_first, is_behind_)),
                      {setup_.memory.get()}, deadline);
  // A writer that was killed just now is replaced like any other.
  if (errno != EPIPE && errno != ECONNRESET) checked(-errno, action);
  if (const Fd process = own_pidfd())
    send_parcel(fresh, pack({disk::kProcess}), {process.get()}, deadline);
  const bool is_new = !std::exchange(socket_, std::move(fresh));
  if (is_new && backup_) backup_->connect();
  for (Letter& letter : letters_) letter.sent = 0;
}

bool WriterLine::catch_up() {
  if (!socket_) return false;
  const bool has_writer = !listener_ || find_writer();
  const bool is_cut = has_hung_up(socket_);
  while (auto packet = receive_packet(socket_.get()))
    handle(unpack(packet->bytes), std::move(packet->attached));
  if (is_dismissed_) return false;
  // A line that no writer has accepted yet does not show a writer's end.
  if (is_cut || !has_writer) {
    ++losses_;
    try {
      if (is_cut) connect();
      if (listener_ && !find_writer()) start_writer(disk::kReplacement);
    } catch (const Error& failure) {
      if (!std::exchange(has_told_of_loss_, true))
        log_line(
            "{}: {}",
            setup_.watched != nullptr ? "a writer has no backup" : "checkpoints cannot go to disk",
            failure.what());
      return false;
    }
  }
  for (Letter& letter : letters_) {
    for (; letter.sent < letter.packets.size(); ++letter.sent) {
      const auto& [message, file] = letter.packets[letter.sent];
      if (send_packet(socket_.get(), pack(message), file ? file->get() : -1) != 0) return false;
    }
  }
  is_behind_ = is_behind_ && send_packet(socket_.get(), pack({disk::kCaughtUp})) != 0;
  return !is_behind_;
}

void WriterLine::handle(Fields message, Fd attached) {
  unanswered_since_ = kNever;
  has_told_of_silence_ = false;
  const std::string& kind = message.at(0);
  if (kind == disk::kPulse) {
    is_greeted_ = true;
    if (attached) listener_ = std::move(attached);
  } else if (kind == disk::kAwaitsRanks) {
    awaits_ranks_ = true;
  } else if (kind == disk::kFarewell) {
    is_dismissed_ = true;
  } else if (kind == disk::kStatus) {
    status_ = {number_at(message, 1), message.at(2) == "1", message.at(6), number_at(message, 3)};
    if (message.at(4) == "1") status_.step_on_disk = number_at(message, 5);
  } else {
    const bool is_latest = number_at(message, 1) == serial_;
    if (is_latest) answer_ = {kind, {message.begin() + 2, message.end()}};
    if (kind != disk::kAnswer && !(is_latest && awaits_answer_))
      log_line("checkpoints cannot go to disk: {}", message.at(2));
    const auto asked = std::ranges::find_if(letters_, [&](const Letter& each) {
      return (each.topic == kQuestion || each.topic == disk::kOpen) &&
             each.packets[0].first[1] == message[1];
    });
    if (asked == letters_.end()) return;
    if (asked->topic == disk::kOpen && kind == disk::kRefused) view_ = disk::kViewWasRefused;
    if (asked->topic == disk::kOpen && kind == disk::kAnswer) {
      view_ = number_at(message, 3);
      claimants_.clear();
      for (std::size_t at = 4; at < message.size(); ++at)
        claimants_.push_back(number_at(message, at));
      // A later writer resumes the job, and must not take the folder as a new job would.
      asked->packets[0].first.at(2) = "1";
      if (backup_) backup_->post({asked->topic, 0, asked->packets});
    } else if (asked->topic != disk::kOpen || kind != disk::kFailed) {  // That error may pass.
      letters_.erase(asked);
    }
  }
}

void WriterLine::post(Letter letter) {
  const std::scoped_lock lock(mutex_);
  if (letter.topic == disk::kOrders) unanswered_since_ = std::min(unanswered_since_, clock_now());
  std::erase_if(letters_, [&](const Letter& each) {
    return each.topic == letter.topic && each.sequence == letter.sequence;
  });
  if (backup_ && letter.topic != kQuestion) backup_->post(letter);
  letters_.push_back(std::move(letter));
  catch_up();
}

void WriterLine::tell(const Fields& message) { post({message.at(0), 0, {{message, nullptr}}}); }

void WriterLine::store(std::uint64_t sequence, std::uint64_t step,
                       const std::vector<HeldPiece>& pieces, const Fields& output_folders) {
  Letter letter{disk::kStored, sequence};
  for (auto next = pieces.begin(); next != pieces.end();) {
    const std::shared_ptr<const Fd> file = next->file;
    Fields message{disk::kPieces};
    for (; next != pieces.end() && next->file->get() == file->get() && message.size() < kMostFields;
         ++next) {
      const CheckpointPiece& piece = next->piece;
      std::ranges::move(fields_of(job_.node_of(static_cast<int>(piece.rank)), piece.rank,
                                  piece.offset, piece.bytes, piece.checksum),
                        std::back_inserter(message));
    }
    // Descriptors that wait for a paused writer would use up the limit on those in flight.
    letter.packets.emplace_back(std::move(message),
                                file->get() == setup_.memory.get() ? nullptr : file);
  }
  letter.packets.emplace_back(
      fields_of(disk::kStored, sequence, step, pieces.size(), pack(output_folders)), nullptr);
  post(std::move(letter));
}

void WriterLine::keep_only(std::uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  if (backup_) backup_->keep_only(sequence);
  std::erase_if(letters_, [&](const Letter& each) {
    return each.topic == disk::kStored && each.sequence != sequence;
  });
}

disk::DrainStatus WriterLine::status() {
  const std::scoped_lock lock(mutex_);
  catch_up();
  if (clock_now() - disk::kStallWorthTelling > unanswered_since_ &&
      !std::exchange(has_told_of_silence_, true)) {
    log_line(
        "the writer of checkpoints on node {} has not answered for {}; no checkpoint reaches the "
        "disk until it does",
        node_, format_duration(disk::kStallWorthTelling));
  }
  return status_;
}

bool WriterLine::owes_answer() {
  const std::scoped_lock lock(mutex_);
  catch_up();
  return serial_ != 0 && answer_.kind.empty();
}

bool WriterLine::await(Duration patience, const std::function<bool(bool)>& is_done) {
  const std::uint64_t most_losses = losses_ + kMostLosses;
  // The writer sends pulses as long as the disk answers. Counting tries leaves out this rank's own
  // pauses.
  for (Duration waited{}; !is_done(catch_up());) {
    if (waited >= patience || losses_ > most_losses || is_dismissed_) return false;
    waited = wait_readable(socket_, clock_now() + kTry) ? Duration() : waited + kTry;
  }
  return true;
}

bool WriterLine::deliver(Duration patience) {
  const std::scoped_lock lock(mutex_);
  return await(patience, [&](bool is_sent) {
    if (!is_sent) job_.check();
    return is_sent;
  });
}

WriterLine::Answer WriterLine::ask(const char* kind, const Fields& arguments, Duration patience) {
  const std::scoped_lock lock(mutex_);
  Fields question = fields_of(kind, ++serial_);
  question.insert(question.end(), arguments.begin(), arguments.end());
  answer_ = {};
  awaits_answer_ = true;
  const std::uint64_t most_losses = losses_ + kMostLosses;
  post({question[0] == disk::kOpen ? kind : kQuestion, 0, {{question, nullptr}}});
  const bool is_answered = await(patience, [&](bool /*is_sent*/) {
    if (answer_.kind.empty()) job_.check();
    return !answer_.kind.empty();
  });
  awaits_answer_ = false;
  if (is_answered || losses_ <= most_losses) return answer_;
  return {disk::kFailed, {fmt::format("the writer of checkpoints on node {} keeps ending", node_)}};
}

void WriterLine::await_greeting(Duration patience) {
  const std::scoped_lock lock(mutex_);
  if (!socket_) return;
  await(patience, [&](bool /*is_sent*/) {
    if (!is_greeted_) job_.check();
    return is_greeted_;
  });
  if (backup_) backup_->await_greeting(patience);
}

void WriterLine::leave(bool is_finished) {
  const std::scoped_lock lock(mutex_);
  if (!socket_) return;
  if (is_finished) tell({disk::kFinished});
  close([&] {
    job_.check();
    return false;
  });
}

void WriterLine::end() noexcept {
  const std::scoped_lock lock(mutex_);
  if (!socket_) return;
  try {
    close([&] { return awaits_ranks_; });
  } catch (const std::bad_alloc&) {
    hang_up();  // The run can then be resumed, as if this rank had been killed.
  }
}

void WriterLine::close(const std::function<bool()>& is_done) {
  std::erase_if(letters_, [](const Letter& each) { return each.topic == kQuestion; });
  const bool is_written = await(setup_.patience, [&](bool is_sent) {
    if (is_sent) ::shutdown(socket_.get(), SHUT_WR);
    return is_dismissed_ || is_done();
  });
  if (is_dismissed_) wait_readable(socket_, clock_now() + 3s);  // It hangs up as it exits.
  if (!is_written) {
    log_line("the writer of checkpoints on node {} {}; the last checkpoint may not be on disk",
             node_, find_writer() ? "does not answer" : "is gone");
    // mpirun waits for every process that holds a rank's stderr.
    if (const pid_t writer = find_writer().value_or(0); writer > 0) ::kill(writer, SIGKILL);
  }
  hang_up();
}

void WriterLine::hang_up() {
  if (backup_) backup_->hang_up();
  // A paused backup would keep a pipe on stderr open, and with it the rank's script.
  if (const pid_t own = find_writer().value_or(0); setup_.watched != nullptr && own > 0)
    ::kill(own, SIGCONT);
  ::shutdown(socket_.get(), SHUT_WR);  // A forked child may have it too.
  letters_.clear();
  listener_ = Fd();
  socket_ = Fd();
}

}  // namespace landfall
