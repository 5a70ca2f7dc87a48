#pragma once

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "base/user_socket.hpp"
#include "base/waiting.hpp"

namespace landfall {

// How a rank and its engine swap descriptors at start-up, over a local socket.
//   rank to engine: its local index as text; its memory, and its pidfd if it has one. If the text
//                   ends in kWithProcessMemory, a descriptor for a ProcessMemory comes last.
//   engine to rank: "ok"; the segment, its pidfd, its kill switch and its Bulletin,
//                   then "ok" and the memories of all local ranks, in as many parcels as it takes
// An engine that cannot start answers with the reason instead. A rank that has itself waited for
// half the job's join_limit shuts its sending side, and so lets the engine give up on the others.

inline constexpr const char* kWithProcessMemory = " mem";

/// The descriptors that an engine is started with. The sockets are the control thread's and then
/// the lanes', and each has one for every rail.
enum EngineFd : int { kSegmentFd = 3, kListenerFd, kFirstSocketFd };

/// In one parcel, so that a rank needs few to be free.
inline constexpr std::size_t kMostFds = 5;

struct Parcel {
  std::string text;
  std::vector<Fd> fds;
};

/// Returns 0 or an errno. Linux refuses with ETOOMANYREFS while the user's processes together have
/// more descriptors in flight than this one may open, so it keeps trying until the deadline.
int send_parcel(const Fd& socket, const std::string& text, const std::vector<int>& fds = {},
                Time deadline = {});
/// Empty if the peer has gone, or sends nothing by the deadline.
Parcel receive_parcel(const Fd& socket, Time deadline);

/// Becomes readable when that process has ended. Empty if it has ended already.
Fd pidfd_of(pid_t pid);
/// The same for this process. Empty under a valgrind before 3.20.
Fd own_pidfd();
/// The same for the socket's peer.
Fd peer_pidfd(const Fd& socket);
/// As /proc numbers it. 0 if it has ended, or this process cannot see it.
pid_t pid_of(const Fd& pidfd);
/// Of all the process's threads. Zero if it has ended, or this process cannot see it.
Duration cpu_time_of_process(pid_t pid);
inline Duration cpu_time_of(const Fd& pidfd) { return cpu_time_of_process(pid_of(pidfd)); }

}  // namespace landfall
