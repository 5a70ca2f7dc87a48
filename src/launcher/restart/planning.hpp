#pragma once

#include "launcher/restart/leaving.hpp"
#include "launcher/restart/link_survey.hpp"
#include "launcher/restart/run_ties.hpp"
#include "launcher/restart/trace_keeper.hpp"
#include "launcher/restart/vote_keeper.hpp"

namespace landfall {

/// Between attempts: proposes and accepts a plan, or gives up.
class Planning : AgreementPart {
 public:
  Planning(LauncherState& state, const RunTies& runs, VoteKeeper& votes, const Leaving& leaving,
           const TraceKeeper& traces, LinkSurvey& links)
      : AgreementPart(state),
        runs_(runs),
        votes_(votes),
        leaving_(leaving),
        traces_(traces),
        links_(links) {}

  /// While the launcher is idle, stays, and may be in another attempt.
  void advance_plans();
  bool has_plan_in_sight() const {
    return wait_.outlook == state_.outlooks && wait_.plannable_since;
  }
  /// Missing pieces get their full time again.
  void doubt_loss() { wait_.lost_since.reset(); }
  void note_quitter(const Status& peer);
  void review_quitter();

 private:
  /// It begins anew with the launcher's Outlook.
  struct Interlude {
    std::uint64_t outlook = 0;  ///< As LauncherState counts them.
    std::optional<Duration> plannable_since{};
    std::optional<Duration> lost_since{};
    Prospect last_prospect{};  ///< From before any launcher gave up on this wait.
    bool was_cut = false;      ///< Too few have been heard, or the data network was down.
  };

  /// The last word of another launcher, which has given up.
  struct Quitter {
    LastWords words;
    Duration heard_at{};
  };

  void forget_prospects();
  bool may_yet_follow_quitter() const;
  void wait_as_follower();
  bool accept_a_proposal();
  void accept(const AttemptPlan& plan);
  void try_to_plan(const Launchers& idle, bool others_are_busy);
  bool are_all_members_dead(const Launchers& idle) const;
  void do_without_memory(Prospect& loss, const Launchers& idle);
  bool may_yet_improve(const AttemptPlan& plan, const Launchers& idle) const;
  std::vector<int> unmet_spares() const;
  void wait_or_give_up(const Prospect& prospect, const Launchers& idle, bool others_are_busy);
  bool is_certain(const Prospect& loss) const;
  void propose(AttemptPlan plan, const Launchers& idle);
  bool has_open_proposal();
  void give_up(LastWords words);
  bool give_up_if_unagreed();
  std::vector<int> list_the_vanished() const;
  LastWords explain(const Prospect& prospect) const;

  const RunTies& runs_;
  VoteKeeper& votes_;
  const Leaving& leaving_;
  const TraceKeeper& traces_;
  LinkSurvey& links_;
  Interlude wait_;
  std::optional<Quitter> quitter_;
  std::uint64_t offers_ = 0;  ///< Counts its proposals of plans that it has no place in.
  Duration offered_at_{};
};

}  // namespace landfall
