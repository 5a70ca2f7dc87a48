#include "launcher/leftovers.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/format.hpp"
#include "base/log.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Engines outlive their ranks a little, to tell the other nodes how the job ended.
constexpr Duration kLeftoverGrace = 3s;
/// A process may fork while its family is being killed.
constexpr Duration kKillInterval = 100ms;

std::string list_names(const std::vector<Process>& processes) {
  std::set<std::string> names;
  for (const Process& each : processes) names.insert(each.name);
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

Leftovers::Leftovers(Time now, Duration grace, bool awaits_helpers, std::set<pid_t> killed)
    : grace_(grace),
      awaits_helpers_(awaits_helpers),
      killed_(std::move(killed)),
      end_of_grace_(now + grace),
      next_sweep_(now),
      next_kill_(now + kLeftoverGrace) {}

void Leftovers::excuse(Duration pause, Time all_awake_at) {
  for (Time* each : {&end_of_grace_, &next_kill_, &give_up_at_}) put_off(*each, pause);
  next_sweep_ = all_awake_at;
}

void Leftovers::advance(Time now) {
  if (!has_children()) next_sweep_ = next_kill_ = kNever;
  if (now >= next_sweep_) sweep(now);
  if (now >= next_kill_) next_kill_ = now + wait_or_terminate(now);
  if (now >= next_kill_) kill_all(now);
}

std::vector<Process> find_helpers(const ProcessTable& table, const std::set<pid_t>& killed) {
  std::vector<Process> found = table.family(::getpid());
  std::erase_if(
      found, [&](const Process& each) { return each.is_landfalls() || killed.contains(each.pid); });
  return found;
}

void Leftovers::sweep(Time now) {
  const ProcessTable table;
  for (const Process& helper : find_helpers(table, killed_)) {
    if (helper.stopped) ::kill(helper.pid, SIGCONT);
  }
  for (const Process& child : table.children(::getpid())) {
    if (child.stopped && child.is_landfalls()) kill(child);
  }
  next_sweep_ = now + kSweepInterval;
}

Duration Leftovers::wait_or_terminate(Time now) {
  if (has_terminated_) return 0s;
  const ProcessTable table;
  const std::vector<Process> helpers = find_helpers(table, killed_);
  const bool has_work = awaits_helpers_ && !helpers.empty();
  // They write the last checkpoint to --checkpoint-dir once the ranks are gone.
  const auto writers =
      std::ranges::count(table.family(::getpid()), disk::kWriterName, &Process::name);
  if (now < end_of_grace_ && (has_work || writers > 0)) {
    if (has_work && !std::exchange(has_told_of_wait_, true)) {
      log_without_waiting(
          format_log_line("waiting up to {} (--grace) for what the ranks have left running: {}",
                          format_duration(grace_), list_names(helpers)));
    }
    return kKillInterval;
  }
  has_terminated_ = true;
  for (const Process& helper : helpers) ::kill(helper.pid, SIGTERM);
  if (has_work) {
    log_line("ending what the ranks have left running, whose work may be unfinished: {}",
             list_names(helpers));
  }
  return helpers.empty() ? 0s : kTermToKill;
}

bool Leftovers::kill(const Process& process) {
  if (process.name == disk::kWriterName && !std::exchange(has_told_of_writers_, true))
    log_line("killing a writer that is paused or late; the last checkpoint may not be on disk");
  return ::kill(process.pid, SIGKILL) == 0;
}

void Leftovers::kill_all(Time now) {
  give_up_at_ = std::min(give_up_at_, now + kKillPatience);
  can_end_no_more_ = true;
  for (const Process& process : ProcessTable().family(::getpid())) {
    // This fails for a process that changed its user, and waiting for that one might never end.
    if (process.pid == ::getpid() || !kill(process)) continue;
    if (now >= give_up_at_) abandon(process.pid);
    can_end_no_more_ = false;
  }
  next_kill_ = can_end_no_more_ ? kNever : now + kKillInterval;
}

}  // namespace landfall
