#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace landfall {

/// The one encoding of start-up traffic: byte strings, each after its 32-bit length.
using Fields = std::vector<std::string>;

inline constexpr std::size_t kLengthBytes = 4;

void append_length(std::string& bytes, std::size_t length);
/// `bytes` holds at least kLengthBytes.
std::size_t read_length(std::string_view bytes);

/// Two packed lists joined end to end are the packed form of the joined list.
std::string pack(const Fields& fields);
/// Throws Error(Code::startup) if the bytes end inside a field.
Fields unpack(std::string_view bytes);

inline std::string field_of(std::string text) { return text; }
inline std::string field_of(std::uint64_t number) { return std::to_string(number); }
Fields fields_of(const auto&... values) { return {field_of(values)...}; }
/// Throws Error if that field is no number.
std::uint64_t number_at(const Fields& fields, std::size_t index);

}  // namespace landfall
