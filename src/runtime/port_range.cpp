#include "runtime/port_range.hpp"

#include <map>
#include <mutex>

namespace landfall {
namespace {

struct TakenPorts {
  int end;
  std::weak_ptr<const int> job;
};

std::mutex mutex;

std::map<int, TakenPorts>& ranges() {
  static auto& by_first = *new std::map<int, TakenPorts>;  // An exit handler may join a job.
  return by_first;
}

int first_free(int lowest, int count) {
  int first = lowest;
  for (const auto& [begin, range] : ranges()) {
    if (!range.job.expired() && begin < first + count && first < range.end) first = range.end;
  }
  return first;
}

}  // namespace

int count_taken_ports(int lowest) {
  const std::scoped_lock lock(mutex);
  return first_free(lowest, 1) - lowest;
}

std::shared_ptr<const int> take_ports(int lowest, int count) {
  const std::scoped_lock lock(mutex);
  auto first = std::make_shared<const int>(first_free(lowest, count));
  ranges()[*first] = {*first + count, first};
  return first;
}

}  // namespace landfall
