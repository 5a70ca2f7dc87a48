#pragma once

#include <sys/types.h>

#include <functional>

#include "executable.hpp"

namespace landfall::shmem {

struct MappedPart {
  Segment pages;
  int access = 0;
  ino_t shared_file = 0;  ///< 0 for a private mapping.
};

/// Calls `take` for the part of each mapping that lies `within`. False if the list could not be
/// read, or not all of it. It allocates nothing, if `take` is a std::cref.
bool for_each_mapping(const Segment& within, const std::function<void(const MappedPart&)>& take);

/// MADV_GUARD_INSTALL, of Linux 6.13. The list does not show its pages.
inline constexpr int kInstallGuard = 102;
inline constexpr int kRemoveGuard = 103;

/// Calls `take` for runs of readable `pages`, with whether each is such a guard. It reads the
/// others in, which would fill the holes of a shared file.
void split_at_guards(const Segment& pages, const std::function<void(const Segment&, bool)>& take);

/// Calls `take` for the runs of such guards among `pages`, and reads none in. It needs Linux 6.15,
/// as do guards on the pages of a file.
void for_each_guard(const Segment& pages, const std::function<void(const Segment&)>& take);

}  // namespace landfall::shmem
