#include "launcher/programs.hpp"

#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>
#include <utility>

#include "base/mapping.hpp"
#include "launcher/process_table.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

/// Of a process that has been reaped. Linux tells others than its parent since 6.15.
std::optional<int> wait_status_of(const Fd& pidfd) {
  constexpr std::uint64_t kInfoExit = 8;
  // The first version of struct pidfd_info, which older headers lack.
  struct Info {
    std::uint64_t mask = kInfoExit;
    std::array<std::uint32_t, 13> unused{};
    std::int32_t status = 0;
  } info;
  if (::ioctl(pidfd.get(), _IOWR(0xFF, 11, Info), &info) < 0 || (info.mask & kInfoExit) == 0)
    return std::nullopt;
  return info.status;
}

/// None for a child, whose status the launcher gets anyway.
Fd watch(pid_t pid) {
  if (find_process(pid).value_or(Process{}).parent == ::getpid()) return {};
  Fd pidfd = pidfd_of(pid);
  // The launcher needs descriptors for more urgent things.
  if (std::cmp_greater_equal(pidfd.get(), soft_limit(RLIMIT_NOFILE) / 4)) return {};
  return pidfd;
}

disk::FinishedMarks left_to_launcher(disk::FinishedMarks marks) {
  std::erase_if(marks, [](const auto& each) { return !each.second.awaits_launcher; });
  return marks;
}

}  // namespace

void Programs::note_job(pid_t pid, int rank) {
  look();
  Program& program = programs_[pid];
  // Its number has been used again.
  if (program.has_succeeded) disk::add_marks(kept_, std::exchange(program, {}).marks);
  program.has_filter = writes_to_filter(pid);
  mpi_programs_.erase(rank);
  if (watched_.contains(pid)) return;
  if (Fd pidfd = watch(pid)) watched_[pid] = std::move(pidfd);
}

void Programs::watch_mpi_program(int rank, pid_t pid) { mpi_programs_[rank] = watch(pid); }

void Programs::trust_filters(int rank) {
  for (auto& [pid, program] : programs_) program.has_filter &= program.rank != rank;
}

void Programs::doubt_filters(int rank) {
  for (auto& [pid, program] : programs_)
    program.may_lack_output |= program.rank == rank && program.has_filter;
}

void Programs::note_lost_output() {
  for (auto& [pid, program] : programs_) program.may_lack_output = true;
}

void Programs::note_marks(pid_t pid, int rank, const disk::FinishedMarks& marks) {
  programs_[pid].rank = rank;
  disk::add_marks(programs_[pid].marks, marks);
}

void Programs::note_success(pid_t pid) {
  if (programs_.contains(pid)) programs_[pid].has_succeeded = true;
  watched_.erase(pid);
}

disk::FinishedMarks Programs::keep_marks(pid_t pid, int rank) {
  disk::add_marks(kept_, std::exchange(programs_[pid].marks, {}));
  disk::FinishedMarks due;
  for (auto& [each, program] : programs_) {
    if (program.rank == rank && program.has_succeeded)
      disk::add_marks(due, std::exchange(program.marks, {}));
  }
  disk::add_marks(kept_, due);
  return left_to_launcher(std::move(due));
}

void Programs::look() {
  std::erase_if(watched_, [&](const auto& each) {
    const auto& [pid, pidfd] = each;
    const bool is_reaped = ::kill(pid, 0) < 0 && errno == ESRCH;
    if (is_reaped) programs_[pid].has_succeeded = wait_status_of(pidfd) == 0;
    return is_reaped;
  });
}

bool Programs::has_succeeded(pid_t pid) const {
  return programs_.contains(pid) && programs_.at(pid).has_succeeded;
}

bool Programs::has_mpi_program_failed(int rank) const {
  return mpi_programs_.contains(rank) && wait_status_of(mpi_programs_.at(rank)).value_or(0) != 0;
}

disk::FinishedMarks Programs::marks_left_to_launcher(pid_t pid) const {
  return has_succeeded(pid) ? left_to_launcher(programs_.at(pid).marks) : disk::FinishedMarks{};
}

disk::FinishedMarks Programs::marks_where(bool is_sound, disk::FinishedMarks found) const {
  for (const auto& [pid, program] : programs_) {
    if ((program.has_succeeded && !program.may_lack_output) == is_sound)
      disk::add_marks(found, program.marks);
  }
  return found;
}

}  // namespace landfall
