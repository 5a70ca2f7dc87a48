#include "runtime/timeline_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <fstream>
#include <limits>
#include <mutex>
#include <optional>
#include <random>
#include <sstream>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/machine.hpp"
#include "base/quiet_thread.hpp"
#include "base/scope_exit.hpp"
#include "bootstrap/launcher_link.hpp"
#include "runtime/last_thread.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// The first events of the largest job lie within this.
constexpr std::streamoff kMarkedBytes = 16 << 20;
/// Steps do not wait for a disk whose last write took longer.
constexpr Duration kSlowWrite = 1ms;
constexpr Duration kPatience = 100ms;
constexpr Duration kLookPeriod = 250ms;
/// Beyond this every step waits, or a long stall would fill the memory.
constexpr std::size_t kLargestBacklog = std::size_t{16} << 20;
/// Locks lie beyond the events, since some file systems enforce them.
constexpr off_t kChoosingByte = std::numeric_limits<off_t>::max() - 2;
constexpr off_t kWritingByte = kChoosingByte - 2;

std::int64_t ticks_since_boot() noexcept {
  return std::chrono::steady_clock::now().time_since_epoch().count();
}

const std::int64_t kProgramStart = ticks_since_boot();

/// In ticks since the boot. Empty if the process cannot be seen from here.
std::string start_time_of(pid_t pid) {
  constexpr int kFieldsAfterName = 20;
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status, '\0');
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string field;
  for (int left = kFieldsAfterName; left > 0; --left) fields >> field;
  return field;
}

/// The same for the programs that one task of a launcher runs in turn.
std::uint64_t identify_run() {
  const std::string boot = boot_id();
  if (const auto link = environment_value(kLinkVariable)) return hash_text(boot + *link);
  if (const auto name = environment_value("PMIX_NAMESPACE"))
    return hash_text(boot + *name + environment_value("PMIX_SERVER_URI2").value_or(""));
  ucred launcher{};
  socklen_t size = sizeof launcher;
  const int pmi = std::atoi(environment_value("PMI_FD").value_or("-1").c_str());
  struct stat link {};
  if (getsockopt(pmi, SOL_SOCKET, SO_PEERCRED, &launcher, &size) == 0 && fstat(pmi, &link) == 0) {
    // In a container every run's launcher has the same number, which is 0 if it is outside.
    return hash_text(launcher.pid == 0 ? fmt::format("{} {}", boot, link.st_ino)
                                       : fmt::format("{} {} {}", boot, launcher.pid,
                                                     start_time_of(launcher.pid)));
  }
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

/// Returns the kind of lock that is in the way, for F_OFD_GETLK. A file system without locks shows
/// none, and a single job does without.
int lock_byte(int file, int command, short kind, off_t byte) {
  struct flock lock {};
  lock.l_type = kind;
  lock.l_whence = SEEK_SET;
  lock.l_start = byte;
  lock.l_len = 1;
  return TEMP_FAILURE_RETRY(fcntl(file, command, &lock)) == 0 ? lock.l_type : F_UNLCK;
}

/// Empty if there is no such file.
std::string opening_of(const std::filesystem::path& path) {
  constexpr std::size_t kLongest = 512;
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return {};
  std::string opening(kLongest, '\0');
  opening.resize(std::ifstream(path).read(opening.data(), kLongest).gcount());
  return opening;
}

/// The time of the opening follows this.
std::string time_key() {
  return fmt::format(R"("boot":"{:016x}","opened":)", hash_text(boot_id()));
}

/// Empty if that was by another clock.
std::optional<std::int64_t> time_of_opening(const std::filesystem::path& path) {
  const std::string opening = opening_of(path);
  const std::string key = time_key();
  const std::size_t found = opening.find(key);
  if (found == std::string::npos) return std::nullopt;
  const std::int64_t time = std::strtoll(opening.c_str() + found + key.size(), nullptr, 10);
  if (time > ticks_since_boot()) return std::nullopt;
  return time;
}

bool has_mark_of_this_run(const std::filesystem::path& path) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return false;
  std::ifstream file(path);
  std::string line;
  for (std::streamoff seen = 0; seen < kMarkedBytes && std::getline(file, line);
       seen += std::ssize(line) + 1) {
    if (line.find(TimelineFile::mark()) != std::string::npos) return true;
  }
  return false;
}

std::filesystem::path beside(std::filesystem::path path, std::string_view what, int number) {
  return path.replace_extension(fmt::format(".{}{}{}", what, number, path.extension().c_str()));
}

std::string writing(const std::filesystem::path& path) {
  return "write the timeline " + path.string();
}

Fd open_timeline(const std::filesystem::path& path) {
  return Fd(checked(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666), writing(path)));
}

/// Moves `path` on to the file that another rank has taken for the job, if one has.
bool find_taken(std::filesystem::path& path, const std::string& job_mark) {
  std::error_code ignored;
  std::filesystem::path next = path;
  for (int job = 2; std::filesystem::exists(next, ignored); next = beside(path, "job", job++)) {
    if (opening_of(next).find(job_mark) == std::string::npos) continue;
    path = next;
    return true;
  }
  return false;
}

/// Moves `path` on to the first file that is new or an earlier run's, and starts that afresh. Marks
/// alone do not tell, since spawned jobs and ranks in containers have their own. With a folder for
/// checkpoints, any earlier timeline may be of a shift that this one continues.
void take_free(std::filesystem::path& path, const std::string& job_mark) {
  const std::filesystem::path first = path;
  const bool has_shifts = environment_value("LANDFALL_CHECKPOINT_DIR").has_value();
  std::int64_t run_start = kProgramStart;
  for (int job = 2;; path = beside(first, "job", job++)) {
    const Fd file = open_timeline(path);
    const std::optional<std::int64_t> opened = time_of_opening(path);
    if ((opened && *opened >= run_start) || has_mark_of_this_run(path) ||
        lock_byte(file.get(), F_OFD_GETLK, F_WRLCK, kWritingByte) != F_UNLCK) {
      run_start = std::min(run_start, opened.value_or(run_start));
      continue;
    }
    if (has_shifts && !opening_of(path).empty()) continue;
    // It has one event, so that every later one can start with its comma.
    const std::string opening = fmt::format(
        R"([{{"ph":"M","name":"process_name","pid":1,"args":{{"name":"node 0",{},{},{}{}}}}})",
        job_mark, TimelineFile::mark(), time_key(), ticks_since_boot());
    checked(write(file.get(), opening.data(), opening.size()), writing(path));
    checked(ftruncate(file.get(), std::ssize(opening)), writing(path));
    return;
  }
}

/// Until the program ends or claims again, since it may yet spawn a job that has another mark.
void keep_in_use(const Fd& first) {
  static std::atomic<int> kept = -1;
  // Between jobs the program may have closed it, and opened a file of its own under that number.
  lock_byte(first.get(), F_OFD_SETLK, F_RDLCK, kWritingByte);
  if (const int last = kept.exchange(-1); last >= 0 && fcntl(last, F_GETSIG) == kOwnFileMark)
    close(last);
  fcntl(first.get(), F_SETSIG, kOwnFileMark);
  kept = fcntl(first.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
}

/// Moves `path` on to the job's file, which counts as in use while the result is open.
Fd claim(std::filesystem::path& path, std::uint64_t job_id) {
  // Jobs may form side by side, so ranks choose in turn.
  const Fd first = open_timeline(path);
  lock_byte(first.get(), F_OFD_SETLKW, F_WRLCK, kChoosingByte);
  const ScopeExit unlocks(
      [descriptor = first.get()] { lock_byte(descriptor, F_OFD_SETLK, F_UNLCK, kChoosingByte); });
  const std::string job_mark = fmt::format(R"("job":"{:016x}")", job_id);
  if (!find_taken(path, job_mark)) take_free(path, job_mark);
  keep_in_use(first);
  Fd file = open_timeline(path);
  fcntl(file.get(), F_SETSIG, kOwnFileMark);
  lock_byte(file.get(), F_OFD_SETLK, F_RDLCK, kWritingByte);
  checked(fcntl(file.get(), F_SETFL, O_APPEND), writing(path));
  return file;
}

}  // namespace

/// Its thread shares it, and may outlive the TimelineFile.
class TimelineFile::Writer {
 public:
  Writer(Fd file, int rank) : file_(std::move(file)), rank_(rank) {}

  void append(std::string_view events) {
    {
      const std::scoped_lock lock(mutex_);
      backlog_ += events;
      ++appended_;
    }
    has_work_.notify_one();
  }

  void settle() {
    std::unique_lock lock(mutex_);
    if (is_slow_ && backlog_.size() < kLargestBacklog) return;
    is_slow_ |= !await_written(lock);
  }

  /// Returns whether the thread ends without another write.
  bool close() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    has_work_.notify_one();
    return await_written(lock);
  }

  void run() {
    std::string events;
    for (std::unique_lock lock(mutex_);; events.clear()) {
      while (!has_work_.wait_for(lock, kLookPeriod,
                                 [&] { return written_ < appended_ || is_closed_; })) {
        lock.unlock();
        exit_if_the_program_has_ended();  // After a failure no other thread is left to see to it.
        lock.lock();
      }
      if (written_ == appended_) return;
      events.swap(backlog_);
      const std::uint64_t taken = appended_;
      lock.unlock();
      const Time start = clock_now();
      if (file_) write_out(events);
      const bool was_slow = clock_now() - start > kSlowWrite;
      lock.lock();
      is_slow_ = was_slow;
      written_ = taken;
      has_written_.notify_all();
    }
  }

 private:
  bool await_written(std::unique_lock<std::mutex>& lock) {
    return has_written_.wait_for(lock, kPatience, [&, all = appended_] { return written_ >= all; });
  }

  /// After a short write, the next one tells why, if the trouble lasts.
  void write_out(std::string_view events) {
    while (!events.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(write(file_.get(), events.data(), events.size()));
      if (count == std::ssize(events)) return;
      if (count <= 0) return give_up(errno);
      const std::size_t whole = events.rfind(kSeparator, count);
      if (!blank_out(count - whole)) return give_up(errno);
      if (whole == 0 && std::exchange(was_torn_, true)) return give_up(ENOSPC);
      events.remove_prefix(whole);
    }
  }

  /// Half an event would spoil the file for every reader, and other ranks may have written more.
  bool blank_out(std::size_t bytes) const {
    const std::string blanks(bytes, ' ');
    const off_t start = lseek(file_.get(), 0, SEEK_CUR) - std::ssize(blanks);
    return fcntl(file_.get(), F_SETFL, 0) == 0 &&
           pwrite(file_.get(), blanks.data(), bytes, start) >= 0 &&
           fcntl(file_.get(), F_SETFL, O_APPEND) == 0;
  }

  void give_up(int error) {
    file_ = {};
    log_line("rank {} cannot write its timeline, and gives it up: {}{}", rank_,
             std::generic_category().message(error), error == EFBIG ? "; raise ulimit -f" : "");
  }

  Fd file_;
  int rank_;
  bool was_torn_ = false;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_written_;
  std::string backlog_;
  std::uint64_t appended_ = 0;
  std::uint64_t written_ = 0;
  bool is_slow_ = false;
  bool is_closed_ = false;
};

TimelineFile::TimelineFile(std::filesystem::path path, int restarts, std::uint64_t job_id,
                           int rank) {
  if (restarts != 0) path = beside(path, "restart", restarts);
  const int retry = std::atoi(environment_value(kRetryVariable).value_or("0").c_str());
  if (retry != 0) path = beside(path, "retry", retry);
  const std::filesystem::path first = path;
  Fd file;
  try {
    file = claim(path, job_id);
  } catch (const Error& error) {
    // A bad path shows at the start. Later the disk may be full, and the work so far is at stake.
    if (restarts == 0 && retry == 0 && path == first) throw;
    log_line("rank {} goes on without a timeline: {}", rank, error.what());
  }
  writer_ = std::make_shared<Writer>(std::move(file), rank);
  thread_ = start_quiet_thread([writer = writer_] { writer->run(); });
}

TimelineFile::~TimelineFile() {
  if (!thread_.joinable()) return;
  if (writer_->close()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

const std::string& TimelineFile::mark() {
  static const auto* const kMark =
      new std::string(fmt::format(R"("run":"{:016x}")", identify_run()));
  return *kMark;
}

void TimelineFile::append(std::string_view events) { writer_->append(events); }

void TimelineFile::settle() const { writer_->settle(); }

void TimelineFile::finish() {
  writer_->close();
  if (thread_.joinable()) thread_.join();
}

}  // namespace landfall
