#include "runtime/rail_choice.hpp"

#include <sodium.h>

#include <atomic>

#include "base/bound_socket.hpp"
#include "base/log.hpp"
#include "runtime/network_probe.hpp"
#include "runtime/on_all_ranks.hpp"
#include "settings/interface_choice.hpp"

namespace landfall {
namespace {

/// What a node's first rank tells all ranks. Its cards follow.
struct OfferHead {
  std::uint64_t host;
  std::uint64_t job_id;  ///< That of node 0 counts.
  int wanted_mtu;
  std::uint16_t probe_port;
  std::uint16_t is_named;
};

/// A program may make many jobs in turn.
void print_once(const std::string& choice) {
  static std::atomic<std::size_t> printed = 0;
  const std::size_t mark = std::hash<std::string>()(choice);
  if (printed.exchange(mark) != mark) log_line("using {}", choice);
}

}  // namespace

RailChoice choose_rails(Bootstrap& bootstrap, const Settings& settings, const Topology& topology) {
  const Place place = topology.places[bootstrap.rank()];
  BoundSocket prober;
  const std::vector<std::string> offered = on_all_ranks(bootstrap, topology, [&] {
    if (place.local != 0) return std::string();
    const auto interfaces = offer_interfaces(settings.interface, topology.spans_hosts);
    // The probe borrows the engine's first port, since a firewall may pass only the job's ports.
    if (topology.spans_hosts && settings.interface.empty())
      prober = bind_udp(any_address(), job_port(settings, topology.first_engine_port()));
    OfferHead head{topology.host, 0, settings.mtu, prober.port, !settings.interface.empty()};
    randombytes_buf(&head.job_id, sizeof head.job_id);
    std::string answer = to_answer(head);
    for (const Interface& each : interfaces) answer += to_answer(Card(each));
    return answer;
  });

  RailChoice result;
  std::vector<CardOffer> offers;
  std::vector<std::uint16_t> ports;
  for (const int leader : topology.leaders) {
    Bytes bytes = std::as_bytes(std::span(offered[leader]));
    const auto head = take<OfferHead>(bytes).value();
    if (offers.empty()) result.job_id = head.job_id;
    ports.push_back(head.probe_port);
    offers.push_back({head.host, head.is_named != 0, head.wanted_mtu, {}});
    while (const auto card = take<Card>(bytes)) offers.back().cards.push_back(*card);
  }

  NetworkChoice choice(offers);
  if (choice.needs_probe()) {
    std::optional<NetworkProbe> probe;
    const std::vector<std::string> found = on_all_ranks(bootstrap, topology, [&] {
      if (place.local != 0) return std::string();
      probe.emplace(std::move(prober.socket), choice.candidates(), place.node, ports,
                    result.job_id);
      return to_answer(probe->await());
    });
    choice.settle(NetworkProbe::joining(read_leaders<NetworkProbe::Answers>(found, topology)));
  }
  const bool was_told_which = choice.rails().size() == 1 && !settings.interface.empty() &&
                              settings.interface.find(',') == std::string::npos;
  if (bootstrap.rank() == 0 && topology.spans_hosts && !was_told_which)
    print_once(choice.describe());
  result.rails = choice.rails();
  return result;
}

}  // namespace landfall
