#include "checkpoint/output_writer.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "base/fd.hpp"
#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

/// C++26 calls this native_handle().
struct Handle : std::filebuf {
  static int of(std::filebuf& buffer) {
    return buffer.is_open() ? (buffer.*&Handle::_M_file).fd() : -1;
  }
};

struct LiveStreams {
  std::mutex mutex;
  std::set<const std::ios_base*> all;
};

/// Never destroyed, since a static stream may end after the other statics.
LiveStreams& live_streams() {
  static LiveStreams& streams = *new LiveStreams;
  return streams;
}

/// copyfmt() erases a stream too, and revives it if the format was its own.
void follow_stream(std::ios_base::event event, std::ios_base& stream, int /*index*/) {
  const std::scoped_lock lock(live_streams().mutex);
  if (event == std::ios_base::erase_event) {
    live_streams().all.erase(&stream);
  } else {
    live_streams().all.insert(&stream);
  }
}

void require(bool has_worked) {
  if (!has_worked) throw std::system_error(errno != 0 ? errno : EIO, std::generic_category());
}

void require_no_loss(bool is_whole, const std::string& remedy) {
  if (is_whole) return;
  throw std::runtime_error(
      "an earlier write has failed. If the program has dealt with that, let it call " + remedy);
}

/// Finds where writers are open. Only one without a descriptor makes it look at all that are.
class OpenWriters {
 public:
  std::vector<OpenFile> find(const OutputWriter& writer) {
    std::vector<int> descriptors{writer.descriptor};
    if (writer.descriptor < 0) {
      if (by_file_.empty()) {
        for (const OpenFile& open : list_open_files()) by_file_.emplace(open.id, open.descriptor);
      }
      descriptors.clear();
      for (auto [each, end] = by_file_.equal_range(writer.file); each != end; ++each)
        descriptors.push_back(each->second);
    }
    std::vector<OpenFile> files = list_open_files(descriptors);
    std::erase_if(files, [&](const OpenFile& open) { return !writer.writes_to(open); });
    return files;
  }

 private:
  std::multimap<FileId, int> by_file_;
};

}  // namespace

OutputWriter writer_of(FILE* stream) {
  const int descriptor = ::fileno(stream);
  const auto flush = [=] {
    require(std::fflush(stream) == 0);
    require_no_loss(std::ferror(stream) == 0, "clearerr");
  };
  const auto seek = [=](std::uint64_t position) {
    require(::fseeko(stream, static_cast<off_t>(position), SEEK_SET) == 0);
  };
  const auto is_alive = [=] {
    _IO_list_lock();
    FILE* found = _IO_iter_begin();
    while (found != nullptr && found != stream) found = _IO_iter_next(found);
    const bool is_same = found != nullptr && ::fileno_unlocked(found) == descriptor;
    _IO_list_unlock();
    return is_same;
  };
  return {descriptor, flush, seek, is_alive};
}

OutputWriter writer_of(std::ostream& stream, std::filebuf& buffer) {
  const int descriptor = Handle::of(buffer);
  stream.register_callback(follow_stream, 0);
  follow_stream(std::ios_base::copyfmt_event, stream, 0);
  // These leave the stream's state alone, whose change may throw.
  const auto flush = [&] {
    require(buffer.pubsync() == 0);
    require_no_loss(!stream.bad() && (!stream.fail() || stream.eof()), "clear()");
  };
  const auto seek = [&](std::uint64_t position) {
    require(buffer.pubseekpos(static_cast<std::streamoff>(position)) != std::streampos(-1));
  };
  const auto is_alive = [&buffer, descriptor, base = static_cast<const std::ios_base*>(&stream)] {
    const std::scoped_lock lock(live_streams().mutex);
    return live_streams().all.contains(base) && Handle::of(buffer) == descriptor;
  };
  return {descriptor, flush, seek, is_alive};
}

void OutputWriters::add(const OutputWriter& writer) {
  std::erase_if(all_, [&](const OutputWriter& old) {
    return old.descriptor == writer.descriptor && (old.descriptor >= 0 || old.path == writer.path);
  });
  all_.push_back(writer);
}

std::vector<OpenFile> OutputWriters::prune() {
  std::vector<OpenFile> files;
  OpenWriters open;
  std::erase_if(all_, [&](const OutputWriter& writer) {
    const std::vector<OpenFile> found = open.find(writer);
    files.insert(files.end(), found.begin(), found.end());
    return found.empty();
  });
  return files;
}

void OutputWriters::flush(const std::function<bool(const OutputWriter&)>& is_wanted) {
  std::vector<OutputWriter> wanted;
  std::ranges::copy_if(all_, std::back_inserter(wanted), is_wanted);
  OpenWriters open;
  for (const OutputWriter& writer : wanted) {
    const std::vector<OpenFile> found = open.find(writer);  // A hook may destroy a stream.
    if (!writer.flush || found.empty()) continue;
    try {
      const UninterruptedWrites guard;
      errno = 0;
      writer.flush();
    } catch (const std::exception& error) {
      throw Error(Code::startup,
                  fmt::format("cannot flush {}: {}", path_of(found[0].descriptor), error.what()));
    }
  }
}

void OutputWriters::flush(FileId file) {
  flush([&](const OutputWriter& writer) { return writer.file == file && writer.can_cut; });
}

void OutputWriters::reposition(const std::string& path, FileId before,
                               std::optional<std::uint64_t> end, bool is_exact,
                               const std::vector<OpenFile>& open) {
  const FileId after = id_of(look_at(path));
  const std::string action = "go on in " + path;
  std::vector<std::pair<OutputWriter, std::uint64_t>> seeks;
  for (const OpenFile& each : open) {
    if (each.id != before) continue;
    const std::uint64_t now = ::lseek(each.descriptor, 0, SEEK_CUR);
    const int flags = ::fcntl(each.descriptor, F_GETFL);
    struct stat old {};
    ::fstat(each.descriptor, &old);
    const bool appends =
        is_exact || (flags & O_APPEND) != 0 || now > end || (now > 0 && off_t(now) >= old.st_size);
    const std::uint64_t next = appends && !each.is_reader ? end.value_or(now) : now;
    if (after != before) {
      const Fd fresh(checked(::open(path.c_str(), flags | O_CLOEXEC, 0), action));
      const int closes = ::fcntl(each.descriptor, F_GETFD) != 0 ? O_CLOEXEC : 0;
      checked(::dup3(fresh.get(), each.descriptor, closes), action);
    }
    checked(::lseek(each.descriptor, static_cast<off_t>(next), SEEK_SET), action);
    for (const OutputWriter& writer : all_) {
      if (writer.seek && !each.is_reader && writer.writes_to(each))
        seeks.emplace_back(writer, next);
    }
  }
  for (OutputWriter& writer : all_) {
    if (writer.file == before) writer.file = after;
  }
  for (const auto& [writer, next] : seeks) writer.seek(next);
}

}  // namespace landfall
