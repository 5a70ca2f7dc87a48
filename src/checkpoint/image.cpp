#include "checkpoint/image.hpp"

#include <fmt/format.h>
#include <isa-l/crc64.h>

#include <algorithm>

#include "base/copy.hpp"

namespace landfall {
namespace {

/// The checksum brings this much into the cache, where the copy finds it.
constexpr std::size_t kSlice = 64 << 10;

std::uint64_t header_size(std::size_t arrays) { return (1 + arrays) * sizeof(std::uint64_t); }

}  // namespace

std::uint64_t image_size(ConstArrays arrays) {
  std::uint64_t size = header_size(arrays.size());
  for (const Bytes array : arrays) size += array.size();
  return size;
}

std::uint64_t checksum_of(Bytes image, std::uint64_t so_far) {
  return crc64_ecma_refl(so_far, reinterpret_cast<const unsigned char*>(image.data()),
                         image.size());
}

std::uint64_t write_image(ConstArrays arrays, std::span<std::byte> image) {
  std::uint64_t checksum = 0;
  const auto write = [&](Bytes source) {
    for (std::size_t done = 0; done < source.size(); done += kSlice) {
      const Bytes slice = source.subspan(done, std::min(kSlice, source.size() - done));
      checksum = checksum_of(slice, checksum);
      stream_copy(image.data(), slice);
      image = image.subspan(slice.size());
    }
  };
  write(bytes_of(std::uint64_t{arrays.size()}));
  for (const Bytes array : arrays) write(bytes_of(std::uint64_t{array.size()}));
  for (const Bytes array : arrays) write(array);
  finish_streaming();
  return checksum;
}

std::string describe_misfit(Bytes image, Arrays arrays) {
  const std::uint64_t count = take<std::uint64_t>(image).value_or(0);
  if (count != arrays.size()) {
    return fmt::format("passes {} array{}, but saved {}", arrays.size(),
                       arrays.size() == 1 ? "" : "s", count);
  }
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t saved = take<std::uint64_t>(image).value_or(0);
    if (saved == arrays[index].size()) continue;
    return fmt::format("passes {} bytes as array {} of {}, but saved {} bytes",
                       arrays[index].size(), index + 1, count, saved);
  }
  return "";
}

void read_image(Bytes image, Arrays arrays) {
  image = image.subspan(header_size(arrays.size()));
  for (const std::span<std::byte> array : arrays) {
    std::ranges::copy(image.first(array.size()), array.begin());
    image = image.subspan(array.size());
  }
}

}  // namespace landfall
