#include "transport/udp/responder.hpp"

namespace landfall {
namespace {

/// Sends `all` as the part of a reply that begins at `first`. Unless it `lasts`, it is copied.
void reply_with(Connection& to, std::uint32_t access, std::uint64_t first, Bytes all, bool lasts,
                std::size_t max_payload) {
  const std::uint64_t size = piece_size(all.size(), max_payload);
  for (std::uint64_t at = 0; at < all.size(); at += size) {
    Piece part{.kind = Kind::reply, .address = {.offset = first + at, .source = access}};
    part.data = all.subspan(at, std::min(size, all.size() - at));
    if (!lasts) part.freeze();
    to.send_reply(std::move(part));
  }
}

/// Its acknowledgment says only that it has arrived, so even a put gets a reply: its size.
void serve_errand(const Datagram& request, LocalHeaps& heaps, Connection& from,
                  std::size_t max_payload) {
  const Address& address = request.header.address;
  Bytes payload = request.payload;
  Errand errand{Opcode::write, address.offset, payload.size()};
  if (request.header.kind != Kind::put) {
    errand.opcode = request.header.kind == Kind::get ? Opcode::read : Opcode::atomic;
    errand.operands = take<Operands>(payload).value();
    errand.bytes = errand.operands.bytes;
  }
  heaps.ask(address.target, errand, payload, [=, &from, access = address.source](Bytes answer) {
    if (errand.opcode == Opcode::read) {
      reply_with(from, access, errand.operands.operand, answer.first(errand.bytes), false,
                 max_payload);
    } else {
      const Bytes word = errand.opcode == Opcode::write ? bytes_of(errand.bytes) : answer;
      reply_with(from, access, 0, word.first(sizeof errand.bytes), false, max_payload);
    }
  });
}

}  // namespace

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
  if (is_errand(offset)) return serve_errand(request, heaps, from, max_payload);
  Bytes payload = request.payload;
  if (header.kind == Kind::put)
    return heaps.write(target, offset, payload, (header.flags & kBulk) != 0);

  const Operands operands = take<Operands>(payload).value();
  const std::uint32_t access = header.address.source;
  if (header.kind == Kind::get) {
    return reply_with(from, access, operands.operand, heaps.view(target, offset, operands.bytes),
                      true, max_payload);
  }
  const std::uint64_t old = heaps.atomic(target, offset, operands);
  if (operands.fetches != 0) reply_with(from, access, 0, bytes_of(old), false, max_payload);
}

}  // namespace landfall
