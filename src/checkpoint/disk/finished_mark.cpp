#include "checkpoint/disk/finished_mark.hpp"

#include <thread>

#include "base/log.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/tenancy.hpp"

namespace landfall::disk {
namespace {

void warn(std::string_view cause) {
  log_line("the run has failed, but its folder may say that it has finished: {}", cause);
}

}  // namespace

std::future<void> begin_revoking(const FinishedMarks& marks, const char* file) try {
  if (marks.empty()) return {};
  std::packaged_task<void()> task([marks, file] {
    for (const auto& [id, mark] : marks) {
      try {
        PosixStorage storage;
        Tenancy tenancy({storage, mark.root, mark.name},
                        {.owner = {}, .id = id, .host = {}, .boot = {}});
        tenancy.mark_failed(file);
      } catch (const std::exception& error) {
        warn(error.what());
      }
    }
  });
  std::future<void> done = task.get_future();
  std::thread(std::move(task)).detach();
  return done;
} catch (const std::system_error& error) {
  warn(error.what());
  return {};
}

void revoke(const FinishedMarks& marks, const char* file, Duration patience) {
  const std::future<void> done = begin_revoking(marks, file);
  if (done.valid() && done.wait_for(patience) != std::future_status::ready)
    warn(marks.begin()->second.root + " does not answer");
}

}  // namespace landfall::disk
