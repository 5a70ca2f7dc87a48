#include "options.hpp"

#include <fmt/format.h>
#include <strings.h>

#include <cstdlib>
#include <string>

#include "failure.hpp"
#include "interpose.hpp"
#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall::mpi {
namespace {

template <class Parse>
void read(const char* variable, Parse parse) {
  const char* text = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  if (text == nullptr || *text == '\0') return;
  try {
    parse(text);
  } catch (const Error& error) {
    throw Error(Code::startup, fmt::format("{}: {}", variable, error.what()));
  }
}

/// "MPI_Gather" or "gather"
std::size_t parse_operation(std::string_view text) {
  const std::string name(text);
  std::vector<std::string_view> known;
  for (const OperationTraits& operation : kOperations) {
    if (strcasecmp(operation.name, name.c_str()) == 0 ||
        strcasecmp(operation.name, ("MPI_" + name).c_str()) == 0) {
      return known.size();
    }
    known.emplace_back(operation.name);
  }
  throw Error(Code::invalid_argument,
              fmt::format("'{}' is none of {}", text, fmt::join(known, ", ")));
}

}  // namespace

Options Options::from_environment(MPI_Comm world) {
  Options options;
  read("LANDFALL_MPI_REPORT", [&](auto text) { options.report = parse_switch(text); });
  read("LANDFALL_MPI_MIN_BLOCK", [&](auto text) { options.least_block_bytes = parse_size(text); });
  read("LANDFALL_MPI_LEAVE", [&](auto text) {
    for (const auto name : split(text, ',')) options.left.at(parse_operation(name)) = true;
  });
  check(LANDFALL_OWN(MPI_Bcast)(&options, sizeof options, MPI_BYTE, 0, world));
  return options;
}

}  // namespace landfall::mpi
