#include "runtime/fabric_start.hpp"

#include <fmt/format.h>

namespace landfall {

void announce_transport(const Settings& settings, Announcement& announcement) {
  announcement.uses_fabric = settings.uses_fabric;
  if (!settings.uses_fabric) {
    if (settings.provider.empty()) return;
    throw Error(Code::startup, "--provider needs --transport fabric (LANDFALL_TRANSPORT)");
  }
  if (settings.driver == Driver::ranks)
    throw Error(Code::startup, "only lanes can use --transport fabric: leave out --driver ranks");
  announcement.driver = Driver::lanes;
  // No data passes a socket, so the kernel's limit on their buffers does not count.
  announcement.socket_bytes = settings.socket_buffer_bytes;
}

void check_transports(const std::vector<Announcement>& nodes) {
  const auto udp = std::ranges::find(nodes, false, &Announcement::uses_fabric);
  const auto fabric = std::ranges::find(nodes, true, &Announcement::uses_fabric);
  if (udp == nodes.end() || fabric == nodes.end()) return;
  throw Error(
      Code::startup,
      fmt::format("node {} has --transport fabric, but node {} has udp (LANDFALL_TRANSPORT)",
                  fabric - nodes.begin(), udp - nodes.begin()));
}

FabricConfig fabric_config_of(const Settings& settings) {
  FabricConfig config{settings.uses_fabric, {}, settings.port != 0};
  settings.provider.copy(config.provider.data(), config.provider.size() - 1);
  return config;
}

std::string describe_cards(const Segment& segment) {
  const EngineConfig& config = segment.config();
  if (!config.fabric.is_used) return {};
  const std::span addresses = segment.card_addresses(config.node);
  return std::string(reinterpret_cast<const char*>(addresses.data()), addresses.size_bytes()) +
         config.fabric.provider.data();
}

void learn_cards(const std::vector<std::string>& described, const std::vector<int>& leaders,
                 const Segment& segment, bool tells_engine) {
  const std::size_t bytes = segment.card_addresses(0).size_bytes();
  const auto provider_of = [&](int node) { return described[leaders[node]].substr(bytes); };
  for (int node = 0; node < std::ssize(leaders); ++node) {
    if (provider_of(node) != provider_of(0)) {
      throw Error(Code::startup,
                  fmt::format("node 0 has libfabric's provider {}, but node {} has {}: give all "
                              "the same --provider",
                              provider_of(0), node, provider_of(node)));
    }
    if (tells_engine)
      std::memcpy(segment.card_addresses(node).data(), described[leaders[node]].data(), bytes);
  }
}

}  // namespace landfall
