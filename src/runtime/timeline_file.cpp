#include "runtime/timeline_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <random>
#include <sstream>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/scope_exit.hpp"
#include "base/watcher_thread.hpp"
#include "bootstrap/launcher_link.hpp"
#include "runtime/last_thread.hpp"
#include "runtime/quiet_thread.hpp"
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
  std::string boot;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot);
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

enum class Owner { nobody, this_job, another_job };

/// The files of earlier runs are nobody's.
Owner owner_of(const std::filesystem::path& path, const std::string& job_mark) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return Owner::nobody;
  std::ifstream file(path);
  std::string line;
  for (std::streamoff seen = 0; seen < kMarkedBytes && std::getline(file, line);
       seen += std::ssize(line) + 1) {
    if (line.find(job_mark) != std::string::npos) return Owner::this_job;
    if (line.find(TimelineFile::mark()) != std::string::npos) return Owner::another_job;
  }
  return Owner::nobody;
}

std::filesystem::path beside(std::filesystem::path path, std::string_view what, int number) {
  return path.replace_extension(fmt::format(".{}{}{}", what, number, path.extension().c_str()));
}

/// Empty if another job of this run has the file.
Fd claim(const std::filesystem::path& path, std::uint64_t job_id) {
  const std::string action = "write the timeline " + path.string();
  Fd file(checked(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666), action));
  // Jobs may form side by side. A single one also does without, where the file system has no locks.
  std::ignore = TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX));
  const ScopeExit unlocks([descriptor = file.get()] { flock(descriptor, LOCK_UN); });
  const std::string job_mark = fmt::format(R"("job":"{:016x}")", job_id);
  const Owner owner = owner_of(path, job_mark);
  if (owner == Owner::another_job) return {};
  if (owner == Owner::nobody) {
    // It has one event, so that every later one can start with its comma.
    const std::string opening = fmt::format(
        R"([{{"ph":"M","name":"process_name","pid":1,"args":{{"name":"node 0",{},{}}}}})", job_mark,
        TimelineFile::mark());
    checked(write(file.get(), opening.data(), opening.size()), action);
    checked(ftruncate(file.get(), std::ssize(opening)), action);
  }
  checked(fcntl(file.get(), F_SETFL, O_APPEND), action);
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
    prctl(PR_SET_NAME, kWatcherThreadName);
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
  const std::filesystem::path first = path;
  Fd file;
  try {
    for (int job = 2; !(file = claim(path, job_id)); ++job) path = beside(first, "job", job);
  } catch (const Error& error) {
    // A bad path shows at the start. Later the disk may be full, and the work so far is at stake.
    if (restarts == 0 && path == first) throw;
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
