#pragma once

#include <cstdint>

#include "bootstrap/fields.hpp"
#include "settings/settings.hpp"

// What ranks and their node's writer say to each other, as packed Fields on a local socket. The
// writer is a process of its own: it outlives the ranks, and a stalled disk holds up nothing else.

namespace landfall::disk {

inline constexpr std::string_view kWriterName = "landfall-writer";
/// The socket on which it accepts its ranks. It holds a POSIX lock on it, so there is only one.
inline constexpr int kWriterListenerFd = 3;

/// Under our launcher, a checkpoint returns before it is written, and only ranks replace a writer.
/// So a backup is told all that the writer is, and writes if both that and the ranks are killed.
inline constexpr std::string_view kBackupName = "landfall-backup";
/// In a backup, the writer's socket. Only a writer that has done its work shuts it down both ways.
inline constexpr int kWatchedListenerFd = 4;

enum WriterRole : std::uint8_t { kFirstWriter, kReplacement, kBackup };

/// The writer's arguments, after its version.
enum WriterArgument : int {
  kRootArgument = 2,
  kNameArgument,
  kIdArgument,
  kNodeArgument,
  kNodesArgument,
  kLocalRanksArgument,
  kRoleArgument,
  kWriterArguments
};

inline constexpr Duration kStallWorthTelling = std::chrono::seconds(10);

/// For how long a disk may answer nothing before a wait for it is given up.
inline Duration patience_of(const Settings& settings) {
  return std::max(settings.grace, settings.silence);
}

// From a rank. Each comment gives the fields that follow the kind.

/// The rank, whether it wants each kStatus, and whether it has had an earlier line. Its memory file
/// is attached.
inline constexpr const char* kHello = "hello";
/// None. It has repeated all that it had sent on its earlier line.
inline constexpr const char* kCaughtUp = "caught up";
/// None. Its pidfd is attached, since a forked child may keep the socket open.
inline constexpr const char* kProcess = "process";
/// None. The socket of `landfall run` is attached. A writer may outlive its ranks, and still have
/// to tell of lost output.
inline constexpr const char* kLauncher = "launcher";
/// Node, rank, offset, bytes and checksum of each. They lie in the attached file, or else in the
/// rank's memory file.
inline constexpr const char* kPieces = "pieces";
/// Sequence, step, how many of the last pieces belong to it, and the packed folders of the rank's
/// output.
inline constexpr const char* kStored = "stored";
/// Target, confirmed and wait_for_claim, as in Orders. From the node's first rank.
inline constexpr const char* kOrders = "orders";
/// None. Another node does not see node 0's claim.
inline constexpr const char* kUnshared = "unshared";
/// None. The run is complete. The rank then shuts its sending side, as it does at any other end,
/// and awaits kFarewell.
inline constexpr const char* kFinished = "finished";

// Questions. A serial number comes before these fields.

/// Whether it resumes, the Claim's ranks, program, commands, command, run and attempt, an earlier
/// view, and whether checkpoints of any number of ranks will do. Gives whether the folder is
/// claimed, the view, and the runs that have claimed it.
inline constexpr const char* kOpen = "open";
/// None. Gives whether node 0's claim can be seen, and whether that is known. It fails if this
/// node may not write there.
inline constexpr const char* kFind = "find";
/// A Key. Gives how many damaged ones it passed, and the Key, step and ranks of the newest before
/// it.
inline constexpr const char* kNewest = "newest";
/// A Key, and a rank of its job. Gives the bytes and the checksum of that one's piece.
inline constexpr const char* kDescribe = "describe";
/// The same, and where in the asker's memory file the piece is to go.
inline constexpr const char* kLoad = "load";
/// A Key. All ranks have loaded it.
inline constexpr const char* kRestored = "restored";
/// A sequence. They give what their namesakes in Drain do.
inline constexpr const char* kFlush = "flush";
inline constexpr const char* kIsOnDisk = "is on disk";

// From the writer.

/// Done, whether it has the claim, sealed, whether any is on disk, its step, and the loss.
inline constexpr const char* kStatus = "status";
/// None. Tells a rank that waits that the disk still answers. It also follows each kOrders, and
/// kHello with the listening socket attached.
inline constexpr const char* kPulse = "pulse";
/// None. The last checkpoint is dealt with, and the run's end now depends on other ranks.
inline constexpr const char* kAwaitsRanks = "awaits ranks";
/// None. It has done what it can for the last checkpoint. One that hangs up without this was
/// killed.
inline constexpr const char* kFarewell = "farewell";
/// The serial number, and numbers.
inline constexpr const char* kAnswer = "answer";
/// The serial number, and a reason.
inline constexpr const char* kRefused = "refused";
inline constexpr const char* kDamaged = "damaged";
/// The same, and the errno.
inline constexpr const char* kFailed = "failed";

}  // namespace landfall::disk
