// Where the other launchers are, and how that news spreads.

#include "landfall/error.hpp"
#include "launcher/restart/mesh.hpp"
#include "launcher/restart/mesh_messages.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using mesh_messages::number_in;

/// At start-up the directory grows with every call.
constexpr Duration kSpreadingPeriod = 250ms;

}  // namespace

void Mesh::add_entry(Fields& directory, const LauncherId& id, Time now) const {
  if (addresses_.at(id).is_recalled) return;
  const bool is_live = lines_.contains(id) && lines_.at(id).is_heard(now);
  directory.insert(directory.end(),
                   {std::to_string(id.launcher), std::to_string(id.incarnation), host_of(id).text(),
                    addresses_.at(id).detours, is_live ? "1" : "0"});
}

void Mesh::learn_addresses(const Fields& directory, IpAddress sender_address, bool is_recalled) {
  for (std::size_t at = 1; at + 5 <= directory.size(); at += 5) {
    const LauncherId id{number_in(directory[at], -1), number_in(directory[at + 1])};
    if (id == own_ || id.incarnation == 0 || id.launcher < 0 || id.launcher >= party_.nodes)
      continue;
    // A launcher that cannot be reached may have moved to where the sender hears it.
    const bool is_news = directory[at + 4] == "1" ? !lines_.contains(id) || !lines_.at(id).outgoing
                                                  : entries_of(addresses_, id.launcher).empty();
    const std::optional<IpAddress> address = IpAddress::parse(directory[at + 2]);
    // The sender's loopback is the sender's machine.
    if (is_news && address)
      addresses_[id] = {address->is_loopback() ? sender_address : *address, directory[at + 3],
                        is_recalled};
  }
}

std::string Mesh::directory() const {
  Fields directory{mesh_messages::kDirectory};
  // None counts as heard, so that these never take the place of newer addresses.
  for (const auto& [id, address] : addresses_) add_entry(directory, id, kNever);
  return pack(directory);
}

void Mesh::recall(const std::string& directory, std::uint64_t run) try {
  recalled_run_ = run;
  learn_addresses(unpack(directory), IpAddress::loopback(), true);
} catch (const Error&) {
  // A crash has torn it.
}

void Mesh::spread_addresses(Time now) {
  if (!wants_all_) unspread_.clear();
  if (unspread_.empty()) return;
  if (now < next_spreading_) {
    deadline_ = std::min(deadline_, next_spreading_);
    return;
  }
  next_spreading_ = now + kSpreadingPeriod;
  unspread_.insert(unspread_.begin(), mesh_messages::kDirectory);
  for (const LauncherId& id : listeners()) send(id, unspread_);
  unspread_.clear();
}

IpAddress Mesh::host_of(const LauncherId& id) const {
  const auto found = addresses_.find(id);
  return found == addresses_.end() ? IpAddress() : found->second.host;
}

std::vector<IpAddress> Mesh::ways_to(const LauncherId& id) const {
  const IpAddress host = host_of(id);
  if (!host) return {};
  std::vector<IpAddress> ways = meeting_.detours.accept(addresses_.at(id).detours);
  std::erase(ways, host);
  ways.insert(ways.begin(), host);
  return ways;
}

}  // namespace landfall
