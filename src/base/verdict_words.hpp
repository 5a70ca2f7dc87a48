#pragma once

#include <string_view>

#include "landfall/error.hpp"

namespace landfall {

// The message of an error that follows a fault ends in one of these. Error and lf_error have no
// room for a flag, and the message outlasts every copy.
inline constexpr std::string_view kAgreed = " (verdict agreed)";
inline constexpr std::string_view kNotAgreed = " (verdict not agreed: other nodes may differ)";

inline bool says_agreed(Code code, std::string_view message) {
  return code >= Code::startup && code <= Code::node_silent && message.ends_with(kAgreed);
}

inline std::string_view without_verdict(std::string_view message) {
  for (const std::string_view words : {kAgreed, kNotAgreed}) {
    if (message.ends_with(words)) return message.substr(0, message.size() - words.size());
  }
  return message;
}

}  // namespace landfall
