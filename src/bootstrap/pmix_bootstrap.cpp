#include "bootstrap/pmix_bootstrap.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <optional>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/patience.hpp"
#include "base/silence.hpp"
#include "bootstrap/attendant.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/pmix_library.hpp"
#include "bootstrap/presence.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// How long to ask around, after the deadline, for who did join.
constexpr Duration kRollCallTime = std::chrono::seconds(2);
constexpr Duration kRollCallPause = std::chrono::milliseconds(10);
constexpr std::string_view kFirstKey = "landfall";

/// Open MPI's server ends no more fences once it has taken enough disconnections for crashes.
bool fences_have_stalled = false;

/// A fence that is given up stays open, and so do the values put for it. Either may pair up with
/// those of another try.
bool has_given_up_a_gather = false;
constexpr std::string_view kOutOfStep =
    "the ranks are out of step, since some have tried again after a failed start-up. Raise "
    "LANDFALL_STARTUP_TIMEOUT, so that the first try succeeds";

std::string or_out_of_step() {
  return has_given_up_a_gather ? fmt::format(", or {}", kOutOfStep) : "";
}

bool is_under_open_mpi() { return environment_value("OMPI_COMM_WORLD_SIZE").has_value(); }

/// Open MPI 4's server can. That of version 5 deadlocks if ranks ask it for keys that come later.
bool can_do_without_fences() { return environment_value("OMPI_MCA_orte_hnp_uri").has_value(); }

/// Processes are named as in /proc. Empty if it is gone.
std::string parent_of(std::string_view process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::string line;
  while (std::getline(status, line) && !line.starts_with("PPid:\t")) continue;
  return status ? line.substr(line.find('\t') + 1) : "";
}

/// The link in /proc to the program of the mpirun or daemon that has started this rank, or nothing.
std::string find_open_mpi_daemon() {
  const std::array daemons = {"orterun", "orted", "prte", "prted"};
  if (!is_under_open_mpi()) return "";
  for (std::string process = parent_of("self"); !process.empty(); process = parent_of(process)) {
    std::string link = fmt::format("/proc/{}/exe", process);
    std::error_code ignored;
    const std::string program = std::filesystem::read_symlink(link, ignored).filename();
    if (std::ranges::count(daemons, program) != 0) return link;
  }
  return "";
}

/// Each rank that runs is a child of that daemon.
int count_children(const std::filesystem::path& daemons_link) {
  const std::string daemon = daemons_link.parent_path().filename();
  int count = 0;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    if (!entry.is_symlink(ignored) && parent_of(entry.path().filename().native()) == daemon)
      ++count;
  }
  return count;
}

enum class Search : std::uint8_t { cache, everywhere };

struct FreeValue {
  void operator()(pmix_value_t* value) const {
    if (value->type == PMIX_BYTE_OBJECT) std::free(value->data.bo.bytes);
    if (value->type == PMIX_STRING) std::free(value->data.string);
    std::free(value);
  }
};
using Value = std::unique_ptr<pmix_value_t, FreeValue>;

/// A call that PMIx completes on its own thread, perhaps long after we have stopped waiting. So it
/// owns the arguments too.
struct Call {
  std::vector<pmix_proc_t> processes;
  std::string key;
  pmix_info_t info{};
  std::promise<pmix_status_t> status;
};

void complete(pmix_status_t status, void* data) {
  const std::unique_ptr<Call> call(static_cast<Call*>(data));
  call->status.set_value(status);
}

template <class Begin>
std::future<pmix_status_t> start_call(std::vector<pmix_proc_t> processes, const std::string& key,
                                      Begin begin) {
  auto* call = new Call{std::move(processes), key, {}, {}};
  auto status = call->status.get_future();
  const pmix_status_t begun = begin(call);
  if (begun != PMIX_SUCCESS)
    complete(begun == PMIX_OPERATION_SUCCEEDED ? PMIX_SUCCESS : begun, call);
  return status;
}

class PmixBootstrap final : public Bootstrap, public Attendant {
 public:
  int rank() const override { return rank_; }
  int size() const override { return size_; }

  PlainVector<std::string> allgather(std::string_view mine) override {
    // A server that has taken one disconnection for a crash ends no fence of a lone rank.
    if (size_ == 1) return {std::string(mine)};
    try {
      return gather(mine);
    } catch (const Error&) {
      has_given_up_a_gather = true;
      throw;
    }
  }

  /// Slurm kills the whole step when a connected rank dies. And only here does no disconnection
  /// cut short a later fence, of this program or the next: no rank goes on before all have been
  /// here.
  void joined() noexcept override {
    presence_.reset();
    pmix_.reset();
    has_given_up_a_gather = false;
  }

  /// Nothing else ends the ranks of an mpirun that was killed, as they are not connected.
  bool has_lost_launcher() const noexcept override {
    char letter = 0;
    const auto is_gone = [&](const char* link) {
      return ::readlink(link, &letter, 1) < 0 && errno == ENOENT;
    };
    // The program may have changed its root.
    return !daemon_.empty() && is_gone(daemon_.c_str()) && !is_gone("/proc/thread-self/exe");
  }

 private:
  std::vector<std::string> gather(std::string_view mine) {
    // PMIx caches all of a rank's keys at once, those of an earlier program in this task too. So
    // only the first key is fixed, and in each gather rank 0 draws the next.
    static std::string next_key(kFirstKey);
    const std::string key = next_key;
    const std::string round = std::to_string(rounds_++);
    publish(key, pack({std::string(mine), fmt::format("landfall.{:x}", std::random_device()()),
                       round, has_given_up_a_gather ? "again" : ""}));
    fences_have_stalled ? poll_all(key) : await_all(key);
    std::vector<std::string> all(size_);
    bool all_published = false;
    for (int rank = 0; rank < size_; ++rank) {
      // A fence may match another library's, and PMIx_Get may wait for ever for a missing key.
      Value value = get(rank, key.c_str(), PMIX_BYTE_OBJECT, Search::cache);
      if (!value && !std::exchange(all_published, true)) require_all_published(key);
      if (!value) value = get(rank, key.c_str(), PMIX_BYTE_OBJECT);
      if (!value) throw Error(Code::startup, fmt::format("rank {} did not join", rank), 0, rank);
      const Fields fields = unpack({value->data.bo.bytes, value->data.bo.size});
      // Another version has no round, and is refused by the caller.
      if (fields.size() > 3 && fields[2] != round && (has_given_up_a_gather || !fields[3].empty()))
        throw out_of_step();
      all[rank] = fields.at(0);
      if (rank == 0) next_key = fields.at(1);
    }
    return all;
  }

  pmix_proc_t process(pmix_rank_t rank) const {
    pmix_proc_t other = pmix_->self;
    other.rank = rank;
    return other;
  }

  Value get(pmix_rank_t rank, const char* key, pmix_data_type_t type,
            Search search = Search::everywhere) const {
    const pmix_proc_t owner = process(rank);
    pmix_value_t* found = nullptr;
    const pmix_info_t optional = pmix_flag(PMIX_OPTIONAL);
    const bool cached = search == Search::cache;
    if (pmix_->get(&owner, key, cached ? &optional : nullptr, cached ? 1 : 0, &found) !=
        PMIX_SUCCESS)
      return nullptr;
    Value value(found);
    return value->type == type ? std::move(value) : nullptr;
  }

  int job_size() const {
    const Value size = get(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, PMIX_UINT32);
    if (!size) throw Error(Code::startup, "the launcher does not give the job's size through PMIx");
    return static_cast<int>(size->data.uint32);
  }

  void publish(const std::string& key, std::string bytes) const {
    pmix_value_t value{};
    value.type = PMIX_BYTE_OBJECT;
    value.data.bo = {bytes.data(), bytes.size()};
    pmix_->check(pmix_->put(PMIX_GLOBAL, key.c_str(), &value), "publish this rank");
    pmix_->check(pmix_->commit(), "publish this rank");
  }

  /// Open MPI 4's server can take a disconnection for a crash, and from then on ends a wildcard's
  /// fence one rank short. Slurm's cannot fence a list of ranks across nodes.
  std::vector<pmix_proc_t> everybody() const {
    if (!is_under_open_mpi()) return {process(PMIX_RANK_WILDCARD)};
    std::vector<pmix_proc_t> all(size_);
    for (int rank = 0; rank < size_; ++rank) all[rank] = process(rank);
    return all;
  }

  /// This rank's index among those that share its server, and their number.
  std::pair<int, int> local_place() const {
    const auto index = environment_value("OMPI_COMM_WORLD_LOCAL_RANK");
    const auto count = environment_value("OMPI_COMM_WORLD_LOCAL_SIZE");
    // Open MPI 4's server may list the peers of another machine.
    if (index && count) return {parse_count(*index, 0, INT_MAX), parse_count(*count, 1, INT_MAX)};
    const Value list = get(PMIX_RANK_WILDCARD, PMIX_LOCAL_PEERS, PMIX_STRING);
    const auto peers = split(list ? list->data.string : "", ',');
    const auto self = std::ranges::find(peers, std::to_string(rank_));
    if (self == peers.end()) return {0, 1};
    return {self - peers.begin(), peers.size()};
  }

  /// A server ends an open fence without any of its ranks that disconnects, as MPI_Finalize and
  /// the end of an earlier program do. So no rank opens one before those of its machine are all
  /// here. See journal/bugs/join-fails-after-mpi-finalize.md.
  void await_neighbours(Duration& patience) {
    const auto [index, count] = local_place();
    Presence& presence = presence_.emplace(
        environment_value("PMIX_SERVER_URI2").value_or("") + pmix_->self.nspace, index, count);
    const int neighbours = count;
    // Ranks that have since moved to other network namespaces still meet in the fence.
    Duration half = patience / 2;
    patience -= half;
    // One that has exited never comes, and the fence names it. The daemon may still be starting it.
    constexpr int kPausesPerCount = 50;
    constexpr int kShortCounts = 4;
    int pauses = 0;
    int short_counts = 0;
    const auto is_over = [&] { return presence.have_all_come() || short_counts == kShortCounts; };
    spend_while_awake(half, [&](Duration time) {
      for (const Time end = clock_now() + time; !is_over() && clock_now() < end;) {
        std::this_thread::sleep_for(kRollCallPause);
        if (!daemon_.empty() && ++pauses % kPausesPerCount == 0)
          short_counts = count_children(daemon_) < neighbours ? short_counts + 1 : 0;
      }
      return is_over();
    });
    patience += half;
  }

  /// Not every launcher honours PMIX_TIMEOUT, so the deadline is kept here.
  void await_all(const std::string& key) {
    Duration patience = timeout_;
    if (!presence_) await_neighbours(patience);
    auto fence = start_call(everybody(), key, [this](Call* call) {
      call->info = pmix_flag(PMIX_COLLECT_DATA);
      return pmix_->fence_nb(call->processes.data(), call->processes.size(), &call->info, 1,
                             complete, call);
    });
    const auto await_fence = [&](Duration time) {
      return fence.wait_for(time) != std::future_status::timeout;
    };
    if (!wait_while_awake(patience, await_fence)) {
      const std::vector<int> ranks = missing(key, kRollCallTime);
      // Only the first key may be left from an earlier program. Any other shows that its rank came.
      fences_have_stalled = ranks.empty() && key != kFirstKey && can_do_without_fences();
      if (fences_have_stalled) return;
      throw lateness(ranks);
    }
    if (const pmix_status_t status = fence.get(); status != PMIX_SUCCESS) {
      throw Error(Code::startup,
                  fmt::format("start-up failed: {} left without joining (PMIx: {}){}",
                              name(missing(key, kRollCallTime)), pmix_->error_string(status),
                              or_out_of_step()));
    }
  }

  void poll_all(const std::string& key) const {
    for (Silence waited(clock_now());; std::this_thread::sleep_for(kRollCallPause)) {
      const Duration limit = std::max(timeout_, waited.look(clock_now()) + kRollCallTime);
      const std::vector<int> ranks = missing(key, limit, waited);
      if (ranks.empty()) return;
      if (waited.look(clock_now()) >= timeout_) throw lateness(ranks);
    }
  }

  static Error out_of_step() {
    return {Code::startup, fmt::format("start-up failed: {}", kOutOfStep)};
  }

  Error lateness(const std::vector<int>& ranks) const {
    return {Code::startup,
            fmt::format("start-up failed: {} did not join within {} (LANDFALL_STARTUP_TIMEOUT){}",
                        name(ranks), format_duration(timeout_), or_out_of_step())};
  }

  void require_all_published(const std::string& key) const {
    const std::vector<int> ranks = missing(key, timeout_);
    if (ranks.empty()) return;
    if (has_given_up_a_gather) throw out_of_step();
    throw Error(Code::startup,
                fmt::format("start-up failed: {} did not join. Do all ranks start Landfall and MPI "
                            "in the same order, and did none time out before this one came?",
                            name(ranks)),
                0, ranks.front());
  }

  std::vector<int> missing(const std::string& key, Duration patience) const {
    Silence waited(clock_now());
    return missing(key, patience, waited);
  }

  /// The ranks whose `key` does not turn up before `waited`, which leaves out a suspension of the
  /// job, reaches `limit`.
  std::vector<int> missing(const std::string& key, Duration limit, Silence& waited) const {
    std::vector<std::future<pmix_status_t>> answers;
    answers.reserve(size_);
    for (int rank = 0; rank < size_; ++rank) {
      answers.push_back(start_call({process(rank)}, key, [this](Call* call) {
        const auto done = [](pmix_status_t status, pmix_value_t*, void* data) {
          complete(status, data);
        };
        return pmix_->get_nb(call->processes.data(), call->key.c_str(), nullptr, 0, done, call);
      }));
    }
    std::vector<int> ranks;
    for (int rank = 0; rank < size_; ++rank) {
      const auto is_answered = [&](Duration time) {
        return answers[rank].wait_for(time) == std::future_status::ready;
      };
      while (waited.look(clock_now()) < limit && !is_answered(kRollCallPause)) continue;
      if (!is_answered({}) || answers[rank].get() != PMIX_SUCCESS) ranks.push_back(rank);
    }
    return ranks;
  }

  std::string name(const std::vector<int>& ranks) const {
    std::set<std::string> hosts;
    for (const int rank : ranks) {
      if (const Value host = get(rank, PMIX_HOSTNAME, PMIX_STRING)) hosts.insert(host->data.string);
    }
    if (ranks.empty()) return "some ranks";
    return fmt::format("{} (on {})", name_all("rank", ranks), fmt::join(hosts, ", "));
  }

  Duration timeout_ = settings_from_environment().startup_timeout;
  std::unique_ptr<PmixLibrary> pmix_ = std::make_unique<PmixLibrary>();
  int rank_ = static_cast<int>(pmix_->self.rank);
  int size_ = job_size();
  int rounds_ = 0;
  std::optional<Presence> presence_;
  std::string daemon_ = find_open_mpi_daemon();
};

}  // namespace

std::unique_ptr<Bootstrap> make_pmix_bootstrap() { return std::make_unique<PmixBootstrap>(); }

}  // namespace landfall
