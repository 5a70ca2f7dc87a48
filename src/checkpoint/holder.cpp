#include "checkpoint/holder.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/limit_hint.hpp"
#include "base/shell.hpp"
#include "base/waiting.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "checkpoint/flush_output.hpp"
#include "settings/settings.hpp"

namespace landfall {

using namespace std::chrono_literals;

Holder::Holder(Job& job, const Registration& registration)
    : job_(job),
      registration_(registration),
      silence_(settings_from_environment().silence),
      socket_(registration.socket_for_restarts()),
      holds_(socket_ >= 0 && (registration.has_all_ranks || registration.checkpoint_dir.empty())) {
  const std::uint64_t mine = hash_text(registration.name);
  // The largest of a value and of its complement give its range.
  const std::uint64_t has_folder = registration.checkpoint_dir.empty() ? 0 : 1;
  const std::uint64_t is_empty = has_empty_checkpoint_dir() ? 1 : 0;
  std::array range{mine, ~mine, has_folder, ~has_folder, is_empty};
  job.world().allreduce(range, Reduction::max);
  if (range[2] != ~range[3]) {
    throw Error(
        Code::mismatch,
        "only some of the ranks have LANDFALL_CHECKPOINT_DIR: give it to all, as with `mpirun -x`");
  }
  if (range[4] != 0) throw Error(Code::invalid_argument, kEmptyCheckpointDir);
  if (range[0] != ~range[1]) {
    throw Error(
        Code::mismatch,
        fmt::format("the ranks disagree on the job's name, which is '{}' here: give set_name "
                    "the same on all",
                    registration.name));
  }
  if (registration.name.empty()) require_name();
}

void Holder::require_name() const {
  const std::string& folder = registration_.checkpoint_dir;
  std::string reason;
  if (!folder.empty()) {
    reason = fmt::format(
        "is in a job without a name, which a checkpoint folder needs. Add `--job NAME` to "
        "`landfall run`, or give each job its own, as in: LANDFALL_JOB=NAME ./model. If an earlier "
        "release has stored this run, first run `landfall checkpoints {} --resume-as NAME`",
        quote_for_shell(folder));
  } else {
    if (socket_ < 0) return;
    const bool is_own = ask(kOwnCommandRequest).at(0) == "1";
    if (job_.world().allreduce(is_own ? 1 : 0, Reduction::min) != 0) return;
    reason =
        "is in a job without a name, which --max-restarts needs where a script or wrapper starts "
        "the program. Add `--job NAME` to `landfall run`, or if it runs several jobs, give each "
        "its own, as in: LANDFALL_JOB=member$i ./model";
  }
  note_refusal(reason);
  throw Error(Code::mismatch, fmt::format("rank {} {}", job_.rank(), reason));
}

void Holder::give_up(const std::string& reason) const {
  job_.abort(reason);
  job_.check();
  throw Error(Code::startup, reason);
}

void Holder::keep_trying(Duration each_try, const std::function<bool()>& succeeds) const {
  // Engines do not watch the launcher, so one that is paused alone would hold the job for ever.
  // Counting tries leaves out this rank's own pauses.
  for (Duration waited{}; !succeeds(); waited += each_try) {
    if (waited >= silence_) {
      give_up(fmt::format("its launcher did not answer for {}", format_duration(waited)));
    }
    job_.check();
  }
}

void Holder::tell(const char* kind, Fields arguments, int attached) const {
  if (socket_ < 0) return;
  const std::string request = pack_request(kind, std::move(arguments));
  keep_trying(2ms, [&] {
    if (send_packet(socket_, request, attached) == 0) return true;
    // The second is a limit on the descriptors that all of a user's processes have in flight.
    if (errno != EAGAIN && errno != ETOOMANYREFS) {
      give_up("it cannot reach its launcher: " + std::generic_category().message(errno));
    }
    std::this_thread::sleep_for(2ms);
    return false;
  });
}

Fd Holder::open_question(const char* kind, Fields arguments) const {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0) {
    give_up("it cannot open a socket to its launcher" + limit_hint(errno));
  }
  Fd answers(ends[0]);
  tell(kind, std::move(arguments), Fd(ends[1]).get());
  return answers;
}

Packet Holder::receive(const Fd& answers) const {
  keep_trying(100ms, [&] { return wait_readable(answers, clock_now() + 100ms); });
  std::optional<Packet> packet = receive_packet(answers.get());
  if (!packet) give_up("its launcher cannot hold or hand over the checkpoint");
  return std::move(*packet);
}

void Holder::flush() const {
  if (socket_ < 0 && registration_.checkpoint_dir.empty()) return;
  // The buffer is gone, so no later checkpoint could be whole. A restart writes it again.
  if (const auto loss = flush_output([&] { job_.check(); })) give_up("its checkpoint " + *loss);
}

void Holder::claim() {
  if (!holds_ || has_claimed_) return;
  if (!registration_.has_all_ranks) {
    const std::string reason = fmt::format(
        "is in a job that has {} of the launcher's {} ranks. Such a job restarts only from the "
        "disk: add --checkpoint-dir{}, or leave out --max-restarts",
        job_.size(), registration_.ranks, registration_.name.empty() ? " and --job" : "");
    note_refusal(reason);
    throw Error(Code::mismatch, reason);
  }
  const Fields answer = ask(kClaimRequest, registration_.introduction());
  if (answer.at(0) == kRefusalAnswer) throw Error(Code::mismatch, answer.at(1));
  has_claimed_ = true;
}

LauncherNumbers Holder::numbers() const {
  if (socket_ < 0) return {};
  const Fields answer = ask(kNewestRequest);
  const auto number = [&](int field) { return number_at(answer, field); };
  return {number(0),      number(1),      number(2),
          number(3),      number(4),      {number(5), {number(6), number(7)}, number(8) != 0},
          number(9) != 0, number(10) != 0};
}

void Holder::note_folder(std::uint64_t view) const {
  tell(kFolderRequest, fields_of(registration_.checkpoint_dir, registration_.name, view));
}

void Holder::store(const AttemptProgress& progress, const Offer& checkpoint) const {
  if (!holds_) return;
  for (const auto& [bytes, file] : pack_by_file(checkpoint.pieces))
    tell(kPiecesRequest, {bytes}, file->get());
  ask(kStoredRequest,
      fields_of(registration_.id, progress.sequence, checkpoint.step, progress.input[0],
                progress.input[1], checkpoint.is_base, checkpoint.pieces.size()));
}

void Holder::confirm(const AttemptProgress& progress, std::uint64_t step) const {
  if (holds_) return tell(kConfirmedRequest, fields_of(registration_.id, progress.sequence));
  tell(kUnheldRequest, fields_of(registration_.name, step, progress.input[0], progress.input[1],
                                 registration_.first_program));
}

void Holder::stop_to_move() const {
  try {
    job_.world().barrier();  // No rank is killed before all have come this far.
  } catch (const Error&) {
    // The first have been killed.
  }
  registration_.tell(kMovingRequest);
  for (;;) std::raise(SIGSTOP);
}

std::optional<Offer> Holder::fetch() {
  if (socket_ < 0) return std::nullopt;
  const Fd answers = open_question(kFetchRequest, registration_.introduction());
  const Fields answer = unpack(receive(answers).bytes);
  has_lost_checkpoint_ = answer.at(0) == kLostAnswer;
  if (answer.at(0) == kNothingAnswer || has_lost_checkpoint_) return std::nullopt;
  if (answer.at(0) == kRefusalAnswer) throw Error(Code::mismatch, answer.at(1));
  Offer offer{number_at(answer, 1), {}, true, static_cast<int>(number_at(answer, 3))};
  while (offer.pieces.size() < number_at(answer, 2)) {
    Packet packet = receive(answers);
    // It must not pass for a damaged piece, in whose place an older checkpoint would be taken.
    if (!packet.attached) give_up("it cannot get the files of its checkpoint" + limit_hint(EMFILE));
    unpack_pieces(packet.bytes, std::make_shared<const Fd>(std::move(packet.attached)),
                  offer.pieces);
  }
  return offer;
}

}  // namespace landfall
