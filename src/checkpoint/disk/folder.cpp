#include "checkpoint/disk/folder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

namespace landfall::disk {
namespace {

/// No job's name begins so.
constexpr const char* kUnnamed = "_unnamed";
constexpr std::uint64_t kSlice = 1 << 20;

/// The numbers after the first dash. The caller checks that they give the name again.
Key numbers_in(const std::string& name) {
  std::istringstream text(name.substr(name.find('-') + 1));
  Key key;
  char dash = 0;
  text >> key.claim >> dash >> key.sequence >> dash >> std::hex >> key.id;
  return key;
}

std::string name_checkpoint(const Key& key) {
  return fmt::format("checkpoint-{:06}-{:06}-{:016x}", key.claim, key.sequence, key.id);
}

}  // namespace

bool names_checkpoint(const std::string& name) { return name_checkpoint(numbers_in(name)) == name; }

std::string name_job(const std::string& name) {
  return name.empty() ? "a job with no name" : fmt::format("job '{}'", name);
}

Folder::Folder(Storage& storage, const Path& root, const std::string& job_name)
    : storage_(&storage),
      job_name_(job_name),
      path_(root / (job_name.empty() ? kUnnamed : job_name)) {}

Folder Folder::at(Storage& storage, const Path& path) {
  return {storage, path.parent_path(), path.filename() == kUnnamed ? "" : path.filename()};
}

std::vector<Folder> Folder::all_in(Storage& storage, const Path& root,
                                   const std::function<void(const DiskError&)>& is_closed) {
  std::vector<Folder> found;
  for (const std::string& name : storage.list(root)) {
    if (name == "lost+found") continue;
    try {
      if (const Folder folder = at(storage, root / name); folder.is_used()) found.push_back(folder);
    } catch (const DiskError& error) {
      // The user's own files may lie beside them, and so may other users' folders.
      if (error.number != ENOTDIR && error.number != EACCES) throw;
      if (error.number == EACCES && is_closed) is_closed(error);
    }
  }
  return found;
}

Path Folder::path_of(const Key& key) const { return path_ / name_checkpoint(key); }

Path Folder::path_of_claim(std::uint64_t number) const {
  return path_ / fmt::format("claim-{:06}", number);
}

std::vector<std::uint64_t> Folder::claims() const {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : storage_->list(path_)) {
    const std::uint64_t number = numbers_in(name).claim;
    if (path_of_claim(number).filename() == name) numbers.push_back(number);
  }
  std::ranges::sort(numbers, std::greater());
  return numbers;
}

std::vector<Key> Folder::checkpoints() const {
  std::vector<Key> keys;
  for (const std::string& name : storage_->list(path_)) {
    if (names_checkpoint(name)) keys.push_back(numbers_in(name));
  }
  std::ranges::sort(keys, std::greater());
  return keys;
}

std::optional<Claim> Folder::claim(std::uint64_t number) const {
  const Path home = path_of_claim(number);
  if (auto first = unless_damaged([&] { return read_claim(*storage_, home / kOwnerFile); }))
    return first;
  // The lease has the second copy, under whichever name.
  for (const std::string& name : storage_->list(home)) {
    if (auto copy =
            unless_damaged([&] { return read_claim(*storage_, home / name, sizeof(Beat)); }))
      return copy;
  }
  return std::nullopt;
}

std::uint64_t Folder::newest_claim() const {
  const std::vector<std::uint64_t> numbers = claims();
  return numbers.empty() ? 0 : numbers.front();
}

std::uint64_t Folder::last_claim() const {
  for (const std::uint64_t number : claims()) {
    if (const auto each = claim(number); !each || !awaits_rename(*each)) return number;
  }
  return 0;
}

bool Folder::claim_has(std::uint64_t number, const char* file) const {
  return std::ranges::count(storage_->list(path_of_claim(number)), file) > 0;
}

std::optional<std::string> Folder::taken_mark(std::uint64_t number) const {
  for (const std::string& name : storage_->list(path_of_claim(number))) {
    if (name.starts_with(kTakenPrefix)) return name;
  }
  return std::nullopt;
}

bool Folder::is_own_mark(std::uint64_t number, const std::string& file) const {
  // A copy into a used folder leaves the marks of two runs side by side.
  const auto marked = unless_damaged(
      [&] { return read_claim(*storage_, path_of_claim(number) / file, sizeof(Beat)); });
  return !marked || marked->id == claim(number).value_or(*marked).id;
}

bool Folder::has_ended() const {
  const std::uint64_t last = last_claim();
  return std::ranges::any_of(storage_->list(path_of_claim(last)), [&](const auto& name) {
    return ((name == kEndedFile || name == kFinishedFile) && is_own_mark(last, name)) ||
           name.find(kEndedInfix) != std::string::npos ||
           name.find(kFinishedInfix) != std::string::npos;
  });
}

bool Folder::is_finished() const {
  const std::uint64_t last = last_claim();
  const std::optional<std::string> mark = taken_mark(last);
  if (mark ? mark->find(kFinishedInfix) == std::string::npos
           : !claim_has(last, kFinishedFile) || !is_own_mark(last, kFinishedFile))
    return false;
  // Until 0.5.1 the ranks made the mark, and these files overruled it. Beside a taken mark, only
  // those with its id do.
  const std::string leaving = "leaving-" + (mark ? mark->substr(mark->rfind('-') + 1) : "");
  return std::ranges::none_of(storage_->list(path_of_claim(last)), [&](const std::string& name) {
    return name.starts_with(leaving) || (!mark && (name == "failed" || name == "killed"));
  });
}

bool Folder::is_sealed(const Key& key) const {
  return std::ranges::any_of(storage_->list(path_of(key)), [](const std::string& name) {
    return name == kRecordFile || name == kWasWholeFile;
  });
}

bool Folder::was_whole() const {
  return std::ranges::count(storage_->list(path_), kWasWholeFile) > 0;
}

Key Folder::newest_sealed() const {
  for (const Key& key : checkpoints()) {
    if (is_sealed(key)) return key;
  }
  return {};
}

Record Folder::record_of(const Key& key) const {
  const Path file = path_of(key) / kRecordFile;
  Record record = read_record(*storage_, file);
  if (record.id != key.id || record.sequence != key.sequence)
    throw damage(file, "it belongs to another checkpoint");
  std::uint64_t rank = 0;
  const auto is_next = [&](const Piece& piece) { return piece.rank == rank++; };
  if (!std::ranges::all_of(record.pieces, is_next) || rank != record.owner.ranks)
    throw damage(file, "it lacks a rank");
  return record;
}

bool Folder::are_alike(const Key& one, const Key& other) const {
  const auto compare = [&] {
    const Record first = record_of(one);
    const Record second = record_of(other);
    return first.step == second.step &&
           std::ranges::equal(first.pieces, second.pieces, {}, &Piece::checksum, &Piece::checksum);
  };
  return unless_damaged(compare).value_or(false);
}

std::optional<std::pair<Key, Record>> Folder::newest(
    const Key& limit, const std::function<void(const Key&, const DiskError&)>& passes_over) const {
  // A job that has woken may replace all of them while this one reads.
  for (std::vector<Key> keys, now; (now = checkpoints()) != keys;) {
    keys = now;
    for (const Key& key : keys) {
      if (key >= limit || !is_sealed(key)) continue;
      try {
        return std::pair(key, record_of(key));
      } catch (const DiskError& error) {
        if (!error.is_damage()) throw;
        if (passes_over && is_sealed(key)) passes_over(key, error);
      }
    }
  }
  return std::nullopt;
}

void Folder::read_piece(const Key& key, const Piece& piece,
                        const std::function<void(std::uint64_t, Bytes)>& take) const {
  const Path file = path_of(key) / piece.file;
  const auto input = storage_->open(file);
  std::vector<std::byte> buffer(std::min(kSlice, piece.bytes));
  std::uint64_t checksum = 0;
  for (std::uint64_t at = 0; at < piece.bytes; at += kSlice) {
    const std::span slice(buffer.data(), std::min(kSlice, piece.bytes - at));
    if (!input->read(piece.offset + at, slice)) throw damage(file, "it is cut short");
    checksum = checksum_of(slice, checksum);
    take(at, slice);
  }
  if (checksum != piece.checksum)
    throw damage(file, fmt::format("the checksum of rank {} is wrong", piece.rank));
}

std::optional<std::string> Folder::verify(const Key& key) const {
  std::map<Path, std::uint64_t> ends;
  for (const Piece& piece : record_of(key).pieces) {
    read_piece(key, piece, [](std::uint64_t, Bytes) {});
    std::uint64_t& end = ends[path_of(key) / piece.file];
    end = std::max(end, piece.offset + piece.bytes);
  }
  try {
    for (const auto& [file, end] : ends) {
      read_record(*storage_, file);
      if (storage_->open(file)->size() != end) throw damage(file, "it is too long");
    }
  } catch (const DiskError& error) {
    if (error.number != EBADMSG) throw;
    return error.what();
  }
  return std::nullopt;
}

}  // namespace landfall::disk
