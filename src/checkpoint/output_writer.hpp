#pragma once

#include <cstdint>
#include <cstdio>
#include <functional>
#include <iosfwd>
#include <optional>

#include "checkpoint/open_files.hpp"

namespace landfall {

/// The program's way of writing to a registered file. Any of the calls may be null.
struct OutputWriter {
  int descriptor = -1;  ///< -1 stands for all that the process has of the file.
  /// Throws if any output is lost.
  std::function<void()> flush{};
  std::function<void(std::uint64_t position)> seek{};
  /// Whether the stream exists, and has `descriptor`. Nothing else is called otherwise.
  std::function<bool()> is_alive{};
  bool can_cut = true;
  FileId file{};
  std::string path{};  ///< A later file may have the same inode.

  bool writes_to(const OpenFile& open) const {
    return open.id == file &&
           (descriptor < 0 ? path == path_of(open.descriptor) : descriptor == open.descriptor) &&
           (!is_alive || is_alive());
  }
};

/// Only then must a Fortran unit stand at its end.
inline thread_local bool is_flushing_for_checkpoint = false;

OutputWriter writer_of(FILE* stream);
OutputWriter writer_of(std::ostream& stream, std::filebuf& buffer);

/// All of a rank's. The calls throw Error.
class OutputWriters {
 public:
  void add(const OutputWriter& writer);
  void clear() { all_.clear(); }
  /// Forgets those that are closed, and gives the descriptors of the others.
  std::vector<OpenFile> prune();
  void flush(const std::function<bool(const OutputWriter&)>& is_wanted);
  /// Those of a file that can be cut.
  void flush(FileId file);
  /// Takes those of `open` that have `before` to the file at `path`, and its writers to the `end`.
  /// Unless it `is_exact`, a writer that stands before the end stays there, as in a first attempt.
  void reposition(const std::string& path, FileId before, std::optional<std::uint64_t> end,
                  bool is_exact, const std::vector<OpenFile>& open);

 private:
  std::vector<OutputWriter> all_;
};

}  // namespace landfall
