#pragma once

#include "checkpoint/disk/folder.hpp"

// Whose the checkpoints in a folder are. Each one's own record says so, since a copy can put it
// beside any claim.

namespace landfall::disk {

inline constexpr const char* kOtherInput = "is not known to have had the same standard input";

/// Empty if `mine` may have a checkpoint of `theirs`. Otherwise it goes on from "a job which".
std::string describe_difference(const Identity& theirs, const Identity& mine);

/// The job that a restore would go on from, or by the claims if no record can be read. Throws
/// MixedFolder.
std::optional<Identity> find_owner(const Folder& folder);

/// All claims that the folder's files tell of, for a new one to inherit.
Lineage trace_lineage(const Folder& folder);

/// A copy has put the checkpoints of two runs together, and only the user knows which is meant.
struct MixedFolder : Refusal {
  using Refusal::Refusal;
};

}  // namespace landfall::disk
