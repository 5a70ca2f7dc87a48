#pragma once

#include <sys/socket.h>

namespace landfall {

/// As accept4() on a local TCP listener that does not block, but hangs up on another user, and
/// then fails with EAGAIN. Throws Error if the kernel does not say whose a call is.
int accept_own_user(int listener, sockaddr* address, socklen_t* length, int flags);

}  // namespace landfall
