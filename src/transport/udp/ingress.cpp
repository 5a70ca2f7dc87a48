#include "transport/udp/ingress.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// Beyond these a sender loses its oldest, as on any network. Never its only one: paced fragments
/// come far apart, with those of all other senders in between.
constexpr std::size_t kMostPartials = 256;
/// An older copy passes, like any that the network makes.
constexpr std::size_t kMostRecentNumbers = 64;

}  // namespace

std::optional<Datagram> Ingress::open(Bytes bytes) {
  std::optional<Datagram> datagram = unseal(bytes, job_, self_, thread_);
  if (!datagram) {
    counts_.rejected.add();
    return datagram;
  }
  const Header& header = datagram->header;
  if (header.kind == Kind::ack) probes_.on_answer(header.sender, (header.flags & kFullProbe) != 0);
  if ((header.flags & kFragment) != 0) datagram = join(*datagram);
  if (job_.rails > 1 && datagram && is_copy(datagram->header)) datagram.reset();
  return datagram;
}

bool Ingress::is_copy(const Header& header) {
  if (header.kind != Kind::heartbeat && header.kind != Kind::alarm) return false;
  std::deque<std::uint64_t>& recent = recent_numbers_[header.sender];
  if (std::ranges::count(recent, header.number) != 0) return true;
  if (recent.size() == kMostRecentNumbers) recent.pop_front();
  recent.push_back(header.number);
  return false;
}

std::optional<Datagram> Ingress::join(const Datagram& fragment) {
  Bytes part = fragment.payload;
  const std::optional<Fragment> place = take<Fragment>(part);
  const auto is_valid = [&] {
    const std::size_t end = place->offset + part.size();
    return !part.empty() && place->offset % kGrain == 0 &&
           (end == place->total || (end < place->total && end % kGrain == 0));
  };
  if (!place || !is_valid()) {
    counts_.rejected.add();
    return std::nullopt;
  }

  Header header = fragment.header;
  auto partial = std::ranges::find_if(partials_, [&](const Partial& each) {
    return each.payload_crc == place->payload_crc && each.payload.size() == place->total &&
           each.header.number == header.number && each.header.sender == header.sender &&
           each.header.kind == header.kind;
  });
  if (partial == partials_.end()) {
    if (partials_.size() >= kMostPartials) {
      const auto oldest =
          std::find_if(partials_.rbegin(), partials_.rend(),
                       [&](const Partial& each) { return each.header.sender == header.sender; });
      if (oldest != partials_.rend()) partials_.erase(std::next(oldest).base());
    }
    partials_.push_front({header, place->payload_crc, std::vector<std::byte>(place->total), {}});
    partial = partials_.begin();
  }
  std::ranges::copy(part, partial->payload.begin() + place->offset);
  for (std::size_t grain = 0; grain < divide_up(part.size(), kGrain); ++grain) {
    partial->grains.set(place->offset / kGrain + grain);
  }
  if (partial->grains.count() != divide_up(place->total, kGrain)) return std::nullopt;

  joined_ = std::move(partial->payload);
  partials_.erase(partial);
  header.flags &= ~kFragment;
  header.length = place->total;
  return Datagram{header, joined_};
}

}  // namespace landfall
