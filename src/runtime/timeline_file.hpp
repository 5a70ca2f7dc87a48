#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <thread>

namespace landfall {

/// The file of one job's timeline, which the ranks of a machine share. A thread of its own writes
/// it, so that a disk that stalls or fills up harms nothing else.
class TimelineFile {
 public:
  /// Each event follows this.
  static constexpr std::string_view kSeparator = ",\n";

  /// Takes `path`, or a file beside it if an earlier attempt or another job of this run has.
  TimelineFile(std::filesystem::path path, int restarts, std::uint64_t job_id, int rank);
  TimelineFile(const TimelineFile&) = delete;
  TimelineFile& operator=(const TimelineFile&) = delete;
  /// Does not wait for a disk that has stalled, since an error may be on its way to the program.
  ~TimelineFile();

  /// A JSON member for a rank's first event, by which later jobs of its run know the file as taken.
  static const std::string& mark();

  /// Never waits for the disk.
  void append(std::string_view events);
  /// Waits a moment for what has been appended, so that a crash loses none of it, unless the disk
  /// is slow.
  void settle() const;
  /// Waits for all of it, however long that takes.
  void finish();

 private:
  class Writer;

  std::shared_ptr<Writer> writer_;
  std::thread thread_;
};

}  // namespace landfall
