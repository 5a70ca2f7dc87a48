#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/time.hpp"
#include "checkpoint/disk/tenancy.hpp"

// A Job marks its folder as it leaves, but its program may have yet to write the results, and a
// rank that is killed can tell nobody. So the mark counts only once it is confirmed for every rank.
// That removes a file, which needs no room. On a disk that had none for those files, the ranks
// count down in the name of another.

namespace landfall::disk {

struct FinishedMark {
  std::string root;  ///< --checkpoint-dir
  std::string name;
  std::set<int> ranks;  ///< Of the Job, for which to confirm it.
  /// `landfall run` has ranks beside the Job's, which may write its results. So no rank confirms it
  /// as it exits.
  bool awaits_launcher = false;
};

/// By the Job's id.
using FinishedMarks = std::map<std::uint64_t, FinishedMark>;

void add_marks(FinishedMarks& marks, const FinishedMarks& more);
/// For a mark of one rank, between that and its launcher.
std::string encode_mark(std::uint64_t id, const FinishedMark& mark);
FinishedMarks decode_mark(std::string_view bytes);

/// For node 0's writer, before it makes the mark. It prints any error.
void ask_for_confirmations(const Tenancy& tenancy);

// These work on a thread, since a stalled disk must not hold the caller for more than `patience`.
// They print any error, and leave a later Job's claim as it is.

/// `check` is called during the wait, and may throw. False if the disk has not answered.
bool confirm(const FinishedMarks& marks, Duration patience,
             const std::function<void()>& check = {});
/// `file` is as in Tenancy::mark_failed.
void revoke(const FinishedMarks& marks, const char* file, Duration patience);
void begin_revoking(const FinishedMarks& marks, const char* file);

}  // namespace landfall::disk
