// No call of libgfortran lists the units, or tells whether one was last read or written, and each
// call on a unit waits for a READ under way. So this reads the library's own records.
#include "checkpoint/fortran_units.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/scope_exit.hpp"
#include "base/valgrind.hpp"

namespace landfall {
namespace {

using Address = std::uintptr_t;

/// The start of libgfortran's `gfc_unit`, which all versions of libgfortran.so.5 share.
struct Unit {
  static constexpr std::uint32_t kWriting = 1;
  static constexpr std::uint32_t kSequentialAccess = 0, kDirectAccess = 1, kStreamAccess = 3;
  static constexpr std::uint32_t kReadAction = 0, kWriteAction = 1;
  static constexpr std::uint32_t kFormatted = 0;
  static constexpr std::uint32_t kOldStatus = 1, kInternalStatus = 5;
  static constexpr std::uint32_t kAsynchronous = 0;

  std::int32_t number;
  Address stream, left, right;
  std::uint32_t priority;
  std::array<std::uint32_t, 3> position;
  std::uint32_t is_within_line, end_of_file;
  std::uint32_t mode, access, action;
  std::uint32_t blank, delimiter, form, is_not_padded, position_at_open, status;
  std::array<std::uint32_t, 7> pad_to_sign;
  std::uint32_t asynchronous;
};

/// The start of its `unix_stream`. Older versions differ after `buffer`.
struct UnitStream {
  Address methods;
  std::array<std::int64_t, 4> offsets;
  Address buffer;
  std::int64_t buffer_size;
  std::int32_t descriptor, active, dirty;
  std::uint64_t device, inode;
};

bool is_plausible(const Unit& unit) {
  constexpr std::uint32_t kPriorities = 44071;
  return unit.priority < kPriorities && unit.mode <= Unit::kWriting &&
         std::max({unit.access, unit.action, unit.status}) <= Unit::kInternalStatus;
}

/// As libgfortran connects standard output and error. Records with a field more or less fail this.
bool is_standard_output(const Unit& unit) {
  return unit.access == Unit::kSequentialAccess && unit.action == Unit::kWriteAction &&
         unit.form == Unit::kFormatted && unit.is_not_padded == 0 &&
         unit.status == Unit::kOldStatus;
}

/// The type of the unit's file, or 0 if it has none of its own. OPEN gives no unit a standard
/// descriptor. This goes by a path, since another thread may be closing the descriptor.
mode_t type_of_own_file(const UnitStream& stream) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(stream.descriptor);
  struct stat file {};
  const bool is_own = stream.descriptor > STDERR_FILENO && ::stat(path.c_str(), &file) == 0 &&
                      file.st_dev == stream.device && file.st_ino == stream.inode;
  return is_own ? file.st_mode & S_IFMT : 0;
}

/// A READ flushes first, but goes on if a full disk refuses the output.
bool is_dirty_file(const UnitStream& stream) {
  return stream.buffer != 0 && stream.dirty != 0 && type_of_own_file(stream) == S_IFREG;
}

bool may_hold_output(const Unit& unit, const UnitStream& stream) {
  // An asynchronous WRITE sets the mode only when its turn comes.
  return unit.mode == Unit::kWriting || is_dirty_file(stream) ||
         (unit.asynchronous == Unit::kAsynchronous && unit.action != Unit::kReadAction);
}

/// Copies through a pipe, so that a wrong address is no crash. Unlike /proc/self/mem and
/// process_vm_readv, that is open to every process.
class MemoryReader {
 public:
  MemoryReader() {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "look for Fortran's units");
    out_ = Fd(ends[0]);
    in_ = Fd(ends[1]);
  }

  /// At most PIPE_BUF bytes.
  bool copy(Address from, void* to, std::size_t bytes) const {
    // Valgrind, and a sanitizer's write(), would object to the address.
    VALGRIND_DISABLE_ERROR_REPORTING;
    const bool is_written = ::syscall(SYS_write, in_.get(), from, bytes) > 0;
    VALGRIND_ENABLE_ERROR_REPORTING;
    return is_written && ::read(out_.get(), to, bytes) == static_cast<ssize_t>(bytes);
  }

  /// Calls `visit(place, word)` for each word that could be a result of malloc.
  void each_pointer(const Extent& range, const auto& visit) const {
    std::array<Address, PIPE_BUF / sizeof(Address)> words{};
    const Address end = range.offset + range.bytes;
    for (Address at = range.offset - range.offset % sizeof(Address); at < end; at += sizeof words) {
      const std::size_t count = std::min<Address>(sizeof words, end - at) / sizeof(Address);
      if (!copy(at, words.data(), count * sizeof(Address))) continue;
      for (std::size_t i = 0; i < count; ++i) {
        if (words[i] != 0 && words[i] % sizeof(Address) == 0) {
          visit(at + i * sizeof(Address), words[i]);
        }
      }
    }
  }

 private:
  Fd out_, in_;
};

constexpr std::array<std::int32_t, 2> kErrorAndOutputUnits{0, 6};

struct Findings {
  std::map<std::int32_t, WrittenUnit> written;
  std::map<std::int32_t, Address> internal;
  bool has_standard_output = false;
  /// Those of `kErrorAndOutputUnits` that the program has given other files.
  std::set<std::int32_t> redirected;
};

/// Adds the units of the tree at `root`, which may be any number. Says whether the tree has an open
/// unit. That is known by its stream, whose methods are the library's.
bool walk(const MemoryReader& memory, const FortranImage& image, Address root,
          std::set<Address>& visited, Findings& found) {
  bool is_any_open = false;
  for (std::vector<Address> ahead{root}; !ahead.empty();) {
    const Address address = ahead.back();
    ahead.pop_back();
    Unit unit{};
    if (address == 0 || visited.contains(address) || !memory.copy(address, &unit, sizeof unit) ||
        !is_plausible(unit)) {
      continue;
    }
    visited.insert(address);
    ahead.insert(ahead.end(), {unit.left, unit.right});
    // FLUSH crashes on the unit of an internal READ or WRITE, which stays in the tree.
    if (unit.stream == 0) found.internal[unit.number] = address;
    UnitStream stream{};
    if (unit.status == Unit::kInternalStatus || !memory.copy(unit.stream, &stream, sizeof stream) ||
        !overlap({stream.methods, 1}, image.addresses)) {
      continue;
    }
    is_any_open = true;
    found.has_standard_output |= is_standard_output(unit);
    if (std::ranges::count(kErrorAndOutputUnits, unit.number) > 0 &&
        type_of_own_file(stream) != 0) {
      found.redirected.insert(unit.number);
    }
    if (!may_hold_output(unit, stream)) continue;
    const bool is_stream = unit.access == Unit::kStreamAccess;
    const bool is_asynchronous = unit.asynchronous == Unit::kAsynchronous;
    found.written[unit.number] = {
        .address = address,
        .number = unit.number,
        .priority = unit.priority,
        .has_buffer = stream.buffer != 0,
        .is_buffer_dirty = stream.dirty != 0,
        .is_stream = is_stream,
        .is_formatted = unit.form == Unit::kFormatted,
        .may_hold_more = (is_stream && unit.is_within_line != 0) || is_asynchronous,
        .is_asynchronous = is_asynchronous,
        .may_be_read = unit.action != Unit::kWriteAction,
        .descriptor = stream.descriptor,
        .device = stream.device,
        .inode = stream.inode};
  }
  return is_any_open;
}

/// From their ends to their starts.
std::map<Address, Address> writable_mappings() {
  std::map<Address, Address> mappings;
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.substr(line.find(' '), 3) != " rw") continue;
    mappings[std::stoull(line.substr(line.find('-') + 1), nullptr, 16)] =
        std::stoull(line, nullptr, 16);
  }
  return mappings;
}

/// Adds the parts of `variables` around pointers to units. The tree's root has no exported name,
/// but is one of them. Says whether one has led to standard output or error.
bool search_for_roots(const MemoryReader& memory, const FortranImage& image,
                      std::vector<Extent>& places) {
  // The root may be changing just now. The cache of recent units, which is beside it, then counts.
  constexpr Address kMargin = 512;
  const std::map<Address, Address> mappings = writable_mappings();
  Findings found;
  for (const Extent& variables : image.variables) {
    memory.each_pointer(variables, [&](Address place, Address word) {
      // Small integers look like addresses in a program that is not position-independent.
      if (overlap({word, 1}, image.addresses)) return;
      const auto mapping = mappings.upper_bound(word);
      if (mapping == mappings.end() || word < mapping->second) return;
      std::set<Address> visited;
      if (!walk(memory, image, word, visited, found)) return;
      const Address start = std::max<Address>(place - kMargin, variables.offset);
      const Address end = std::min<Address>(place + kMargin, variables.offset + variables.bytes);
      if (std::ranges::count(places, start, &Extent::offset) == 0)
        places.push_back({start, end - start});
    });
  }
  return found.has_standard_output || !found.redirected.empty();
}

/// A program with a static libgfortran may have gigabytes to search, so the result is kept.
std::vector<Extent> places_of_roots(const MemoryReader& memory, const FortranImage& image) {
  static std::mutex mutex;
  static std::map<std::pair<Address, Address>, std::vector<Extent>> known;
  const std::scoped_lock lock(mutex);
  std::vector<Extent>& places = known[{image.addresses.offset, image.addresses.bytes}];
  if (!places.empty()) return places;
  // The root and the cache may all name units that another thread is closing.
  constexpr int kSearches = 24;
  for (int i = 0; i < kSearches && !search_for_roots(memory, image, places); ++i) continue;
  return places;
}

/// Another thread's OPEN or CLOSE turns the tree, which can hide a branch from one walk. Beside
/// a thread that does nothing else, each further walk makes a miss about seven times rarer.
constexpr int kWalksWithoutNews = 24;

/// Walks the tree once. Says whether it has an open unit.
bool walk_tree(const MemoryReader& memory, const FortranImage& image,
               const std::vector<Extent>& places, Findings& found) {
  bool is_any_open = false;
  std::set<Address> visited;
  for (const Extent& place : places) {
    memory.each_pointer(place, [&](Address, Address word) {
      is_any_open |= walk(memory, image, word, visited, found);
    });
  }
  return is_any_open;
}

constexpr pid_t kAnyThread = 0;

/// The lock of the record at `unit` if `thread` holds it, or 0. Its place depends on the version.
Address lock_held_by(const MemoryReader& memory, Address unit, pid_t thread) {
  constexpr std::size_t kLastPlace = 384;
  std::array<std::byte, kLastPlace + sizeof(pthread_mutex_t)> record{};
  if (!memory.copy(unit, record.data(), record.size())) return 0;
  const auto is_wanted = [&](pid_t owner) {
    return thread != kAnyThread ? owner == thread
                                : owner > 0 && ::tgkill(::getpid(), owner, 0) == 0;
  };
  for (std::size_t at = sizeof(Unit); at <= kLastPlace; at += alignof(pthread_mutex_t)) {
    pthread_mutex_t lock{};
    std::memcpy(&lock.__data, &record[at], sizeof lock.__data);
    if (lock.__data.__lock != 0 && lock.__data.__count == 0 && lock.__data.__nusers > 0 &&
        is_wanted(lock.__data.__owner)) {
      return unit + at;
    }
  }
  return 0;
}

bool unlock_own(const MemoryReader& memory, Address unit) {
  const Address lock = lock_held_by(memory, unit, ::gettid());
  return lock != 0 && ::pthread_mutex_unlock(reinterpret_cast<pthread_mutex_t*>(lock)) == 0;
}

Address flush_method(const Unit& locked) {
  constexpr int kFlushMethod = 6;
  const Address methods = reinterpret_cast<const UnitStream*>(locked.stream)->methods;
  return reinterpret_cast<const Address*>(methods)[kFlushMethod];
}

int flush_stream(const Unit& locked) {
  const auto flush = reinterpret_cast<int (*)(UnitStream*)>(flush_method(locked));
  return flush(reinterpret_cast<UnitStream*>(locked.stream));
}

/// The functions behind FLUSH, which libgfortran does not export.
struct HiddenCalls {
  explicit HiddenCalls(const FortranImage& image)
      : find(reinterpret_cast<decltype(find)>(image.function(FortranImage::kFindUnit))),
        unlock(reinterpret_cast<decltype(unlock)>(image.function(FortranImage::kUnlockUnit))),
        flush_line(
            reinterpret_cast<decltype(flush_line)>(image.function(FortranImage::kFlushLine))) {}

  bool are_found() const { return find != nullptr && unlock != nullptr && flush_line != nullptr; }

  Unit* (*find)(std::int32_t);  ///< Locks the unit.
  void (*unlock)(Unit*);
  int (*flush_line)(Unit*, std::uint32_t);
};

}  // namespace

std::optional<std::vector<WrittenUnit>> written_units(
    const FortranImage& image, const std::function<void()>& await_changes,
    const std::function<bool(std::int32_t)>& may_be_open) {
  const MemoryReader memory;
  const std::vector<Extent> places = places_of_roots(memory, image);
  Findings found;
  for (int quiet = 0; quiet < kWalksWithoutNews;) {
    await_changes();
    const std::size_t before = found.written.size();
    walk_tree(memory, image, places, found);
    quiet = found.written.size() == before ? quiet + 1 : 0;
  }
  const auto is_unexplained = [&](std::int32_t number) {
    return !found.redirected.contains(number) && may_be_open(number);
  };
  if (!found.has_standard_output && std::ranges::any_of(kErrorAndOutputUnits, is_unexplained)) {
    return std::nullopt;
  }
  std::vector<WrittenUnit> units;
  units.reserve(found.written.size());
  for (auto& [number, unit] : found.written) {
    unit.is_held = lock_held_by(memory, unit.address, ::gettid()) != 0;
    units.push_back(unit);
  }
  return units;
}

bool has_open_unit(const FortranImage& image) {
  const MemoryReader memory;
  const std::vector<Extent> places = places_of_roots(memory, image);
  Findings found;
  for (int walks = 0; walks < kWalksWithoutNews; ++walks) {
    if (walk_tree(memory, image, places, found)) return true;
  }
  return false;
}

bool was_last_read(const WrittenUnit& unit) {
  const MemoryReader memory;
  Unit now{};
  UnitStream stream{};
  return memory.copy(unit.address, &now, sizeof now) && now.number == unit.number &&
         now.priority == unit.priority && now.mode != Unit::kWriting &&
         !(memory.copy(now.stream, &stream, sizeof stream) && is_dirty_file(stream));
}

bool is_in_statement(const WrittenUnit& unit) { return is_held_by(unit, kAnyThread); }

bool is_held_by(const WrittenUnit& unit, pid_t thread) {
  return lock_held_by(MemoryReader(), unit.address, thread) != 0;
}

void unlock_if_held(const WrittenUnit& unit) { unlock_own(MemoryReader(), unit.address); }

bool unlock_internal_unit(const FortranImage& image, std::int32_t number) {
  const MemoryReader memory;
  const std::vector<Extent> places = places_of_roots(memory, image);
  // A thread may be descheduled while it turns the tree.
  const Time deadline = clock_now() + std::chrono::seconds(10);
  do {
    Findings found;
    walk_tree(memory, image, places, found);
    if (unlock_own(memory, found.internal[number])) return true;
  } while (clock_now() < deadline);
  return false;
}

int flush_held(const WrittenUnit& unit) {
  // Each record of a pipe goes out at its end, and its start is not final before.
  struct stat file {};
  const bool is_regular = ::fstat(unit.descriptor, &file) == 0 && S_ISREG(file.st_mode);
  const Unit& held = *reinterpret_cast<const Unit*>(unit.address);
  // The file would end with the statement's first items, and the next attempt append to those.
  if (is_regular && held.form != Unit::kFormatted && held.access != Unit::kDirectAccess)
    return EDEADLK;
  if (!unit.has_buffer || (!unit.is_stream && !is_regular)) return 0;
  return flush_stream(held) == 0 ? 0 : errno;
}

std::optional<bool> is_open_by_hidden_calls(const FortranImage& image, std::int32_t number) {
  const HiddenCalls calls(image);
  if (!calls.are_found()) return std::nullopt;
  Unit* const locked = calls.find(number);
  if (locked != nullptr) calls.unlock(locked);
  return locked != nullptr;
}

std::optional<int> flush_by_hidden_calls(const FortranImage& image, const WrittenUnit& unit) {
  const HiddenCalls calls(image);
  if (!calls.are_found() || unit.is_asynchronous) return std::nullopt;

  Unit* const locked = calls.find(unit.number);
  if (locked == nullptr) return 0;
  const ScopeExit unlocks([&] { calls.unlock(locked); });
  const auto* stream = reinterpret_cast<const UnitStream*>(locked->stream);
  if (stream == nullptr || !may_hold_output(*locked, *stream)) return 0;
  const auto is_method = [&](const auto& known) { return known.second == flush_method(*locked); };
  if (std::ranges::none_of(image.functions, is_method)) return std::nullopt;
  return calls.flush_line(locked, locked->mode) == 0 && flush_stream(*locked) == 0 ? 0 : errno;
}

}  // namespace landfall
