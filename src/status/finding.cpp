#include "status/finding.hpp"

#include <fmt/format.h>

namespace landfall {
namespace {

std::string on_host(std::span<const NodeNames> names, int node) {
  const bool is_known = static_cast<std::size_t>(node) < names.size() && !names[node].host.empty();
  return is_known ? " on " + names[node].host : "";
}

}  // namespace

std::string name_host(std::span<const NodeNames> names, int node) {
  return fmt::format("node {}{}", node, on_host(names, node));
}

std::string name_rank(std::span<const NodeNames> names, int rank, int node) {
  return fmt::format("rank {} (node {}){}", rank, node, on_host(names, node));
}

std::string name_card(std::span<const NodeNames> names, int node, int rail) {
  const bool is_known = static_cast<std::size_t>(node) < names.size() &&
                        static_cast<std::size_t>(rail) < names[node].cards.size();
  return is_known ? names[node].cards[rail] : fmt::format("rail {}", rail);
}

std::string format_seconds(double seconds) {
  return seconds >= 1 ? fmt::format("{:.2f} s", seconds) : fmt::format("{:.3f} ms", seconds * 1e3);
}

std::string count_of(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace landfall
