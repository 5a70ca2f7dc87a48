#include <limits>

#include "landfall/bootstrap.hpp"

namespace landfall {
namespace {

/// The last entry is the total.
std::vector<int> offsets_of(const std::vector<int>& lengths) {
  std::vector<int> offsets = {0};
  for (const int bytes : lengths) {
    if (bytes < 0 || bytes > std::numeric_limits<int>::max() - offsets.back()) {
      throw Error(Code::startup, "bootstrap.allgather delivered impossible lengths");
    }
    offsets.push_back(offsets.back() + bytes);
  }
  return offsets;
}

}  // namespace

std::vector<std::string> AllgathervBootstrap::allgather(std::string_view mine) {
  const int length = static_cast<int>(mine.size());
  const std::vector<int> even(size(), sizeof length);
  std::vector<int> lengths(size());
  allgatherv(&length, lengths.data(), even.data(), offsets_of(even).data());

  const std::vector<int> offsets = offsets_of(lengths);
  std::string all(offsets.back(), '\0');
  allgatherv(mine.empty() ? "" : mine.data(), all.data(), lengths.data(), offsets.data());

  std::vector<std::string> parts(size());
  for (int rank = 0; rank < size(); ++rank) parts[rank] = all.substr(offsets[rank], lengths[rank]);
  return parts;
}

}  // namespace landfall
