#include <fmt/format.h>

#include <limits>

#include "bootstrap/answer_board.hpp"
#include "bootstrap/launcher_link.hpp"
#include "landfall/bootstrap.hpp"
#include "settings/settings.hpp"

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

/// An MPI that speaks neither PMIx nor PMI gives each rank of `landfall run` a world of its own.
void refuse_lone_rank_of_many() {
  const std::string started = environment_value(kSizeVariable).value_or("1");
  if (started == "1") return;
  const auto link = environment_value(kLinkVariable);
  if (link && AnswerBoard(open_link(*link).board).serves_mpi()) return;
  throw Error(
      Code::startup,
      fmt::format("`landfall run` started {} ranks, but each would join a job of its own, "
                  "since its MPI has used neither PMIx nor PMI. Start the program with that "
                  "MPI's own launcher, or join without a communicator",
                  started));
}

}  // namespace

PlainVector<std::string> AllgathervBootstrap::allgather(std::string_view mine) {
  if (size() == 1) refuse_lone_rank_of_many();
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
