#include "transport/udp/responder.hpp"

namespace landfall {

bool is_valid_request(const Datagram& request, const LocalHeaps& heaps) {
  const Kind kind = request.header.kind;
  const std::uint64_t offset = request.header.address.offset;
  const auto target = static_cast<int>(request.header.address.target);
  Bytes payload = request.payload;
  if (kind == Kind::put) return !payload.empty() && heaps.contains(target, offset, payload.size());
  const std::optional<Operands> operands = take<Operands>(payload);
  if (!operands || !payload.empty()) return false;
  const std::uint32_t bytes = operands->bytes;
  if (!heaps.contains(target, offset, bytes)) return false;
  if (kind == Kind::get) return bytes != 0 && bytes <= kMostPerGet;
  return (bytes == 4 || bytes == 8) && offset % bytes == 0 &&
         operands->operation <= Atomic::compare_swap;
}

void serve_request(const Datagram& request, LocalHeaps& heaps, Connection& from,
                   std::size_t max_payload) {
  const Header& header = request.header;
  const std::uint64_t offset = header.address.offset;
  const auto target = static_cast<int>(header.address.target);
  Bytes payload = request.payload;
  if (header.kind == Kind::put)
    return heaps.write(target, offset, payload, (header.flags & kBulk) != 0);

  const Operands operands = take<Operands>(payload).value();
  Piece reply{.kind = Kind::reply, .address = {.source = header.address.source}};
  if (header.kind == Kind::atomic) {
    reply.owned = copy_of(bytes_of(heaps.atomic(target, offset, operands)));
    if (operands.fetches != 0) from.send_reply(reply);
    return;
  }
  const Bytes in_place = heaps.view(target, offset, operands.bytes);
  std::vector<std::byte> copy(in_place.empty() ? operands.bytes : 0);
  if (!copy.empty()) heaps.read(target, offset, copy);
  const Bytes all = copy.empty() ? in_place : copy;
  const std::uint64_t size = piece_size(all.size(), max_payload);
  for (std::uint64_t at = 0; at < all.size(); at += size) {
    Piece part = reply;
    part.address.offset = operands.operand + at;
    part.data = all.subspan(at, std::min(size, all.size() - at));
    if (!copy.empty()) part.freeze();
    from.send_reply(std::move(part));
  }
}

}  // namespace landfall
