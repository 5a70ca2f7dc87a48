#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <string>

#include "base/time.hpp"
#include "checkpoint/disk/folder.hpp"

namespace landfall::disk {

/// The mark that a Job puts in its folder as it leaves. The program may yet fail, and the writer is
/// gone by then. So whoever learns of that failure takes the mark back.
struct FinishedMark {
  std::string root;  ///< --checkpoint-dir
  std::string name;
};

/// By the Job's id.
using FinishedMarks = std::map<std::uint64_t, FinishedMark>;

/// On a thread of its own, which prints any error. A later Job's claim is left as it is.
/// `file` is as in Tenancy::mark_failed.
std::future<void> begin_revoking(const FinishedMarks& marks, const char* file);
/// A stalled disk must not keep the process from ending.
void revoke(const FinishedMarks& marks, const char* file, Duration patience);

}  // namespace landfall::disk
