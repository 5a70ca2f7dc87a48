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

namespace landfall {
namespace {

namespace fs = std::filesystem;
/// Each is "name=hash".
using Marks = std::set<std::string>;

std::string_view name_in(std::string_view mark) { return mark.substr(0, mark.find('=') + 1); }

bool has_name(const Marks& marks, std::string_view name) {
  const auto found = marks.lower_bound(std::string(name));
  return found != marks.end() && found->starts_with(name);
}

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

/// Nothing for a job's only launcher, or for a session's leader, which has no successor in it.
fs::path place_note(const std::optional<Seat>& seat) {
  std::error_code error;
  const fs::path folder = fs::temp_directory_path(error);
  if (error || !seat || ::getsid(0) == ::getpid()) return {};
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

std::string pack_marks(const Marks& marks) { return pack(Fields(marks.begin(), marks.end())); }

/// A launcher may have been killed as it wrote its note.
Fields unpack_if_whole(const std::string& packed) try {
  return unpack(packed);
} catch (const Error&) {
  return {};
}

std::string field_in(const std::string& packed, std::size_t field) {
  const Fields fields = unpack_if_whole(packed);
  return field < fields.size() ? fields[field] : "";
}

Marks marks_in(const std::string& packed, std::size_t field) {
  const Fields marks = unpack_if_whole(field_in(packed, field));
  return {marks.begin(), marks.end()};
}

// The fields of a note, after the token's name: the last launcher's marks, those of all that left
// a run unfinished, and last words.
constexpr std::size_t kLast = 1;
constexpr std::size_t kUnfinished = 2;
constexpr std::size_t kLastWords = 3;
// The fields of a trail: the marks that are new on the machine, and those that it has changed.
constexpr std::size_t kFresh = 0;
constexpr std::size_t kDropped = 1;

std::string change_between(const std::string& earlier, const std::string& later) {
  const Marks fresh = marks_in(earlier, kFresh);
  for (const std::string& mark : marks_in(later, kDropped)) {
    if (fresh.contains(mark)) return mark.substr(0, mark.find('='));
  }
  return "";
}

}  // namespace

Succession::Succession(const Launch& launch, const std::string& token)
    : note_(place_note(launch.seat)),
      token_name_(pack({std::to_string(hash_text(token))})),
      marks_(marks_of(launch)) {
  const std::string note = read_note();
  // What a launcher shares with its own forerunner does not put it behind, so a second try passes.
  Marks fresh = marks_;
  for (const std::string& mark : marks_in(note, kLast)) fresh.erase(mark);
  Marks unfinished = marks_in(note, kUnfinished);
  Marks dropped = unfinished;
  std::erase_if(dropped, [&](const std::string& mark) {
    return marks_.contains(mark) || !has_name(marks_, name_in(mark));
  });
  trail_ = pack({pack_marks(fresh), pack_marks(dropped)});
  unfinished.insert(marks_.begin(), marks_.end());
  last_words_ = field_in(note, kLastWords);
  write_note(marks_, unfinished, last_words_);
}

void Succession::note_start() const { write_note(marks_, marks_, ""); }

void Succession::note_end(const std::string& last_words) const {
  ::unlink(note_.c_str());
  if (!last_words.empty()) write_note({}, {}, last_words);
}

std::string Succession::read_note() const {
  const Fd file = open_own(note_, O_RDONLY);
  std::string bytes(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0), '\0');
  const bool is_whole = ::pread(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
  return is_whole && bytes.starts_with(token_name_) ? bytes : "";
}

void Succession::write_note(const Marks& last, const Marks& unfinished,
                            const std::string& last_words) const {
  const std::string bytes =
      token_name_ + pack({pack_marks(last), pack_marks(unfinished), last_words});
  if (bytes.size() > soft_limit(RLIMIT_FSIZE)) return;
  const Fd file = open_own(note_, O_WRONLY | O_CREAT);
  if (::ftruncate(file.get(), 0) < 0 || ::write(file.get(), bytes.data(), bytes.size()) < 0)
    ::unlink(note_.c_str());
}

RunOrder compare_trails(const std::string& own, const std::string& other) {
  return {.other_is_ahead = change_between(own, other),
          .other_is_behind = change_between(other, own)};
}

}  // namespace landfall
