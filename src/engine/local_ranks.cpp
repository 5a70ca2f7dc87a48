#include "engine/local_ranks.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/patience.hpp"
#include "shm/handover.hpp"
#include "shm/memory_layout.hpp"

namespace landfall {

void LocalRanks::admit(const Fd& listener, const Segment& segment) {
  const EngineConfig& config = segment.config();
  ranks_ = segment.ranks();
  processes_.resize(ranks_.size());

  const Fd starter = pidfd_of(config.starter);
  Duration patience = config.job.join_limit / 2;
  for (std::size_t arrived = 0;
       arrived < processes_.size() && await_input(listener, starter, patience);) {
    Fd connection = accept_locally(listener);
    if (!connection && (errno == EMFILE || errno == ENFILE)) checked(-1, "accept a rank");
    if (!connection) continue;
    await_input(connection, starter, patience);
    Parcel parcel = receive_parcel(connection, clock_now() + patience);
    const std::size_t local = std::strtoul(parcel.text.c_str(), nullptr, 10);
    ProcessMemory ordinary;
    if (parcel.text.ends_with(kWithProcessMemory) && !parcel.fds.empty()) {
      ordinary = ProcessMemory(std::move(parcel.fds.back()), peer_pid(connection));
      parcel.fds.pop_back();
    }
    if (parcel.fds.size() == 1) parcel.fds.push_back(peer_pidfd(connection));
    if (parcel.fds.size() != 2 || !parcel.fds[1] || local >= processes_.size() ||
        processes_[local].connection)
      continue;
    processes_[local] = {std::move(connection), std::move(parcel.fds[1]),
                         Mapping(parcel.fds[0], in_file({0, config.job.heap_bytes})),
                         std::move(parcel.fds[0]), std::move(ordinary)};
    processes_[local].memory.allow_races();
    ranks_[local].memory = processes_[local].memory.bytes();
    ranks_[local].ordinary_memory = &processes_[local].ordinary_memory;
    const Fd& file = processes_[local].memory_file;
    ranks_[local].private_area = &private_areas_.emplace_back(
        file, private_area(file, config.job.heap_bytes), LazyMapping::Role::engine);
    ++arrived;
  }
  stop_listening(listener);

  std::vector<int> missing;
  for (const LocalRank& local : ranks_) {
    if (local.memory.empty()) missing.push_back(local.rank);
  }
  if (missing.empty()) return;
  throw Error(Code::startup, fmt::format("{} never reached the engine of node {}",
                                         name_all("rank", missing), config.node));
}

/// The ranks may be suspended without their engine, so its own patience is not enough. It gives up
/// only once a rank has done so too, or the one that started it has ended.
bool LocalRanks::await_input(const Fd& source, const Fd& starter, Duration& patience) const {
  if (wait_readable_while_awake(source, patience)) return true;
  if (!starter) return false;
  std::vector<pollfd> watched = {{source.get(), POLLIN, 0}, {starter.get(), POLLIN, 0}};
  for (const Process& process : processes_) {
    if (process.connection) watched.push_back({process.connection.get(), POLLRDHUP, 0});
  }
  checked(TEMP_FAILURE_RETRY(poll(watched.data(), watched.size(), -1)), "wait for the ranks");
  return watched[0].revents != 0;
}

void LocalRanks::welcome(const Fd& segment_file, const Fd& bulletin_file, const JobMap& job) {
  const Fd self = own_pidfd();
  checked(self.get(), "open a pidfd");
  const Time deadline = clock_now() + job.join_limit / 2;
  for (Process& process : processes_) {
    const Fd connection = std::move(process.connection);
    send_parcel(connection, "ok",
                {segment_file.get(), self.get(), kill_switch_.trigger().get(), bulletin_file.get()},
                deadline);
    std::vector<int> memories;
    for (const Process& neighbour : processes_) {
      memories.push_back(neighbour.memory_file.get());
      if (memories.size() == kMostFds || &neighbour == &processes_.back())
        send_parcel(connection, "ok", std::exchange(memories, {}), deadline);
    }
  }
}

void LocalRanks::turn_away(const std::string& reason) {
  for (const Process& process : processes_) {
    if (process.connection) send_parcel(process.connection, reason);
  }
}

std::vector<pid_t> LocalRanks::pids() const {
  std::vector<pid_t> all(processes_.size());
  std::ranges::transform(processes_, all.begin(), pid_of, &Process::pidfd);
  return all;
}

int LocalRanks::await_end(const std::stop_token& stop) const {
  const Fd stopped(checked(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
  const std::stop_callback on_stop(stop, [&] { eventfd_write(stopped.get(), 1); });
  std::vector<pollfd> watched;
  watched.reserve(processes_.size() + 1);
  for (const Process& process : processes_) watched.push_back({process.pidfd.get(), POLLIN, 0});
  watched.push_back({stopped.get(), POLLIN, 0});
  checked(TEMP_FAILURE_RETRY(poll(watched.data(), watched.size(), -1)), "watch the ranks");
  for (int local = 0; local < std::ssize(processes_); ++local) {
    if (watched[local].revents != 0) return local;
  }
  return -1;
}

}  // namespace landfall
