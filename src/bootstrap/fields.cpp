#include "bootstrap/fields.hpp"

#include <endian.h>

#include <cstdint>
#include <cstring>

#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {

void append_length(std::string& bytes, std::size_t length) {
  const std::uint32_t word = htole32(static_cast<std::uint32_t>(length));
  bytes.append(reinterpret_cast<const char*>(&word), kLengthBytes);
}

std::size_t read_length(std::string_view bytes) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data(), kLengthBytes);
  return le32toh(word);
}

std::string pack(const Fields& fields) {
  std::string bytes;
  for (const std::string& field : fields) {
    append_length(bytes, field.size());
    bytes += field;
  }
  return bytes;
}

Fields unpack(std::string_view bytes) {
  Fields fields;
  while (!bytes.empty()) {
    if (bytes.size() < kLengthBytes || bytes.size() - kLengthBytes < read_length(bytes)) {
      throw Error(Code::startup, "a start-up message is cut short");
    }
    fields.emplace_back(bytes.substr(kLengthBytes, read_length(bytes)));
    bytes.remove_prefix(kLengthBytes + fields.back().size());
  }
  return fields;
}

std::uint64_t number_at(const Fields& fields, std::size_t index) {
  return parse_count(fields.at(index), 0, UINT64_MAX);
}

}  // namespace landfall
