#include "launcher/gather_service.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "base/version.hpp"
#include "bootstrap/compression.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "launcher/descriptors.hpp"
#include "launcher/pmi/requests.hpp"
#include "launcher/process_table.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// A program that gives up for lack of memory does so within this time.
constexpr Duration kTimeToGiveUp = std::chrono::seconds(10);
constexpr const char* kStartedTogether =
    "a rank joins a job while it is in MPI_Init or MPI_Finalize";

std::string encode_part(std::string_view part) { return pack({compress(part)}); }

}  // namespace

GatherService::GatherService(const Launch& launch, Duration timeout, Rendezvous& rendezvous,
                             Outcome& outcome, CheckpointService* checkpoints)
    : launch_(launch),
      timeout_(timeout),
      rendezvous_(rendezvous),
      outcome_(outcome),
      checkpoints_(checkpoints),
      board_fd_(checked(::memfd_create("landfall-board", MFD_CLOEXEC), "create shared memory")),
      board_(board_fd_.get()) {
  board_.set_version(own_version());
  std::tie(socket_, ranks_socket_) = open_packet_sockets();
  const int on = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
}

void GatherService::advance(Time now) {
  if (now >= suspects_until_ && !outcome_.failed()) outcome_.note_shortage(-1);
  while (auto packet = receive_packet(socket_.get())) {
    try {
      handle(unpack(packet->bytes), packet->sender, std::move(packet->attached), now);
    } catch (const CheckpointService::CannotHold& error) {
      refuse(error.what());
    } catch (const Error& error) {
      refuse(fmt::format("process {} sent the launcher a bad request: {}", packet->sender,
                         error.what()));
    }
  }
  if (now >= deadline_) expire();
  if (checkpoints_ != nullptr) checkpoints_->advance(now);
}

Time GatherService::deadline() const {
  return std::min(deadline_, checkpoints_ != nullptr ? checkpoints_->deadline() : kNever);
}

void GatherService::handle(const Fields& request, pid_t sender, Fd attached, Time now) {
  if (request.size() < 2) throw Error(Code::startup, "it names no rank");
  const auto rank =
      static_cast<int>(parse_count(request[1], launch_.first_rank(), launch_.end_rank() - 1));
  if (follow_mpi(rank, request, attached, now) || follow_ending(rank, request, sender, attached))
    return;
  if (request.front() == kConfirmedRequest) outcome_.note_checkpoint();
  if (request.front() == kGatherRequest) {
    if (const std::string version = request.size() > 3 ? request[3] : "";
        version != own_version()) {
      return refuse(describe_other_version("the library of " + launch_.layout.name_rank(rank),
                                           version, "its launcher"));
    }
    note_process(rank, sender);
    outcome_.note_gather(rank);
    contribute(rank, request[2], now);
  } else if (is_message(request, kJoinedRequest, 1)) {
    outcome_.note_join(rank, Outcome::Witness::bootstrap);
  } else if (is_message(request, kLeftRequest, 1)) {
    outcome_.note_leave(rank, Outcome::Witness::bootstrap);
  } else if (is_message(request, kReportRequest, 5) || is_message(request, kHaltRequest, 5)) {
    have_halted_.insert(rank);
    outcome_.note_halt(rank);
    if (request.front() == kHaltRequest && !outcome_.is_in_mpi(rank)) return;
    const auto number = [](const std::string& text) {
      return text.empty() ? -1 : static_cast<int>(parse_count(text, 0, kMaxRanks));
    };
    outcome_.note_report(rank, request[4], number(request[2]), number(request[3]));
    if (request[5] == "unheard") outcome_.note_unheard_node();
    if (request[5] == "aborted") outcome_.note_abort();
  } else if (is_message(request, kBulletinRequest, 1)) {
    if (attached) bulletins_.add(attached, launch_.seat ? launch_.seat->run.text : "");
  } else if (is_message(request, kShortageRequest, 2)) {
    const JobLayout& layout = launch_.layout;
    outcome_.note_shortage(
        layout.node_of(static_cast<int>(parse_count(request[2], 0, layout.ranks() - 1))));
    suspects_until_ = now + kTimeToGiveUp;
  } else if (follow_job(rank, request, sender)) {
    const bool has_all_ranks = request.size() > 2 && !request[2].empty();
    // A Job that was cut short keeps its checkpoint, as one that has failed does.
    const bool is_cut_short = request.front() == kJobLeftRequest && outcome_.was_a_job_cut_short();
    if (checkpoints_ != nullptr && has_all_ranks && !is_cut_short)
      checkpoints_->serve(rank, request, sender, {});
  } else if (checkpoints_ == nullptr ||
             !checkpoints_->serve(rank, request, sender, std::move(attached))) {
    throw Error(Code::startup,
                fmt::format("it is unknown to version {} of Landfall", own_version()));
  }
}

bool GatherService::follow_job(int rank, const Fields& request, pid_t sender) {
  if (is_message(request, kJobFormsRequest, 1)) {
    if (!outcome_.is_in_a_job(rank)) note_process(rank, sender);  // Not a helper's process.
    outcome_.programs().note_job(sender, rank);
    outcome_.note_gather(rank);
  } else if (is_message(request, kJobJoinedRequest, 2)) {
    outcome_.note_join(rank, Outcome::Witness::job);
    have_halted_.erase(rank);
    if (request[2].empty()) outcome_.note_partial_job(rank, false);
  } else if (is_message(request, kJobLeftRequest, 2)) {
    outcome_.note_leave(rank, Outcome::Witness::job);
    if (request[2].empty()) outcome_.note_partial_job(rank, true);
  } else {
    return false;
  }
  return true;
}

void GatherService::note_process(int rank, pid_t process) {
  if (std::exchange(joined_[rank], process) == process) return;
  outcome_.note_next_program(rank);
  remember_if_hidden(process);
}

bool GatherService::follow_ending(int rank, const Fields& request, pid_t sender,
                                  const Fd& attached) {
  if (is_message(request, kJobEndsRequest, 2) || is_message(request, kJobEndsRequest, 5)) {
    constexpr auto kWorst = static_cast<int>(RunEnd::cut_short);
    const auto end = static_cast<RunEnd>(parse_count(request[2], 0, kWorst));
    outcome_.note_job_end(rank, end);
    if (request.size() > 3) {
      outcome_.programs().note_end(sender, rank, {request[3], request[4]},
                                   parse_count(request[5], 0, UINT64_MAX), end != RunEnd::finished);
    }
  } else if (is_message(request, kLostOutputRequest, 2)) {
    outcome_.note_lost_output(request[2]);
  } else if (is_message(request, kLastVoteRequest, 1)) {
    if (!have_halted_.contains(rank)) outcome_.note_last_vote(rank);
  } else if (is_message(request, kMayRestartRequest, 1)) {
    if (may_restart_) send_packet(attached.get(), "1");
  } else if (is_message(request, kExitsWellRequest, 1)) {
    outcome_.programs().note_success(sender);
  } else if (is_message(request, kOwnReportRequest, 2)) {
    outcome_.note_own_report(rank, request[2]);
  } else if (is_message(request, kFailedJobRequest, 1)) {
    outcome_.note_failed_job(rank);
  } else if (is_message(request, kEndsItselfRequest, 1)) {
    outcome_.note_own_ending(rank);
  } else if (is_message(request, kHasFinishedRequest, 1)) {
    const auto answer = outcome_.ask_whether_finished(rank, joined_process(rank));
    send_packet(attached.get(), answer ? fmt::format("{:d}", *answer) : "?");
    for (const auto& [job, id] : outcome_.programs().ended_jobs(joined_process(rank)))
      send_packet(attached.get(), pack({job.first, job.second, std::to_string(id)}));
  } else {
    return false;
  }
  return true;
}

bool GatherService::follow_mpi(int rank, const Fields& request, const Fd& attached, Time now) {
  if (is_message(request, kMpiInitRequest, 1)) {
    enter_mpi(rank, now);
  } else if (is_message(request, kMpiFenceRequest, 1)) {
    enter_fence(attached, now);
  } else if (is_message(request, kMpiFinalizeRequest, 1)) {
    outcome_.note_mpi_finalize(rank);
  } else if (is_message(request, kMpiAbortRequest, 2)) {
    outcome_.note_mpi_abort(rank, static_cast<int>(parse_count(request[2], 0, UINT8_MAX)));
  } else {
    return false;
  }
  return true;
}

void GatherService::enter_mpi(int rank, Time now) {
  board_.set_serves_mpi();
  const pid_t earlier = joined_process(rank);
  outcome_.note_mpi_init(rank, earlier != 0 && ::kill(earlier, 0) < 0 && errno == ESRCH);
  if (entering_mpi_.empty()) deadline_ = now + timeout_;
  entering_mpi_.insert(rank);
  fail_if_closed();
  if (std::ssize(entering_mpi_) < launch_.own_ranks()) return;
  entering_mpi_.clear();
  deadline_ = kNever;
  awaits_first_fence_ = has_new_mpi_programs_ = true;
}

void GatherService::enter_fence(const Fd& data, Time now) {
  if (std::exchange(is_in_fence_, true) || std::ssize(contributions_) == launch_.own_ranks()) {
    close(kStartedTogether);
  }
  fail_if_closed();
  if (closed_) return;
  std::string part(checked(::lseek(data.get(), 0, SEEK_END), "read MPI's data"), '\0');
  checked(::pread(data.get(), part.data(), part.size(), 0), "read MPI's data");
  // Only MPI_Init has a deadline. Ranks may come to MPI_Finalize hours apart.
  if (!std::exchange(awaits_first_fence_, false))
    return rendezvous_.send({message::kPart, encode_part(part), "no deadline"});
  rendezvous_.send({message::kPart, encode_part(part)});
  deadline_ = now + timeout_ + kHostAllowance;
}

void GatherService::refuse(const std::string& reason) {
  if (!outcome_.failed()) outcome_.blame(launch_.own_node());
  outcome_.note_error(reason);
  board_.fail(reason);
  close(reason);
}

void GatherService::contribute(int rank, const std::string& bytes, Time now) {
  if (contributions_.empty()) deadline_ = now + timeout_;
  if (!contributions_.emplace(rank, bytes).second) {
    close(fmt::format("two processes joined as {}", launch_.layout.name_rank(rank)));
  }
  if (is_in_fence_) close(kStartedTogether);
  fail_if_closed();
  if (closed_ || std::ssize(contributions_) < launch_.own_ranks()) return;
  Fields part;
  for (auto& entry : contributions_) part.push_back(std::move(entry.second));
  rendezvous_.send({message::kPart, encode_part(pack(part))});
  // From here on node 0 knows better who is missing.
  deadline_ = now + timeout_ + kHostAllowance;
}

void GatherService::answer(std::string_view bytes) {
  std::string all;
  for (const std::string& part : unpack(bytes)) all += expand(part);
  board_.post(all);
  contributions_.clear();
  is_in_fence_ = false;
  deadline_ = kNever;
}

void GatherService::expire() {
  std::vector<int> ranks;
  std::set<int> nodes;
  for (int rank = launch_.first_rank(); rank < launch_.end_rank(); ++rank) {
    if (entering_mpi_.empty() ? contributions_.contains(rank) : entering_mpi_.contains(rank))
      continue;
    ranks.push_back(rank);
    nodes.insert(launch_.layout.node_of(rank));
  }
  if (ranks.empty()) {
    close(describe_lateness("node 0 did not answer", timeout_));
  } else {
    outcome_.blame(*nodes.begin());
    close(describe_lateness(fmt::format("{} ({}) did not {}", name_all("rank", ranks),
                                        name_all("node", {nodes.begin(), nodes.end()}),
                                        entering_mpi_.empty() ? "join" : "call MPI_Init"),
                            timeout_));
  }
}

void GatherService::close(const std::string& reason, std::optional<int> culprit) {
  if (!closed_) {
    closed_ = reason;
    culprit_ = culprit;
    Fields fields{message::kClosed, reason};
    if (culprit) fields.push_back(std::to_string(*culprit));
    rendezvous_.send(fields);
  }
  fail_if_closed();
}

void GatherService::fail_if_closed() {
  // Their own job has said whether a PE's exit is a failure. Their exit handlers go on without it.
  if (closed_ && is_in_fence_ && board_.do_pes_finalize_mpi()) answer(pack({}));
  const bool mpi_waits = is_in_fence_ || !entering_mpi_.empty();
  if (!closed_ || (contributions_.empty() && !mpi_waits)) return;
  const std::string text = (mpi_waits ? "MPI cannot go on: " : "start-up failed: ") + *closed_;
  board_.fail(text);
  if (culprit_ && !outcome_.failed()) outcome_.blame(*culprit_);
  outcome_.note_error(text);
  deadline_ = kNever;
}

pid_t GatherService::joined_process(int rank) const {
  return joined_.contains(rank) ? joined_.at(rank) : 0;
}

bool GatherService::has_live_program() const {
  return std::ranges::any_of(joined_, [](const auto& each) { return ::kill(each.second, 0) == 0; });
}

}  // namespace landfall
