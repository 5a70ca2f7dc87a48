#include "transport/udp/wire.hpp"

#include <isa-l/crc.h>

#include "base/vector_state.hpp"

namespace landfall {
namespace {

std::uint32_t extend(std::uint32_t crc, Bytes bytes) {
  auto* start = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  [[maybe_unused]] const VectorStateGuard guard;
  return bytes.empty() ? crc : crc32_iscsi(start, static_cast<int>(bytes.size()), crc);
}

std::uint32_t seed_for(int node, int thread) {
  return ~static_cast<std::uint32_t>(node << 8 | thread);
}

bool is_from_peer(const Header& header, const JobMap& job, int self, int thread) {
  if (((header.key[0] ^ job.key[0]) | (header.key[1] ^ job.key[1])) != 0) return false;
  const int rail = std::max(header.feedback.route().rail, header.feedback.echo_route().rail);
  if (rail != 0 && rail >= job.rails) return false;
  if (thread != kRankSocket) return header.sender < job.nodes && header.sender != self;
  return header.sender < job.ranks && job.places[header.sender].node != job.places[self].node;
}

}  // namespace

std::uint32_t crc_of(Bytes bytes) { return extend(~0U, bytes); }

void address(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread) {
  header.key = key;
  header.sender = static_cast<std::uint16_t>(from);
  header.length = static_cast<std::uint16_t>(payload.size());
  header.crc = seed_for(to, thread);
}

Header Outgoing::sealed_header() const {
  Header sealed = header;
  if (!is_sealed)
    sealed.crc = extend(extend(header.crc, bytes_of(header).subspan(sizeof header.crc)), payload);
  return sealed;
}

void seal(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread) {
  address(header, payload, key, from, to, thread);
  header = Outgoing{header, payload}.sealed_header();
}

std::optional<Datagram> unseal(Bytes bytes, const JobMap& job, int node, int thread) {
  std::optional<Datagram> datagram;
  if (bytes.size() < sizeof(Header)) return datagram;
  auto& [header, payload] = datagram.emplace();
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size = sizeof header + header.length;
  if (size <= bytes.size() && is_from_peer(header, job, node, thread) &&
      extend(seed_for(node, thread), bytes.first(size).subspan(sizeof header.crc)) == header.crc) {
    payload = bytes.subspan(sizeof header, header.length);
  } else {
    datagram.reset();
  }
  return datagram;
}

}  // namespace landfall
