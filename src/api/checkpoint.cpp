#include <fmt/format.h>

#include "checkpoint/checkpoints.hpp"
#include "runtime/session.hpp"

namespace landfall {
namespace {

Checkpoints& prepare(Job& job, Session& session, const char* call, const auto& arrays) {
  job.check();
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    if (arrays[index].data() != nullptr || arrays[index].empty()) continue;
    throw Error(Code::invalid_argument,
                fmt::format("{}: array {} of {} is null", call, index + 1, arrays.size()));
  }
  if (!session.checkpoints) {
    session.checkpoints = std::make_shared<Checkpoints>(job, session.memory());
  }
  return *session.checkpoints;
}

}  // namespace

void Job::checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays) {
  prepare(*this, *session_, "checkpoint", arrays).save(step, arrays);
}

std::optional<std::uint64_t> Job::restore_bytes(std::span<const std::span<std::byte>> arrays) {
  return prepare(*this, *session_, "restore", arrays).restore(arrays);
}

}  // namespace landfall
