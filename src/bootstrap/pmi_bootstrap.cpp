// Speaks version 1 of the PMI wire protocol: lines of `name=value` words. MPICH ships no library
// for it, and shares the socket with us if the program uses MPI too.
#include "bootstrap/pmi_bootstrap.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/exit_handler.hpp"
#include "base/patience.hpp"
#include "base/waiting.hpp"
#include "bootstrap/attendant.hpp"
#include "bootstrap/compression.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/pmi_line.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Of a contribution in one value. A whole line may have 1,024 characters.
constexpr std::size_t kPieceBytes = 480;
constexpr int kBase64 = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
/// The first character of a value.
constexpr char kMorePieces = '+';
constexpr char kLastPiece = '.';
/// Precedes a rank's bytes in a merged value, which has an empty field for a rank that is missing.
constexpr char kPresent = '=';
/// The most values that a rank reads in one round.
constexpr int kFanIn = 8;
/// For the other ranks to get the same error, and say so, before the launcher kills them.
constexpr std::chrono::seconds kTimeToReact(2);

int number_from(const char* variable) {
  const auto text = environment_value(variable);
  return text ? std::atoi(text->c_str()) : -1;
}

/// 0 unless `fd` is a socket.
ino_t socket_identity(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

// Noted as the library loads, since MPI_Finalize closes the socket and its number is used again.
const int kSocket = number_from("PMI_FD");
const ino_t kSocketIdentity = socket_identity(kSocket);

/// The process that has joined a job, which a forked child has not.
std::atomic<pid_t> member = 0;
/// Joined, and neither failed nor left in good order.
std::atomic<int> open_jobs = 0;
std::atomic<int> jobs_left = 0;
std::atomic<bool> has_failed = false;
std::atomic<bool> is_at_fault = false;
/// The launcher still has this rank in that barrier, and its answer would pass for the next.
std::atomic<bool> has_timed_out = false;

/// Sends a command, and returns the line that answers it.
std::string ask(const std::string& command, Duration timeout) {
  if (socket_identity(kSocket) != kSocketIdentity) {
    throw Error(Code::startup, "cannot reach the launcher through PMI: join before MPI_Finalize");
  }
  const std::string line = fmt::format("cmd={}\n", command);
  checked(TEMP_FAILURE_RETRY(::send(kSocket, line.data(), line.size(), MSG_NOSIGNAL)),
          "reach the launcher through PMI, which serves one program in each task");
  const auto await_bytes = [](Duration time) {
    return wait_any_readable({kSocket}, clock_now() + time);
  };
  std::string answer;
  while (!answer.ends_with('\n')) {
    if (!wait_while_awake(timeout, await_bytes)) {
      has_timed_out = true;
      throw Error(Code::startup, fmt::format("start-up failed: some ranks did not join within {} "
                                             "(LANDFALL_STARTUP_TIMEOUT)",
                                             format_duration(timeout)));
    }
    std::array<char, 1024> bytes{};
    const ssize_t count = checked(TEMP_FAILURE_RETRY(::read(kSocket, bytes.data(), bytes.size())),
                                  "hear the launcher through PMI");
    if (count == 0) throw Error(Code::startup, "the launcher has closed its PMI socket");
    answer.append(bytes.data(), count);
  }
  answer.pop_back();
  return answer;
}

/// The launcher kills all ranks when one ends without this, and only then: after a failure nothing
/// else would end a rank that is stuck. quick_exit() tells no status.
void finalize(std::optional<int> status) try {
  if (member.exchange(0) != ::getpid()) return;
  // The launcher may take an exit with 0 for the job's success. So then the other ranks get to
  // notice that this one has not left, and a rank that has had an error names a status.
  if (!has_failed && (open_jobs <= 0 || status.value_or(0) == 0)) {
    ask("finalize", std::chrono::seconds(5));
  } else if (has_failed) {
    ::fcloseall();  // Another rank's exit may end this one. It flushes as exit() is about to.
    // The first to exit gives the job its status.
    std::this_thread::sleep_for(is_at_fault ? kTimeToReact : kTimeToReact * 3 / 2);
    if (status == 0) ask("abort exitcode=1", std::chrono::seconds(5));
  }
} catch (const Error&) {
  // MPI_Finalize has said it, or the launcher is gone.
}

/// A handler that is added now runs after every other, and after every library's destructors. They
/// may yet write their output, or call MPI_Finalize, which needs the socket.
[[gnu::destructor]] void finalize_last() {
  if (member == 0) return;
  add_exit_handler([](int status, void* /*unused*/) { finalize(status & 0xff); });
}

std::string encode(std::string_view bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

std::string decode(std::string_view text) {
  std::string bytes(text.size(), '\0');
  std::size_t count = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &count, nullptr, kBase64) != 0) {
    throw Error(Code::startup, "the launcher has garbled a start-up message");
  }
  return bytes.substr(0, count);
}

/// The halts of the process's jobs, each with whether a job has been left in good order since.
struct Halts {
  std::mutex mutex;
  std::map<const std::atomic<std::uint32_t>*, bool> is_over;
};

Halts& halts() {
  static auto* const kHalts = new Halts;  // A static Job may outlive any other static.
  return *kHalts;
}

class PmiBootstrap final : public Bootstrap, public Attendant {
 public:
  PmiBootstrap() {
    demand("init pmi_version=1 pmi_subversion=1");
    store_ = pmi_field(demand("get_my_kvsname"), "kvsname");
    ::fcntl(kSocket, F_SETFD, FD_CLOEXEC);  // The engine is no rank.
  }

  ~PmiBootstrap() override { forget_halt(); }

  int rank() const override { return rank_; }
  int size() const override { return size_; }

  PlainVector<std::string> allgather(std::string_view mine) override {
    int round = publish(rank_, mine);
    std::function<std::string(int, int)> read = [this](int in_round, int rank) {
      const auto bytes = fetch(in_round, rank);
      return pack({bytes ? kPresent + *bytes : ""});
    };
    const auto read_all = [&](int first, int end) {
      std::string packed;
      for (int index = first; index < end; ++index) packed += read(round, index);
      return packed;
    };
    // Each value is a round trip to the launcher. So while there are many, some ranks each merge
    // kFanIn of them into one.
    int values = size_;
    for (int span = kFanIn; values > kFanIn; span *= kFanIn) {
      std::optional<std::string> merged;
      const int first = rank_ / span * kFanIn;
      if (rank_ % span == 0) merged = compress(read_all(first, std::min(first + kFanIn, values)));
      round = publish(rank_ / span, merged);
      values = (values + kFanIn - 1) / kFanIn;
      read = [this, span](int in_round, int index) {
        const auto bytes = fetch(in_round, index);
        return bytes ? expand(*bytes) : pack(Fields(std::min(span, size_ - index * span)));
      };
    }
    Fields all = unpack(read_all(0, values));
    for (int rank = 0; rank < size_; ++rank) {
      if (all.at(rank).empty()) {
        throw Error(Code::startup,
                    fmt::format("start-up failed: rank {} did not join. Do all ranks start "
                                "Landfall and MPI in the same order?",
                                rank),
                    0, rank);
      }
      all[rank].erase(0, 1);
    }
    return all;
  }

  void watch_halt(const std::atomic<std::uint32_t>& halt) override {
    const std::scoped_lock lock(halts().mutex);
    halts().is_over.emplace(halt_ = &halt, false);
  }

  void joined() noexcept override {
    is_open_ = true;
    jobs_left_before_ = jobs_left.load();
    if (open_jobs++ == 0) has_failed = false;  // It has got over an earlier job's failure.
    if (member.exchange(::getpid()) == 0) std::at_quick_exit([] { finalize(std::nullopt); });
  }
  void left() noexcept override {
    close();
    ++jobs_left;
    has_failed = false;  // Every rank has gone on since, so none is stuck.
    const std::scoped_lock lock(halts().mutex);
    for (auto& [halt, is_over] : halts().is_over) is_over = halt->load() != 0;
  }
  void report(const Error& error) noexcept override {
    // This may be old news. The rank that aborted knows whether they have all recovered since.
    const bool may_be_over = is_open_ && jobs_left != jobs_left_before_ &&
                             error.code() == Code::rank_aborted && error.rank() != rank_;
    close();
    if (forget_halt() || may_be_over) return;
    is_at_fault = error.rank() == rank_;
    has_failed = true;
  }

 private:
  /// Returns whether the ranks have recovered from it.
  bool forget_halt() {
    if (halt_ == nullptr) return false;
    const std::scoped_lock lock(halts().mutex);
    const auto entry = halts().is_over.extract(halt_);
    return entry && entry.mapped();
  }

  void close() {
    if (is_open_.exchange(false)) --open_jobs;
  }

  std::string demand(const std::string& command) const {
    if (has_timed_out) {
      throw Error(Code::startup, "cannot join again under mpiexec once a start-up has timed out");
    }
    std::string answer = ask(command, timeout_);
    if (const std::string code = pmi_field(answer, "rc"); code.empty() || code == "0")
      return answer;
    throw Error(Code::startup, fmt::format("the launcher refuses a PMI command: {}", answer));
  }

  std::string key(int round, int index, int piece) const {
    return fmt::format("kvsname={} key=landfall.{}.{}.{}", store_, round, index, piece);
  }

  /// Collective. Returns the round in which all ranks now find `value`, if there is one, at
  /// `index`.
  int publish(int index, std::optional<std::string_view> value) const {
    // A key is written once, so each round in the life of the process has its own.
    static std::atomic<int> rounds = 0;
    const int round = rounds++;
    for (int piece = 0; value; ++piece, value->remove_prefix(kPieceBytes)) {
      const char mark = value->size() > kPieceBytes ? kMorePieces : kLastPiece;
      demand(fmt::format("put {} value={}{}", key(round, index, piece), mark,
                         encode(value->substr(0, kPieceBytes))));
      if (mark == kLastPiece) break;
    }
    demand("barrier_in");
    return round;
  }

  std::optional<std::string> fetch(int round, int index) const {
    std::string bytes;
    for (int piece = 0;; ++piece) {
      const std::string value =
          pmi_field(ask("get " + key(round, index, piece), timeout_), "value");
      if (!value.starts_with(kMorePieces) && !value.starts_with(kLastPiece)) return std::nullopt;
      bytes += decode(value.substr(1));
      if (value.starts_with(kLastPiece)) return bytes;
    }
  }

  Duration timeout_ = settings_from_environment().startup_timeout;
  int rank_ = number_from("PMI_RANK");
  int size_ = number_from("PMI_SIZE");
  std::string store_;
  const std::atomic<std::uint32_t>* halt_ = nullptr;
  std::atomic<bool> is_open_ = false;
  std::atomic<int> jobs_left_before_ = 0;
};

}  // namespace

// Not `srun --mpi=pmi2`, which answers only one `init`, so that a later MPI_Init would hang.
bool has_pmi_launcher() { return kSocketIdentity != 0 && environment_value("MPI_LOCALNRANKS"); }

std::unique_ptr<Bootstrap> make_pmi_bootstrap() { return std::make_unique<PmiBootstrap>(); }

}  // namespace landfall
