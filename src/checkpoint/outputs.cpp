#include "checkpoint/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <utility>

#include "base/fd.hpp"
#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

using Path = Outputs::Path;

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
  struct statvfs disk {};
  if (::statvfs(path.c_str(), &disk) == 0 && disk.f_blocks != 0 && disk.f_bavail == 0) {
    throw Error(Code::startup,
                fmt::format("finds the disk of {} full, which may have cut that file short as it "
                            "was closed: {}",
                            path.native(), std::generic_category().message(ENOSPC)));
  }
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
  return std::filesystem::current_path(removed);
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
  if (found.st_mode != 0 && !is_output_file(found)) return;
  File& file = files_[path];
  file.can_cut = !writer || writer->can_cut;
  if (has_begun_ && !file.is_settled) settle(path, file, true);
}

void Outputs::waive(const Path& path) {
  const std::scoped_lock lock(mutex_);
  waived_.insert(path);
}

void Outputs::clear() {
  const std::scoped_lock lock(mutex_);
  writers_.clear();
}

std::optional<std::uint64_t> Outputs::take_saved(const Path& path) {
  auto found = std::ranges::find(saved_, path.native(), &Saved::absolute);
  if (found == saved_.end())
    found = std::ranges::find(saved_, path.lexically_relative(folder_).native(), &Saved::relative);
  if (found == saved_.end()) return std::nullopt;
  const std::uint64_t length = found->length;
  saved_.erase(found);
  return length;
}

void Outputs::settle(const Path& path, File& file, bool may_cut) {
  // A job that a later run has replaced learns so from its old files, and must not cut a new one.
  const auto in_use =
      std::ranges::find_if(files_, [](const auto& each) { return each.second.is_active; });
  if (can_return_ && in_use != files_.end()) require_owner(in_use->first, owner_);
  const std::optional<std::uint64_t> saved = take_saved(path);
  file.is_settled = true;
  const FileId before = id_of(look_at(path));
  // A header that every attempt writes must be cut off too, and not stay in the buffer.
  flush_if([&](const OutputWriter& writer) { return writer.can_cut && writer.file == before; });
  const Surplus surplus = !may_cut ? Surplus::unknown : file.can_cut ? Surplus::cut : Surplus::kept;
  const auto kept = can_return_ ? take_over_output(path, owner_, saved, surplus) : std::nullopt;
  file.start = kept ? *kept : length_of(path);
  if (kept) reposition(path, before, file.can_cut ? kept : std::nullopt, saved.has_value());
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
  if (can_return_ && !files_.empty()) measure();
}

Fields Outputs::measure() {
  const std::scoped_lock lock(mutex_);
  has_begun_ = true;
  if (files_.empty() && saved_.empty() && owner_.home == 0) return {};
  const std::vector<OpenFile> open = list_files_of(writers_);
  Fields fields{std::to_string(owner_.lineage)};
  const auto save = [&](const Saved& each) {
    fields.insert(fields.end(), {each.absolute, each.relative, std::to_string(each.length)});
  };
  for (auto& [path, file] : files_) {
    if (!file.is_settled) settle(path, file, false);
    const struct stat now = look_at(path);
    const auto own = std::ranges::find(open, id_of(now), &OpenFile::id);
    const bool is_open = own != open.end();
    file.is_active = is_open || (now.st_mode != 0 && version_of(now) != version_of(file.synced));
    if (can_return_ && file.is_active) {
      // Closing another descriptor would end the program's locks.
      if (is_open) checked(::fdatasync(own->descriptor), "sync " + path.native());
      if (!is_open) sync_closed(path);
      if (id_of(now) != id_of(file.synced)) sync_path(path.parent_path());
    }
    file.synced = now;
    if (file.can_cut || is_open)
      save({path, path.lexically_relative(folder_), static_cast<std::uint64_t>(now.st_size)});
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

void Outputs::rewind(const std::optional<Fields>& checkpoint) {
  const std::scoped_lock lock(mutex_);
  has_begun_ = true;
  saved_.clear();
  const Fields fields = checkpoint.value_or(Fields());
  // A release that saved no lengths may have written beyond any note.
  if (checkpoint && fields.empty()) owner_.home = 0;
  if (!fields.empty()) owner_.lineage = std::stoull(fields[0]);
  for (std::size_t at = 1; at + 2 < fields.size(); at += 3)
    saved_.push_back({fields[at], fields[at + 1], std::stoull(fields[at + 2])});
  for (auto& [path, file] : files_) {
    if (!file.is_settled) {
      settle(path, file, true);
    } else if (const auto saved = take_saved(path); checkpoint && file.can_cut) {
      // The restore goes back within the attempt. A file that is closed may have been put away.
      const FileId id = id_of(look_at(path));
      flush_if([&](const OutputWriter& writer) { return writer.file == id; });
      const std::uint64_t length = saved.value_or(file.start);
      if (saved && std::ranges::count(writers_, id, &OutputWriter::file) > 0)
        require_length(path, length);
      if (length_of(path) <= length) continue;
      checked(::truncate(path.c_str(), static_cast<off_t>(length)), "cut back " + path.native());
      reposition(path, id, length, true);
    }
  }
}

}  // namespace landfall
