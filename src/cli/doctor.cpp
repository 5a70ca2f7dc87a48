#include "cli/doctor.hpp"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "settings/interface.hpp"
#include "settings/memory.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"
#include "shm/handover.hpp"
#include "shm/job_map.hpp"

namespace landfall {
namespace {

constexpr int kJumboMtu = 9000;
constexpr std::uint64_t kGoodMemory = std::uint64_t{1} << 30;

struct Finding {
  std::string topic;
  std::string state;
  std::string fix{};  ///< Empty if nothing falls short.
  bool fatal = false;
};

Fd udp_socket() { return Fd(checked(::socket(AF_INET, SOCK_DGRAM, 0), "open a UDP socket")); }

bool carries_a_job(const Interface& interface, const Settings& settings) {
  return interface.mtu >= std::max(settings.mtu, kSmallestMtu);
}

Finding check_mtu(const Interface& interface, const Settings& settings) {
  Finding finding{"MTU", fmt::format("{} on {}", interface.mtu, interface.name)};
  if (interface.mtu < kSmallestMtu) {
    finding.fix = fmt::format("ip link set {} mtu {}, or name another interface with --interface",
                              interface.name, kSmallestMtu);
  } else if (settings.mtu > interface.mtu) {
    finding.fix = fmt::format("lower LANDFALL_MTU from {} to {}", settings.mtu, interface.mtu);
  } else if (interface.mtu < kJumboMtu) {
    finding.fix =
        fmt::format("if every switch and machine takes jumbo frames: ip link set {} mtu {}",
                    interface.name, kJumboMtu);
  }
  return finding;
}

Finding check_socket_buffer(const char* topic, const char* limit, const Settings& settings) {
  std::uint64_t most = 0;
  const std::uint64_t wanted = settings.socket_buffer_bytes;
  if (!(std::ifstream(fmt::format("/proc/sys/net/core/{}", limit)) >> most)) {
    return {topic, fmt::format("net.core.{} is not visible from this network namespace", limit)};
  }
  Finding finding{topic, fmt::format("up to {} a socket", format_size(most))};
  if (most < wanted) finding.fix = fmt::format("sysctl -w net.core.{}={}", limit, wanted);
  return finding;
}

Finding check_kernel_offload(const Settings& settings) {
  const Fd socket = udp_socket();
  const auto has = [&](int option, int value) {
    return ::setsockopt(socket.get(), SOL_UDP, option, &value, sizeof value) == 0;
  };
  if (!has(UDP_SEGMENT, 1200) || !has(UDP_GRO, 1)) {
    return {"offload", "the kernel lacks UDP_SEGMENT or UDP_GRO", "use Linux 5.3 or later", true};
  }
  if (!settings.offload) return {"offload", "switched off", "unset LANDFALL_OFFLOAD"};
  return {"offload", "the kernel has UDP_SEGMENT and UDP_GRO"};
}

Finding check_pidfds() {
  if (own_pidfd()) return {"pidfds", "engines and ranks can watch each other"};
  return {"pidfds", "pidfd_open fails: " + std::generic_category().message(errno),
          "use Linux 5.3 or later, and let the container's seccomp profile allow the call", true};
}

Finding check_device_offload(const Interface& interface) {
  const Fd socket = udp_socket();
  std::vector<std::string> states;
  std::string fix;
  for (const auto& [name, command] : {std::pair{"tx", ETHTOOL_GTXCSUM}, {"gro", ETHTOOL_GGRO}}) {
    ethtool_value value{static_cast<std::uint32_t>(command), 0};
    ifreq request{};
    interface.name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(&value);
    const bool known = ::ioctl(socket.get(), SIOCETHTOOL, &request) == 0;
    states.push_back(fmt::format("{} {}", name,
                                 !known            ? "unknown"
                                 : value.data != 0 ? "on"
                                                   : "off"));
    if (known && value.data == 0) fix += fmt::format(" {} on", name);
  }
  return {"device offload", fmt::format("{} on {}", fmt::join(states, ", "), interface.name),
          fix.empty() ? "" : "ethtool -K " + interface.name + fix};
}

Finding check_memory(const Settings& settings) {
  const std::uint64_t available = available_memory();
  Finding finding{"memory", fmt::format("{}MiB available", available >> 20)};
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

/// Adds the findings on both kinds of job, and returns the interface that matters most.
std::optional<Interface> check_interfaces(const Settings& settings,
                                          std::vector<Finding>& findings) {
  std::optional<Interface> outer;
  std::optional<Interface> inner;
  try {
    outer = choose_interface(settings.interface, true);
    findings.push_back({"interface", fmt::format("{} ({}) between machines", outer->name,
                                                 format_address(outer->address))});
  } catch (const Error& error) {
    findings.push_back({"interface", error.what(),
                        "to span machines, bring up an interface, or name one with --interface"});
  }
  try {
    inner = choose_interface(settings.interface, false);
  } catch (const Error& error) {
    if (!outer) findings.pop_back();
    findings.push_back({outer ? "loopback" : "interface", error.what(),
                        "ip link set lo up, or name an interface that is up with --interface"});
  }
  if (outer) findings.push_back(check_mtu(*outer, settings));
  if (inner && (!outer || (inner->name != outer->name && !carries_a_job(*inner, settings))))
    findings.push_back(check_mtu(*inner, settings));
  findings.back().fatal =
      !(outer && carries_a_job(*outer, settings)) && !(inner && carries_a_job(*inner, settings));
  return outer ? outer : inner;
}

}  // namespace

int run_doctor() {
  const Settings settings = settings_from_environment();
  std::vector<Finding> findings;
  const std::optional<Interface> interface = check_interfaces(settings, findings);
  findings.insert(findings.end(), {check_socket_buffer("receive buffers", "rmem_max", settings),
                                   check_socket_buffer("send buffers", "wmem_max", settings),
                                   check_kernel_offload(settings)});
  if (interface) findings.push_back(check_device_offload(*interface));
  findings.insert(findings.end(), {check_pidfds(), check_memory(settings)});
  for (const Finding& finding : findings) {
    const char* verdict = finding.fatal ? "FAIL" : finding.fix.empty() ? "ok" : "warn";
    fmt::print("{:<5} {:<16} {}\n", verdict, finding.topic, finding.state);
    if (!finding.fix.empty()) fmt::print("{:<22} fix: {}\n", "", finding.fix);
  }
  return std::ranges::any_of(findings, &Finding::fatal) ? 1 : 0;
}

}  // namespace landfall
