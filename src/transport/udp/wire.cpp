#include "transport/udp/wire.hpp"

#include <isa-l/crc.h>

namespace landfall {
namespace {

std::uint32_t extend(std::uint32_t crc, Bytes bytes) {
  auto* start = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return bytes.empty() ? crc : crc32_iscsi(start, static_cast<int>(bytes.size()), crc);
}

std::uint32_t seed_for(int node, int thread) {
  return ~static_cast<std::uint32_t>(node << 8 | thread);
}

}  // namespace

std::uint32_t crc_of(Bytes bytes) { return extend(~0U, bytes); }

void seal(Header& header, Bytes payload, const JobKey& key, int from, int to, int thread) {
  header.key = key;
  header.sender = static_cast<std::uint16_t>(from);
  header.length = static_cast<std::uint16_t>(payload.size());
  const Bytes covered = bytes_of(header).subspan(sizeof header.crc);
  header.crc = extend(extend(seed_for(to, thread), covered), payload);
}

std::optional<Datagram> unseal(Bytes bytes, const JobMap& job, int node, int thread) {
  Bytes rest = bytes;
  const std::optional<Header> header = take<Header>(rest);
  if (!header || ((header->key[0] ^ job.key[0]) | (header->key[1] ^ job.key[1])) != 0) return {};
  const bool is_rank = thread == kRankSocket;
  if (header->length > rest.size() || header->sender >= (is_rank ? job.ranks : job.nodes))
    return {};
  if (is_rank ? job.places[header->sender].node == job.places[node].node : header->sender == node)
    return {};
  const Bytes covered = bytes.first(sizeof(Header) + header->length).subspan(sizeof header->crc);
  if (extend(seed_for(node, thread), covered) != header->crc) return {};
  return Datagram{*header, rest.first(header->length)};
}

}  // namespace landfall
