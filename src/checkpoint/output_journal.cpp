#include "checkpoint/output_journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "bootstrap/fields.hpp"
#include "checkpoint/disk_room.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// With the folder, the first of four fields. The list of 0.6.0 has its lineage there.
constexpr std::string_view kSignature = "journal";

bool is_in_notes(const fs::path& path) { return is_notes_name(path.parent_path().filename()); }

std::string key_of(std::uint64_t number) { return fmt::format("{:016x}-", number); }

std::string name_anew(const OutputKin& kin) {
  return key_of(hash_text(kin.name, kin.self.run)) + std::to_string(kin.self.rank);
}

[[noreturn]] void refuse_undo(const std::string& why) {
  throw Error(Code::mismatch, "cannot undo the renames since its checkpoint: " + why);
}

[[noreturn]] void refuse_parents() {
  refuse_undo(
      "a run with another folder has made them, which shares this one's past. Remove that folder, "
      "or go on in a copy of its files");
}

/// A path beside the working folder, such as ../out/series, may have been moved or copied with it.
fs::path follow_copy(const fs::path& path, const fs::path& origin, const fs::path& folder) {
  if (path.is_relative() || origin.empty()) return path;
  const fs::path way = path.lexically_relative(origin);
  fs::path top = folder;
  auto part = way.begin();
  for (; part != way.end() && *part == ".."; ++part) top = top.parent_path();
  std::error_code hidden;
  return part != way.end() && fs::exists(top / *part, hidden) ? (folder / way).lexically_normal()
                                                              : path;
}

/// A fault may have cut the last one short.
Fields unpack_whole_fields(std::string_view bytes) {
  std::size_t end = 0;
  while (end + kLengthBytes <= bytes.size() &&
         read_length(bytes.substr(end)) <= bytes.size() - end - kLengthBytes)
    end += kLengthBytes + read_length(bytes.substr(end));
  return unpack(bytes.substr(0, end));
}

}  // namespace

OutputJournal::OutputJournal(const OutputKin& kin, Place place, bool may_store)
    : kin_(&kin), place_(std::move(place)), may_store_(may_store) {
  if (place_.name.empty()) place_.name = name_anew(kin);
}

std::vector<std::string> OutputJournal::list_keys() const {
  std::vector<std::string> keys{key_of(kin_->self.lineage), key_of(kin_->self.home)};
  for (const std::uint64_t run : kin_->runs) keys.push_back(key_of(hash_text(kin_->name, run)));
  return keys;
}

void OutputJournal::resume(bool has_checkpoint, bool is_same_home) {
  const Place saved = place_;
  const bool is_there = ::access(file().c_str(), F_OK) == 0;
  const Path missing = file();
  const auto adopt_own = [&](const std::string& key) {
    return adopt(key + std::to_string(kin_->self.rank));
  };
  if (!(is_there && adopt(saved.name)) && std::ranges::none_of(list_keys(), adopt_own)) {
    if (saved.has_moves && !is_there && notes_beside(saved.folder / "").filename() != ".landfall") {
      refuse_undo(
          "they may be listed in another user's " + (saved.folder / ".landfall").native() +
          ". Let that user go on, or go on in a copy of the run that you have made with `cp -r`");
    }
    if (saved.has_moves && !is_there) refuse_undo(missing.native() + " is missing. Put it back");
    if (is_there || !is_same_home) place_.name = name_anew(*kin_);
    return;
  }
  // That run has had a checkpoint on disk, so its user has emptied the folder to begin again.
  if (!has_checkpoint && first() > 0) {
    release(place_.count);
    place_.count = moved_until_ = 0;
  }
  if (saved.count < moved_until_ || (saved.has_moves && saved.count > place_.count))
    refuse_undo(file().native() + " no longer has them");
  if (saved.count > place_.count) entries_.clear();
  if (saved.count < first() || saved.count > place_.count)
    place_.count = saved.count + entries_.size();
  store();
}

bool OutputJournal::adopt(const std::string& name) {
  OutputJournal found(*kin_, place_, true);
  found.place_.name = name;
  const Path path = found.file();
  if (::access(path.c_str(), F_OK) != 0) return false;
  if (!read_record(path))
    refuse_undo("another user may have written " + path.native() +
                ". If not, run `chmod -R go-w` "
                "on its folder");
  const LastWriter last = find_last_writer(path, *kin_);
  const bool is_doubtful = last.kinship == Kinship::doubtful;
  if (is_doubtful && last.note.owner.home == kin_->self.home) refuse(path, FileFate::foreign, 0);
  const bool is_parent = is_doubtful || is_parents(path, last, *kin_);
  if (!is_parent && !is_running(path, last, *kin_)) require_heir(path, last, *kin_);
  // One of this attempt is that of an earlier job, which is done.
  if (last.is_named() &&
      (last.kinship == Kinship::stranger || last.kinship == Kinship::this_attempt))
    return false;
  // Without a note, only a checkpoint or a claim vouches for it.
  if (!last.is_named() && name != place_.name && name.starts_with(key_of(kin_->self.home)))
    return false;
  found.read();
  if (is_parent && name == place_.name &&
      (found.has_moves_since(place_.count) || found.moved_until_ > place_.count)) {
    refuse_parents();
  }
  if (is_parent || is_running(path, last, *kin_)) return false;
  *this = std::move(found);
  return true;
}

std::vector<OutputJournal> OutputJournal::adopt_orphans(std::uint64_t ranks) const {
  std::vector<OutputJournal> orphans;
  const std::vector<std::string> keys = list_keys();
  std::error_code missing;
  for (const Path& path : fs::directory_iterator(file().parent_path(), missing)) {
    const std::string name = path.filename(), key = name.substr(0, name.find('-') + 1);
    if (path.has_extension() || std::ranges::count(keys, key) == 0 ||
        std::strtoull(&name[key.size()], nullptr, 10) < ranks)
      continue;
    OutputJournal orphan(*kin_, {place_.folder, ""}, true);
    if (orphan.adopt(name) && orphan.first() == 0 && orphan.place_.count > 0)
      orphans.push_back(std::move(orphan));
  }
  for (OutputJournal& orphan : orphans) orphan.store();
  return orphans;
}

void OutputJournal::read() {
  const Fields fields = unpack_whole_fields(read_record(file()).value_or(""));
  const std::uint64_t first = number_at(fields, 3);
  const bool is_old = !fields[0].starts_with(kSignature);
  const Path origin = is_old ? fields[2] : fields[0].substr(kSignature.size());
  moved_until_ = is_old ? first : number_at(fields, 1);
  place_.has_lost_notes |= !is_old && number_at(fields, 2) != 0;
  for (std::size_t at = 4; at + 1 < fields.size(); at += 2) {
    if (!is_old && fields[at + 1] != field_of(hash_text(fields[at]))) break;
    const Fields entry = is_old ? Fields{fields[at], fields[at + 1]} : unpack(fields[at]);
    entries_.push_back({entry.at(0), entry.at(1)});
    if (entry.size() > 2) entries_.back() = {entry[0], "", number_at(entry, 2), entry.at(3) == "1"};
  }
  for (Entry& entry : entries_) {
    for (Path* path : {&entry.from, &entry.to}) *path = follow_copy(*path, origin, place_.folder);
  }
  place_.count = first + entries_.size();
}

std::string OutputJournal::encode(const Entry& entry) {
  std::string bytes = pack({entry.from, entry.to});
  if (entry.length) bytes += pack(fields_of(*entry.length, entry.is_made));
  return pack(fields_of(bytes, hash_text(bytes)));
}

std::string OutputJournal::encode() const {
  std::string bytes = pack(fields_of(std::string(kSignature) + place_.folder.native(), moved_until_,
                                     place_.has_lost_notes, first()));
  for (const Entry& entry : entries_) bytes += encode(entry);
  return bytes;
}

void OutputJournal::store() {
  if (presence_) return;
  make_own_folder(make_notes(place_.folder / "") / ".moves");
  sync_path(notes_beside(place_.folder / ""));
  sync_path(place_.folder);
  const LastWriter last = find_last_writer(file(), *kin_);
  const FileTimes times = require_heir(file(), last, *kin_);
  presence_ = std::make_shared<Fd>(show_presence(file(), kin_->self));
  stamp(file(), kin_->self, times.joined, 0);
  // The lost attempt may have filled the disk, which only its undoing frees.
  if (last.may_still_write() || read_record(file()) != encode()) rewrite();
}

void OutputJournal::require_current() const {
  if (presence_) require_owner(file(), *kin_);
}

void OutputJournal::rewrite() const {
  if (!presence_) return;
  make_own_folder(make_notes(place_.folder / "") / ".moves");
  const Path draft = file().native() + ".new";
  require_current();
  write_synced(open_record(draft, O_WRONLY | O_CREAT), encode(), draft);
  move_file(draft, file());
}

void OutputJournal::push(Entry entry) {
  for (Path* path : {&entry.from, &entry.to}) {
    if (is_within(*path, place_.folder)) *path = path->lexically_relative(place_.folder);
  }
  if (presence_ && !fs::exists(file())) presence_.reset();
  // Without it a file that was begun is still cut by its note, once it is registered again.
  if (entry.length ? is_missing() : may_store_) store();
  if (presence_) {
    // A successor stamps it and then replaces it, so what passes this check reaches only our own.
    const Fd list = open_record(file(), O_WRONLY | O_APPEND);
    require_current();
    write_synced(list, encode(entry), file());
  }
  place_.has_moves |= !entry.length;
  entries_.push_back(std::move(entry));
  ++place_.count;
}

void OutputJournal::pop() {
  if (presence_) {
    const Fd list = open_record(file(), O_WRONLY);
    require_current();
    ::lseek(list.get(), -std::ssize(encode(entries_.back())), SEEK_END);
    write_synced(list, "", file());
  }
  entries_.pop_back();
  --place_.count;
}

bool OutputJournal::has_moves_since(std::uint64_t count) const {
  return std::ranges::any_of(entries_ | std::views::drop(count - std::min(count, first())),
                             [](const Entry& entry) { return !entry.length; });
}

std::uint64_t OutputJournal::after_last_move(std::uint64_t count) const {
  std::uint64_t least = place_.count;
  while (least > count && entries_[least - 1 - first()].length) --least;
  return least;
}

void OutputJournal::require_own_files(std::uint64_t count) const {
  for (const Entry& entry : entries_ | std::views::drop(count - first())) {
    for (const Path& path : {place_.folder / entry.from, place_.folder / entry.to}) {
      require_own_links(path);
      if (!may_store_ || is_in_notes(path) || !fs::is_regular_file(path)) continue;
      const LastWriter last = find_last_writer(path, *kin_);
      if (!entry.length && is_parents(path, last, *kin_)) refuse_parents();
      // Another job of the script is repeated too.
      if (!last.is_named() || is_kin(last.kinship) || last.note.owner.run == kin_->self.run)
        continue;
      require_heir(path, last, *kin_);
      if (length_of(path) > entry.length.value_or(0)) refuse(path, FileFate::foreign, 0);
    }
  }
}

void OutputJournal::undo(std::uint64_t count, bool is_strict, const Unbegin& unbegin) {
  // A fault may have come between the last move and its listing, or its undoing. All others were
  // made.
  for (; place_.count > count; pop()) {
    const Entry& entry = entries_.back();
    const Path from = place_.folder / entry.from;
    const Path to = entry.to.empty() ? Path() : place_.folder / entry.to;
    if (entry.length) {
      unbegin(from, *entry.length, entry.is_made);
    } else if (to.empty() || fs::exists(to)) {
      const bool is_taken = !is_in_notes(from) && fs::is_regular_file(from);
      vacate(from, *kin_);
      // Another rank may have begun that file, and must not take what returns for it.
      if (is_taken) erase_note(from);
    }
    if (fs::exists(to)) {
      if (!is_in_notes(from)) log_line("{} is back from {}", from.native(), to.native());
      fs::create_directories(from.parent_path());
      move_file(to, from);
    }
    const Path next = place_.count > count + 1 ? entries_.end()[-2].to : Path();
    if (!next.empty() && is_strict && !fs::exists(place_.folder / next))
      refuse_undo((place_.folder / next).native() + " is missing. Put it back");
  }
}

bool OutputJournal::is_missing() const {
  return may_store_ && !presence_ && ::access(place_.folder.c_str(), W_OK) == 0 &&
         !is_disk_full(place_.folder);
}

void OutputJournal::note_lost_notes() {
  if (std::exchange(place_.has_lost_notes, true)) return;
  rewrite();
  if (is_missing()) store();
}

void OutputJournal::begin(const Path& path, std::uint64_t length, bool is_made) {
  push({path, "", length, is_made});
}

void OutputJournal::move(const Path& from, const Path& to) {
  push({from, to});
  if (to.empty()) return;
  may_store_ ? move_file(from, to) : fs::rename(from, to);
}

void OutputJournal::remove(const Path& path, const Path& near) {
  if (!fs::exists(path)) return;
  if (!may_store_) return push({path, ""}), void(fs::remove_all(path));
  store();
  const Path kept = make_notes(near) / fmt::format(".removed-{}-{}", place_.name, place_.count);
  fs::remove_all(kept);  // A fault may have ended an earlier run's release().
  sync_path(near.parent_path());
  push({path, kept});
  try {
    move_file(path, kept);
  } catch (const Error&) {
    if (fs::exists(path) || fs::exists(kept)) throw;
    pop();  // Another rank was sooner.
  }
}

void OutputJournal::release(std::uint64_t count) {
  std::vector<Path> removed;
  const std::uint64_t before = moved_until_;
  const Path& folder = place_.folder;
  for (; first() < std::min(count, place_.count); entries_.pop_front()) {
    if (!entries_.front().length) moved_until_ = first() + 1;
    Path kept = folder / entries_.front().to;
    if (entries_.front().to.empty() || !is_in_notes(kept)) continue;
    for (const Entry& later : entries_) {
      if (!later.to.empty() && is_within(kept, folder / later.from))
        kept = folder / later.to / kept.lexically_relative(folder / later.from);
    }
    removed.push_back(kept);
  }
  if (moved_until_ != before) rewrite();
  for (std::error_code stays; const Path& path : removed) fs::remove_all(path, stays);
}

}  // namespace landfall
