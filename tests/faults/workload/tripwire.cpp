#include "tripwire.hpp"

#include <csignal>
#include <cstring>
#include <vector>

namespace workload {
namespace {

constexpr std::size_t kProbes = 16;

struct Probe {
  const volatile std::uint64_t* word;
  std::uint64_t coming;
};

/// Races with the library on purpose.
[[gnu::no_sanitize("thread")]] std::size_t count_landed(const std::vector<Probe>& probes) {
  std::size_t landed = 0;
  for (const Probe& probe : probes) landed += *probe.word == probe.coming ? 1 : 0;
  return landed;
}

std::vector<Probe> spread_probes(const Area& area, Range block) {
  std::vector<Probe> probes(kProbes);
  for (std::size_t i = 0; i < kProbes; ++i) {
    const std::size_t inside = block.offset + 8 + i * (block.bytes / kProbes);
    const Range word{inside - inside % 8, 8};
    probes[i].word = reinterpret_cast<const std::uint64_t*>(area.bytes(word).data());
    std::memcpy(&probes[i].coming, area.expected(word).data(), word.bytes);
  }
  return probes;
}

}  // namespace

Tripwire::Tripwire(const Area& area, Range block, pid_t victim, std::function<void()> announce)
    : watcher_([probes = spread_probes(area, block), victim,
                announce = std::move(announce)](const std::stop_token& over) {
        while (!over.stop_requested()) {
          const std::size_t landed = count_landed(probes);
          if (landed > kProbes / 2) return;
          if (landed > 0) {
            announce();
            kill(victim, SIGSTOP);
            return;
          }
          // Waking from a sleep takes the core from a rank that copies.
          std::this_thread::sleep_for(std::chrono::microseconds(1));
        }
      }) {}

}  // namespace workload
