#include "report.hpp"

#include <fmt/format.h>

#include <numeric>
#include <vector>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

/// By Outcome.
constexpr std::array kReasons = {
    "carried",
    "left to MPI: LANDFALL_MPI_LEAVE names it",
    "left to MPI: blocks below LANDFALL_MPI_MIN_BLOCK",
    "left to MPI: on an inter-communicator",
    "left to MPI: on a communicator of a session, or with another job's processes",
    "left to MPI: a buffer is in a GPU's memory",
    "left to MPI: not an all-to-all, gather or scatter",
    "left to MPI: point-to-point",
};

template <class Column>
std::vector<std::uint64_t> reduced(const Column& column, MPI_Op operation, MPI_Comm world) {
  const std::vector<std::uint64_t> own(column.begin(), column.end());
  std::vector<std::uint64_t> all(own.size());
  check(LANDFALL_OWN(MPI_Reduce)(own.data(), all.data(), static_cast<int>(all.size()), MPI_UINT64_T,
                                 operation, 0, world));
  return all;
}

}  // namespace

void Report::add(const Sample& sample) {
  const std::size_t row = sample.function * kOutcomes + static_cast<std::size_t>(sample.outcome);
  calls_.at(row) += sample.counts ? 1 : 0;
  bytes_.at(row) += sample.sent_bytes;
  nanoseconds_.at(row) += std::chrono::nanoseconds(Sample::Clock::now() - sample.began).count();
}

std::string Report::text(MPI_Comm world) const {
  static_assert(kReasons.size() == kOutcomes);
  const std::vector<std::uint64_t> calls = reduced(calls_, MPI_SUM, world);
  const std::vector<std::uint64_t> bytes = reduced(bytes_, MPI_SUM, world);
  const std::vector<std::uint64_t> nanoseconds = reduced(nanoseconds_, MPI_MAX, world);

  std::uint64_t all_carried = 0;
  std::uint64_t carried_bytes = 0;
  std::uint64_t all_made = 0;
  std::string shares;
  std::string table;
  for (std::size_t function = 0; function < kCalls.size(); ++function) {
    const std::string_view name = kCalls.at(function).name;
    std::uint64_t made = 0;
    for (std::size_t outcome = 0; outcome < kOutcomes; ++outcome) {
      const std::size_t row = function * kOutcomes + outcome;
      if (calls[row] == 0) continue;
      if (static_cast<Outcome>(outcome) < Outcome::never_carried) made += calls[row];
      const std::string megabytes = bytes[row] > 0 ? fmt::format("{:.3f}", bytes[row] / 1e6) : "-";
      table += fmt::format("  {:<26}{:>10}{:>14}{:>11.4f}  {}\n", name, calls[row], megabytes,
                           nanoseconds[row] / 1e9, kReasons.at(outcome));
    }
    const std::uint64_t carried = calls[function * kOutcomes];
    if (made > 0) shares += fmt::format(", {} {} of {}", name, carried, made);
    all_carried += carried;
    carried_bytes += bytes[function * kOutcomes];
    all_made += made;
  }
  const std::uint64_t all_calls = std::reduce(calls.begin(), calls.end());
  const std::uint64_t all_bytes = std::reduce(bytes.begin(), bytes.end());
  return fmt::format(
      "landfall: left {} of {} calls to MPI, with {:.3f} of {:.3f} MB\n"
      "landfall: carried {} of {} MPI calls of the kinds that it takes{}\n"
      "  {:<26}{:>10}{:>14}{:>11}\n{}",
      all_calls - all_carried, all_calls, (all_bytes - carried_bytes) / 1e6, all_bytes / 1e6,
      all_carried, all_made, shares, "function", "calls", "MB sent", "seconds", table);
}

}  // namespace landfall::mpi
