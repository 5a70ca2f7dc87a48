#include "bootstrap/compression.hpp"

#include <isa-l/igzip_lib.h>

#include <memory>
#include <vector>

#include "base/vector_state.hpp"
#include "bootstrap/fields.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

/// Points one of ISA-L's streams at its input and output.
void aim(auto& stream, std::string_view from, std::string& to) {
  stream.next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(from.data()));
  stream.avail_in = from.size();
  stream.next_out = reinterpret_cast<std::uint8_t*>(to.data());
  stream.avail_out = to.size();
}

}  // namespace

std::string compress(std::string_view bytes) {
  [[maybe_unused]] const VectorStateGuard guard;
  // Deflate adds five bytes to each 64 KiB that it cannot shorten.
  std::string deflated(bytes.size() + bytes.size() / 1024 + ISAL_DEF_MAX_HDR_SIZE, '\0');
  std::vector<std::uint8_t> tables(ISAL_DEF_LVL1_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->level_buf = tables.data();
  stream->level_buf_size = tables.size();
  aim(*stream, bytes, deflated);
  if (isal_deflate_stateless(stream.get()) != COMP_OK)
    throw Error(Code::startup, "cannot compress a start-up message");
  std::string result;
  append_length(result, bytes.size());
  return result.append(deflated, 0, stream->total_out);
}

std::string expand(std::string_view bytes) {
  [[maybe_unused]] const VectorStateGuard guard;
  if (bytes.size() >= kLengthBytes) {
    std::string result(read_length(bytes), '\0');
    const auto stream = std::make_unique<inflate_state>();
    isal_inflate_init(stream.get());
    aim(*stream, bytes.substr(kLengthBytes), result);
    if (isal_inflate_stateless(stream.get()) == ISAL_DECOMP_OK && stream->avail_out == 0)
      return result;
  }
  throw Error(Code::startup, "a start-up message is garbled");
}

}  // namespace landfall
