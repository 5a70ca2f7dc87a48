#pragma once

#include <set>

#include "checkpoint/disk/storage.hpp"

// The contents of the files, as docs/checkpoint-format.md defines them. Every later release must
// read what this writes: add fields only at the end of a block, and change none.

namespace landfall::disk {

inline constexpr std::uint64_t kFormatVersion = 1;

/// The job that checkpoints belong to. The texts are rank 0's.
struct Identity {
  std::string name;
  std::uint64_t ranks = 0;
  std::string program;         ///< The name of its file, without a folder.
  std::uint64_t commands = 0;  ///< A hash of all ranks' command lines.
  std::string command;
};

/// The host of a claim that `--resume-as` has made.
inline constexpr const char* kAdoptingHost = "a machine that runs `landfall checkpoints`";

/// The number and id of a claim, and of all that are known to have come before it. Empty in the
/// files of earlier releases.
using Lineage = std::set<std::pair<std::uint64_t, std::uint64_t>>;

/// Says who has used the folder, from a Job's first checkpoint call to its end.
struct Claim {
  Identity owner;
  std::uint64_t id = 0;  ///< Drawn by the Job's ranks.
  /// With `attempt`, the launchers' numbers for them. 0 unless the job can restart.
  std::uint64_t run = 0;
  std::uint64_t attempt = 0;
  std::string host;
  std::string boot;  ///< The host's boot id.
  /// The run_or_id() of all other runs that have had the folder. None may claim it again.
  std::set<std::uint64_t> superseded{};
  /// For an adoption, the ids of the checkpoints that it gives to `owner`. None means all earlier.
  std::set<std::uint64_t> adopted{};
  /// Whether its writer locks the lease for writing, which those of 0.5.0 did not.
  bool takes_write_lock = true;
  Lineage lineage{};
  /// The same for the Jobs of one attempt of a `landfall run`, and 0 under other launchers.
  std::uint64_t launch = 0;

  bool is_adoption() const { return host == kAdoptingHost; }
  /// The same for all attempts of a run, and for all writers that a Job starts.
  std::uint64_t run_or_id() const { return run != 0 ? run : id; }
};

/// Where one rank's image lies.
struct Piece {
  std::uint64_t rank = 0;
  std::string file;  ///< In the checkpoint's folder.
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
};

/// Describes a whole checkpoint, or at the start of a part, the pieces that follow.
struct Record {
  Identity owner;
  std::uint64_t id = 0;  ///< Its claim's.
  std::uint64_t sequence = 0;
  std::uint64_t step = 0;
  std::vector<Piece> pieces;  ///< In the order of their ranks.
  Lineage lineage{};          ///< Its claim's, which a copy may lack. Empty in a part.
};

/// CRC-64/XZ
std::uint64_t checksum_of(Bytes bytes, std::uint64_t so_far = 0);

std::vector<std::byte> encode(const Claim& claim);
std::vector<std::byte> encode(const Record& record);
// These throw DiskError if the file is damaged, and Refusal if a later release wrote it.
Claim read_claim(Storage& storage, const Path& file, std::uint64_t start = 0);
Record read_record(Storage& storage, const Path& file);

DiskError damage(const Path& file, std::string_view what);

}  // namespace landfall::disk
