#include "runtime/census.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/machine.hpp"
#include "base/mapping.hpp"
#include "base/version.hpp"
#include "runtime/port_range.hpp"

namespace landfall {
namespace {

/// Begins each rank's answer, in every version.
struct VersionMark {
  static constexpr std::uint64_t kMark = ~std::uint64_t{0};

  std::array<char, 24> version{};
  /// Versions up to 0.4.0 read a count here, and refuse one this large as another version's.
  std::uint64_t mark = kMark;
};

/// Takes the mark off `bytes`.
void check_version(Bytes& bytes, int rank, int own_rank) {
  std::optional<VersionMark> found = take<VersionMark>(bytes);
  if (!found || found->mark != VersionMark::kMark) found.emplace();
  found->version.back() = '\0';
  if (found->version.data() == own_version()) return;
  throw Error(Code::startup,
              describe_other_version(fmt::format("rank {}", rank), found->version.data(),
                                     fmt::format("rank {}", own_rank)),
              0, rank);
}

std::uint64_t fingerprint(const std::string& text) {
  std::array<std::uint64_t, 2> hash{};
  crypto_generichash(reinterpret_cast<unsigned char*>(hash.data()), sizeof hash,
                     reinterpret_cast<const unsigned char*>(text.data()), text.size(), nullptr, 0);
  return hash[0];
}

CpuSet usable_cpus(const Settings& settings) {
  return settings.engine_cpus.empty() ? CpuSet::of_this_thread() : CpuSet(settings.engine_cpus);
}

std::string introduce(const Settings& settings, const HeapRequest& heap) {
  struct stat network {};
  checked(stat("/proc/thread-self/ns/net", &network), "identify the network namespace");

  // Clones of a running virtual machine share their boot id.
  const std::uint64_t machine = fingerprint(boot_id() + host_name());
  const std::uint64_t host = hash_of(machine, network.st_ino);
  const std::vector<MemoryLimit> limits = memory_limits();
  Identity identity{machine,
                    host,
                    hash_of(host, settings.node),
                    limits.size(),
                    settings.heap_bytes != 0 ? settings.heap_bytes : heap.default_bytes,
                    heap.sparse_bytes,
                    static_cast<std::uint64_t>(settings.lanes),
                    soft_limit(RLIMIT_AS),
                    soft_limit(RLIMIT_FSIZE),
                    static_cast<std::uint64_t>(count_taken_ports(settings.port)),
                    cpu_quota(),
                    {}};
  settings.job.copy(identity.job.data(), identity.job.size());
  const CpuSet cpus = usable_cpus(settings);
  std::string bytes(reinterpret_cast<const char*>(&cpus), sizeof cpus);
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  VersionMark mark;
  own_version().copy(mark.version.data(), mark.version.size() - 1);
  return std::string(reinterpret_cast<const char*>(&mark), sizeof mark) +
         std::string(reinterpret_cast<const char*>(&identity), sizeof identity) +
         std::string(reinterpret_cast<const char*>(limits.data()), std::span(limits).size_bytes()) +
         bytes;
}

Identity read_identity(Bytes bytes, int rank, std::map<std::uint64_t, Machine>& machines) {
  const std::optional<Identity> identity = take<Identity>(bytes);
  CpuSet cpus;
  if (!identity || identity->limits > bytes.size() / sizeof(MemoryLimit) ||
      bytes.size() - identity->limits * sizeof(MemoryLimit) > sizeof cpus) {
    throw Error(Code::startup,
                fmt::format("the bootstrap's allgather garbled the bytes of rank {}", rank));
  }
  Machine& machine = machines[identity->machine];
  for (std::uint64_t i = 0; i < identity->limits; ++i) {
    const MemoryLimit limit = take<MemoryLimit>(bytes).value();
    MemoryPool& pool =
        machine.pools.try_emplace(limit.group, MemoryPool{limit, rank}).first->second;
    pool.limit.available = std::min(pool.limit.available, limit.available);
    ++pool.ranks;
  }
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(&cpus));
  machine.cpus |= cpus;
  machine.fewest_cpus = std::min(machine.fewest_cpus, cpus.count());
  machine.quotas[identity->quota.group] = identity->quota.cpus;
  ++machine.ranks;
  return *identity;
}

std::string describe_job(const Identity& identity) {
  const std::string name(identity.job.begin(), std::ranges::find(identity.job, '\0'));
  return name.empty() ? "a job with no name" : fmt::format("job '{}'", name);
}

/// Scripts that are out of step would otherwise mix the data of two members.
void check_job_names(const std::vector<Identity>& identities) {
  const auto other = std::ranges::find_if(
      identities, [&](const Identity& each) { return each.job != identities[0].job; });
  if (other == identities.end()) return;
  throw Error(
      Code::startup,
      fmt::format("rank 0 is in {}, but rank {} is in {} (LANDFALL_JOB). All ranks must "
                  "run the same jobs, and skip the same",
                  describe_job(identities[0]), other - identities.begin(), describe_job(*other)));
}

}  // namespace

Census take_census(Bootstrap& bootstrap, const Settings& settings, const HeapRequest& heap) {
  const auto answers = bootstrap.allgather(introduce(settings, heap));
  if (std::ssize(answers) != bootstrap.size()) {
    throw Error(Code::startup, fmt::format("the bootstrap's allgather gave {} answers for {} ranks",
                                           answers.size(), bootstrap.size()));
  }
  Census census;
  for (int rank = 0; rank < bootstrap.size(); ++rank) {
    Bytes bytes = std::as_bytes(std::span(answers[rank]));
    check_version(bytes, rank, bootstrap.rank());
    census.identities.push_back(read_identity(bytes, rank, census.machines));
  }
  check_job_names(census.identities);
  return census;
}

}  // namespace landfall
