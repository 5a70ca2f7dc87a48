#include "bootstrap/answer_board.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <climits>
#include <thread>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace landfall {
namespace {

constexpr std::uint32_t kFailed = 1U << 31;

}  // namespace

/// The answer's bytes follow it in the file.
struct AnswerBoard::Header {
  std::atomic<std::uint32_t> state;  ///< The number of answers, and kFailed.
  std::uint32_t answer_bytes;
  std::array<char, 2016> failure;
  /// The launcher's. It and `failure` keep their places in every version, so that all can refuse.
  std::array<char, 32> version;
  std::atomic<bool> serves_mpi;
  std::atomic<bool> tells_to_end;
  std::atomic<bool> lacks_a_pe;
  std::atomic<bool> pes_finalize_mpi;
  std::atomic<bool> asks_to_stop;

  std::atomic<bool> holds_errors;
  std::atomic<Duration> allows_errors_until;  ///< Zero if the launcher cannot be replaced.
};

AnswerBoard::AnswerBoard(int fd) : fd_(fd) {
  checked(::fallocate(fd, 0, 0, sizeof(Header)), "reserve the launcher's shared memory");
  void* memory = ::mmap(nullptr, sizeof(Header), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "map the launcher's shared memory");
  header_ = static_cast<Header*>(memory);
}

AnswerBoard::~AnswerBoard() { ::munmap(header_, sizeof(Header)); }

void AnswerBoard::set_version(std::string_view version) {
  version.copy(header_->version.data(), header_->version.size() - 1);
}

std::string AnswerBoard::version() const { return header_->version.data(); }

bool AnswerBoard::serves_mpi() const { return header_->serves_mpi; }

void AnswerBoard::set_serves_mpi() {
  header_->serves_mpi = true;
  header_->pes_finalize_mpi = false;
}

bool AnswerBoard::lacks_a_pe() const { return header_->lacks_a_pe; }

void AnswerBoard::set_lacks_a_pe(bool lacks) { header_->lacks_a_pe = lacks; }

bool AnswerBoard::do_pes_finalize_mpi() const { return header_->pes_finalize_mpi; }

void AnswerBoard::set_pes_finalize_mpi() { header_->pes_finalize_mpi = true; }

bool AnswerBoard::tells_to_end() const { return header_->tells_to_end; }

void AnswerBoard::tell_to_end() { header_->tells_to_end = true; }

bool AnswerBoard::asks_to_stop() const { return header_->asks_to_stop; }

void AnswerBoard::ask_to_stop() { header_->asks_to_stop = true; }

void AnswerBoard::allow_errors(std::optional<Duration> until) {
  if (until) header_->allows_errors_until = *until;
  header_->holds_errors = !until;
}

void AnswerBoard::await_leave_for_error() const {
  const Time launcher_is_awake = clock_now() + std::chrono::seconds(1);
  const auto may_be_waking = [&] {
    const Duration until = header_->allows_errors_until;
    return until != Duration() && until < time_since_boot() && clock_now() < launcher_is_awake;
  };
  while (may_be_waking() || header_->holds_errors)
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void AnswerBoard::post(std::string_view answer) {
  if ((header_->state & kFailed) != 0) return;
  const auto written = checked(::pwrite(fd_, answer.data(), answer.size(), sizeof(Header)),
                               "write to the launcher's shared memory");
  header_->answer_bytes = static_cast<std::uint32_t>(written);
  announce(answers() + 1);
}

void AnswerBoard::fail(std::string_view reason) {
  if ((header_->state & kFailed) != 0) return;
  reason.copy(header_->failure.data(), header_->failure.size() - 1);
  announce(answers() | kFailed);
}

void AnswerBoard::announce(std::uint32_t state) {
  header_->state = state;
  ::syscall(SYS_futex, &header_->state, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

std::uint32_t AnswerBoard::answers() const { return header_->state & ~kFailed; }

std::string AnswerBoard::await(std::uint32_t answers_before) const {
  while (header_->state == answers_before) {
    ::syscall(SYS_futex, &header_->state, FUTEX_WAIT, answers_before, nullptr, nullptr, 0);
  }
  if (answers() == answers_before) throw Error(Code::startup, header_->failure.data());
  std::string answer(header_->answer_bytes, '\0');
  checked(::pread(fd_, answer.data(), answer.size(), sizeof(Header)), "read the launcher's answer");
  return answer;
}

}  // namespace landfall
