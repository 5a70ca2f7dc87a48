#include "launcher/restart/legacy.hpp"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCannotWrite = "cannot write this launcher's vote to /var/tmp";
constexpr Duration kLookPeriod = std::chrono::seconds(1);

/// A reboot changes none of this, and a copy of the machine has other cards.
std::string describe_machine() {
  utsname names{};
  ::uname(&names);
  std::error_code ignored;
  std::set<std::string> cards;
  for (const fs::path& card : fs::directory_iterator("/sys/class/net", ignored)) {
    std::string address;
    if (fs::exists(card / "device", ignored) && std::ifstream(card / "address") >> address)
      cards.insert(address);
  }
  return fmt::format("{} {}", names.nodename, fmt::join(cards, ","));
}

/// Containers may share the folders.
std::string describe_network() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/ns/net", ignored);
}

/// Projects that share a machine do not know each other's run ids.
std::string describe_run(const RunId& run) {
  std::error_code ignored;
  return pack({run.text, fs::current_path(ignored)});
}

std::string name_note(std::string_view kind, const Meeting& meeting, int launcher,
                      const std::string& subject) {
  return fmt::format("landfall-{}-{}-{}-{}-{:016x}", kind, ::geteuid(),
                     ntohs(meeting.endpoint.address.port()), launcher, hash_text(subject));
}

Vote vote_in(std::string_view text) {
  Bytes bytes = std::as_bytes(std::span(text));
  return take<Vote>(bytes).value_or(Vote{});
}

std::string text_of(const Vote& vote) {
  static_assert(std::has_unique_object_representations_v<Vote>);
  return {reinterpret_cast<const char*>(&vote), sizeof vote};
}

}  // namespace

Legacy::Legacy(const Meeting& meeting, int launcher, Time now)
    : vote_(name_note("vote", meeting, launcher, describe_network())),
      machine_(describe_machine()),
      trace_(name_note("run", meeting, launcher, describe_run(meeting.run))),
      token_(hash_text(meeting.token)),
      directory_(trace().run == 0 ? "" : trace_.text().substr(trace_.text().find('\n') + 1)),
      next_look_(now + kLookPeriod) {
  // A container may be a new job's. A folder tells which, and otherwise only the user can.
  trace_.write(trace_.is_from_container() && trace().has_folder ? "" : trace_.text());
  vote_.write(vote_.is_from_container() || vote().run == 0 ? "" : vote_.text());
  inherited_ = vote();
}

Vote Legacy::vote() const {
  const Vote found = vote_in(vote_.text());
  if (!vote_.is_from_disk()) return found;
  // A reboot or a cleaning takes the trace too. A vote that is removed alone stays removed.
  return trace_.is_from_disk() && vote_.text() == text_of(found) + machine_ ? found : Vote{};
}

std::string Legacy::line_of(const RunTrace& trace) const {
  return fmt::format("{} {} {} {} {:d} {};\n", token_, trace.run, trace.ballot, trace.ended,
                     trace.has_folder, fmt::join(trace.names, " "));
}

RunTrace Legacy::trace() const {
  RunTrace trace;
  std::istringstream line(trace_.text());
  if (std::uint64_t token = 0; !(line >> token) || token != token_) return trace;
  line >> trace.run >> trace.ballot >> trace.ended >> trace.has_folder;
  for (std::uint64_t name = 0; line >> name;) trace.names.insert(name);
  return trace;
}

void Legacy::keep(const RunTrace& trace) {
  trace_.write(trace.run == 0 ? "" : line_of(trace) + directory_);
  trace_.copy_to_disk();
}

void Legacy::do_without_disk(AttemptAgreement& agreement) {
  const std::uint64_t id = agreement.status().vote.id;
  if (agreement.votes().do_without_disk()) {
    has_renounced_ |= agreement.status().vote.id != id;
    if (!std::exchange(has_warned_, true))
      log_without_waiting(format_log_line("{}; it goes on without", kCannotWrite));
  } else if (agreement.votes().has_hung_disk() && !std::exchange(has_given_up_, true)) {
    log_without_waiting(format_log_line("{}; it ends as at a shutdown", kCannotWrite));
    ::kill(::getpid(), SIGTERM);
  }
}

void Legacy::advance(AttemptAgreement& agreement, Mesh& mesh, bool have_ranks_started, Time now) {
  const Status& status = agreement.status();
  const auto find_recorded = [&] {
    if (vote_.has_unread_copy() && status.vote.id == inherited_.id)
      return Vote{inherited_.run, inherited_.id};  // It may be of any age.
    for (const std::string_view text : vote_.may_be_on_disk()) {
      if (const Vote each = vote_in(text); each.run == status.vote.run && each.id == status.vote.id)
        return each;
    }
    return Vote{};
  };
  const auto write_vote = [&] {
    if (status.vote.run != 0) vote_.write(text_of(status.vote) + machine_);
  };
  write_vote();
  // Once the vote is on the disk, attempts wait for that. The first need not.
  const bool has_begun =
      have_ranks_started || (status.run != 0 && status.phase == LauncherPhase::idle);
  if (!has_renounced_ && (has_begun || find_recorded().run != 0)) vote_.copy_to_disk();
  agreement.votes().note_recorded(find_recorded());
  if (!have_ranks_started && agreement.votes().is_record_awaited() &&
      (vote_.has_failed() || agreement.votes().has_hung_disk())) {
    do_without_disk(agreement);
    write_vote();
  }

  if (now >= next_look_ || !trace_.text().starts_with(line_of(status.trace))) {
    next_look_ = now + kLookPeriod;
    if (status.run != 0) {
      directory_ = mesh.directory();
    } else if (status.heard_of_run == 0 && !status.trace.has_ended()) {
      mesh.recall(directory_, status.trace.run);
    }
  }
  keep(status.trace);
}

void Legacy::close(const AttemptAgreement& agreement) {
  if (agreement.status().run != 0 && !agreement.leaving().may_have_successor()) vote_.write("");
  if (!agreement.traces().leaves_trace()) trace_.write("");
}

}  // namespace landfall
