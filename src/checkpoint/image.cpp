#include "checkpoint/image.hpp"

#include <algorithm>

#include "base/copy.hpp"
#include "checkpoint/disk/format.hpp"

namespace landfall {
namespace {

using disk::checksum_of;

/// The checksum brings this much into the cache, where the copy finds it.
constexpr std::size_t kSlice = 64 << 10;

std::uint64_t header_size(std::size_t arrays) { return (1 + arrays) * sizeof(std::uint64_t); }

bool try_to_read(const HeldPiece& image, std::uint64_t at, std::span<std::byte> into) {
  for (std::size_t done = 0; done < into.size();) {
    const auto offset = static_cast<off_t>(image.piece.offset + at + done);
    const auto length =
        TEMP_FAILURE_RETRY(::pread(image.file->get(), &into[done], into.size() - done, offset));
    if (length <= 0) return false;
    done += length;
  }
  return true;
}

void read(const HeldPiece& image, std::uint64_t at, std::span<std::byte> into) {
  checked(try_to_read(image, at, into) ? 0 : -1, "read a checkpoint into an array",
          Code::invalid_argument);
}

void put(std::vector<std::byte>& bytes, std::uint64_t number) { append(bytes, bytes_of(number)); }

void put_block(std::vector<std::byte>& bytes, const auto& block) {
  put(bytes, block.size());
  append(bytes, std::as_bytes(std::span(block)));
}

// What an earlier release has left out reads as zeroes.

std::uint64_t take_number(Bytes& bytes) { return take<std::uint64_t>(bytes).value_or(0); }

Bytes take_block(Bytes& bytes) {
  const std::uint64_t wanted = take_number(bytes);
  const std::uint64_t count = std::min(wanted, bytes.size());
  return std::exchange(bytes, bytes.subspan(count)).first(count);
}

std::string take_text(Bytes& bytes) {
  const Bytes text = take_block(bytes);
  return {reinterpret_cast<const char*>(text.data()), text.size()};
}

std::vector<std::byte> encode_name(const Part& part) {
  std::vector<std::byte> bytes;
  put_block(bytes, part.name);
  put_block(bytes, part.tag);
  for (const std::uint64_t number :
       {part.checksums[0], part.checksums[1], part.element_bytes, part.layers, part.layout})
    put(bytes, number);
  put(bytes, 3 * sizeof(std::uint64_t) * part.shape.size());
  for (int d = 0; d < part.shape.size(); ++d) {
    for (const Indices* each : {&part.shape, &part.box.first, &part.box.count})
      put(bytes, (*each)[d]);
  }
  if (part.patches.empty()) return bytes;
  put(bytes, part.patches.size());
  for (const Patch& patch : part.patches) {
    put(bytes, patch.sides);
    for (int d = 0; d < part.shape.size(); ++d) {
      for (const Indices* each : {&patch.cells.first, &patch.cells.count}) put(bytes, (*each)[d]);
    }
  }
  return bytes;
}

void decode_name(Bytes bytes, Part& part) {
  part.name = take_text(bytes);
  part.tag = take_text(bytes);
  for (std::uint64_t* number :
       {part.checksums.data(), &part.checksums[1], &part.element_bytes, &part.layers, &part.layout})
    *number = take_number(bytes);
  for (Bytes dimensions = take_block(bytes); !dimensions.empty();) {
    for (Indices* each : {&part.shape, &part.box.first, &part.box.count})
      each->push_back(static_cast<std::int64_t>(take_number(dimensions)));
  }
  for (auto left = take_number(bytes); left > 0 && !bytes.empty(); --left) {
    Patch& patch = part.patches.emplace_back(Patch{{}, take_number(bytes)});
    for (int d = 0; d < part.shape.size(); ++d) {
      for (Indices* each : {&patch.cells.first, &patch.cells.count})
        each->push_back(static_cast<std::int64_t>(take_number(bytes)));
    }
  }
}

/// What follows the parts.
std::vector<std::byte> encode_tail(const std::vector<Part>& parts, const SavedOutput& output) {
  const bool has_names = parts.empty() || std::ranges::any_of(parts, &Part::has_name);
  std::vector<std::byte> bytes;
  for (const Part& part : parts) {
    for (const std::uint64_t number :
         {part.form.type.kind, part.form.type.bits, part.form.extents.size()})
      put(bytes, number);
    append(bytes, std::as_bytes(std::span(part.form.extents)));
  }
  if (has_names || !output.fields.empty()) put_block(bytes, output.fields);
  if (!has_names) return bytes;
  put(bytes, output.is_portable ? 1 : 0);
  for (const Part& part : parts) put_block(bytes, encode_name(part));
  return bytes;
}

std::vector<Part> parts_of(const GivenParts& given) {
  std::vector<Part> parts(given.size());
  std::ranges::transform(given, parts.begin(), &GivenPart::part);
  return parts;
}

}  // namespace

std::uint64_t sealed_size(const GivenParts& given, const SavedOutput& output) {
  std::uint64_t size = header_size(given.size()) + sizeof(CheckpointPiece::checksum);
  for (const GivenPart& each : given) size += each.part.bytes;
  return size + encode_tail(parts_of(given), output).size();
}

void write_sealed_image(const GivenParts& given, const SavedOutput& output,
                        std::span<std::byte> image, const LongWork::Check& check) {
  LongWork work(check);
  std::uint64_t checksum = 0;
  const auto write = [&](Bytes source) {
    for (std::size_t done = 0; done < source.size(); done += kSlice) {
      const Bytes slice = source.subspan(done, std::min(kSlice, source.size() - done));
      checksum = checksum_of(slice, checksum);
      stream_copy(image.data(), slice);
      image = image.subspan(slice.size());
      work.count(slice.size());
    }
  };
  std::vector<Part> parts = parts_of(given);
  write(bytes_of(std::uint64_t{parts.size()}));
  for (const Part& part : parts) write(bytes_of(part.bytes));
  std::vector<std::byte> buffer;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const GivenPart& each = given[index];
    const std::uint64_t before = checksum;
    if (each.cells.empty()) write(each.array.first(each.part.bytes));
    for (std::uint64_t at = 0; at < each.cells.bytes(); at += kSlice) {
      buffer.resize(std::min(kSlice, each.cells.bytes() - at));
      each.cells.pack(each.array.data(), at, buffer);
      write(buffer);
    }
    parts[index].checksums = {before, checksum};
  }
  write(encode_tail(parts, output));
  std::ranges::copy(bytes_of(checksum), image.begin());
  finish_streaming();
}

void take_off_seal(HeldPiece& sealed) {
  CheckpointPiece& piece = sealed.piece;
  piece.bytes -= sizeof piece.checksum;
  read(sealed, piece.bytes, std::as_writable_bytes(std::span(&piece.checksum, 1)));
}

bool is_intact(const HeldPiece& image, const LongWork::Check& check) {
  LongWork work(check);
  std::vector<std::byte> buffer(kSlice);
  std::uint64_t checksum = 0;
  for (std::uint64_t at = 0; at < image.piece.bytes; at += kSlice) {
    const std::span slice(buffer.data(), std::min(kSlice, image.piece.bytes - at));
    if (!try_to_read(image, at, slice)) return false;
    checksum = checksum_of(slice, checksum);
    work.count(slice.size());
  }
  return checksum == image.piece.checksum;
}

void copy_piece(const HeldPiece& image, std::span<std::byte> into, const LongWork::Check& check) {
  LongWork work(check);
  for (std::size_t at = 0; at < into.size(); at += LongWork::kBytesBetweenChecks) {
    const std::span part =
        into.subspan(at, std::min(LongWork::kBytesBetweenChecks, into.size() - at));
    read(image, at, part);
    work.count(part.size());
  }
}

Manifest read_manifest(const HeldPiece& image) {
  std::uint64_t count = 0;
  read(image, 0, std::as_writable_bytes(std::span(&count, 1)));
  std::vector<std::uint64_t> sizes(count);
  read(image, sizeof count, std::as_writable_bytes(std::span(sizes)));
  Manifest manifest;
  std::uint64_t end = header_size(count);
  for (const std::uint64_t bytes : sizes)
    manifest.parts.push_back({.bytes = bytes,
                              .place = manifest.parts.size(),
                              .offset = std::exchange(end, end + bytes)});
  std::vector<std::byte> tail(image.piece.bytes - end);
  read(image, end, tail);
  Bytes rest = tail;
  for (Part& part : manifest.parts) {
    part.form.type = {take_number(rest), take_number(rest)};
    for (auto left = take_number(rest); left > 0 && !rest.empty(); --left)
      part.form.extents.push_back(take_number(rest));
  }
  manifest.output = {take_text(rest), take_number(rest) != 0};
  for (Part& part : manifest.parts) decode_name(take_block(rest), part);
  return manifest;
}

void read_parts(const HeldPiece& image, const std::vector<Part>& saved, const GivenParts& given,
                bool with_boxes) {
  std::vector<std::byte> buffer(kSlice);
  const auto read_range = [&](std::size_t index, std::uint64_t at, std::uint64_t end) {
    const GivenPart& each = given[index];
    if (each.part.is_decomposed() && !with_boxes) return;
    if (each.cells.empty())
      return read(image, saved[index].offset + at, each.array.subspan(at, end - at));
    for (; at < end; at += kSlice) {
      const std::span slice(buffer.data(), std::min(kSlice, end - at));
      read(image, saved[index].offset + at, slice);
      each.cells.unpack(slice, at, each.array.data());
    }
  };
  // Margins first, since one array's box may lie in another's.
  for (std::size_t index = 0; index < given.size(); ++index)
    read_range(index, given[index].part.own_bytes(), given[index].part.bytes);
  for (std::size_t index = 0; index < given.size(); ++index)
    read_range(index, 0, given[index].part.own_bytes());
}

}  // namespace landfall
