#include "launcher/succession.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/mapping.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;
using Marks = Trail::Marks;

/// A shell changes these by itself, and a setting may be put right for one machine.
bool is_incidental(std::string_view variable) {
  const std::array of_the_shell = {"_", "PWD", "OLDPWD", "SHLVL", "LINES", "COLUMNS"};
  return variable.starts_with("LANDFALL_") || std::ranges::count(of_the_shell, variable) != 0;
}

Marks marks_of(const Launch& launch) {
  Marks marks;
  const auto add = [&](std::string_view name, std::string_view value) {
    marks.insert(fmt::format("{}={:x}", name, hash_text(value)));
  };
  add("command line", pack(launch.command));
  // One may name the run, and another the machine.
  for (std::size_t index = 1; index < launch.command.size(); ++index)
    add(fmt::format("argument {}", index), launch.command[index]);
  std::error_code ignored;
  add("working folder", fs::current_path(ignored).native());
  if (const fs::path input = fs::read_symlink("/proc/self/fd/0", ignored);
      fs::is_regular_file(input, ignored)) {
    add("input file", input.native());
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view variable = text.substr(0, text.find('='));
    if (!is_incidental(variable)) add(fmt::format("value of {}", variable), text);
  }
  return marks;
}

/// A session's number alone comes again after a reboot, and in each container.
std::string name_session() {
  constexpr int kFieldOfStartTime = 22;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::string start_of_init;
  std::ifstream init("/proc/1/stat");
  for (int field = 0; field < kFieldOfStartTime; ++field) init >> start_of_init;
  std::error_code ignored;
  return pack({boot, start_of_init, fs::read_symlink("/proc/self/ns/net", ignored),
               std::to_string(::getsid(0))});
}

/// Nothing for a job's only launcher.
fs::path place_note(const std::optional<Seat>& seat) {
  std::error_code error;
  const fs::path folder = fs::temp_directory_path(error);
  if (error || !seat) return {};
  const std::string owner = pack({name_session(), seat->rendezvous, std::to_string(seat->node)});
  return folder / fmt::format("landfall-run-{:016x}", hash_text(owner, ::geteuid()));
}

/// Another user may have taken the name.
Fd open_own(const fs::path& path, int flags) {
  Fd file(::open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_own = ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == ::geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : Fd();
}

/// A launcher may have been killed as it wrote its note.
Fields unpack_if_whole(const std::string& packed) try {
  return unpack(packed);
} catch (const Error&) {
  return {};
}

}  // namespace

Succession::Succession(const Launch& launch, const std::string& token)
    : note_(place_note(launch.seat)), token_name_(pack({std::to_string(hash_text(token))})) {
  Trail trail;
  if (const Fields note = unpack_if_whole(read_note()); note.size() == 3) {
    trail = decode_trail(note[1]);
    last_words_ = note[2];
  }
  // A session's leader has no successor in it. It has forerunners if a shell has become it.
  if (::getsid(0) == ::getpid()) {
    remove_note();
    note_.clear();
  }
  trail.begin({draw_ticket(), marks_of(launch)});
  write_note(trail, last_words_);
  trail_ = trail.abridged();
}

void Succession::note_start(const std::set<std::string>& companions,
                            const std::string& last_words) const {
  write_note({.runs = {trail_.runs.back()}, .companions = companions}, last_words);
}

void Succession::remove_note() const { ::unlink(note_.c_str()); }

std::string Succession::read_note() const {
  const Fd file = open_own(note_, O_RDONLY);
  std::string bytes(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0), '\0');
  const bool is_whole = ::pread(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
  return is_whole && bytes.starts_with(token_name_) ? bytes : "";
}

void Succession::write_note(const Trail& trail, const std::string& last_words) const {
  const std::string bytes = token_name_ + pack({encode(trail), last_words});
  if (bytes.size() > soft_limit(RLIMIT_FSIZE)) return;
  const Fd file = open_own(note_, O_WRONLY | O_CREAT);
  if (::ftruncate(file.get(), 0) < 0 || ::write(file.get(), bytes.data(), bytes.size()) < 0)
    remove_note();
}

}  // namespace landfall
