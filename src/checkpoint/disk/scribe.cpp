#include "checkpoint/disk/scribe.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"

namespace landfall::disk {
namespace {

/// Stays in a core's cache from the copy to the checksum.
constexpr std::uint64_t kSlice = 256 << 10;

std::string name_part(int part) { return fmt::format("part-{}", part); }

bool is_scratch(const std::string& name) { return name.starts_with(kScratchPrefix); }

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
  const Path draft = file.parent_path() /
                     fmt::format("{}{}-by-{}", kScratchPrefix, file.filename().string(), node_);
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

bool Scribe::write_part(const Snapshot& snapshot, int part,
                        const std::function<bool()>& is_wanted) {
  tenancy_.check();
  const Path home = folder_.path_of(tenancy_.key_of(snapshot.sequence));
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

bool Scribe::has_part(std::uint64_t sequence, int part) const {
  return std::ranges::binary_search(storage_.list(folder_.path_of(tenancy_.key_of(sequence))),
                                    name_part(part));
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
  return whole;
}

bool Scribe::seal(std::uint64_t sequence) {
  const Key key = tenancy_.key_of(sequence);
  const Path home = folder_.path_of(key);
  const std::vector<std::string> names = storage_.list(home);
  if (std::ranges::count(names, kRecordFile) == 0) {
    for (int part = 0; part < nodes_; ++part) {
      if (!std::ranges::binary_search(names, name_part(part))) return false;
    }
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
  // Whoever wrote the record may not have come this far.
  for (const Path& each : {home, folder_.path()}) storage_.sync_folder(each);
  // A job that claims the folder after this look is sure to find the record.
  tenancy_.check();
  if (node_ != 0) return true;
  try {
    for (const Path& each : {folder_.path(), home}) storage_.create(each / kWasWholeFile);
  } catch (const DiskError&) {
    // The checkpoint is on disk without these.
  }
  return true;
}

bool Scribe::has_surplus(std::uint64_t sequence) const {
  const auto is_older = [&](const Key& key) { return key < tenancy_.key_of(sequence); };
  return std::ranges::count_if(folder_.checkpoints(), is_older) > 2 ||
         std::ranges::any_of(storage_.list(folder_.path()), is_scratch);
}

std::uint64_t Scribe::fingerprint(std::uint64_t sequence) const {
  const Path home = folder_.path_of(tenancy_.key_of(sequence));
  std::uint64_t hash = 0;
  for (const std::string& name : storage_.list(home)) {
    hash = hash_text(name, hash);
    if (!is_scratch(name)) continue;
    hash += unless_damaged([&] { return storage_.open(home / name)->size(); }).value_or(0);
  }
  return hash;
}

void Scribe::remove_before(const Key& sealed, const Key& unsealed, const std::set<Key>& damaged) {
  std::vector<Path> unwanted;
  for (const Key& key : folder_.checkpoints()) {
    if (key < sealed || damaged.contains(key) || (key < unsealed && !folder_.is_sealed(key)))
      unwanted.push_back(folder_.path_of(key));
  }
  for (const std::uint64_t number : folder_.claims()) {
    if (number < sealed.claim) unwanted.push_back(folder_.path_of_claim(number));
  }
  tenancy_.check();  // After the listing, so that the names are not a later job's.
  // One that is half removed must not look damaged.
  for (const Path& path : unwanted)
    storage_.rename(path, folder_.path() / (std::string(kScratchPrefix) += path.filename()));
  std::vector<std::string> scratch = storage_.list(folder_.path());
  std::erase_if(scratch, std::not_fn(is_scratch));
  if (!scratch.empty()) storage_.sync_folder(folder_.path());
  for (const std::string& name : scratch) storage_.remove(folder_.path() / name);
}

}  // namespace landfall::disk
