#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "checkpoint/fortran_images.hpp"

namespace landfall {

/// A unit that may hold output: it was last written to, or the flush before its READ has failed.
struct WrittenUnit {
  std::uintptr_t address = 0;
  std::int32_t number = 0;
  /// Random, and so tells it from a later unit with that number.
  std::uint32_t priority = 0;
  bool has_buffer = false;
  bool is_buffer_dirty = false;
  bool is_stream = false;
  bool is_formatted = false;
  /// Some of its output may not have reached that buffer yet.
  bool may_hold_more = false;
  /// It counts as written to, since a WRITE may be waiting its turn.
  bool is_asynchronous = false;
  bool may_be_read = false;
  /// The calling thread is within a statement on it, so each call on it would hang.
  bool is_held = false;
  /// Nonsense in the oldest versions of libgfortran.so.5.
  int descriptor = -1;
  std::uint64_t device = 0, inode = 0;
};

/// Reads libgfortran's tree of units, without waiting for any unit. Gives nothing if the records
/// are not laid out as expected. `await_changes` returns once no thread is halfway through changing
/// the tree. `may_be_open` says what the library's own calls know of a unit.
std::optional<std::vector<WrittenUnit>> written_units(
    const FortranImage& image, const std::function<void()>& await_changes,
    const std::function<bool(std::int32_t)>& may_be_open);

/// It has none before its constructor and after its destructor.
bool has_open_unit(const FortranImage& image);

/// Whether the latest transfer that has begun on the unit is a READ, which left no output behind.
bool was_last_read(const WrittenUnit& unit);

/// Whether any thread is within a statement on the unit.
bool is_in_statement(const WrittenUnit& unit);

bool is_held_by(const WrittenUnit& unit, pid_t thread);

/// A FLUSH that meets the error of an asynchronous transfer leaves its unit locked.
void unlock_if_held(const WrittenUnit& unit);

/// Unlocks what an internal READ or WRITE has left under `number`, after this thread's FLUSH has
/// faulted on it. Says whether it has found that record.
bool unlock_internal_unit(const FortranImage& image, std::int32_t number);

/// Flushes what earlier statements left in a unit that `is_held`, unless it `may_hold_more`. Gives
/// 0 or an errno.
int flush_held(const WrittenUnit& unit);

/// Answers as INQUIRE does, for an object that has libgfortran linked into it without that
/// statement. Gives nothing if the object lacks the means.
std::optional<bool> is_open_by_hidden_calls(const FortranImage& image, std::int32_t number);

/// Does what FLUSH does, for an object that has libgfortran linked into it without that statement.
/// Gives 0 or an errno, or nothing if the object lacks the means.
std::optional<int> flush_by_hidden_calls(const FortranImage& image, const WrittenUnit& unit);

}  // namespace landfall
