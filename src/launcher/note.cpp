#include "launcher/note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/mapping.hpp"
#include "bootstrap/fields.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// Another user may have taken the name.
Fd open_own(const fs::path& path, int flags) {
  Fd file(::open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_own = ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == ::geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : Fd();
}

/// A launcher may have been killed as it wrote its note.
Fields read_if_whole(const fs::path& path) try {
  const Fd file = open_own(path, O_RDONLY);
  std::string bytes(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0), '\0');
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return {};
  return unpack(bytes);
} catch (const Error&) {
  return {};
}

}  // namespace

Note::Note(const std::string& owner, const std::string& token)
    : token_name_(std::to_string(hash_text(token))) {
  const std::string name = fmt::format("landfall-run-{:016x}", hash_text(owner, ::geteuid()));
  // Each run may have a TMPDIR of its own, and /tmp may be read-only.
  copies_.push_back(fs::path("/tmp") / name);
  std::error_code error;
  const fs::path other = fs::temp_directory_path(error) / name;
  if (!error && other != copies_.front()) copies_.push_back(other);
}

std::string Note::read() const {
  for (const fs::path& copy : copies_) {
    const Fields fields = read_if_whole(copy);
    if (fields.size() == 2) return fields[0] == token_name_ ? fields[1] : "";
  }
  return "";
}

void Note::write(const std::string& content) const {
  const std::string bytes = pack({token_name_, content});
  if (bytes.size() > soft_limit(RLIMIT_FSIZE)) return;
  for (const fs::path& copy : copies_) {
    const Fd file = open_own(copy, O_WRONLY | O_CREAT);
    if (::ftruncate(file.get(), 0) < 0 || ::write(file.get(), bytes.data(), bytes.size()) < 0)
      ::unlink(copy.c_str());
  }
}

void Note::remove() const {
  for (const fs::path& copy : copies_) ::unlink(copy.c_str());
}

}  // namespace landfall
