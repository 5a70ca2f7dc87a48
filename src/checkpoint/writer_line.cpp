#include "checkpoint/writer_line.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <climits>
#include <csignal>

#include "base/format.hpp"
#include "base/log.hpp"
#include "bootstrap/packet.hpp"
#include "runtime/engine_start.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTry = 100ms;
/// Keeps a packet well below kLargestRequest.
constexpr std::size_t kMostFields = 1000;

// For the handler of SIGTERM.
std::atomic<const WriterLine*> held_line = nullptr;
std::atomic<pid_t> holding_process = 0;

/// Also for a program that exits without leaving, as most do after an error.
[[gnu::destructor]] void await_last_write() {
  const WriterLine* line = held_line;
  if (::getpid() == holding_process && line != nullptr) line->await_hang_up();
}

void die_after_last_write(int number) {
  await_last_write();
  std::signal(number, SIG_DFL);
  std::raise(number);
}

bool replace_handler(sighandler_t from, sighandler_t to) {
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  return action.sa_handler == from && std::signal(SIGTERM, to) != SIG_ERR;
}

}  // namespace

WriterLine::WriterLine(Job& job, const Fd& memory, std::uint64_t address, Fields arguments,
                       Duration patience)
    : job_(job),
      memory_(memory),
      address_(address),
      arguments_(std::move(arguments)),
      patience_(patience + 1s) {  // The writer gives up first, and says why.
  if (arguments_.empty()) return;
  last_words_ = format_log_line(
      "the writer of checkpoints on node {} has not answered for {}; the last checkpoint may not "
      "be on disk",
      job.node(), format_duration(patience_));
  listener_ = listen_locally(LocalName(address_));
  connect();  // A writer without a line would never learn of the job's end.
  start_writer();
}

WriterLine::~WriterLine() { restore_sigterm(); }

void WriterLine::start_writer() {
  start_helper(disk::kWriterName, arguments_, {listener_.get()});
  if (own_pidfd()) writer_ = pidfd_of(::fcntl(listener_.get(), F_GETOWN));
}

void WriterLine::await_hang_up() const {
  ::shutdown(socket_.get(), SHUT_WR);
  // The writer sends pulses as long as the disk answers. Counting tries leaves out this rank's own
  // pauses.
  for (Duration waited{}; waited < patience_; waited += kTry) {
    char ignored = 0;
    if (!wait_any_readable({socket_.get()}, clock_now() + kTry)) continue;
    if (::recv(socket_.get(), &ignored, 1, MSG_DONTWAIT) == 0) return;
    waited = {};
  }
  std::ignore = ::write(STDERR_FILENO, last_words_.data(), last_words_.size());
  // mpirun waits for every process that holds a rank's stderr.
  if (writer_) ::syscall(SYS_pidfd_send_signal, writer_.get(), SIGKILL, nullptr, 0);
}

void WriterLine::connect() {
  Fd fresh = connect_locally(LocalName(address_));
  checked(fresh.get(), "reach this node's writer of checkpoints");
  // A signal handler may be using the number.
  if (!socket_ || ::dup3(fresh.get(), socket_.get(), O_CLOEXEC) < 0) socket_ = std::move(fresh);
  const Time deadline = clock_now() + patience_;
  errno =
      send_parcel(socket_, pack(disk::fields_of(disk::kHello, job_.rank(), !arguments_.empty())),
                  {memory_.get()}, deadline);
  checked(-errno, "reach this node's writer of checkpoints");
  if (const Fd process = own_pidfd())
    send_parcel(socket_, pack({disk::kProcess}), {process.get()}, deadline);
}

void WriterLine::outlast_sigterm() {
  if (const WriterLine* none = nullptr; !held_line.compare_exchange_strong(none, this)) return;
  handles_sigterm_ = true;
  holding_process = ::getpid();
  replace_handler(SIG_DFL, die_after_last_write);
}

void WriterLine::restore_sigterm() noexcept {
  if (!std::exchange(handles_sigterm_, false)) return;
  replace_handler(die_after_last_write, SIG_DFL);
  held_line = nullptr;
}

bool WriterLine::tell(const Fields& message, int attached) {
  if (message.at(0) == disk::kOrders) unanswered_since_ = std::min(unanswered_since_, clock_now());
  const std::string packed = pack(message);
  const int error = send_packet(socket_.get(), packed, attached);
  if (error != EPIPE && error != ECONNRESET) return error == 0;
  try {
    connect();
    if (listener_) {
      log_line("the writer of checkpoints on node {} is gone; starting another", job_.node());
      start_writer();
      if (!opening_.empty()) send_packet(socket_.get(), pack(opening_));
    }
  } catch (const Error& failure) {
    if (!std::exchange(has_told_of_loss_, true))
      log_line("checkpoints cannot go to disk: {}", failure.what());
    return false;
  }
  return send_packet(socket_.get(), packed, attached) == 0;
}

void WriterLine::store(std::uint64_t sequence, std::uint64_t step,
                       const std::vector<HeldPiece>& pieces) {
  for (auto next = pieces.begin(); next != pieces.end();) {
    const int file = next->file->get();
    Fields message{disk::kPieces};
    for (; next != pieces.end() && next->file->get() == file && message.size() < kMostFields;
         ++next) {
      const CheckpointPiece& piece = next->piece;
      std::ranges::move(disk::fields_of(job_.node_of(static_cast<int>(piece.rank)), piece.rank,
                                        piece.offset, piece.bytes, piece.checksum),
                        std::back_inserter(message));
    }
    // Descriptors that wait for a paused writer would use up the limit on those in flight.
    if (!tell(message, file == memory_.get() ? -1 : file)) return;
  }
  send_packet(socket_.get(), pack(disk::fields_of(disk::kStored, sequence, step, pieces.size())));
}

std::optional<WriterLine::Answer> WriterLine::read(std::optional<std::uint64_t> awaited) {
  while (const auto packet = receive_packet(socket_.get())) {
    const Fields message = unpack(packet->bytes);
    unanswered_since_ = kNever;
    has_told_of_silence_ = false;
    if (message.at(0) == disk::kPulse) continue;
    if (message[0] == disk::kStatus) {
      status_ = {disk::number_at(message, 1), false, disk::number_at(message, 2), {}};
      if (message.at(3) == "1") status_.step_on_disk = disk::number_at(message, 4);
    } else if (disk::number_at(message, 1) == awaited) {
      return Answer{message[0], {message.begin() + 2, message.end()}};
    } else if (message[0] != disk::kAnswer) {
      log_line("checkpoints cannot go to disk: {}", message.at(2));
    }
  }
  return std::nullopt;
}

WriterLine::Answer WriterLine::ask(const char* kind, const Fields& arguments, Duration patience) {
  Fields question = disk::fields_of(kind, ++serial_);
  question.insert(question.end(), arguments.begin(), arguments.end());
  bool is_sent = tell(question);
  if (question[0] == disk::kOpen) opening_ = question;
  for (Duration waited{}; waited < patience; job_.check()) {
    pollfd line{socket_.get(), POLLIN, 0};
    const int ready = poll_for({&line, 1}, kTry);
    if (auto answer = read(serial_)) {
      // A later writer resumes the job, and must not take the folder as a new job would.
      if (question[0] == disk::kOpen && answer->kind == disk::kAnswer) opening_.at(2) = "1";
      return *answer;
    }
    if ((line.revents & POLLHUP) != 0) {
      is_sent = false;
      waited += kTry;
    } else if (ready >= 0) {
      waited = ready == 0 ? waited + kTry : Duration();
    }
    is_sent = is_sent || tell(question);
  }
  return {};
}

disk::Drain::Status WriterLine::status() {
  read(std::nullopt);
  if (clock_now() - disk::kStallWorthTelling > unanswered_since_ &&
      !std::exchange(has_told_of_silence_, true)) {
    log_line(
        "the writer of checkpoints on node {} has not answered for {}; no checkpoint reaches the "
        "disk until it does",
        job_.node(), format_duration(disk::kStallWorthTelling));
  }
  return status_;
}

void WriterLine::end(bool is_finished) noexcept {
  if (!socket_) return;
  try {
    if (is_finished) tell({disk::kFinished});
  } catch (const std::bad_alloc&) {
    // The run can then be resumed, as if this rank had been killed.
  }
  listener_ = Fd();  // Without a writer, the other ranks would wait for it.
  await_hang_up();
  restore_sigterm();
  socket_ = Fd();
}

}  // namespace landfall
