#pragma once

#include <poll.h>

#include <unordered_map>

#include "base/fd.hpp"
#include "launcher/pmi/served_job.hpp"

namespace landfall {

/// Serves version 1 of the PMI wire protocol, which MPICH speaks and no library serves: a store of
/// keys and values, and a barrier that shows each node's keys to all.
class Pmi1Server {
 public:
  Pmi1Server(const ServedJob& job, int listener, std::string folder);

  std::vector<pollfd> sockets() const;
  /// One of sockets() is readable. The last rank's barrier blocks until all nodes have come.
  void serve(int socket);

 private:
  struct Client {
    void say(const std::string& command) const;

    Fd socket;
    std::string unread{};
    int rank = -1;
  };

  /// These return whether the client stays.
  bool read_from(Client& client);
  bool obey(Client& client, std::string_view line);
  void tell_store_name(const Client& asker);
  void enter_barrier();
  void tell_all(const std::string& command) const;

  const ServedJob& job_;
  int listener_;
  std::string folder_;
  int awaiting_name_ = 0;
  std::string store_name_;
  std::unordered_map<int, Client> clients_;  ///< By socket.
  std::unordered_map<std::string, std::string> store_;
  Fields unshared_;  ///< Keys and values in turn, since the last barrier.
  int in_barrier_ = 0;
};

}  // namespace landfall
