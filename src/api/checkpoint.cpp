#include <fmt/format.h>

#include "api/team_state.hpp"
#include "checkpoint/checkpoints.hpp"
#include "runtime/session.hpp"

namespace landfall {
namespace {

/// Beyond any memory, yet safe to add up over all ranks.
constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 48;

Checkpoints& prepare(Job& job, Team::State& world, Operation call, const auto& arrays) {
  job.check();
  std::uint64_t room = kMostBytes;
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    const auto refuse = [&](std::string_view why) {
      throw Error(Code::invalid_argument, fmt::format("{}: array {} of {} {}", to_string(call),
                                                      index + 1, arrays.size(), why));
    };
    const std::size_t bytes = arrays[index].size();
    if (arrays[index].data() == nullptr && bytes != 0) refuse("is null");
    if (bytes > room)
      refuse(fmt::format("has the impossible size of {} bytes", static_cast<std::int64_t>(bytes)));
    room -= bytes;
  }
  // The steps that follow are ordinary collectives, which could pass for those of another call.
  world.vote({.operation = call});
  Session& session = *world.session();
  if (!session.checkpoints) {
    session.checkpoints =
        std::make_shared<Checkpoints>(job, session.memory(), *session.registration);
  }
  return *session.checkpoints;
}

}  // namespace

void Job::checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays) {
  Team::State& world = *world_.state_;
  world.run_whole([&] { prepare(*this, world, Operation::checkpoint, arrays).save(step, arrays); });
}

PlainVector<std::size_t> Job::saved_sizes() {
  Team::State& world = *world_.state_;
  return world.run_whole(
      [&] { return prepare(*this, world, Operation::saved_sizes, Arrays()).saved_sizes(); });
}

std::optional<std::uint64_t> Job::restore_bytes(std::span<const std::span<std::byte>> arrays) {
  Team::State& world = *world_.state_;
  return world.run_whole(
      [&] { return prepare(*this, world, Operation::restore, arrays).restore(arrays); });
}

}  // namespace landfall
