#pragma once

#include "checkpoint/disk/folder.hpp"

// Whose the checkpoints in a folder are. Each one's own record says so, since a copy can put it
// beside any claim.

namespace landfall::disk {

/// The job that a restore would go on from, or by the claims if no record can be read. Throws
/// MixedFolder, but not for a mere doubt if the user `vouches` for the newest checkpoint.
std::optional<Identity> find_owner(const Folder& folder, bool vouches = false);

/// Throws Refusal if the folder's checkpoints cannot be `mine`.
void require_owner(const Folder& folder, const Identity& mine, bool allows_other_ranks);

/// `mine` has no checkpoint, and `other` holds a run that it must not pass over.
[[noreturn]] void refuse_beside(const Folder& other, const Identity& mine);

/// The ways on from a run that has come to its end.
std::string advise_after_end(const Folder& folder);

/// All claims that the folder's files tell of, for a new one to inherit.
Lineage trace_lineage(const Folder& folder);

/// A copy has put the checkpoints of two runs together, and only the user knows which is meant.
struct MixedFolder : Refusal {
  using Refusal::Refusal;
};

}  // namespace landfall::disk
