#include "engine/card_trial.hpp"

#include <fmt/format.h>

#include <thread>

#include "base/clock.hpp"
#include "base/patience.hpp"

namespace landfall {
namespace {

/// Longer than a link may be dead without ending a job.
constexpr std::chrono::seconds kTrialLimit(5);

}  // namespace

void try_one_write(FabricCard& card, const EngineConfig& config) {
  const auto fail = [&](std::string_view cause) {
    throw Error(Code::startup, fmt::format("cannot write with libfabric's {}: {}",
                                           config.fabric.provider.data(), cause));
  };
  using Kind = FabricCard::Event::Kind;
  constexpr std::uint32_t kLabel = 0x89abcdef;
  std::string cause = "it did not take one";
  bool is_taken = false;
  bool is_sent = false;
  bool has_landed = false;
  const auto is_over = [&] {
    if (!is_taken &&
        card.write({.peer = config.node, .from = 0, .to = 8, .bytes = 8, .label = kLabel})) {
      is_taken = true;
      cause = "it took one, which did not land";
    }
    for (const FabricCard::Event& event : card.poll()) {
      if (event.kind == Kind::failed) fail(event.reason);
      if (event.kind == Kind::refused) cause = event.reason;
      is_sent |= event.kind == Kind::sent;
      has_landed |= event.kind == Kind::arrived && event.label == kLabel;
    }
    return is_sent && has_landed;
  };
  const auto ends_within = [&](Duration slice) {
    for (const Time end = clock_now() + slice; clock_now() < end;) {
      if (is_over()) return true;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return false;
  };
  if (!wait_while_awake(kTrialLimit, ends_within))
    fail(fmt::format("{}, in {} s of trying", cause, kTrialLimit.count()));
}

}  // namespace landfall
