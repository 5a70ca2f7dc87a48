#include "cli/status.hpp"

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "base/version.hpp"
#include "base/waiting.hpp"
#include "cli/status_json.hpp"
#include "cli/status_text.hpp"
#include "shm/handover.hpp"
#include "status/local_socket.hpp"

namespace landfall {
namespace {

/// An engine that runs greets at once. The job outlives one that does not by only 3 s.
constexpr Duration kFirstPatience = std::chrono::milliseconds(300);
constexpr Duration kLastPatience = std::chrono::seconds(3);
constexpr Duration kTimeToSurvey = std::chrono::seconds(60);

/// Empty if the engine does not answer.
std::optional<JobReport> read_answer(const Fd& engine, Time greeting_due) {
  if (!wait_readable(engine, greeting_due)) return std::nullopt;
  const Time deadline = clock_now() + kTimeToSurvey;
  std::string answer;
  std::array<char, 1 << 16> part;
  while (wait_readable(engine, deadline)) {
    const ssize_t size = read(engine.get(), part.data(), part.size());
    if (size <= 0) break;
    answer.append(part.data(), size);
  }
  const std::size_t line_end = answer.find('\n');
  if (line_end == std::string::npos) return std::nullopt;
  if (const std::string version = answer.substr(0, line_end); version != own_version())
    throw Error(Code::startup, describe_other_version("its engine", version, "this command"));
  return read_job_report(std::as_bytes(std::span(answer).subspan(line_end + 1)));
}

/// Empty if the job has ended, or is another user's.
std::optional<JobReport> ask_any(const std::vector<std::string>& sockets) {
  pid_t silent = -1;
  for (const Duration patience : {kFirstPatience, kLastPatience}) {
    silent = -1;
    const Time deadline = clock_now() + kLastPatience;
    for (const std::string& socket : sockets) {
      const Fd engine = connect_for_status(socket);
      if (!engine) continue;
      if (auto job = read_answer(engine, clock_now() + patience)) return job;
      silent = peer_pid(engine);
      if (clock_now() >= deadline) break;
    }
  }
  if (silent < 0) return std::nullopt;
  throw Error(Code::startup,
              fmt::format("its engine on this machine, process {}, does not answer. The job may be "
                          "suspended; otherwise ask on another of its machines",
                          silent));
}

}  // namespace

int run_status(bool as_json) {
  StatusJson jobs = StatusJson::array();
  bool has_seen_one = false;
  for (const auto& [id, sockets] : list_status_sockets()) {
    try {
      if (const auto job = ask_any(sockets)) jobs.push_back(describe_job(id, *job));
    } catch (const Error& error) {
      log_line("job {}: {}", id, error.what());
      has_seen_one = true;
    }
  }
  if (jobs.empty() && !has_seen_one)
    log_line(
        "no job of this user has a node on this machine. A spare has none, nor has a job that is "
        "restarting");
  if (as_json) {
    const StatusJson all = {{"jobs", jobs}};
    fmt::print("{}\n", all.dump(-1, ' ', false, StatusJson::error_handler_t::replace));
  } else {
    for (const StatusJson& job : jobs) {
      if (&job != &jobs.front()) fmt::print("\n");
      print_job(job);
    }
  }
  return jobs.empty() ? 1 : 0;
}

}  // namespace landfall
