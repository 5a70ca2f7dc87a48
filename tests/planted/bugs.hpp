#pragma once

#include <cstring>
#include <map>

#include "vote/vote_message.hpp"

/// What the planted bugs need beyond a change of one expression.
namespace landfall::planted {

/// The caller's buffer that each staged piece was copied from, by its place in the staging area.
inline std::map<const std::byte*, Bytes> sources;

inline void stage_and_remember(std::byte* staging, const std::byte* source, std::size_t bytes) {
  std::memcpy(staging, source, bytes);
  sources[staging] = {source, bytes};
}

/// Makes a resend carry what the caller's buffer holds by now.
inline void reread_source(const std::byte* piece) {
  const auto found = sources.find(piece);
  if (found == sources.end()) return;
  std::memcpy(const_cast<std::byte*>(piece), found->second.data(), found->second.size());
}

inline bool is_stray = false;

/// Writes a block of a step that is over, or has yet to begin, to another's region, uncounted.
template <class Steps, class Connection, class Datagram>
void write_to_stranger(Steps& steps, Connection& from, Datagram block) {
  const std::uint64_t region = block.header.address.region;
  if (block.header.kind != decltype(block.header.kind)::put || region == 0 || steps.empty() ||
      steps.contains(region))
    return;
  block.header.flags = 0;
  is_stray = true;
  steps.begin()->second.receive(from, block);
  is_stray = false;
}

/// Takes every step that this node has voted for as committed.
inline std::vector<VoteMessage> presume_committed(const std::vector<StepId>& undecided) {
  std::vector<VoteMessage> decisions;
  for (const StepId& id : undecided) {
    VoteHeader& header = decisions.emplace_back().header;
    header.id = id;
    header.is_last = 1;
  }
  return decisions;
}

}  // namespace landfall::planted
