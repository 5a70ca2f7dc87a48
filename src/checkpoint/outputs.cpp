#include "checkpoint/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "base/scope_exit.hpp"
#include "checkpoint/disk_room.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;
using Path = Outputs::Path;

auto version_of(const struct stat& file) {
  return std::tuple(id_of(file), file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

/// Closing another descriptor of the file would end the program's locks.
bool is_locked(int descriptor) {
  flock all{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 0, .l_pid = 0};
  return ::fcntl(descriptor, F_OFD_GETLK, &all) == 0 && all.l_type != F_UNLCK;
}

/// The rank that registers a shared file may have given it a new inode since this one opened it.
void require_linked(const OpenFile& open, const std::set<Path>& waived, const OutputKin& kin) {
  constexpr std::string_view kMark = " (deleted)";
  const std::string name = waived.empty() ? "" : path_of(open.descriptor);
  if (!name.ends_with(kMark)) return;
  const Path path = name.substr(0, name.size() - kMark.size());
  if (waived.contains(path) && find_last_writer(path, kin).kinship == Kinship::this_attempt)
    throw Error(Code::startup, "finds " + path.native() + " replaced since this rank opened it");
}

std::string advise(detail::Language language, const std::string& path) {
  const auto both = [](std::string_view registers, std::string_view waives) {
    return fmt::format(
        "After opening it, add {} or, if a restart may lose or repeat its "
        "contents, {}",
        registers, waives);
  };
  if (language == detail::Language::fortran) {
    return "If the program only reads it, open it with action=\"read\". " +
           both("`call lf_register_output(job, unit)`",
                fmt::format("`call lf_waive_output(job, \"{}\")`", path));
  }
  if (language == detail::Language::c) {
    return both("`lf_register_output(job, stream);`",
                fmt::format("`lf_waive_output(job, \"{}\");`", path));
  }
  return both("`job.register_output(stream);`", fmt::format("`job.waive_output(\"{}\");`", path));
}

}  // namespace

void sync_closed(const Path& path) {
  sync_path(path);
  // Fortran's CLOSE and the destructor of a stream hide that they have failed.
  if (is_disk_full(path.parent_path())) {
    throw Error(Code::startup,
                fmt::format("finds the disk of {} full, which may have cut that file short as it "
                            "was closed: {}",
                            path.native(), std::generic_category().message(ENOSPC)));
  }
}

Path Outputs::path_of_folder() {
  std::error_code removed;
  return fs::current_path(removed);
}

std::uint64_t Outputs::identify_folder() try {
  const FileIdentity folder = identity_of(".");
  return hash_of(folder.inode, folder.birth);
} catch (const Error&) {
  return 0;  // It can hold no output then.
}

void Outputs::attach(const OutputOwner& owner, const std::string& name, const std::string& folder,
                     bool can_return, bool is_part) {
  const std::scoped_lock lock(mutex_);
  kin_.self = owner;
  kin_.name = is_part ? name + folder : name;
  kin_.self.lineage = hash_text(kin_.name, owner.run);
  kin_.runs = {owner.run};
  if (!folder.empty()) home_ = Path(folder) / name;
  can_return_ = can_return;
}

void Outputs::meet(const std::vector<std::uint64_t>& claimants) {
  const std::scoped_lock lock(mutex_);
  kin_.runs.insert(claimants.begin(), claimants.end());
  kin_.self.lacks_claim = std::ranges::count(claimants, kin_.self.run) == 0 ? 1 : 0;
}

OutputJournal& Outputs::journal() {
  if (!journal_) journal_.emplace(kin_, OutputJournal::Place{folder_, ""}, can_return_);
  return *journal_;
}

void Outputs::add(const Path& path, std::optional<OutputWriter> writer) {
  const std::scoped_lock lock(mutex_);
  struct stat found = look_at(path);
  const int descriptor = writer ? writer->descriptor : -1;
  if (descriptor >= 0) ::fstat(descriptor, &found);
  if (writer) {
    writer->file = id_of(found);
    writer->path = path;
    writers_.add(*writer);
  }
  if (found.st_mode != 0 && !is_output_file(found, true)) return;
  follow_alias(path);
  File& file = files_[path];
  const bool could_cut = std::exchange(file.can_cut, !writer || writer->can_cut);
  file.is_by_path |= !writer;
  file.is_in_use = true;
  if (!has_begun_) return;
  const auto go_to_end = [&](bool is_exact) {
    writers_.reposition(
        path, id_of(found), length_of(path), is_exact,
        descriptor < 0 ? list_open_files() : list_open_files(std::vector{descriptor}));
  };
  // Fortran's flush would take the restore's cut for a loss.
  if (open_at_restore_.erase(path) > 0 && changed_.contains(path) && file.can_cut)
    go_to_end(file.was_cut.has_value());
  if (!file.is_taken) return settle(path, file, Way::unwritten);
  const bool is_changed = changed_.erase(path) > 0;
  const bool is_begun = file.can_cut && !could_cut;
  if (is_changed || is_begun) writers_.flush(id_of(found));
  if (can_return_) require_owner(path, kin_);
  if (can_return_ && is_displaced(path, file))
    is_changed ? refuse(path, FileFate::damaged, file.mark.length) : refuse_moved(path);
  if (can_return_ && !file.can_cut) require_sturdy(path);
  file.identity = identity_of(path);
  if (is_begun) {
    file.mark = {length_of(path)};
    journal().begin(path, file.mark.length, false);
  }
  if (is_changed && file.can_cut) go_to_end(true);
}

void Outputs::waive(const Path& path) {
  const std::scoped_lock lock(mutex_);
  waived_.insert(path);
}

void Outputs::clear() {
  const std::scoped_lock lock(mutex_);
  writers_.clear();
  presences_.clear();
  journal_.reset();
}

bool Outputs::has_files() {
  const std::scoped_lock lock(mutex_);
  return !files_.empty() || journal().place().has_moves;
}

bool Outputs::is_displaced(const Path& path, const File& file) const {
  if (waived_.contains(path) || file.identity.inode == 0) return false;
  if (file.identity == identity_of(path)) return file.can_cut && length_of(path) < file.mark.length;
  // FUSE may number a closed file anew.
  return file.mark.tail == 0 || has_other_bytes(path, file.mark);
}

void Outputs::flush() {
  const std::scoped_lock lock(mutex_);
  is_flushing_for_checkpoint = true;
  const ScopeExit ends([] { is_flushing_for_checkpoint = false; });
  writers_.flush([](const OutputWriter&) { return true; });
}

void Outputs::release(std::uint64_t safe) {
  const std::scoped_lock lock(mutex_);
  const auto end = later_counts_.upper_bound(safe);
  if (end == later_counts_.begin()) return;
  // The disk keeps the checkpoint before too, in case the newest is damaged.
  journal().release(std::exchange(safe_count_, std::prev(end)->second));
  later_counts_.erase(later_counts_.begin(), end);
}

void Outputs::confirm(std::uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  later_counts_[sequence] = measured_count_;
}

void Outputs::finish() {
  const std::scoped_lock lock(mutex_);
  writers_.flush(&OutputWriter::can_cut);
  if (!can_return_ || !has_begun_) return;
  std::map<FileId, int> open;
  for (const OpenFile& each : writers_.prune()) open.emplace(each.id, each.descriptor);
  for (auto& [path, file] : files_) {
    const auto own = open.find(id_of(look_at(path)));
    measure(path, file, own == open.end() ? -1 : own->second, true);
    if (!file.is_taken || !is_mount_point(path)) continue;
    require_owner(path, kin_);
    const OutputNote note = last_writer(path).note;
    stamp(path, kin_.self, note.joined, note.start, true);
  }
  presences_.clear();
}

void Outputs::measure(const Path& path, File& file, int descriptor, bool is_last) {
  if (!file.is_taken && file.is_checked && version_of(look_at(path)) != version_of(file.synced))
    recall(path, file);
  if (!file.is_taken) return;
  const struct stat now = look_at(path);
  const bool is_open = descriptor >= 0;
  const bool has_changed = now.st_mode == 0 || version_of(now) != version_of(file.synced);
  const bool may_read = !is_open || !is_locked(descriptor);
  // Anybody may take a finished file away. It keeps its mark, so that its name is not used again.
  const bool is_gone = can_return_ && has_changed && is_displaced(path, file);
  if (is_gone && (file.is_in_use || (file.is_by_path && now.st_mode != 0))) {
    require_owner(path, kin_);
    refuse_moved(path);
  }
  // No checkpoint follows the last writes, which may well complete a header.
  if (can_return_ && has_changed && !is_gone && may_read && !is_last && !waived_.contains(path)) {
    if (!file.can_cut && is_open) require_sturdy(path);
    if (file.can_cut && (file.is_in_use || file.is_by_path) && has_other_bytes(path, file.mark)) {
      require_owner(path, kin_);
      refuse_rewritten(path);
    }
  }
  file.is_active = !is_gone && now.st_mode != 0 && (is_open || has_changed);
  file.was_missing = now.st_mode == 0 && file.identity.inode == 0;
  file.is_in_use = file.is_active && (is_open || file.is_by_path);
  if (!file.is_active) return;
  witness_ = path;
  if (can_return_) {
    is_open ? void(checked(::fdatasync(descriptor), "sync " + path.native())) : sync_closed(path);
    if (id_of(now) != id_of(file.synced)) sync_path(path.parent_path());
  }
  const auto length = static_cast<std::uint64_t>(now.st_size);
  file.mark = file.can_cut && may_read ? mark_of(path, length) : OutputMark{length};
  file.identity = identity_of(path);
  file.synced = now;
}

Fields Outputs::measure() {
  const std::scoped_lock lock(mutex_);
  for (auto& [path, file] : files_) {
    if (!has_begun_ && !file.is_taken) settle(path, file, Way::as_it_is);
  }
  has_begun_ = true;
  measured_at_ = std::chrono::steady_clock::now();
  if (!has_files() && kin_.self.home == 0) return {};
  std::map<FileId, int> open;
  for (const OpenFile& each : writers_.prune()) open.emplace(each.id, each.descriptor);
  Fields files;
  for (auto& [path, file] : files_) {
    const auto own = file.is_in_use ? open.find(id_of(look_at(path))) : open.end();
    measure(path, file, own == open.end() ? -1 : own->second, false);
    // One that cannot be cut may have shrunk by the time that it is opened again.
    const bool has_mark = file.can_cut || own != open.end() || !file.is_taken;
    const OutputMark mark = has_mark ? file.mark : OutputMark();
    std::ranges::move(
        fields_of(path.native(), path.lexically_relative(folder_).native(), mark.length, mark.tail,
                  file.was_missing ? 2 : int(has_mark && file.is_active), file.can_cut, mark.head),
        std::back_inserter(files));
  }
  const OutputJournal::Place& place = journal().place();
  measured_count_ = place.count;
  Fields fields = fields_of(describe_run(), place.has_moves, place.has_lost_notes,
                            place.folder.native(), place.name, place.count, safe_count_);
  std::ranges::move(files, std::back_inserter(fields));
  return fields;
}

void Outputs::require_declared(detail::Language language) {
  const std::scoped_lock lock(mutex_);
  if (!can_return_) return;
  std::set<FileId> registered;
  for (const auto& [path, file] : files_) {
    if (file.is_active) require_owner(path, kin_);
    if (file.is_in_use) registered.insert(id_of(file.synced));
  }
  std::set<int> declared;
  for (const OpenFile& open : writers_.prune()) {
    // One that was renamed is no longer where a restart would look.
    if (registered.contains(open.id)) declared.insert(open.descriptor);
  }
  for (const OpenFile& open : list_open_files()) {
    if (!open.is_output) require_linked(open, waived_, kin_);
    if (!open.is_output || declared.contains(open.descriptor)) continue;
    const Path path = path_of(open.descriptor);
    bool is_waived = waived_.contains(path.root_path());
    for (Path above = path; above.has_relative_path(); above = above.parent_path())
      is_waived |= waived_.contains(above);
    if (is_waived || is_foreign(open)) continue;
    const Path near = path.lexically_proximate(path_of_folder());
    throw Error(Code::mismatch,
                fmt::format("has {} open for writing, and has not registered it. {}", path.native(),
                            advise(language, *near.begin() == ".." ? path : near)));
  }
}

std::vector<std::string> Outputs::folders() {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> all{folder_, path_of_folder()};
  // On FUSE only what lies below these is synced, so one of them is above all of a device's files.
  std::map<dev_t, Path> above;
  for (const auto& [path, file] : files_) {
    if (file.synced.st_mode == 0) continue;
    const auto [found, is_new] = above.emplace(file.synced.st_dev, path.parent_path());
    Path& folder = found->second;
    if (is_new) all.insert(folder);  // With a second mount, the other may be on another device.
    while (std::ranges::mismatch(folder, path).in1 != folder.end()) folder = folder.parent_path();
  }
  for (const auto& [device, folder] : above) all.insert(folder);
  return {all.begin(), all.end()};
}

}  // namespace landfall
