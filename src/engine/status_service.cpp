#include "engine/status_service.hpp"

#include <sys/socket.h>

#include <cstdlib>

#include "base/log.hpp"
#include "base/version.hpp"
#include "base/waiting.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

/// Further ones wait in the listener, and take no descriptor.
constexpr std::size_t kMostClients = 8;
constexpr Duration kTimeToRead = std::chrono::seconds(2);

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

StatusService::StatusService(const Segment& segment, std::vector<pid_t> pids, StatusMail& mail,
                             Waker& waker, const Fd& listener, Bulletin& bulletin)
    : segment_(segment),
      config_(segment.config()),
      first_rank_(pids.front()),
      mail_(mail),
      waker_(waker),
      listener_(listener),
      bulletin_(bulletin),
      started_at_(clock_now()),
      now_(started_at_),
      sampler_(segment, std::move(pids), now_),
      self_check_(config_.job.nodes),
      survey_({[this](int node, std::vector<std::byte> message) {
                 letters_.push_back({node, std::move(message)});
               },
               [this](int asker) { return sampler_.report(asker, now_); },
               [this](int node) { self_check_.on_complaint(node); }}) {}

void StatusService::run(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [&] { eventfd_write(mail_.bell().get(), 1); });
  for (;; sleep()) {
    now_ = clock_now();
    if (sampler_.advance(now_)) look_at_self();
    bulletin_.steps.store(sampler_.steps());
    for (const auto& [node, message] : mail_.collect()) survey_.receive(node, message, now_);
    if (stop.stop_requested()) return stop_listening(listener_);
    admit_client();
    advance_survey();
    write_to_clients();
    const bool has_letters = !letters_.empty();
    mail_.post(std::exchange(letters_, {}), survey_.is_asking());
    if (has_letters) waker_.wake_thread(kControl);
  }
}

bool StatusService::has_client(Client::Stage stage) const {
  return std::ranges::count(clients_, stage, &Client::stage) != 0;
}

void StatusService::admit_client() {
  if (clients_.size() == kMostClients) return;
  Fd socket = accept_locally(listener_, SOCK_NONBLOCK);
  can_accept_ = socket || errno == EAGAIN || errno == EACCES;
  if (!socket) return;
  const std::string greeting = std::string(own_version()) + '\n';
  clients_.push_back({std::move(socket), {}});
  append(clients_.back().unsent, std::as_bytes(std::span(greeting)));
}

void StatusService::look_at_self() {
  const NodeReport own = sampler_.report(-1, now_);
  double steps = 0;
  for (const RankReport& rank : own.ranks) steps += rank.steps;
  bulletin_.steps_per_second.store(steps / own.head.window / config_.local_ranks);
  if (own.head.loop_time == 0) return;  // It has run too briefly.
  SelfCheck::Errands errands = self_check_.look(own);
  for (const int node : errands.complain_to) survey_.complain_to(node);
  peers_to_ask_ = std::move(errands.ask);
  bulletin_.is_slow.store(self_check_.reason_to_move().has_value());
}

void StatusService::advance_survey() {
  for (;;) {
    if (!survey_.is_asking() && has_client(Client::Stage::arrived)) {
      // Each asker begins with other nodes, in case all machines are asked at once.
      std::vector<int> others;
      for (int distance = 1; distance < config_.job.nodes; ++distance)
        others.push_back((config_.node + distance) % config_.job.nodes);
      survey_.begin(others, now_);
      for (Client& client : clients_) client.stage = std::max(client.stage, Client::Stage::asking);
    } else if (!survey_.is_asking() && !peers_to_ask_.empty()) {
      survey_.begin(peers_to_ask_, now_);
    }
    if (!survey_.is_asking()) return;
    // After the halt, the network belongs to the verdict.
    std::optional reports = has_halted() ? survey_.finish() : survey_.advance(now_);
    if (!reports) return;
    if (!std::exchange(peers_to_ask_, {}).empty()) judge_self(*reports);
    if (has_client(Client::Stage::asking)) answer_clients(std::move(*reports));
  }
}

void StatusService::judge_self(std::vector<NodeReport> others) {
  others.insert(others.begin(), sampler_.report(-1, now_));
  std::vector<NodeNames> names(config_.node + 1);
  names.back() = names_of(config_, config_.node);
  if (const std::optional<std::string> news = self_check_.compare(others, names))
    log_without_waiting(format_log_line("{}", *news));
  const std::optional<std::string>& reason = self_check_.reason_to_move();
  if (reason && !bulletin_.is_slow.load()) bulletin_.why_slow.set(*reason);
  bulletin_.is_slow.store(reason.has_value());
}

void StatusService::answer_clients(std::vector<NodeReport> others) {
  JobReport job;
  job.head = {in_seconds(now_ - started_at_), config_.node, bulletin_.spares.load(),
              bulletin_.restarts.load(), bulletin_.most_restarts.load()};
  job.program = program_of(first_rank_);
  job.name = variable("LANDFALL_JOB");
  job.run = bulletin_.run.get();
  job.spare_names = bulletin_.spare_names.get();
  if (const std::optional<Cause> cause = segment_.status().first_cause.get())
    job.failure = cause->message.data();
  for (int node = 0; node < config_.job.nodes; ++node) job.names.push_back(names_of(config_, node));
  for (int rank = 0; rank < config_.job.ranks; ++rank)
    job.names[config_.job.places[rank].node].ranks.push_back(rank);
  job.nodes = std::move(others);
  job.nodes.push_back(sampler_.report(-1, now_));
  std::ranges::sort(job.nodes, {}, [](const NodeReport& node) { return node.head.node; });

  const std::vector<std::byte> answer = write_report(job);
  for (Client& client : clients_) {
    if (client.stage != Client::Stage::asking) continue;
    client.stage = Client::Stage::answered;
    client.deadline = now_ + kTimeToRead;
    append(client.unsent, answer);
  }
}

void StatusService::write_to_clients() {
  std::erase_if(clients_, [&](Client& client) {
    std::vector<std::byte>& unsent = client.unsent;
    if (unsent.empty()) return false;
    const ssize_t sent = send(client.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (sent < 0) return errno != EAGAIN || now_ >= client.deadline;
    unsent.erase(unsent.begin(), unsent.begin() + sent);
    if (client.stage != Client::Stage::answered) return false;
    client.deadline = now_ + kTimeToRead;
    return unsent.empty();
  });
}

void StatusService::sleep() const {
  std::vector<pollfd> sources = {{mail_.bell().get(), POLLIN, 0}};
  if (can_accept_ && clients_.size() < kMostClients)
    sources.push_back({listener_.get(), POLLIN, 0});
  for (const Client& client : clients_) {
    if (!client.unsent.empty()) sources.push_back({client.socket.get(), POLLOUT, 0});
  }
  poll_for(sources, std::min(sampler_.deadline(), survey_.deadline()) - clock_now());
}

}  // namespace landfall
