#include "runtime/port_range.hpp"

#include <map>
#include <mutex>

namespace landfall {

std::shared_ptr<const int> take_ports(int lowest, int count) {
  struct TakenPorts {
    int end;
    std::weak_ptr<const int> job;
  };
  static std::mutex mutex;
  static auto& ranges = *new std::map<int, TakenPorts>;  // An exit handler may join a job.
  const std::scoped_lock lock(mutex);
  int first = lowest;
  for (const auto& [begin, range] : ranges) {
    if (!range.job.expired() && begin < first + count && first < range.end) first = range.end;
  }
  auto taken = std::make_shared<const int>(first);
  ranges[first] = {first + count, taken};
  return taken;
}

}  // namespace landfall
