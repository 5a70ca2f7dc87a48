#pragma once

#include <map>
#include <optional>
#include <string>

#include "launcher/rendezvous/tls_connection.hpp"

namespace landfall {

/// Where a launcher process listens.
struct Contact {
  sockaddr_in address{};
  std::string ticket;
};

/// By launcher.
using Contacts = std::map<int, Contact>;

std::string encode(const Contacts& contacts);

/// Looks for the launchers that an earlier one on this machine knew. Their addresses may since have
/// gone to another job with the same token and port, so it only asks whether each is still the same
/// process, which changes nothing there.
class SearchParty {
 public:
  /// Fields: the ticket that is looked for. Its holder echoes it.
  static constexpr const char* kQuestion = "is it you";

  /// Takes encoded Contacts, or anything else for none.
  explicit SearchParty(const std::string& contacts);

  /// Asks those anew that have not answered for `patience`. Returns those that have, once each.
  Contacts advance(Switchboard& switchboard, Duration patience, Time now);

 private:
  Contacts missing_;
  std::map<int, TlsConnection> calls_;
};

}  // namespace landfall
