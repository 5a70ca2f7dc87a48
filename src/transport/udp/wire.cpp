#include "transport/udp/wire.hpp"

#include "transport/udp/checksum.hpp"

namespace landfall {
namespace {

std::uint32_t crc_without_payload(const Header& addressed) {
  return extend(addressed.crc, bytes_of(addressed).subspan(sizeof addressed.crc));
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
  if (!is_sealed) sealed.crc = extend(crc_without_payload(header), payload);
  return sealed;
}

void Outgoing::write_sealed(std::byte* to) const {
  std::memcpy(to, &header, sizeof header);
  const std::uint32_t crc =
      copy_and_extend(crc_without_payload(header), to + sizeof header, payload);
  if (!is_sealed) std::memcpy(to + offsetof(Header, crc), &crc, sizeof crc);
}

void seal(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread) {
  address(header, payload, key, from, to, thread);
  header = Outgoing{header, payload}.sealed_header();
}

std::optional<Datagram> unseal(Bytes bytes, const JobMap& job, int node, int thread) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size = sizeof header + header.length;
  if (size <= bytes.size() && is_from_peer(header, job, node, thread) &&
      extend(seed_for(node, thread), bytes.first(size).subspan(sizeof header.crc)) == header.crc)
    return Datagram{header, bytes.subspan(sizeof header, header.length)};
  return std::nullopt;
}

}  // namespace landfall
