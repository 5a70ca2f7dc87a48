#include "checkpoint/disk/format.hpp"

#include <fmt/format.h>
#include <isa-l/crc64.h>

#include <array>
#include <utility>

#include "base/vector_state.hpp"

namespace landfall::disk {
namespace {

// base/bytes.hpp asserts that numbers are little-endian.
constexpr std::uint64_t kClaimMagic = 0x4d49414c432d464c;   // "LF-CLAIM"
constexpr std::uint64_t kRecordMagic = 0x54504b48432d464c;  // "LF-CHKPT"
/// A damaged length must not ask for all of the memory.
constexpr std::uint64_t kLargestBody = 256 << 20;
/// In place of a number that only earlier releases used.
constexpr std::uint64_t kUnused = 0;

struct Encoder {
  std::vector<std::byte> bytes;

  void put(std::uint64_t number) { append(bytes, bytes_of(number)); }
  void put(Bytes block) {
    put(block.size());
    append(bytes, block);
  }
  void put(const std::string& text) { put(std::as_bytes(std::span(text))); }
  void put(const Lineage::value_type& claim) {
    put(claim.first);
    put(claim.second);
  }
  template <class Numbers>
  void put(const std::set<Numbers>& all) {
    put(all.size() * sizeof(Numbers));
    for (const Numbers& each : all) put(each);
  }
};

std::vector<std::byte> block_of(const auto&... fields) {
  Encoder encoder;
  (encoder.put(fields), ...);
  return encoder.bytes;
}

/// Ignores what follows the fields that it is asked for.
struct Decoder {
  const Path& file;
  Bytes rest{};

  Bytes next(std::uint64_t count) {
    if (count > rest.size()) throw damage(file, "it ends within a field");
    return std::exchange(rest, rest.subspan(count)).first(count);
  }
  void get(std::uint64_t& number) {
    std::memcpy(&number, next(sizeof number).data(), sizeof number);
  }
  Decoder next_block() {
    std::uint64_t count = 0;
    get(count);
    return {file, next(count)};
  }
  void get(std::string& text) {
    const Bytes bytes = next_block().rest;
    text.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  void get(Lineage::value_type& claim) { get_all(claim.first, claim.second); }
  template <class Numbers>
  void get(std::set<Numbers>& all) {
    Numbers each{};
    for (Decoder block = next_block(); !block.rest.empty(); all.insert(each)) block.get(each);
  }
  void get(Identity& of) {
    next_block().get_all(of.name, of.ranks, of.program, of.commands, of.command);
  }
  void get_all(auto&... fields) { (get(fields), ...); }
  /// An earlier release may have ended the block before any of these.
  void get_later(auto&... fields) { ((rest.empty() ? void() : get(fields)), ...); }
};

std::vector<std::byte> encode(const Identity& of) {
  // Earlier readers need two more texts.
  return block_of(of.name, of.ranks, of.program, of.commands, of.command, Bytes(), Bytes());
}

std::vector<std::byte> wrap(std::uint64_t magic, Bytes body) {
  std::vector<std::byte> bytes = block_of(magic, kFormatVersion, body);
  append(bytes, bytes_of(checksum_of(bytes)));
  return bytes;
}

std::vector<std::byte> read_body(Storage& storage, const Path& file, std::uint64_t wanted,
                                 std::uint64_t start = 0) {
  const auto input = storage.open(file);
  const auto read = [&](std::uint64_t offset, auto into) {
    if (!input->read(start + offset, std::as_writable_bytes(into)))
      throw damage(file, "it is cut short");
  };
  std::array<std::uint64_t, 3> head{};
  read(0, std::span(head));
  const auto [magic, version, length] = head;
  if (magic != wanted || length > kLargestBody) throw damage(file, "its first bytes are wrong");
  std::uint64_t checksum = 0;
  read(sizeof head + length, std::span(&checksum, 1));
  std::vector<std::byte> body(length);
  read(sizeof head, std::span(body));
  if (checksum != checksum_of(body, checksum_of(bytes_of(head))))
    throw damage(file, "its checksum is wrong");
  if (version > kFormatVersion) {
    throw Refusal(fmt::format("{} has format {}, and this release of Landfall reads only up to {}",
                              file.string(), version, kFormatVersion));
  }
  return body;
}

}  // namespace

std::uint64_t checksum_of(Bytes bytes, std::uint64_t so_far) {
  [[maybe_unused]] const VectorStateGuard guard;
  return crc64_ecma_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

DiskError damage(const Path& file, std::string_view what) {
  return {EBADMSG, fmt::format("{} is damaged: {}", file.string(), what)};
}

std::vector<std::byte> encode(const Claim& claim) {
  return wrap(kClaimMagic, block_of(encode(claim.owner), claim.id, claim.run, claim.attempt,
                                    claim.host, claim.boot, claim.superseded, claim.adopted,
                                    kUnused, std::uint64_t{claim.takes_write_lock}, kUnused,
                                    kUnused, claim.lineage, claim.launch));
}

std::vector<std::byte> encode(const Record& record) {
  Encoder pieces;
  for (const Piece& piece : record.pieces)
    pieces.put(block_of(piece.rank, piece.file, piece.offset, piece.bytes, piece.checksum));
  return wrap(kRecordMagic, block_of(encode(record.owner), record.id, record.sequence, record.step,
                                     pieces.bytes, kUnused, kUnused, record.lineage));
}

Claim read_claim(Storage& storage, const Path& file, std::uint64_t start) {
  const std::vector<std::byte> body = read_body(storage, file, kClaimMagic, start);
  Claim claim;
  Decoder fields{file, body};
  fields.get_all(claim.owner, claim.id, claim.run, claim.attempt, claim.host, claim.boot,
                 claim.superseded);
  std::uint64_t unused = 0;
  std::uint64_t takes_write_lock = 0;
  fields.get_later(claim.adopted, unused, takes_write_lock, unused, unused, claim.lineage,
                   claim.launch);
  claim.takes_write_lock = takes_write_lock != 0;
  return claim;
}

Record read_record(Storage& storage, const Path& file) {
  const std::vector<std::byte> body = read_body(storage, file, kRecordMagic);
  Record record;
  Decoder fields{file, body};
  fields.get_all(record.owner, record.id, record.sequence, record.step);
  Decoder pieces = fields.next_block();
  std::uint64_t unused = 0;
  fields.get_later(unused, unused, record.lineage);
  while (!pieces.rest.empty()) {
    Piece& piece = record.pieces.emplace_back();
    pieces.next_block().get_all(piece.rank, piece.file, piece.offset, piece.bytes, piece.checksum);
    if (piece.file.find('/') != std::string::npos) throw damage(file, "it names another folder");
  }
  return record;
}

}  // namespace landfall::disk
