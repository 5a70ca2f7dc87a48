#include "launcher/programs.hpp"

#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

#include "base/mapping.hpp"
#include "launcher/process_table.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

/// Of a process that has been reaped. Linux tells others than its parent since 6.15.
bool has_exited_with_0(const Fd& pidfd) {
  constexpr std::uint64_t kInfoExit = 8;
  // The first version of struct pidfd_info, which older headers lack.
  struct Info {
    std::uint64_t mask = kInfoExit;
    std::array<std::uint32_t, 13> unused{};
    std::int32_t status = 0;
  } info;
  return ::ioctl(pidfd.get(), _IOWR(0xFF, 11, Info), &info) == 0 && (info.mask & kInfoExit) != 0 &&
         info.status == 0;
}

}  // namespace

void Programs::note_job(pid_t pid) {
  look();
  Program& program = programs_[pid];
  // Its number has been used again.
  if (program.has_succeeded) disk::add_marks(kept_, std::exchange(program, {}).marks);
  if (watched_.contains(pid) || find_process(pid).value_or(Process{}).parent == ::getpid()) return;
  // The launcher needs descriptors for more urgent things.
  if (Fd pidfd = pidfd_of(pid); pidfd && std::cmp_less(pidfd.get(), soft_limit(RLIMIT_NOFILE) / 4))
    watched_[pid] = std::move(pidfd);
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
  std::erase_if(due, [](const auto& each) { return !each.second.awaits_launcher; });
  return due;
}

void Programs::look() {
  std::erase_if(watched_, [&](const auto& each) {
    const auto& [pid, pidfd] = each;
    const bool is_reaped = ::kill(pid, 0) < 0 && errno == ESRCH;
    if (is_reaped) programs_[pid].has_succeeded = has_exited_with_0(pidfd);
    return is_reaped;
  });
}

bool Programs::has_succeeded(pid_t pid) const {
  return programs_.contains(pid) && programs_.at(pid).has_succeeded;
}

disk::FinishedMarks Programs::marks_where(bool has_succeeded, disk::FinishedMarks found) const {
  for (const auto& [pid, program] : programs_) {
    if (program.has_succeeded == has_succeeded) disk::add_marks(found, program.marks);
  }
  return found;
}

}  // namespace landfall
