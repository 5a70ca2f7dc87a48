#include "checkpoint/disk/scribe.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/hash.hpp"

namespace landfall::disk {
namespace {

using namespace std::chrono_literals;

/// Stays in a core's cache from the copy to the checksum.
constexpr std::uint64_t kSlice = 256 << 10;
// These were chosen against one file server with a round trip of 2 ms.
/// A node's draft of the record should show before many others have had their turn.
constexpr Duration kBetweenTurns = 10ms;
/// What a node that writes the record is allowed for each part, before the next tries too.
constexpr Duration kReadOfAPart = 20ms;
/// Between two listings of a checkpoint, by all waiting nodes together.
constexpr Duration kBetweenListings = 5ms;

constexpr const char* kPassedOverFile = "passed-over";
constexpr const char* kAbandonedFile = "abandoned";
constexpr const char* kLostOutputFile = "lost-output";

std::string name_part(int part) { return fmt::format("part-{}", part); }

/// Begins the name of each draft of that file. The writing node's number follows.
std::string drafts_of(const std::string& file) {
  return fmt::format("{}{}-by-", kScratchPrefix, file);
}

/// As in bash with `extglob`. `#` is a digit, and `%` a hexadecimal one.
bool matches(const std::string& name, std::string_view form) {
  std::string pattern;
  for (const char each : form)
    pattern += each == '#' ? "[0-9]" : each == '%' ? "[0-9a-f]" : std::string(1, each);
  return ::fnmatch(pattern.c_str(), name.c_str(), FNM_EXTMATCH) == 0;
}

// Users keep files of their own in these folders, so only the exact names count as Landfall's.

bool is_draft(const std::string& name) { return matches(name, "tmp-@(part-+(#)|record)-by-+(#)"); }
bool is_probe(const std::string& name) { return matches(name, "tmp-%%%%%%%%%%%%%%%%-by-+(#)"); }

bool is_discarded_checkpoint(const std::string& name) {
  return matches(name, "tmp-checkpoint-#####+(#)-#####+(#)-%%%%%%%%%%%%%%%%");
}

bool is_discarded(const std::string& name) {
  return is_discarded_checkpoint(name) || matches(name, "tmp-claim-#####+(#)") || is_probe(name);
}

/// FUSE and NFS only rename a file that is deleted while it is open, and may then lose track of it.
bool is_deleted(const std::string& name) {
  return matches(name, ".@(fuse_hidden|nfs)%%%%%%%%%%%%%%%+(%)");
}

bool belongs_to_checkpoint(const std::string& name) {
  return matches(name, "part-+(#)") || name == kRecordFile || name == kWasWholeFile ||
         name == kPassedOverFile || name == kAbandonedFile || is_draft(name) || is_probe(name) ||
         is_deleted(name);
}

bool has_draft_of(const std::string& file, const std::vector<std::string>& names) {
  const auto first = std::ranges::lower_bound(names, drafts_of(file));
  return first != names.end() && first->starts_with(drafts_of(file));
}

/// The same on whichever node writes the part, since two may.
Record describe_part(const Claim& claim, const Snapshot& snapshot, int part) {
  Record record{claim.owner, claim.id, snapshot.sequence, snapshot.step, {}};
  for (const auto& [rank, source] : snapshot.parts.at(part))
    record.pieces.push_back({rank, name_part(part), 0, source.bytes, source.checksum});
  std::uint64_t offset = encode(record).size();
  for (Piece& piece : record.pieces) {
    piece.offset = offset;
    offset += piece.bytes;
  }
  return record;
}

}  // namespace

bool Scribe::write_file(const Path& file, const std::function<bool(Storage::Output&)>& fill) {
  const Path draft = file.parent_path() / (drafts_of(file.filename()) + std::to_string(node_));
  const auto write_draft = [&] {
    const auto output = storage_.create(draft);
    if (!fill(*output)) return false;
    output->sync();
    return true;
  };
  try {
    if (write_draft()) {
      tenancy_.check();
      storage_.rename(draft, file);
      return true;
    }
  } catch (const std::runtime_error&) {
    // After a failed sync a second one would succeed without the data, so the file must go.
    try {
      storage_.remove(draft);
    } catch (const DiskError&) {
      // The first error is the cause.
    }
    throw;
  }
  storage_.remove(draft);
  return false;
}

void Scribe::sync_output(const Snapshot& snapshot, int part) {
  const Path mark = tenancy_.lease().parent_path() / kLostOutputFile;
  try {
    // No restart would write those files again. The ranks have synced the ones that are registered.
    storage_.sync_output(snapshot.output_folders, folder_.root());
  } catch (const LostOutput&) {
    try {
      storage_.create(mark);  // Or another node would take this one for lost, and write its part.
    } catch (const DiskError&) {
      // That node is unlikely to fare better.
    }
    throw;
  }
  if (part != node_ && !snapshot.output_folders.empty() && exists(mark))
    throw DiskError(EIO, "another node has lost output");
}

bool Scribe::write_part(const Snapshot& snapshot, int part,
                        const std::function<bool()>& is_wanted) {
  tenancy_.check();
  const Path home = folder_.path_of(tenancy_.key_of(snapshot.sequence));
  sync_output(snapshot, part);
  storage_.make_folder(home);
  return write_file(home / name_part(part), [&](Storage::Output& output) {
    output.append(encode(describe_part(tenancy_.claim(), snapshot, part)));
    for (const auto& [rank, source] : snapshot.parts.at(part)) {
      std::uint64_t checksum = 0;
      for (std::uint64_t at = 0; at < source.bytes;) {
        const std::span<std::byte> slice = output.extend(std::min(kSlice, source.bytes - at));
        source.read(at, slice);
        if (!is_wanted()) return false;
        checksum = checksum_of(slice, checksum);
        at += slice.size();
      }
      if (checksum == source.checksum) continue;
      throw DiskError(ENOMEM, fmt::format("the copy of rank {} has changed in memory, which may be "
                                          "too small to keep it while the disk is behind",
                                          rank));
    }
    return true;
  });
}

bool Scribe::exists(const Path& file, const std::vector<std::string>& names) const {
  return std::ranges::binary_search(names, file.filename().string()) ||
         unless_damaged([&] { return storage_.open(file); });
}

bool Scribe::has_part(std::uint64_t sequence, int part) const {
  return exists(folder_.path_of(tenancy_.key_of(sequence)) / name_part(part));
}

void Scribe::probe(const Path& folder) {
  const Path file =
      folder / (drafts_of(fmt::format("{:016x}", tenancy_.claim().id)) + std::to_string(node_));
  storage_.create(file);
  storage_.remove(file);
}

void Scribe::refresh(const Path& folder) try { probe(folder); } catch (const DiskError&) {
  // Removals must work on a full disk too. The next write tells of any other error.
}

Record Scribe::gather_record(const Key& key) const {
  Record whole{tenancy_.claim().owner, key.id, key.sequence, 0, {}};
  for (int part = 0; part < nodes_; ++part) {
    const Record record = read_record(storage_, folder_.path_of(key) / name_part(part));
    whole.step = record.step;
    whole.pieces.insert(whole.pieces.end(), record.pieces.begin(), record.pieces.end());
  }
  std::ranges::sort(whole.pieces, {}, &Piece::rank);
  if (whole.pieces.size() != whole.owner.ranks)
    throw damage(folder_.path_of(key), "it lacks a rank");
  whole.lineage = tenancy_.claim().lineage;
  return whole;
}

void Scribe::write_record(const Key& key) {
  const Path home = folder_.path_of(key);
  storage_.sync_folder(home);  // The parts' names must not be lost where the record is kept.
  try {
    write_file(home / kRecordFile, [&](Storage::Output& output) {
      output.append(encode(gather_record(key)));
      return true;
    });
  } catch (const DiskError& error) {
    // Another node may have written it, and then filled the disk with its next part.
    if (!error.is_lack_of_room() || !folder_.is_sealed(key)) throw;
  }
}

Duration Scribe::turn_for_record(const std::vector<std::string>& names) const {
  if (node_ == 0) return {};
  const auto drafts = std::ranges::count_if(
      names, [](const std::string& name) { return name.starts_with(drafts_of(kRecordFile)); });
  return node_ * kBetweenTurns + drafts * nodes_ * kReadOfAPart;
}

Duration Scribe::look_period() const {
  return std::max(kLookPeriod, node_ == 0 ? Duration() : nodes_ * kBetweenListings);
}

bool Scribe::seal(std::uint64_t sequence) {
  const Key key = tenancy_.key_of(sequence);
  const Path home = folder_.path_of(key);
  for (Duration waited{};;) {
    const std::vector<std::string> names = storage_.list(home);
    if (std::ranges::count(names, kRecordFile) > 0) break;
    for (int part = 0; part < nodes_; ++part) {
      if (!exists(home / name_part(part), names)) return false;
    }
    const Duration pause = std::min(turn_for_record(names) - waited, look_period());
    if (pause <= Duration()) {
      write_record(key);
      break;
    }
    storage_.sleep(pause);
    waited += pause;
  }
  // Whoever wrote the record may not have come this far.
  for (const Path& each : {home, folder_.path()}) storage_.sync_folder(each);
  // A job that claims the folder after this look is sure to find the record.
  tenancy_.check();
  return node_ != 0 || (!exists(home / kAbandonedFile) && exists(home / kRecordFile));
}

void Scribe::mark_whole(const Key& key) {
  const Path home = folder_.path_of(key);
  if (!exists(home / kWasWholeFile)) storage_.create(home / kWasWholeFile);
  storage_.remove(home / kPassedOverFile);
  // As a file, it would be the first to go in a purge of old files.
  if (!folder_.was_whole()) storage_.make_folder(folder_.path() / kWasWholeFile);
}

void Scribe::mark_passed_over(const Key& key) {
  storage_.create(folder_.path_of(key) / kPassedOverFile);
}

bool Scribe::is_passed_over(const Key& key) const {
  return exists(folder_.path_of(key) / kPassedOverFile);
}

void Scribe::discard_after(const Key& restored, const std::set<Key>& damaged) {
  bool has_any = false;
  for (const Key& key : folder_.checkpoints()) {
    if (key <= restored || key >= tenancy_.first_key() || damaged.contains(key)) continue;
    tenancy_.check();
    try {
      discard(folder_.path_of(key));
    } catch (const DiskError& error) {
      // A late node has made it again, and the other parts are gone.
      if (error.number != ENOTEMPTY) throw;
    }
    has_any = true;
  }
  if (has_any) storage_.sync_folder(folder_.path());
}

void Scribe::discard(const Path& path) try {
  // One that is half removed must not look damaged.
  storage_.rename(path, folder_.path() / (std::string(kScratchPrefix) += path.filename()));
} catch (const DiskError& error) {
  if (error.number != ENOENT) throw;
}

bool Scribe::is_overtaken(std::uint64_t sequence, std::uint64_t next) const {
  const Path home = folder_.path_of(tenancy_.key_of(sequence));
  // In this order, since a node that writes both begins with the older.
  const auto later = storage_.list(folder_.path_of(tenancy_.key_of(next)));
  if (later.empty()) return false;
  const auto names = storage_.list(home);
  for (int part = 0; part < nodes_; ++part) {
    const std::string file = name_part(part);
    if ((std::ranges::binary_search(later, file) || has_draft_of(file, later)) &&
        !exists(home / file, names))
      return true;
  }
  return false;
}

bool Scribe::has_open_draft(std::uint64_t sequence, std::optional<int> only) const {
  const auto names = storage_.list(folder_.path_of(tenancy_.key_of(sequence)));
  for (int part = 0; part < nodes_; ++part) {
    if (part != only.value_or(part)) continue;
    if (!std::ranges::binary_search(names, name_part(part)) && has_draft_of(name_part(part), names))
      return true;
  }
  return false;
}

void Scribe::remove_drafts(const Key& key, std::optional<int> only) {
  const Path home = folder_.path_of(key);
  for (const std::string& name : storage_.list(home)) {
    if (is_draft(name) && (!only || name.starts_with(drafts_of(name_part(*only)))))
      storage_.remove(home / name);
  }
}

bool Scribe::has_surplus(std::uint64_t sequence) const {
  const auto is_older = [&](const Key& key) { return key < tenancy_.key_of(sequence); };
  return std::ranges::count_if(folder_.checkpoints(), is_older) > 2 ||
         std::ranges::any_of(storage_.list(folder_.path()), is_discarded_checkpoint);
}

std::uint64_t Scribe::fingerprint(std::uint64_t sequence, const Snapshot& held) const {
  const Path home = folder_.path_of(tenancy_.key_of(sequence));
  std::uint64_t hash = 0;
  for (const std::string& name : storage_.list(home)) {
    hash = hash_text(name, hash);
    const auto is_its_draft = [&](const auto& part) {
      return name.starts_with(drafts_of(name_part(part.first)));
    };
    if (!is_draft(name) || (node_ != 0 && std::ranges::none_of(held.parts, is_its_draft))) continue;
    hash += unless_damaged([&] { return storage_.open(home / name)->size(); }).value_or(0);
  }
  return hash;
}

void Scribe::sweep(Leftovers& leftovers) {
  std::vector<std::string> names = storage_.list(folder_.path());
  std::erase_if(names, std::not_fn(is_discarded));
  if (!names.empty()) storage_.sync_folder(folder_.path());
  for (const std::string& name : names) {
    try {
      storage_.remove(folder_.path() / name,
                      is_discarded_checkpoint(name) ? belongs_to_checkpoint : nullptr);
    } catch (const DiskError& error) {
      leftovers.emplace(folder_.path() / name, error);
    }
  }
}

Scribe::Leftovers Scribe::remove_before(const Key& sealed, const Key& unsealed,
                                        const std::set<Key>& damaged) {
  Leftovers leftovers;
  std::vector<Path> unwanted;
  refresh(folder_.path());
  for (const Key& key : folder_.checkpoints()) {
    const Path home = folder_.path_of(key);
    const auto is_incomplete = [&] {
      if (folder_.is_sealed(key)) return false;
      if (node_ != 0) storage_.create(home / kAbandonedFile);
      refresh(home);
      return !exists(home / kRecordFile);
    };
    try {
      if (key < sealed || damaged.contains(key) || (key < unsealed && is_incomplete()))
        unwanted.push_back(home);
    } catch (const DiskError& error) {
      if (error.number != ENOENT) leftovers.emplace(home, error);
    }
  }
  for (const std::uint64_t number : folder_.claims()) {
    if (number < sealed.claim) unwanted.push_back(folder_.path_of_claim(number));
  }
  // A late node makes a folder again that was just renamed, so the new name may be taken.
  sweep(leftovers);
  tenancy_.check();  // After the listing, so that the names are not a later job's.
  for (const Path& path : unwanted) {
    try {
      discard(path);
    } catch (const DiskError& error) {
      leftovers.emplace(path, error);
    }
  }
  if (!unwanted.empty()) sweep(leftovers);
  return leftovers;
}

}  // namespace landfall::disk
