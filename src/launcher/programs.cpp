#include "launcher/programs.hpp"

#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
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

}  // namespace

void Programs::note_job(pid_t pid, int rank) {
  look();
  have_succeeded_.erase(pid);  // Its number may have been used again.
  mpi_programs_.erase(rank);
  if (watched_.contains(pid)) return;
  if (Fd pidfd = watch(pid)) watched_[pid] = std::move(pidfd);
}

void Programs::watch_mpi_program(int rank, pid_t pid) { mpi_programs_[rank] = watch(pid); }

void Programs::note_end(pid_t pid, int rank, const JobFolder& job, std::uint64_t id,
                        bool has_stopped) {
  ends_[{job, rank}] = {pid, id, has_stopped};
}

void Programs::note_success(pid_t pid) {
  have_succeeded_.insert(pid);
  for (auto& [key, end] : ends_) end.has_succeeded |= end.program == pid;
}

void Programs::look() {
  std::erase_if(watched_, [&](const auto& each) {
    const auto& [pid, pidfd] = each;
    const bool is_reaped = ::kill(pid, 0) < 0 && errno == ESRCH;
    if (is_reaped && wait_status_of(pidfd) == 0) note_success(pid);
    return is_reaped;
  });
}

bool Programs::has_mpi_program_failed(int rank) const {
  return mpi_programs_.contains(rank) && wait_status_of(mpi_programs_.at(rank)).value_or(0) != 0;
}

bool Programs::has_a_job_stopped() const {
  return has_a_script_stopped_ ||
         std::ranges::any_of(ends_, [](const auto& each) { return each.second.has_stopped; });
}

std::optional<int> Programs::find_hidden_failure() const {
  for (const auto& [key, end] : ends_) {
    const auto& [job, rank] = key;
    if (!job.first.empty() && !end.has_stopped && !end.has_succeeded) return rank;
  }
  return std::nullopt;
}

EndedJobs Programs::ended_jobs(std::optional<pid_t> program) const {
  EndedJobs jobs;
  for (const auto& [key, end] : ends_) {
    const JobFolder& job = key.first;
    if (!job.first.empty() && end.has_succeeded && program.value_or(end.program) == end.program)
      jobs[job] = end.id;
  }
  return jobs;
}

}  // namespace landfall
