#include "checkpoint/image.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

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

std::string block_of(std::string_view output) {
  if (output.empty()) return "";
  const std::uint64_t size = output.size();
  return std::string(reinterpret_cast<const char*>(&size), sizeof size) += output;
}

/// Output follows the forms, which must then be there.
std::vector<std::uint64_t> forms_of(ConstArrays arrays, std::string_view output) {
  if (!arrays.forms.empty() || output.empty()) return encode_forms(arrays.forms);
  return encode_forms(std::vector<ArrayForm>(arrays.bytes.size()));
}

}  // namespace

std::uint64_t sealed_size(ConstArrays arrays, std::string_view output) {
  std::uint64_t size = header_size(arrays.bytes.size()) + sizeof(CheckpointPiece::checksum);
  for (const Bytes array : arrays.bytes) size += array.size();
  return size + forms_of(arrays, output).size() * sizeof(std::uint64_t) + block_of(output).size();
}

void write_sealed_image(ConstArrays arrays, std::string_view output, std::span<std::byte> image,
                        const LongWork::Check& check) {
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
  write(bytes_of(std::uint64_t{arrays.bytes.size()}));
  for (const Bytes array : arrays.bytes) write(bytes_of(std::uint64_t{array.size()}));
  for (const Bytes array : arrays.bytes) write(array);
  const std::vector<std::uint64_t> forms = forms_of(arrays, output);
  write(std::as_bytes(std::span(forms)));
  const std::string block = block_of(output);
  write(std::as_bytes(std::span(block)));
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

std::vector<std::size_t> read_sizes(const HeldPiece& image) {
  std::uint64_t count = 0;
  read(image, 0, std::as_writable_bytes(std::span(&count, 1)));
  std::vector<std::size_t> sizes(count);
  read(image, sizeof count, std::as_writable_bytes(std::span(sizes)));
  return sizes;
}

std::string describe_misfit(const HeldPiece& image, Arrays arrays) {
  const std::vector<std::size_t> saved = read_sizes(image);
  if (saved.size() != arrays.bytes.size()) {
    return fmt::format("passes {} array{}, but saved {}", arrays.bytes.size(),
                       arrays.bytes.size() == 1 ? "" : "s", saved.size());
  }
  for (std::size_t index = 0; index < saved.size(); ++index) {
    if (saved[index] == arrays.bytes[index].size()) continue;
    return fmt::format("passes {} bytes as array {} of {}, but saved {} bytes",
                       arrays.bytes[index].size(), index + 1, saved.size(), saved[index]);
  }
  const std::uint64_t end = std::reduce(saved.begin(), saved.end(), header_size(saved.size()));
  std::vector<std::uint64_t> forms((image.piece.bytes - end) / sizeof(std::uint64_t));
  read(image, end, std::as_writable_bytes(std::span(forms)));
  return describe_other_form(forms, arrays.forms);
}

std::string read_image(const HeldPiece& image, Arrays arrays) {
  std::uint64_t at = header_size(arrays.bytes.size());
  for (const std::span<std::byte> array : arrays.bytes)
    read(image, std::exchange(at, at + array.size()), array);
  const auto next_number = [&] {
    std::uint64_t number = 0;
    if (at < image.piece.bytes) read(image, at, std::as_writable_bytes(std::span(&number, 1)));
    at += sizeof number;
    return number;
  };
  for (std::size_t form = 0; form < arrays.bytes.size(); ++form) {
    at += 2 * sizeof at;  // Its kind and bits.
    const std::uint64_t extents = next_number();
    at += extents * sizeof at;
  }
  std::string output(next_number(), '\0');
  read(image, at, std::as_writable_bytes(std::span(output)));
  return output;
}

}  // namespace landfall
