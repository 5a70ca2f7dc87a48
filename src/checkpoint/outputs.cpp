#include "checkpoint/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "checkpoint/disk_room.hpp"
#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;
using Path = Outputs::Path;

/// What measure() gives for the run, and for each file.
constexpr std::size_t kRunFields = 6, kFileFields = 6;
/// In the working folder. It has an empty file for each size that a run is tied to.
constexpr const char* kTiesFolder = ".sizes";

/// Zeroes if it is missing.
struct stat look_at(const Path& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0 && errno != ENOENT) checked(-1, "look at " + path.native());
  return file;
}

auto version_of(const struct stat& file) {
  return std::tuple(id_of(file), file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

/// It may list others too.
std::vector<OpenFile> list_files_of(const std::vector<OutputWriter>& writers) {
  std::vector<int> descriptors;
  for (const OutputWriter& writer : writers) {
    if (writer.descriptor < 0) return list_open_files();
    descriptors.push_back(writer.descriptor);
  }
  return list_open_files(descriptors);
}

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

/// Closing another descriptor of the file would end the program's locks.
bool is_locked(int descriptor) {
  flock all{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 0, .l_pid = 0};
  return ::fcntl(descriptor, F_OFD_GETLK, &all) == 0 && all.l_type != F_UNLCK;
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

void Outputs::attach(const OutputOwner& owner, bool can_return) {
  const std::scoped_lock lock(mutex_);
  owner_ = owner;
  can_return_ = can_return;
}

void Outputs::add(const Path& path, std::optional<OutputWriter> writer) {
  const std::scoped_lock lock(mutex_);
  struct stat found = look_at(path);
  if (writer && writer->descriptor >= 0) ::fstat(writer->descriptor, &found);
  if (writer) {
    writer->file = id_of(found);
    writer->path = path;
    std::erase_if(writers_, [&](const OutputWriter& old) {
      return old.descriptor == writer->descriptor && (old.descriptor >= 0 || old.path == path);
    });
    writers_.push_back(*writer);
  }
  if (found.st_mode != 0 && !is_output_file(found, true)) return;
  File& file = files_[path];
  file.can_cut = !writer || writer->can_cut;
  file.is_by_path |= !writer;
  file.is_in_use = true;
  if (!has_begun_) return;
  if (!file.is_settled) return settle(path, file, Moment::registration);
  if (!can_return_) return;
  require_owner(path, owner_);
  flush_if([&](const OutputWriter& each) {
    return file.is_recalled && each.can_cut && each.file == id_of(found);
  });
  if (is_displaced(path, file)) {
    if (file.is_recalled) refuse_damaged(path, file.mark.length);
    refuse_moved(path);
  }
  file.identity = identity_of(path);
  if (std::exchange(file.is_recalled, false) && file.can_cut)
    reposition(path, id_of(found), length_of(path), true);
}

void Outputs::waive(const Path& path) {
  const std::scoped_lock lock(mutex_);
  waived_.insert(path);
}

void Outputs::clear() {
  const std::scoped_lock lock(mutex_);
  writers_.clear();
  presences_.clear();
}

bool Outputs::has_files() {
  const std::scoped_lock lock(mutex_);
  return !files_.empty() || !saved_.empty() || (moves_ && moves_->count() > 0);
}

void Outputs::allow_other_sizes(int ranks) {
  const std::scoped_lock lock(mutex_);
  ranks_ = ranks;
}

void Outputs::tie_run_to_size() try {
  if (!can_return_ || ranks_ == 0 || owner_.rank == 0 || std::exchange(is_tied_, true)) return;
  const Path ties = make_notes(folder_ / "") / kTiesFolder;
  make_own_folder(ties);
  open_record(ties / fmt::format("{:016x}-{}", owner_.lineage, ranks_), O_WRONLY | O_CREAT);
  for (const Path& each : {ties, ties.parent_path(), folder_}) sync_path(each);
} catch (const std::runtime_error&) {
  // A job that never changes its size needs no working folder that it may write to.
}

void Outputs::require_all_writers() const {
  if (ranks_ == 0 || owner_.rank != 0) return;
  const std::string own = fmt::format("{:016x}-", owner_.lineage);
  std::error_code missing;
  for (const Path& tie :
       fs::directory_iterator(notes_beside(folder_ / "") / kTiesFolder, missing)) {
    const std::string name = tie.filename();
    if (!name.starts_with(own) || std::stoi(name.substr(own.size())) <= ranks_) continue;
    throw Error(Code::mismatch,
                fmt::format("is in a job of {0} ranks, but one of {1} began output files on its "
                            "other ranks after the checkpoint, which nobody would cut back. Start "
                            "{1} ranks, or remove those files and {2}",
                            ranks_, name.substr(own.size()), tie.native()));
  }
}

Path Outputs::path_here(const Saved& saved) const {
  return (folder_ / saved.relative).lexically_normal();
}

std::optional<Outputs::Saved> Outputs::take_saved(const Path& path) {
  auto found = std::ranges::find(saved_, path.native(), &Saved::absolute);
  if (found == saved_.end())
    found = std::ranges::find(saved_, path.lexically_relative(folder_).native(), &Saved::relative);
  if (found == saved_.end()) return std::nullopt;
  Saved saved = *found;
  saved_.erase(found);
  return saved;
}

void Outputs::settle(const Path& path, File& file, Moment moment) {
  tie_run_to_size();
  // A job that a later run has replaced learns so from its old files, and must not cut a new one.
  const auto in_use =
      std::ranges::find_if(files_, [](const auto& each) { return each.second.is_active; });
  if (can_return_ && in_use != files_.end()) require_owner(in_use->first, owner_);
  if (moves_ && moves_->count() > 0) moves_->take_over({owner_, joined_});
  // Its library has read another file. The next attempt finds the right one in place.
  if (swapped_.erase(path) > 0 && !file.can_cut)
    throw Error(Code::startup, "has opened " + path.native() + " before its restore put it back");
  Takeover takeover{owner_, joined_, file.can_cut ? Surplus::cut : Surplus::kept};
  const std::optional<Saved> saved = take_saved(path);
  if (moment == Moment::checkpoint) takeover.surplus = Surplus::unknown;
  if (moment != Moment::checkpoint && saved) takeover.saved = saved->mark;
  takeover.must_be_unwritten = takeover.surplus == Surplus::cut;
  takeover.is_in_copy = owner_.home != 0 && is_within(path, folder_) && origin_ != here_;
  const struct stat before = look_at(path);
  flush_if([&](const OutputWriter& each) { return each.can_cut && each.file == id_of(before); });
  if (can_return_) {
    if (takeover.must_be_unwritten && look_at(path).st_size > before.st_size) refuse_written(path);
    const auto kept = take_over_output(path, takeover);
    if (presences_.size() >= 32) presences_.clear();  // Each takes a descriptor.
    presences_[path.parent_path()] = show_presence(path, owner_);
    if (kept) {
      reposition(path, id_of(before), file.can_cut ? kept : std::nullopt,
                 takeover.saved.has_value());
    }
  }
  file.is_settled = true;
  file.identity = identity_of(path);
  file.first = length_of(path);
  file.mark = takeover.saved.value_or(OutputMark());
}

bool Outputs::is_displaced(const Path& path, const File& file) const {
  if (waived_.contains(path) || file.identity.inode == 0) return false;
  if (file.identity == identity_of(path)) return file.can_cut && length_of(path) < file.mark.length;
  // FUSE may number a closed file anew.
  return file.mark.length == 0 || file.mark.tail == 0 || !is_intact(path, {}, file.mark);
}

OutputMoves& Outputs::moves() {
  // A run that leaves no checkpoint must hand its list to the next one with that folder and name.
  const std::uint64_t key = owner_.home != 0 ? owner_.home : owner_.lineage;
  if (!moves_) moves_.emplace(folder_, fmt::format("{:016x}-{}", key, owner_.rank));
  return *moves_;
}

std::string Outputs::find_obstacle(const Path& from, const Path& to) {
  const std::scoped_lock lock(mutex_);
  if (!has_begun_) return "it must come after the restore, which undoes an earlier attempt's";
  if (is_within(folder_, from) || is_within(moves().folder(), from))
    return from.native() + " holds the working folder";
  if (!to.empty()) {
    if (!fs::exists(from)) return "cannot find " + from.native();
    if (!fs::is_directory(to.parent_path())) return "cannot find " + to.parent_path().native();
    if (is_within(to, from)) return fmt::format("{} is within {}", to.native(), from.native());
    if (fs::is_directory(to) || (fs::is_directory(from) && fs::exists(to)))
      return to.native() + " is in the way";
    if (look_at(from.parent_path()).st_dev != look_at(to.parent_path()).st_dev)
      return to.native() + " is on another file system. Copy it, and call remove_output";
  }
  for (const Path& top : {from, to}) {
    if (std::ranges::any_of(top, is_notes_name)) return top.native() + " is Landfall's own";
    if (!fs::exists(top)) continue;
    if (!fs::is_directory(top) && !fs::is_regular_file(top))
      return top.native() + " is neither a file nor a folder";
    for (const OpenFile& open : list_open_files()) {
      if (const Path path = path_of(open.descriptor); open.is_output && is_within(path, top))
        return path.native() + " is open for writing. Close it first";
    }
    // Each rank undoes its own moves, and waits for no other.
    for (const Path& path : files_at(top)) {
      const OutputOwner other = read_note(path).last.owner;
      if (other.lineage == owner_.lineage && other.rank != owner_.rank)
        return fmt::format("{} belongs to rank {}", path.native(), other.rank);
    }
  }
  return {};
}

std::map<Path, Outputs::File> Outputs::take_files(const Path& top, bool goes_on) {
  // What goes on under another name is registered first, so that an undo can cut it back.
  for (const Saved& saved : std::vector(saved_)) {
    const Path path = is_within(saved.absolute, top) ? Path(saved.absolute) : path_here(saved);
    if (!is_within(path, top)) continue;
    if (goes_on && fs::exists(path)) files_[path].can_cut = saved.can_cut;
    if (!files_.contains(path)) take_saved(path);
  }
  if (goes_on && fs::is_regular_file(top)) files_.try_emplace(top);
  std::map<Path, File> taken;
  for (auto& [path, file] : files_) {
    if (!is_within(path, top)) continue;
    if (!file.is_settled) settle(path, file, Moment::registration);
    if (can_return_) require_owner(path, owner_);
    if (can_return_ && is_displaced(path, file) && (file.is_in_use || (goes_on && path == top)))
      refuse_moved(path);
    // The next checkpoint will not find it by this name.
    if (can_return_ && goes_on && fs::exists(path)) sync_closed(path);
    taken.emplace(path, file);
  }
  std::erase_if(files_, [&](const auto& each) { return taken.contains(each.first); });
  return taken;
}

void Outputs::move(const Path& from, const Path& to) {
  const std::scoped_lock lock(mutex_);
  tie_run_to_size();
  if (can_return_) moves().take_over({owner_, joined_});
  // If the program has shifted it away by itself, a restart would do that again.
  if (can_return_ && files_.contains(to) && is_displaced(to, files_[to])) refuse_moved(to);
  if (const auto saved = take_saved(to);
      saved && !is_intact(to, read_note(to).last.file, saved->mark))
    refuse_damaged(to, saved->mark.length);
  std::map<Path, File> taken = take_files(from, !to.empty());
  const auto renamed = [&](const Path& path) {
    return path == from ? to : to / path.lexically_relative(from);
  };
  std::map<Path, File> replaced = to.empty() ? std::map<Path, File>() : take_files(to, false);
  if (!can_return_) {
    ++unlisted_moves_;
    to.empty() ? void(fs::remove_all(from)) : fs::rename(from, to);
  } else if (to.empty()) {
    if (!fs::is_directory(from)) moves_->remove(note_of(from), from);
    moves_->remove(from, from);
  } else {
    for (const auto& [path, file] : taken) moves_->remove(note_of(path), from);
    if (fs::exists(to)) moves_->remove(to, to);
    moves_->move(from, to);
    // A file of the program's never ends the list, where an undo could not tell that it is missing.
    moves_->remove(note_of(to), to);
  }
  for (const auto& [path, old] : taken) {
    if (to.empty() || !fs::exists(renamed(path))) continue;
    const Path next = renamed(path);
    if (can_return_ && next != to) moves_->remove(note_of(next), to);
    File& file = files_[next];
    file.can_cut = old.can_cut;
    settle(next, file, Moment::checkpoint);
    file.mark = {file.first, file.can_cut ? tail_of(next, file.first) : 0};
    file.synced = look_at(next);
  }
  // A path is registered once, for all files that come to stand there.
  if (replaced[to].is_by_path && files_.contains(to)) files_[to].is_by_path = true;
  if (taken[from].is_by_path) add(from, std::nullopt);
}

void Outputs::release(std::uint64_t step, std::optional<std::uint64_t> safe) {
  const std::scoped_lock lock(mutex_);
  if (!moves_ || moves_->count() == 0) return;
  const auto found =
      std::ranges::find_if(counts_, [&](const auto& each) { return each.first == safe; });
  if (found != counts_.end()) {
    // The disk keeps the checkpoint before too, in case the newest is damaged.
    if (has_safe_ && found != counts_.begin()) moves_->release(counts_.front().second);
    counts_.erase(counts_.begin(), found);
    has_safe_ = true;
  }
  counts_.emplace_back(step, moves_->count());
}

void Outputs::undo_moves(std::optional<std::uint64_t> count) {
  if (!moves().is_on_disk() && count.value_or(0) == 0) return;
  std::map<Path, FileId> open;
  for (const OpenFile& each : list_open_files()) {
    const Path path = path_of(each.descriptor);
    if (each.is_output && id_of(look_at(path)) == each.id) open[path] = each.id;
  }
  moves_->undo({owner_, joined_}, count);
  for (const auto& [path, before] : open) {
    if (id_of(look_at(path)) == before) continue;
    fs::create_directories(path.parent_path());
    open_as(path, O_RDONLY | O_CREAT);
    reposition(path, before, length_of(path), true);
    swapped_.insert(path);
  }
}

void Outputs::reposition(const Path& path, FileId before, std::optional<std::uint64_t> end,
                         bool is_exact) {
  const FileId after = id_of(look_at(path));
  std::vector<std::pair<OutputWriter, std::uint64_t>> seeks;
  for (const OpenFile& open : list_open_files()) {
    if (open.id != before) continue;
    const std::string action = "go on in " + path.native();
    const int flags = ::fcntl(open.descriptor, F_GETFL);
    const std::uint64_t now = ::lseek(open.descriptor, 0, SEEK_CUR);
    const bool goes_to_end = is_exact || (flags & O_APPEND) != 0 || now > end;
    const std::uint64_t next = goes_to_end ? end.value_or(now) : now;
    if (after != before) {
      const Fd fresh(checked(::open(path.c_str(), flags | O_CLOEXEC, 0), action));
      const int closes = ::fcntl(open.descriptor, F_GETFD) != 0 ? O_CLOEXEC : 0;
      checked(::dup3(fresh.get(), open.descriptor, closes), action);
    }
    checked(::lseek(open.descriptor, static_cast<off_t>(next), SEEK_SET), action);
    for (const OutputWriter& writer : writers_) {
      if (writer.seek && writer.writes_to(open)) seeks.emplace_back(writer, next);
    }
  }
  for (OutputWriter& writer : writers_) {
    if (writer.file == before) writer.file = after;
  }
  for (const auto& [writer, next] : seeks) writer.seek(next);
}

void Outputs::flush_if(const std::function<bool(const OutputWriter&)>& is_wanted) {
  const std::vector<OpenFile> open = list_files_of(writers_);
  const auto find_open = [&](const OutputWriter& writer) {
    return std::ranges::find_if(open, [&](const OpenFile& each) { return writer.writes_to(each); });
  };
  std::erase_if(writers_, [&](const OutputWriter& each) { return find_open(each) == open.end(); });
  for (const OutputWriter& writer : std::vector(writers_)) {
    const auto found = find_open(writer);  // An earlier hook may have destroyed a stream.
    if (!writer.flush || !is_wanted(writer) || found == open.end()) continue;
    try {
      const UninterruptedWrites guard;
      errno = 0;
      writer.flush();
    } catch (const std::exception& error) {
      throw Error(Code::startup,
                  fmt::format("cannot flush {}: {}", path_of(found->descriptor), error.what()));
    }
  }
}

void Outputs::flush() {
  const std::scoped_lock lock(mutex_);
  flush_if([](const OutputWriter&) { return true; });
}

void Outputs::finish() {
  const std::scoped_lock lock(mutex_);
  flush_if(&OutputWriter::can_cut);
  for (auto& [path, file] : files_) {
    OutputNote note = file.is_active && owner_.home != 0 ? read_note(path) : OutputNote();
    if (note.stays.empty()) continue;
    require_owner(path, owner_);
    note.last.has_left = 1;
    write_note(path, note);
  }
  if (can_return_ && !files_.empty()) measure();
  presences_.clear();
}

Fields Outputs::measure() {
  const std::scoped_lock lock(mutex_);
  has_begun_ = true;
  const std::uint64_t count = moves().count() + unlisted_moves_;
  if (!has_files() && owner_.home == 0 && count == 0) return {};
  const std::vector<OpenFile> open = list_files_of(writers_);
  Fields fields = fields_of(owner_.lineage, owner_.home, origin_, moves_->folder().native(),
                            moves_->name(), count);
  const auto save = [&](const Saved& each) {
    std::ranges::move(fields_of(each.absolute, each.relative, each.mark.length, each.mark.tail,
                                each.is_active, each.can_cut),
                      std::back_inserter(fields));
  };
  for (auto& [path, file] : files_) {
    if (!file.is_settled) settle(path, file, Moment::checkpoint);
    const struct stat now = look_at(path);
    const auto own = std::ranges::find(open, id_of(now), &OpenFile::id);
    const bool is_open = own != open.end();
    const bool has_changed = now.st_mode == 0 || version_of(now) != version_of(file.synced);
    // Anybody may take a finished file away. It keeps its mark, so that its name is not used again.
    const bool is_taken = can_return_ && has_changed && is_displaced(path, file);
    if (is_taken && (file.is_in_use || (file.is_by_path && now.st_mode != 0))) {
      require_owner(path, owner_);
      refuse_moved(path);
    }
    file.is_active = !is_taken && now.st_mode != 0 && (is_open || has_changed);
    file.is_in_use = file.is_active && (is_open || file.is_by_path);
    if (can_return_ && file.is_active) {
      // Closing another descriptor would end the program's locks.
      if (is_open) checked(::fdatasync(own->descriptor), "sync " + path.native());
      if (!is_open) sync_closed(path);
      if (id_of(now) != id_of(file.synced)) sync_path(path.parent_path());
    }
    if (file.is_active) {
      const auto length = static_cast<std::uint64_t>(now.st_size);
      const bool has_tail = file.can_cut && !(is_open && is_locked(own->descriptor));
      file.mark = {length, has_tail ? tail_of(path, length) : 0};
      file.identity = identity_of(path);
      file.synced = now;
    }
    // One that cannot be cut may have shrunk by the time that it is opened again.
    const bool has_mark = file.can_cut || is_open;
    save({path, path.lexically_relative(folder_), has_mark ? file.mark : OutputMark(),
          has_mark && file.is_active, file.can_cut});
  }
  std::ranges::for_each(saved_, save);
  return fields;
}

void Outputs::require_declared(detail::Language language) {
  const std::scoped_lock lock(mutex_);
  if (!can_return_) return;
  std::set<FileId> registered;
  for (const auto& [path, file] : files_) {
    if (file.is_active) require_owner(path, owner_);
    registered.insert(id_of(file.synced));
  }
  for (const OpenFile& open : list_open_files()) {
    const auto writes = [&](const OutputWriter& writer) { return writer.writes_to(open); };
    // One that was renamed is no longer where a restart would look.
    if (!open.is_output || (registered.contains(open.id) && std::ranges::any_of(writers_, writes)))
      continue;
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
  std::map<dev_t, std::string> by_device;
  for (const auto& [path, file] : files_) {
    if (file.synced.st_mode != 0) by_device.emplace(file.synced.st_dev, path.parent_path());
  }
  std::set<std::string> all{folder_, path_of_folder()};
  for (const auto& [device, folder] : by_device) all.insert(folder);
  return {all.begin(), all.end()};
}

void Outputs::rewind(std::optional<std::uint64_t> step, const Fields& fields) {
  const std::scoped_lock lock(mutex_);
  // So that a file's time shows any write from now on, however quick the start was.
  if (!step && can_return_) std::this_thread::sleep_until(joined_ + 3 * kFileTick);
  const bool is_first = !std::exchange(has_begun_, true);
  saved_.clear();
  if (!fields.empty()) {
    owner_.lineage = std::stoull(fields[0]);
  } else if (step && owner_.home != 0) {
    owner_.is_upgraded = 1;
    owner_.lineage = hash_of(owner_.home, *step);
  }
  if (is_first && step) require_all_writers();
  const std::uint64_t count = fields.size() < kRunFields ? 0 : number_at(fields, 5);
  if (is_first && fields.size() >= kRunFields) {
    origin_ = number_at(fields, 2);
    // A shift may have another working folder. A copy of the run has other checkpoints too.
    const bool stays = number_at(fields, 1) == owner_.home && fs::exists(fields[3]);
    moves_.emplace(stays ? Path(fields[3]) : folder_, fields[4]);
  }
  if (is_first && can_return_) undo_moves(step ? std::optional(count) : std::nullopt);
  if (step && count != moves().count() + unlisted_moves_)
    throw Error(Code::startup, "has renamed or removed output, which only a restart can undo");
  for (std::size_t at = kRunFields; at + kFileFields <= fields.size(); at += kFileFields) {
    const auto number = [&](std::size_t next) { return number_at(fields, at + next); };
    saved_.push_back(
        {fields[at], fields[at + 1], {number(2), number(3)}, number(4) != 0, number(5) != 0});
  }
  const std::vector<Path> unopened = can_return_ ? recall() : std::vector<Path>();
  for (auto& [path, file] : files_) {
    if (!file.is_settled) {
      settle(path, file, Moment::restore);
    } else if (const auto saved = take_saved(path); step && file.can_cut) {
      go_back(path, file, saved);
    }
  }
  for (const Path& path : unopened) {
    File& file = files_[path];
    file.is_recalled = true;
    file.synced = look_at(path);
  }
  for (Saved& each : saved_) each.is_active = false;
}

std::vector<Path> Outputs::recall() {
  std::vector<Path> unopened;
  const std::vector<OpenFile> open = list_open_files();
  for (const Saved& saved : saved_) {
    const Path path = path_here(saved);
    if (files_.contains(path) && files_[path].is_settled) continue;
    const OutputNote note = read_note(path);
    const OutputOwner last = note.last.owner;
    if (note.stays.empty() ? fs::exists(path)
                           : last.lineage == owner_.lineage && last.has_lost_notes)
      owner_.has_lost_notes = 1;
    // A copy of the checkpoint may go on in other files, and must leave these alone.
    if (last.lineage != owner_.lineage || last.home != owner_.home || last.rank != owner_.rank ||
        last.job == owner_.job || waived_.contains(path))
      continue;
    // A run that has stopped in good order may be done with it, and its script may have moved it.
    if (!saved.is_active || (note.last.has_left && last.run != owner_.run)) continue;
    // The stream of one that is open must learn of the cut, which so waits for its registering.
    if (files_.contains(path) || std::ranges::count(open, id_of(look_at(path)), &OpenFile::id) > 0)
      continue;
    require_heir(path, note.last, owner_, 0, 0);
    if (!is_intact(path, note.last.file, saved.mark)) continue;
    files_[path].can_cut = saved.can_cut;
    unopened.push_back(path);
  }
  return unopened;
}

void Outputs::go_back(const Path& path, File& file, const std::optional<Saved>& saved) {
  const FileId id = id_of(look_at(path));
  flush_if([&](const OutputWriter& writer) { return writer.file == id; });
  const OutputMark mark = saved ? saved->mark : OutputMark{file.first};
  if (!is_intact(path, file.identity, mark)) {
    // A file that is closed may have been put away.
    if (saved && std::ranges::count(writers_, id, &OutputWriter::file) > 0)
      refuse_damaged(path, mark.length);
    return;
  }
  if (length_of(path) == mark.length) return;
  checked(::truncate(path.c_str(), static_cast<off_t>(mark.length)), "cut back " + path.native());
  reposition(path, id, mark.length, true);
  file.mark = mark;
}

}  // namespace landfall
