// landfall-writer: does all that one node's ranks need of the disk. See writer_link.hpp.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "base/clock.hpp"
#include "base/descriptor_limit.hpp"
#include "base/engine_exit.hpp"
#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/machine.hpp"
#include "base/version.hpp"
#include "base/waiting.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/disk/desk.hpp"
#include "checkpoint/disk/drain.hpp"
#include "checkpoint/disk/owners.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "settings/settings.hpp"

namespace landfall::disk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 100ms;
/// Between two looks at what the other nodes have written.
constexpr Duration kShortestPause = 5ms;
constexpr Duration kLongestPause = 500ms;
/// The copying takes a tenth of a core that a rank wants too, which is still 300 MB a second.
constexpr int kNiceness = 10;

Claim describe_machine(std::uint64_t id) {
  Claim claim{.owner = {}, .id = id, .host = host_name(), .boot = boot_id()};
  // It names the launcher's socket, which each attempt has anew.
  if (const auto link = environment_value(kLinkVariable))
    claim.launch = hash_text(claim.boot + *link);
  return claim;
}

Key key_in(const Fields& request) {
  return {number_at(request, 2), number_at(request, 3), number_at(request, 4)};
}

/// Ends the process if `work` throws. The ranks then start another writer.
void start_thread(std::function<void()> work) {
  std::thread([work = std::move(work)] {
    try {
      work();
    } catch (const std::exception& error) {
      log_line("the writer of checkpoints has failed: {}", error.what());
      ::_exit(1);
    }
  }).detach();
}

void name_process(std::string_view name) { ::prctl(PR_SET_NAME, std::string(name).c_str()); }

class Writer {
 public:
  explicit Writer(const Fields& arguments)
      : node_(static_cast<int>(number_at(arguments, kNodeArgument))),
        is_replacement_(number_at(arguments, kRoleArgument) == kReplacement),
        desk_(Fd(kWriterListenerFd), static_cast<int>(number_at(arguments, kLocalRanksArgument))),
        folder_(storage_, arguments[kRootArgument], arguments[kNameArgument]),
        tenancy_(folder_, describe_machine(number_at(arguments, kIdArgument))),
        drain_(desk_, tenancy_, node_, static_cast<int>(number_at(arguments, kNodesArgument))) {}

  [[noreturn]] void run() {
    if (is_replacement_)
      log_line("the writer of checkpoints on node {} is gone; starting another", node_);
    start_thread([this] { work(); });
    listen();
  }

  /// Touches no disk, unless the ranks end and leave their writer's work undone.
  [[noreturn]] void run_as_backup() {
    do {
      desk_.listen(1h);
    } while (!desk_.ending().is_complete);
    const auto exit_if_needless = [&] {
      pollfd shutdown{kWatchedListenerFd, POLLHUP, 0};
      if (::poll(&shutdown, 1, 0) > 0 || desk_.orders().held.empty()) ::_exit(0);
    };
    exit_if_needless();
    name_process(kWriterName);  // The launcher waits for those.
    checked(TEMP_FAILURE_RETRY(::lockf(kWatchedListenerFd, F_LOCK, 0)), "wait for the writer");
    exit_if_needless();
    start_thread([this] { take_over(); });
    listen();
  }

 private:
  [[noreturn]] void listen() {
    // Counting ticks leaves out the time for which this process is suspended.
    for (;; watch_disk()) {
      for (const Time tick = clock_now() + kTick; clock_now() < tick;)
        desk_.listen(tick - clock_now());
    }
  }

  void watch_disk() {
    const std::uint64_t activity = storage_.activity();
    if (std::exchange(activity_, activity) != activity || activity % 2 == 0) {
      stalled_ = stalled_at_end_ = {};
      return desk_.send_pulses();
    }
    const std::string where =
        fmt::format("{} has not answered node {}", folder_.root().string(), node_);
    if ((stalled_ += kTick) == kStallWorthTelling) {
      log_without_waiting(format_log_line("{} for {}; no checkpoint reaches the disk until it does",
                                          where, format_duration(stalled_)));
    }
    if (!desk_.orders().is_closing || (stalled_at_end_ += kTick) < patience_of(settings_)) return;
    log_line("{} for {}; the last checkpoint{} may not be on disk", where,
             format_duration(stalled_), desk_.ending().is_finished ? ", and the run's end," : "");
    desk_.exit(1);
  }

  void work() {
    std::ignore = ::nice(kNiceness);  // On Linux, only for this thread.
    for (const Path& each : {Path("."), folder_.root()}) storage_.watch_output(each);
    std::optional<Duration> pause;
    std::optional<std::uint64_t> closed_at;
    std::uint64_t confirmed = 0;
    for (;; keep_lease()) {
      if (const auto request = desk_.await(pause)) {
        serve(*request);
      } else if (const Orders orders = desk_.orders(); !orders.is_closing) {
        if (std::exchange(confirmed, orders.confirmed) != orders.confirmed) pause.reset();
        Duration next = pause ? std::min(*pause * 5 / 4, kLongestPause) : kShortestPause;
        if (node_ != 0) next = std::max(next, drain_.look_period());
        pause = drain_.advance() ? std::optional(next) : std::nullopt;
      } else {
        await_ranks();
        const Desk::Ending ending = desk_.ending();
        if (ending.has_requests) continue;  // A late rank 0 has yet to be given the folder.
        if (std::exchange(closed_at, ending.news) != ending.news) drain_.close();
        if (ending.is_complete) {
          // If a rank is missing, the backup still needs the folder.
          if (node_ == 0 && desk_.ending().has_all_ranks) drain_.release(ending.is_finished);
          desk_.exit(0);
        }
        if (const Desk::Ending now = desk_.ending(); !now.is_complete && now.news == ending.news)
          desk_.dismiss();
        pause.reset();
      }
    }
  }

  void take_over() {
    std::optional<Desk::Request> last_open;
    while (auto request = desk_.await(Duration())) last_open = std::move(request);
    if (last_open) serve(*last_open);
    keep_lease();
    drain_.close();
    if (node_ == 0) drain_.release(false);
    desk_.exit(0);
  }

  /// Each rank calls a new writer only once it misses the old one.
  void await_ranks() {
    if (!std::exchange(is_replacement_, false)) return;
    for (Duration waited{}; desk_.ending().awaits_ranks; waited += kTick, storage_.sleep(kTick)) {
      // The backup needs the other half.
      if (waited < std::min(time_to_notice(), patience_of(settings_) / 2)) continue;
      return log_line(
          "a rank of node {} has not reached the new writer; the last checkpoint may not be on "
          "disk",
          node_);
    }
  }

  /// On a thread of its own, so that a long sync does not look like this job's end.
  void keep_lease() {
    if (node_ != 0 || !tenancy_.is_held() || std::exchange(keeps_lease_, true)) return;
    start_thread([this, lease = tenancy_.lease()] {
      PosixStorage storage;
      bool has_told = false;
      for (std::uint64_t count = 1;; ++count, storage.sleep(kLeasePeriod)) {
        try {
          storage.overwrite(lease, bytes_of(Beat{count, desk_.orders().is_closing ? 1U : 0U}));
        } catch (const DiskError& error) {
          // A release or a later job renames the file, and a checkpoint tells of a removed folder.
          if (error.number == ENOENT || std::exchange(has_told, true)) continue;
          log_without_waiting(format_log_line(
              "the lease is not renewed, so another job could take the folder: {}", error.what()));
        }
      }
    });
  }

  void serve(const Desk::Request& request) {
    try {
      desk_.answer(request, kAnswer, answer(*request.line, request.fields));
    } catch (const Refusal& refusal) {
      desk_.answer(request, kRefused, {refusal.what()});
    } catch (const DiskError& error) {
      desk_.answer(request, error.is_damage() ? kDamaged : kFailed,
                   fields_of(error.what(), error.number));
    }
  }

  Fields answer(const Desk::Line& line, const Fields& request) {
    const std::string& kind = request[0];
    if (kind == kOpen) return open(request);
    if (kind == kFind) return find_claim();
    if (kind == kNewest) return find_newest(key_in(request));
    if (kind == kFlush) return fields_of(drain_.flush(number_at(request, 2)));
    if (kind == kIsOnDisk) return fields_of(drain_.is_on_disk(number_at(request, 2)));
    const Key key = key_in(request);
    if (key != read_key_) read_record_ = folder_.record_of(key);
    read_key_ = key;
    if (kind == kRestored) {
      drain_.retention().give_up_after(key);
      drain_.retention().note_restored(key, read_record_.step);
      return {};
    }
    const Piece& piece = read_record_.pieces.at(number_at(request, 5));
    if (kind == kLoad) {
      folder_.read_piece(key, piece, [&](std::uint64_t at, Bytes slice) {
        const auto offset = static_cast<off_t>(number_at(request, 6) + at);
        checked(::pwrite(line.memory->get(), slice.data(), slice.size(), offset),
                "write to a rank's memory");
      });
    }
    return fields_of(piece.bytes, piece.checksum);
  }

  Fields open(const Fields& request) {
    if (!tenancy_.is_entitled()) {
      Claim claim = tenancy_.claim();
      claim.owner = {folder_.job_name(), number_at(request, 3), request.at(4),
                     number_at(request, 5), request.at(6)};
      claim.run = number_at(request, 7);
      claim.attempt = number_at(request, 8);
      tenancy_ = Tenancy(folder_, claim, number_at(request, 9));
    }
    if (number_at(request, 10) != 0) tenancy_.allow_other_ranks();
    drain_.open(number_at(request, 2) != 0 ? Tenancy::Right::resume : Tenancy::Right::none,
                {time_to_notice(), settings_.grace});
    Fields answer = fields_of(tenancy_.is_held(), tenancy_.view());
    for (const std::uint64_t run : tenancy_.claim().superseded) answer.push_back(field_of(run));
    if (tenancy_.is_held()) answer.push_back(field_of(tenancy_.claim().run_or_id()));
    return answer;
  }

  Fields find_claim() {
    for (Duration waited{};; waited += kTick, storage_.sleep(kTick)) {
      const std::optional<bool> is_found = drain_.join();
      if (is_found.value_or(true) || waited >= time_to_notice())
        return fields_of(is_found.value_or(false), is_found.has_value());
      // NFS remembers that a name was missing until its folder is opened again.
      for (Path above = folder_.root(); above != above.parent_path(); above = above.parent_path()) {
        if (!storage_.list(above).empty()) break;
      }
    }
  }

  Fields find_newest(const Key& limit) {
    if (!tenancy_.is_entitled()) throw Refusal(folder_.path().string() + " may be another job's");
    std::uint64_t damaged = 0;
    const bool was_whole = folder_.was_whole();
    if (limit != kAfterAll) drain_.retention().note_damaged(limit);
    const auto newest = folder_.newest(limit, [&](const Key& passed, const DiskError& error) {
      drain_.retention().note_damaged(passed);
      ++damaged;
      log_line("passing over a checkpoint: {}", error.what());
    });
    if (!newest && was_whole) ++damaged;
    const bool follows_a_job = tenancy_.key_of(0).claim > 1;
    if (!newest && damaged == 0 && limit == kAfterAll && follows_a_job)
      log_line("no checkpoint of this job has reached {}", folder_.root().string());
    if (!newest && damaged == 0 && limit == kAfterAll) drain_.retention().give_up_after({});
    if (!newest) return fields_of(damaged);
    if (limit == kAfterAll && tenancy_.claim().launch == 0 &&
        folder_.claim_has(tenancy_.key_of(0).claim - 1, kEndedFile)) {
      log_line(
          "{} had come to its end, but goes on, since no script has marked it with `landfall "
          "finish`. For a new run, choose another name or folder",
          name_job(folder_.job_name()));
    }
    const auto& [key, record] = *newest;
    // A job that was paused may have made its first checkpoint while this one claimed the folder.
    require_owner(folder_, tenancy_.claim().owner, true);
    return fields_of(damaged, key.claim, key.sequence, key.id, record.step, record.owner.ranks);
  }

  /// How long a job takes to learn that it has failed.
  Duration time_to_notice() const { return settings_.silence / 3 * 5; }

  Settings settings_ = settings_from_environment();
  int node_;
  bool is_replacement_;
  Desk desk_;
  PosixStorage storage_;
  Folder folder_;
  Tenancy tenancy_;
  Drain drain_;
  bool keeps_lease_ = false;
  Key read_key_;
  Record read_record_;
  // The listening thread's.
  std::uint64_t activity_ = 0;
  Duration stalled_{};
  Duration stalled_at_end_{};
};

int run_writer(int argc, char** argv) {
  if (argc != kWriterArguments || argv[1] != own_version()) {
    log_line("landfall-writer {} is started by the library of the same version, not by hand",
             own_version());
    return kEngineOfOtherVersion;
  }
  // Its work begins when a signal has ended the ranks.
  sigset_t all;
  ::sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  raise_descriptor_limit();
  const Fields arguments(argv, argv + argc);
  const bool is_backup = number_at(arguments, kRoleArgument) == kBackup;
  if (is_backup) name_process(kBackupName);
  // mpirun kills a rank's whole process group. In a session of its own, Linux might give the writer
  // as much processor time as all ranks together.
  ::setpgid(0, 0);
  // As the rank's child it would confuse a program that waits for its own.
  std::array<int, 2> started{};
  checked(::pipe(started.data()), "open a pipe");
  const pid_t child = checked(::fork(), "start a process");
  if (child == 0 && ::lockf(kWriterListenerFd, F_TLOCK, 0) != 0) {
    if (errno != EAGAIN) checked(-1, "lock its socket");
    ::_exit(0);  // Another rank has started one too.
  }
  // Without a line it would never learn of the job's end. A socket that is shut down has none,
  // though it reads as ready.
  pollfd calls{kWriterListenerFd, POLLIN | POLLRDHUP, 0};
  if (child == 0 && (::poll(&calls, 1, 0) != 1 || calls.revents != POLLIN)) ::_exit(0);
  // The rank waits for the parent, and must then find the lock taken.
  ::close(started[1]);
  if (char none = 0; child != 0) ::_exit(static_cast<int>(::read(started[0], &none, 1)));
  Writer writer(arguments);
  if (is_backup) writer.run_as_backup();
  writer.run();
}

}  // namespace
}  // namespace landfall::disk

int main(int argc, char** argv) try {
  return landfall::disk::run_writer(argc, argv);
} catch (const std::exception& error) {
  landfall::log_line("the writer of checkpoints has failed: {}", error.what());
  ::_exit(1);
}
