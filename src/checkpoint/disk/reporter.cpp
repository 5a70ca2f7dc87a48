#include "checkpoint/disk/reporter.hpp"

#include <fmt/format.h>

namespace landfall::disk {

bool Reporter::guarded(const std::string& failure, const std::function<void()>& work,
                       std::uint64_t sequence) {
  if (is_refused_) return false;
  try {
    work();
    return true;
  } catch (const DiskError& error) {
    if (error.is_absence() && may_be_removed(sequence)) return false;
    if (error.number == EIDRM) {  // The folder has been removed.
      status_.step_on_disk.reset();
      host_.show(status_);
    }
    if (is_new(error.number)) host_.say(failure + ": " + error.what());
  } catch (const LostOutput& loss) {
    is_refused_ = true;
    status_.done = UINT64_MAX;
    status_.loss = loss.what();
    host_.say(status_.loss + ". The run ends, and can go on from its last checkpoint on disk");
    host_.show(status_);
  } catch (const Refusal& refusal) {
    is_refused_ = true;
    status_.done = UINT64_MAX;
    host_.show(status_);
    if (node_ == 0) host_.say(fmt::format("no more checkpoints go to disk: {}", refusal.what()));
  }
  return false;
}

bool Reporter::may_be_removed(std::uint64_t sequence) {
  const Orders orders = host_.orders();
  if (node_ == 0 || orders.held.upper_bound(sequence) == orders.held.end()) return false;
  if (!orders.wants(sequence)) return true;
  // Node 0 may have learnt sooner that the job has ended.
  if (excused_ == 0) excused_ = sequence;
  return excused_ == sequence;  // Two in a row are a fault of the disk.
}

}  // namespace landfall::disk
