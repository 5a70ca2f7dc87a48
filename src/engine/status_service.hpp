#pragma once

#include <list>
#include <stop_token>

#include "engine/status_mail.hpp"
#include "shm/bulletin.hpp"
#include "status/sampler.hpp"
#include "status/self_check.hpp"
#include "status/survey.hpp"

namespace landfall {

/// The engine's status thread. It answers `landfall status` and other engines, and says when this
/// machine stays slow. The job does not depend on it.
class StatusService {
 public:
  /// `pids` are those of the node's ranks, or 0.
  StatusService(const Segment& segment, std::vector<pid_t> pids, StatusMail& mail, Waker& waker,
                const Fd& listener, Bulletin& bulletin);

  void run(const std::stop_token& stop);

 private:
  /// One `landfall status`.
  struct Client {
    enum class Stage { arrived, asking, answered };

    Fd socket;
    std::vector<std::byte> unsent;
    Stage stage = Stage::arrived;
    Time deadline = kNever;
  };

  bool has_halted() const { return segment_.status().halt.load() != 0; }
  bool has_client(Client::Stage stage) const;
  void admit_client();
  void look_at_self();
  void advance_survey();
  void judge_self(std::vector<NodeReport> others);
  void answer_clients(std::vector<NodeReport> others);
  void write_to_clients();
  void sleep() const;

  const Segment& segment_;
  const EngineConfig& config_;
  pid_t first_rank_;
  StatusMail& mail_;
  Waker& waker_;
  const Fd& listener_;
  Bulletin& bulletin_;
  Time started_at_;
  Time now_;
  Sampler sampler_;
  SelfCheck self_check_;
  Survey survey_;
  std::vector<StatusMail::Letter> letters_;
  std::vector<int> peers_to_ask_;  ///< For the SelfCheck. A client's survey has them too.
  std::list<Client> clients_;
  bool can_accept_ = true;  ///< Without a free descriptor, a caller would keep the thread awake.
};

}  // namespace landfall
