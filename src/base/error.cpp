#include "landfall/error.hpp"

#include "base/verdict_words.hpp"

namespace landfall {

bool Error::is_agreed() const noexcept { return says_agreed(code_, what()); }

const char* to_string(Code code) noexcept {
  switch (code) {
    case Code::invalid_argument:
      return "invalid_argument";
    case Code::mismatch:
      return "mismatch";
    case Code::out_of_memory:
      return "out_of_memory";
    case Code::startup:
      return "startup";
    case Code::rank_died:
      return "rank_died";
    case Code::rank_silent:
      return "rank_silent";
    case Code::rank_aborted:
      return "rank_aborted";
    case Code::engine_lost:
      return "engine_lost";
    case Code::node_silent:
      return "node_silent";
  }
  return "unknown";
}

}  // namespace landfall
