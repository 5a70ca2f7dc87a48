#pragma once

#include <fmt/format.h>

#include "base/bytes.hpp"
#include "runtime/topology.hpp"

namespace landfall {

/// Runs `work` on every rank, and returns what each gave, or throws the first failure on all.
template <class Work>
std::vector<std::string> on_all_ranks(Bootstrap& bootstrap, const Topology& topology, Work work) {
  constexpr char kFailed = '!';
  std::string mine;
  try {
    mine = work();
    if (!mine.empty()) mine.insert(0, 1, '=');
  } catch (const Error& error) {
    mine = kFailed + std::string(error.what());
  }
  std::vector<std::string> all = bootstrap.allgather(mine);
  for (int rank = 0; rank < std::ssize(all); ++rank) {
    const bool failed = all[rank].starts_with(kFailed);
    all[rank].erase(0, 1);
    if (!failed) continue;
    const int node = topology.places[rank].node;
    throw Error(Code::startup, fmt::format("rank {} on node {}: {}", rank, node, all[rank]), 0,
                rank, node);
  }
  return all;
}

template <class T>
std::string to_answer(const T& value) {
  return {reinterpret_cast<const char*>(bytes_of(value).data()), sizeof value};
}

/// The T at the end of what each node's first rank gave.
template <class T>
std::vector<T> read_leaders(const std::vector<std::string>& answers, const Topology& topology) {
  std::vector<T> values;
  for (const int leader : topology.leaders) {
    Bytes bytes = std::as_bytes(std::span(answers[leader]));
    bytes = bytes.last(std::min(bytes.size(), sizeof(T)));
    values.push_back(take<T>(bytes).value());
  }
  return values;
}

}  // namespace landfall
