#include "status/local_socket.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

namespace landfall {
namespace {

constexpr std::string_view kPrefix = "landfall-status-";
constexpr std::size_t kDigits = 16;
constexpr std::size_t kNameLength = kPrefix.size() + kDigits + 1 + kDigits;

Fd make_socket() {
  return Fd(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                    "create a local socket"));
}

/// Binds or connects, in the abstract namespace.
int use_name(decltype(&connect) call, const Fd& socket, const std::string& name) {
  sockaddr_un address{AF_UNIX, {}};
  const std::size_t length = name.copy(address.sun_path + 1, kNameLength);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + length);
}

}  // namespace

Fd listen_for_status(const JobKey& key) {
  // Every user sees the name, so it must not give the key away.
  std::uint64_t job = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&job),
                   reinterpret_cast<const unsigned char*>(kPrefix.data()), kPrefix.size(),
                   reinterpret_cast<const unsigned char*>(&key));
  // Another user could take a name that follows from those of the job's other engines.
  std::uint64_t own = 0;
  randombytes_buf(&own, sizeof own);
  Fd listener = make_socket();
  checked(use_name(bind, listener, fmt::format("{}{:016x}-{:016x}", kPrefix, job, own)),
          "bind the socket for `landfall status`");
  checked(listen(listener.get(), SOMAXCONN), "listen for `landfall status`");
  return listener;
}

std::map<std::string, std::vector<std::string>> list_status_sockets() {
  std::ifstream table("/proc/net/unix");
  checked(table ? 0 : -1, "read /proc/net/unix");
  std::map<std::string, std::vector<std::string>> jobs;
  for (std::string line; std::getline(table, line);) {
    const std::string name = line.substr(line.rfind('@') + 1);
    if (!name.starts_with(kPrefix) || name.size() != kNameLength) continue;
    // Each connection has its listener's name too.
    std::vector<std::string>& names = jobs[name.substr(kPrefix.size(), kDigits)];
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return jobs;
}

Fd connect_for_status(const std::string& name) {
  Fd connection = make_socket();
  return use_name(connect, connection, name) == 0 ? std::move(connection) : Fd();
}

}  // namespace landfall
