#include "runtime/census.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <fstream>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/mapping.hpp"

namespace landfall {
namespace {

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
  // Clones of a running virtual machine share their boot id.
  std::string boot;
  std::array<char, 256> name{};
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  gethostname(name.data(), name.size() - 1);
  struct stat network {};
  checked(stat("/proc/self/ns/net", &network), "identify the network namespace");

  const std::uint64_t machine = fingerprint(boot + name.data());
  const std::uint64_t host = hash_of(machine, network.st_ino);
  const std::vector<MemoryLimit> limits = memory_limits();
  const Identity identity{machine,
                          host,
                          hash_of(host, settings.node),
                          limits.size(),
                          settings.heap_bytes != 0 ? settings.heap_bytes : heap.default_bytes,
                          heap.sparse_bytes,
                          static_cast<std::uint64_t>(settings.lanes),
                          soft_limit(RLIMIT_AS),
                          soft_limit(RLIMIT_FSIZE),
                          cpu_quota()};
  const CpuSet cpus = usable_cpus(settings);
  std::string bytes(reinterpret_cast<const char*>(&cpus), sizeof cpus);
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  return std::string(reinterpret_cast<const char*>(&identity), sizeof identity) +
         std::string(reinterpret_cast<const char*>(limits.data()), std::span(limits).size_bytes()) +
         bytes;
}

Identity read_identity(const std::string& answer, int rank,
                       std::map<std::uint64_t, Machine>& machines) {
  Bytes bytes = std::as_bytes(std::span(answer));
  const std::optional<Identity> identity = take<Identity>(bytes);
  CpuSet cpus;
  if (!identity || identity->limits > bytes.size() / sizeof(MemoryLimit) ||
      bytes.size() - identity->limits * sizeof(MemoryLimit) > sizeof cpus) {
    throw Error(Code::startup, "the ranks run different versions of Landfall");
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

}  // namespace

Census take_census(Bootstrap& bootstrap, const Settings& settings, const HeapRequest& heap) {
  const auto answers = bootstrap.allgather(introduce(settings, heap));
  if (std::ssize(answers) != bootstrap.size()) {
    throw Error(Code::startup, fmt::format("the bootstrap's allgather gave {} answers for {} ranks",
                                           answers.size(), bootstrap.size()));
  }
  Census census;
  for (int rank = 0; rank < bootstrap.size(); ++rank)
    census.identities.push_back(read_identity(answers[rank], rank, census.machines));
  return census;
}

}  // namespace landfall
