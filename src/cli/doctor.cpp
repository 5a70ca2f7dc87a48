#include "cli/doctor.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "cli/doctor_cards.hpp"
#include "settings/memory.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

constexpr std::uint64_t kGoodMemory = std::uint64_t{1} << 30;

Checkup check_socket_buffer(const char* topic, const char* limit, const Settings& settings) {
  std::uint64_t most = 0;
  const std::uint64_t wanted = settings.socket_buffer_bytes;
  if (!(std::ifstream(fmt::format("/proc/sys/net/core/{}", limit)) >> most)) {
    return {topic, fmt::format("net.core.{} is not visible from this network namespace", limit)};
  }
  Checkup finding{topic, fmt::format("up to {} a socket", format_size(most))};
  if (most < wanted) finding.fix = fmt::format("sysctl -w net.core.{}={}", limit, wanted);
  return finding;
}

Checkup check_kernel_offload(const Settings& settings) {
  const Fd socket(checked(::socket(AF_INET, SOCK_DGRAM, 0), "open a UDP socket"));
  const auto has = [&](int option, int value) {
    return ::setsockopt(socket.get(), SOL_UDP, option, &value, sizeof value) == 0;
  };
  if (!has(UDP_SEGMENT, 1200) || !has(UDP_GRO, 1)) {
    return {"offload", "the kernel lacks UDP_SEGMENT or UDP_GRO",
            "use Linux 5.3 or later, or --offload off", settings.offload};
  }
  if (!settings.offload) return {"offload", "switched off", "unset LANDFALL_OFFLOAD"};
  return {"offload", "the kernel has UDP_SEGMENT and UDP_GRO"};
}

Checkup check_pidfds() {
  if (own_pidfd()) return {"pidfds", "engines and ranks can watch each other"};
  return {"pidfds", "pidfd_open fails: " + std::generic_category().message(errno),
          "use Linux 5.3 or later, and let the container's seccomp profile allow the call", true};
}

Checkup check_memory(const Settings& settings) {
  const std::uint64_t available = available_memory();
  Checkup finding{"memory", fmt::format("{}MiB available", available >> 20)};
  for (const auto& [limit, name] : {std::pair(soft_limit(RLIMIT_AS), "`ulimit -v`"),
                                    std::pair(soft_limit(RLIMIT_FSIZE), "`ulimit -f`")}) {
    if (limit >= settings.heap_bytes) continue;
    finding.state += fmt::format(", but {} allows a rank only {}", name, format_size(limit));
    finding.fix = fmt::format("lower --heap, or raise {}", name);
    finding.fatal = true;
    return finding;
  }
  if (settings.heap_bytes != 0) {
    finding.state += fmt::format(", which holds {} heaps of {}", available / settings.heap_bytes,
                                 format_size(settings.heap_bytes));
  }
  finding.fatal = available < settings.heap_bytes;
  if (finding.fatal || available < kGoodMemory) {
    finding.fix = "lower --heap, or raise the memory limit of the batch job or container";
  }
  return finding;
}

}  // namespace

int run_doctor() {
  const Settings settings = settings_from_environment();
  std::vector<Checkup> findings = check_cards(settings);
  findings.insert(findings.end(),
                  {check_socket_buffer("receive buffers", "rmem_max", settings),
                   check_socket_buffer("send buffers", "wmem_max", settings),
                   check_kernel_offload(settings), check_pidfds(), check_memory(settings)});
  for (const Checkup& finding : findings) {
    const char* verdict = finding.fatal ? "FAIL" : finding.fix.empty() ? "ok" : "warn";
    fmt::print("{:<5} {:<16} {}\n", verdict, finding.topic, finding.state);
    if (!finding.fix.empty()) fmt::print("{:<22} fix: {}\n", "", finding.fix);
  }
  return std::ranges::any_of(findings, &Checkup::fatal) ? 1 : 0;
}

}  // namespace landfall
