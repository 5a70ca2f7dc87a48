// How Outputs takes files over from earlier attempts and launches.

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/hash.hpp"
#include "checkpoint/outputs.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;
using Path = Outputs::Path;

/// A checkpoint of 0.6.0 begins with its lineage, home and origin, and has one field less for the
/// rank and for each file.
bool is_old(const Fields& fields) {
  return !fields.empty() && fields[0].find_first_not_of("0123456789") == std::string::npos;
}

std::size_t group_size(const Fields& fields) { return is_old(fields) ? 6 : 7; }

/// A folder may have been moved since, and have left a link.
Path follow_links(const Path& path) {
  require_own_links(path);
  std::error_code hidden;
  const Path folder = fs::canonical(path.parent_path(), hidden);
  return hidden ? path : folder / path.filename();
}

}  // namespace

std::string Outputs::describe_run() const {
  Fields run =
      fields_of(kin_.self.lineage, kin_.self.home, origin_, home_.native(), kin_.runs.size());
  for (const auto* numbers : {&kin_.runs, &kin_.parents})
    for (const std::uint64_t number : *numbers) run.push_back(field_of(number));
  return pack(run);
}

bool Outputs::read_run(std::optional<std::uint64_t> step, const Fields& fields) {
  OutputOwner& self = kin_.self;
  if (fields.empty()) {
    if (step && self.home != 0) self.lineage = hash_of(self.home, *step);
    return true;
  }
  const Fields run = is_old(fields) ? fields : unpack(fields[0]);
  self.lineage = number_at(run, 0);
  if (run.size() == 1) return true;
  origin_ = number_at(run, 2);
  for (std::size_t at = 5; !is_old(fields) && at < run.size(); ++at)
    (at < 5 + number_at(run, 4) ? kin_.runs : kin_.parents).insert(number_at(run, at));
  const std::uint64_t home = number_at(run, 1);
  // A copy looks like a move, but for the folder that stays behind.
  if (std::error_code missing;
      home != self.home &&
      (is_old(fields) || (fs::exists(run[3], missing) && !fs::equivalent(run[3], home_, missing))))
    kin_.parents.insert(home);
  kin_.parents.erase(self.home);
  return home == self.home;
}

void Outputs::undo(std::optional<std::uint64_t> step, const Fields& fields, int ranks,
                   const std::function<void()>& barrier) {
  const std::scoped_lock lock(mutex_);
  // So that a file's time shows any write from now on, however quick the start was.
  if (!step && can_return_) std::this_thread::sleep_until(kin_.joined + 3 * kFileTick);
  is_going_back_ = std::exchange(has_begun_, true);
  const bool has_place = fields.size() >= group_size(fields);
  const std::uint64_t count = measured_count_ = has_place ? number_at(fields, 5) : 0;
  const auto take_back = std::bind_front(&Outputs::unbegin, this);
  if (is_going_back_) {
    if (journal().has_moves_since(count))
      throw Error(Code::startup, "has renamed or removed output, which only a restart can undo");
    writers_.flush(&OutputWriter::can_cut);
    journal().require_own_files(count);
    watch_open_files();
    barrier();
    journal().undo(count, true, take_back);
    for (auto& [sequence, later] : later_counts_) later = std::min(later, count);
    barrier();
    follow_open_files();
    return read_files(fields, true);
  }
  const bool is_same_home = read_run(step, fields);
  // A checkpoint of 0.5.1 has no lengths, and its run has left no notes.
  OutputJournal::Place place{folder_, "", count, false, step && fields.empty() && !home_.empty()};
  if (has_place) {
    // A spare or a shift may have another working folder, which may also be a copy of the first.
    if (std::error_code hidden;
        is_same_home && fs::exists(fields[3], hidden) &&
        !fs::exists(notes_beside(folder_ / "") / ".moves" / fields[4], hidden))
      place.folder = fields[3];
    place.name = fields[4];
    place.has_moves = is_old(fields) ? count > 0 : number_at(fields, 1) != 0;
    place.has_lost_notes = !is_old(fields) && number_at(fields, 2) != 0;
    safe_count_ = is_old(fields) ? 0 : number_at(fields, 6);
  }
  journal_.emplace(kin_, place, can_return_);
  later_counts_.clear();
  // A launch's first restore has read it from the disk.
  if (step && (kin_.self.attempt == 0 || home_.empty())) later_counts_[0] = count;
  if (!can_return_) return;
  journal_->resume(step.has_value(), is_same_home);
  if (count > 0 && origin_ == here_ && journal_->is_missing()) journal_->note_lost_notes();
  journal_->require_own_files(count);
  std::vector<OutputJournal> orphans;
  if (kin_.self.rank == 0) orphans = journal_->adopt_orphans(ranks);
  for (const OutputJournal& orphan : orphans) orphan.require_own_files(0);
  watch_open_files();
  // A launch that left no checkpoint needs none of its files.
  const bool is_strict = step || kin_.self.attempt > 0;
  // A rank may have begun a file under a name that another has freed, so those go first.
  for (const bool is_all : {false, true}) {
    barrier();
    journal_->undo(is_all ? count : journal_->after_last_move(count), is_strict, take_back);
    for (OutputJournal& orphan : orphans)
      orphan.undo(is_all ? 0 : orphan.after_last_move(0), is_strict, take_back);
  }
  barrier();
  follow_open_files();
  read_files(fields, is_same_home);
}

void Outputs::watch_open_files() {
  for (const OpenFile& each : list_open_files(true)) {
    const Path path = path_of(each.descriptor);
    struct stat found {};
    if (::stat(path.c_str(), &found) != 0 || !S_ISREG(found.st_mode) || id_of(found) != each.id)
      continue;
    watched_[path].first = found.st_size;
    watched_[path].second.push_back(each);
  }
}

void Outputs::unbegin(const Path& path, std::uint64_t length, bool is_made) {
  const bool is_open = watched_.contains(path);
  if (waived_.contains(path) || (length == OutputJournal::kUncut && is_open)) return;
  const LastWriter last = last_writer(path);
  if (last.is_named() && !is_kin(last.kinship) && length_of(path) <= length) return;
  if (can_return_ && (is_parents(path, last, kin_) || is_running(path, last, kin_))) return;
  // Another rank has put an older file back there.
  if (last.kinship == Kinship::unknown && !last.is_distrusted && fs::exists(notes_beside(path))) {
    if (length_of(path) > length) journal().note_lost_notes();
    return;
  }
  if (is_made && !is_open && !is_mount_point(path)) {
    vacate(path, kin_, is_this_launch(last.kinship));
  } else {
    allow_writing(path);
    cut_back(path, std::min(length, length_of(path)), last);
  }
  if (can_return_) erase_note(path);
}

void Outputs::follow_open_files() {
  for (const auto& [path, seen] : std::exchange(watched_, {})) {
    const auto& [length, descriptors] = seen;
    const FileId before = descriptors[0].id;
    open_at_restore_.insert(path);
    const bool is_swapped = id_of(look_at(path)) != before;
    if (!is_swapped && length_of(path) >= length) continue;
    if (!fs::exists(path)) {
      if (std::ranges::all_of(descriptors, &OpenFile::is_reader)) continue;
      fs::create_directories(path.parent_path());
      open_as(path, O_RDONLY | O_CREAT);
    }
    writers_.reposition(path, before, length_of(path), false, descriptors);
    if (is_swapped) swapped_.insert(path);
    changed_.insert(path);
  }
}

void Outputs::read_files(const Fields& fields, bool is_same_home) {
  std::set<FileId> open;
  for (const OpenFile& each : writers_.prune()) open.insert(each.id);
  std::map<Path, File> known = std::exchange(files_, {});
  for (const auto& [path, old] : known) {
    if (is_going_back_ && !old.is_by_path && !open.contains(id_of(look_at(path)))) continue;
    File& file = files_[path];
    file.can_cut = old.can_cut;
    file.is_by_path = old.is_by_path;
    file.is_in_use = old.is_in_use;
  }
  const std::size_t group = group_size(fields);
  for (std::size_t at = group; at + group <= fields.size(); at += group) {
    const auto number = [&](std::size_t next) {
      return next < group ? number_at(fields, at + next) : 0;
    };
    Path path = follow_links((folder_ / fields[at + 1]).lexically_normal());
    Path alias = follow_links(fields[at]);
    // The copy of a run must leave the files of its first working folder alone.
    const bool may_stay = is_same_home || fields[at + 1].starts_with("../");
    if (std::error_code hidden;
        files_.contains(alias) || (!files_.contains(path) && may_stay &&
                                   !fs::exists(path, hidden) && fs::exists(alias, hidden)))
      std::swap(path, alias);
    const auto [found, is_new] = files_.try_emplace(path);
    if (is_new && alias != path) aliases_[alias] = path;
    File& file = found->second;
    file.mark = {number(2), number(3), number(6)};
    file.is_active = number(4) == 1;
    file.was_missing = number(4) == 2;
    file.was_cut = number(5) != 0;
    if (is_new) file.can_cut = *file.was_cut;
  }
}

void Outputs::cut_files() {
  const std::scoped_lock lock(mutex_);
  for (auto& [path, file] : files_) {
    if (file.is_in_use || !file.was_cut) {
      settle(path, file, is_going_back_ ? Way::going_back : Way::unwritten);
    } else {
      recall(path, file);
    }
    if (!file.was_missing || !(file.is_taken || file.is_checked) || length_of(path) > 0 ||
        std::ranges::count(list_open_files(true), id_of(look_at(path)), &OpenFile::id) > 0)
      continue;
    vacate(path, kin_);
    file.identity = {};
  }
}

void Outputs::follow_alias(const Path& path) {
  const auto alias = aliases_.extract(path);
  if (!alias || files_.contains(path)) return;
  auto known = files_.extract(alias.mapped());
  if (!known) return;
  known.key() = path;
  known.mapped().is_taken = known.mapped().is_checked = false;
  files_.insert(std::move(known));
}

LastWriter Outputs::last_writer(const Path& path) const {
  return can_return_ ? find_last_writer(path, kin_) : LastWriter{Kinship::this_attempt, {}};
}

OutputFacts Outputs::examine(const Path& path, const File& file, const LastWriter& last) const {
  const bool can_cut = file.can_cut && file.was_cut.value_or(true);
  return {.writer = last.kinship,
          .length = length_of(path),
          .can_cut = can_cut,
          .is_written = file.is_checked,
          .saved = file.was_cut ? std::optional(file.mark.length) : std::nullopt,
          .has_other_bytes = can_cut && has_other_bytes(path, file.mark),
          .start = last.note.start,
          .is_same_place =
              last.note.owner.rank == kin_.self.rank && last.note.path == hash_text(path.native()),
          .may_lack_note = last.is_distrusted || (journal_ && journal_->place().has_lost_notes) ||
                           (!home_.empty() && origin_ != here_ && is_within(path, folder_))};
}

void Outputs::settle(const Path& path, File& file, Way way) {
  // A job that a later run has replaced learns so from its old files, and must not cut a new one.
  journal().require_current();
  if (can_return_ && files_.contains(witness_)) require_owner(witness_, kin_);
  // Its library has read another file. The next attempt finds the right one in place.
  if (swapped_.erase(path) > 0 && !file.can_cut)
    throw Error(Code::startup, "has opened " + path.native() + " before its restore put it back");
  const struct stat before = look_at(path);
  writers_.flush(id_of(before));
  const LastWriter last = last_writer(path);
  const FileTimes times = can_return_ ? require_heir(path, last, kin_) : read_own_clock(kin_);
  // What it has gained since the restore may be from a rank that was replaced.
  if (last.may_still_write()) file.is_checked = false;
  OutputFacts facts = examine(path, file, last);
  const struct statx found = look_up(path);
  // A file without a note may have been written even before joining.
  const bool is_fresh = nanoseconds_of(found.stx_mtime) >
                        times.tick + (last.is_named() ? times.joined : times.loaded);
  const bool has_no_other_writer =
      last.kinship == Kinship::unknown || (is_kin(last.kinship) && !last.may_still_write());
  if (can_return_ && way == Way::unwritten && file.can_cut && !file.is_checked &&
      (facts.length > std::uint64_t(before.st_size) ||
       (facts.length > 0 && is_fresh && has_no_other_writer)))
    refuse_written(path);
  facts.is_written |= !facts.can_cut && is_fresh && way == Way::unwritten;
  OutputVerdict verdict{FileFate::append, facts.length};
  if (way == Way::unwritten || way == Way::going_back) verdict = decide_fate(facts);
  if (verdict.is_refusal() && waived_.contains(path)) verdict.fate = FileFate::append;
  if (verdict.is_refusal()) refuse(path, verdict.fate, file.mark.length);
  // What is written to it would be lost.
  if (can_return_ && way == Way::unwritten && file.is_in_use && !file.is_by_path &&
      found.stx_mode == 0)
    refuse_moved(path);
  if (facts.saved > 0U && last.kinship == Kinship::unknown) journal().note_lost_notes();
  if (can_return_ && !file.can_cut && file.is_in_use) require_sturdy(path);
  if (changed_.erase(path) > 0 && verdict.fate == FileFate::append) verdict.fate = FileFate::keep;
  take(path, file, last, verdict, times);
  if (way == Way::renamed || (facts.saved && (facts.can_cut || !file.can_cut))) return;
  // An empty file that is older than the program or its checkpoint has been prepared for it.
  const std::int64_t since = measured_at_
                                 ? times.joined + (*measured_at_ - kin_.joined).count() - times.tick
                                 : times.loaded;
  const bool has_birth = (found.stx_mask & STATX_BTIME) != 0;
  const bool is_new = nanoseconds_of(has_birth ? found.stx_btime : found.stx_mtime) > since;
  const bool is_made =
      verdict.length == 0 && way != Way::as_it_is && (found.stx_mode == 0 || is_new);
  // The restore then gives even an uncut one its new inode, before any other rank opens it.
  journal().begin(path, file.can_cut ? verdict.length : OutputJournal::kUncut, is_made);
}

void Outputs::recall(const Path& path, File& file) {
  const bool was_active = std::exchange(file.is_active, false);
  if (std::error_code hidden; waived_.contains(path) || !fs::is_regular_file(path, hidden)) return;
  const LastWriter last = last_writer(path);
  const OutputVerdict verdict = decide_fate(examine(path, file, last));
  if (last.kinship == Kinship::unknown && !verdict.is_refusal()) journal().note_lost_notes();
  // Without a note, only its bytes show that it is ours.
  const bool is_ours = last.is_named() ? is_kin(last.kinship) : file.mark.tail != 0;
  if (verdict.is_refusal() || !is_ours || is_parents(path, last, kin_) ||
      (can_return_ && is_running(path, last, kin_)))
    return;
  // One that was in use may be open in a rank that was replaced.
  if (file.is_checked || was_active || verdict.length < length_of(path)) {
    take(path, file, last, verdict, can_return_ ? require_heir(path, last, kin_) : FileTimes());
    changed_.insert(path);
  }
  if (!std::exchange(file.is_checked, true)) file.synced = look_at(path);
}

void Outputs::take(const Path& path, File& file, const LastWriter& last, OutputVerdict verdict,
                   const FileTimes& times) {
  const auto [fate, length] = verdict;
  const struct stat before = look_at(path);
  if (can_return_) hold_presence(path);
  if (fate != FileFate::append) cut_back(path, length, last);
  if (can_return_) {
    if (!file.was_cut && length > 0) sync_path(path);
    const bool is_known = is_kin(last.kinship) && fate != FileFate::append;
    stamp(path, kin_.self, times.joined, is_known ? std::min(last.note.start, length) : length);
  }
  // A stream that is not registered yet needs no more than the new inode.
  if (fate != FileFate::append && (file.is_in_use || id_of(look_at(path)) != id_of(before))) {
    writers_.reposition(path, id_of(before), file.can_cut ? std::optional(length) : std::nullopt,
                        file.was_cut.has_value(), list_open_files(true));
  }
  if (!file.can_cut || !file.was_cut.value_or(true) || length < file.mark.length)
    file.mark = {std::min(length, file.mark.length)};
  file.is_taken = true;
  file.identity = identity_of(path);
}

void Outputs::hold_presence(const Path& path) {
  // Each takes a descriptor, so only the folders of open files and a few others keep theirs.
  constexpr std::size_t kSpare = 32;
  if (presences_.size() >= most_presences_ + kSpare) {
    std::set<Path> used;
    for (const OpenFile& open : writers_.prune())
      used.insert(Path(path_of(open.descriptor)).parent_path());
    for (const auto& [each, file] : files_) {
      if (file.is_by_path && used.size() < 4 * kSpare) used.insert(each.parent_path());
    }
    std::erase_if(presences_, [&](const auto& each) { return !used.contains(each.first); });
    most_presences_ = presences_.size();
  }
  presences_[path.parent_path()] = show_presence(path, kin_.self);
}

}  // namespace landfall
