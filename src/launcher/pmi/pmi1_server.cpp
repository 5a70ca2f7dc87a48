#include "launcher/pmi/pmi1_server.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "bootstrap/pmi_line.hpp"
#include "launcher/pmi/mpi_files.hpp"
#include "launcher/pmi/own_user.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

constexpr std::size_t kLongestLine = 4096;
/// MPICH 4 reads an answer into 1,024 bytes, with its other words.
constexpr std::size_t kLongestMapping = 900;

/// Runs of equal nodes, each as its first node, their number, and the ranks of each.
std::string describe_mapping(const ServedJob& job) {
  std::string runs;
  for (int first = 0, end = 0; first < job.nodes(); first = end) {
    while (end < job.nodes() && job.size_of(end) == job.size_of(first)) ++end;
    runs += fmt::format(",({},{},{})", first, end - first, job.size_of(first));
  }
  return fmt::format("(vector{})", runs);
}

}  // namespace

void Pmi1Server::Client::say(const std::string& command) const {
  const std::string line = fmt::format("cmd={}\n", command);
  ::send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL);
}

Pmi1Server::Pmi1Server(const ServedJob& job, int listener, std::string folder)
    : job_(job), listener_(listener), folder_(std::move(folder)) {
  // Without this key MPICH compares the ranks' host names.
  if (std::string mapping = describe_mapping(job); mapping.size() <= kLongestMapping)
    store_["PMI_process_mapping"] = std::move(mapping);
}

std::vector<pollfd> Pmi1Server::sockets() const {
  std::vector<pollfd> all = {{listener_, POLLIN, 0}};
  for (const auto& [socket, client] : clients_) all.push_back({socket, POLLIN, 0});
  return all;
}

void Pmi1Server::serve(int socket) {
  if (socket != listener_) {
    if (!read_from(clients_.at(socket))) clients_.erase(socket);
  } else if (const int caller = accept_own_user(listener_, nullptr, nullptr, 0); caller >= 0) {
    clients_.emplace(caller, Client{Fd(caller)});
  }
}

bool Pmi1Server::read_from(Client& client) {
  std::array<char, kLongestLine> bytes{};
  const ssize_t count = ::read(client.socket.get(), bytes.data(), bytes.size());
  if (count <= 0) return false;
  std::string& unread = client.unread.append(bytes.data(), count);
  for (auto end = unread.find('\n'); end != std::string::npos; end = unread.find('\n')) {
    if (!obey(client, std::string_view(unread).substr(0, end))) return false;
    unread.erase(0, end + 1);
  }
  return unread.size() < kLongestLine;
}

bool Pmi1Server::obey(Client& client, std::string_view line) {
  const std::string command = pmi_field(line, "cmd");
  if (client.rank < 0) {
    client.rank = std::atoi(pmi_field(line, "pmiid").c_str());
    // From finalize_report.c, on a call of its own. Other MPIs tell PMIx in time.
    const auto is_that_rank = [&](const auto& each) {
      return &each.second != &client && each.second.rank == client.rank;
    };
    if (command == "finalized" && job_.is_local(client.rank) &&
        std::ranges::any_of(clients_, is_that_rank))
      job_.tell(kMpiFinalizeRequest, client.rank);
    if (command != "initack" || !job_.is_local(client.rank)) return false;
    job_.tell(kMpiInitRequest, client.rank);
    client.say(fmt::format("initack\ncmd=set size={}\ncmd=set rank={}\ncmd=set debug=0",
                           job_.ranks(), client.rank));
  } else if (command == "init") {
    client.say("response_to_init pmi_version=1 pmi_subversion=1 rc=0");
  } else if (command == "get_maxes") {
    client.say("maxes kvsname_max=256 keylen_max=64 vallen_max=1024");
  } else if (command == "get_appnum") {
    client.say("appnum appnum=0");
  } else if (command == "get_universe_size") {
    client.say(fmt::format("universe_size size={}", job_.ranks()));
  } else if (command == "get_my_kvsname") {
    tell_store_name(client);
  } else if (command == "put") {
    const std::string key = pmi_field(line, "key");
    store_[key] = pmi_field(line, "value");
    unshared_.insert(unshared_.end(), {key, store_[key]});
    client.say("put_result rc=0 msg=success");
  } else if (command == "get") {
    const auto found = store_.find(pmi_field(line, "key"));
    client.say(found == store_.end() ? "get_result rc=-1 msg=key_not_found value=unknown"
                                     : "get_result rc=0 msg=success value=" + found->second);
  } else if (command == "barrier_in") {
    enter_barrier();
  } else if (command == "finalize") {
    job_.tell(kMpiFinalizeRequest, client.rank);
    client.say("finalize_ack");
    return false;
  } else if (command == "abort") {
    job_.note_abort(client.rank, std::atoi(pmi_field(line, "exitcode").c_str()));
  } else {
    job_.fail(
        fmt::format("rank {} asks for '{}' through PMI, but `landfall run` neither spawns "
                    "processes nor keeps their names",
                    client.rank, command.empty() ? pmi_field(line, "mcmd") : command));
    return false;
  }
  return true;
}

/// MPICH 5 takes ranks whose stores differ in name for different jobs, so node 0 draws it for all.
void Pmi1Server::tell_store_name(const Client& asker) {
  if (!store_name_.empty()) return asker.say("my_kvsname kvsname=" + store_name_);
  if (++awaiting_name_ < job_.size_of(job_.own_node())) return;
  const auto names = job_.fence(draw_ticket());
  if (!names) return;
  store_name_ = "landfall-" + names->front();
  note_mpich_files(folder_, store_name_, job_.own_node());
  tell_all("my_kvsname kvsname=" + store_name_);
}

void Pmi1Server::enter_barrier() {
  if (++in_barrier_ < job_.size_of(job_.own_node())) return;
  in_barrier_ = 0;
  const auto parts = job_.fence(pack(std::exchange(unshared_, {})));
  if (!parts) return;
  for (const std::string& part : *parts) {
    Fields words = unpack(part);
    for (std::size_t key = 0; key + 1 < words.size(); key += 2)
      store_[words[key]] = std::move(words[key + 1]);
  }
  tell_all("barrier_out");
}

void Pmi1Server::tell_all(const std::string& command) const {
  for (const auto& [socket, client] : clients_) {
    if (client.rank >= 0) client.say(command);
  }
}

}  // namespace landfall
