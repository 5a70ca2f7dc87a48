#pragma once

#include <sys/stat.h>

#include <string>
#include <utility>
#include <vector>

// The files that this process has open for writing.

namespace landfall {

/// A device and an inode.
using FileId = std::pair<dev_t, ino_t>;
inline FileId id_of(const struct stat& file) { return {file.st_dev, file.st_ino}; }

struct OpenFile {
  int descriptor = -1;
  FileId id;
  bool is_reader = false;
  bool is_output = false;  ///< As is_output_file().
};

std::vector<OpenFile> list_open_files(bool with_readers = false);
/// Only those among `descriptors`.
std::vector<OpenFile> list_open_files(const std::vector<int>& descriptors,
                                      bool with_readers = false);
/// Whether it is a regular file with a name, other than standard output and error. Those count
/// only if the program has sent them to a file itself, and registers it.
bool is_output_file(const struct stat& file, bool is_registered = false);
/// Whether it belongs to whoever started the program, to the system or to Landfall.
bool is_foreign(const OpenFile& file);
/// Zeroes if it is missing.
struct stat look_at(const std::string& path);
std::string path_of(int descriptor);

}  // namespace landfall
