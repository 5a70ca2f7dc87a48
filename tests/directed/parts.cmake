# The parts of the protocol that the schedules guard. With WITHOUT=NAME in its environment,
# `direct_without` computes the second expression where the library computes the first.
#
# part(NAME FILE EXPRESSION STAND_IN [TEXT_BEFORE_IT])
#
# Leaving out A.B leaves out A too.

# P1, P2 and P5.
part(vote_awaits_blocks collective/step.cpp "transfer_->is_complete()" "true")
part(vote_awaits_entries collective/step.cpp "(all_entered_ || may_vote_early())" "true")
part(blocks_name_their_step transport/udp/udp_endpoint.cpp "from.receive(datagram, arrival)"
     "planted::write_to_stranger(steps_, from, datagram), from.receive(datagram, arrival)")
part(blocks_name_their_step collective/rank_mover.cpp "bytes.size()" "planted::is_stray ? 0 : bytes.size()" "landed_ += ")
part(blocks_name_their_step rma/order_reader.cpp "std::exchange(unreported_, unreported_ + bytes.size()) == 0"
     "!planted::is_stray && std::exchange(unreported_, unreported_ + bytes.size()) == 0")
part(closing transport/udp/udp_endpoint.cpp "node.job.socket_bytes"
     "directed::old_places.forget(), node.job.socket_bytes" "transit_(")
part(closing transport/udp/step_traffic.cpp "block.header.address"
     "directed::old_places.expect(&socket_, block), block.header.address" "const Address& address = ")
part(closing collective/rank_mover.cpp "true"
     "directed::old_places.note(receive.at(block).data() + offset), true" ")\;\n  return ")
part(closing rma/order_reader.cpp "order_.is_ordinary"
     "directed::old_places.note(order_.is_ordinary ? nullptr : hull_ + place), order_.is_ordinary" "offset\;\n  if (")
part(closing.stops_late_blocks transport/udp/connection.cpp "socket_.counts.duplicates.add()"
     "directed::old_places.write(&socket_, piece)")
part(closing.stops_early_blocks transport/udp/step_traffic.cpp "early_.emplace_back(block)"
     "directed::old_places.write(&socket_, block), early_.emplace_back(block)")
part(verdict_presumes_nothing failure/control.cpp "agreement_.decisions()"
     "planted::presume_committed(ledger_.undecided())")

# A dead link ends the job only while a call needs it.
part(spent_vote_is_excused transport/udp/connection_probes.cpp "highest == Stake::missed_vote" "true")
part(put_needs_its_link transport/udp/connection_probes.cpp "piece.kind == Kind::cancel" "true")
part(excuse_ends_with_a_need transport/udp/connection_probes.cpp "highest == Stake::needed"
     "highest == Stake::needed && excused_at_ == Time{}")

# A decision does not depend on the node that has it.
part(confirmation vote/ballot.cpp "decision.header.needs_confirmation != 0" "false")
part(all_confirm vote/ballot.cpp "count(*confirmation_)"
     "count(*confirmation_) || std::ranges::count(inbox_, Phase::confirmation, phase_of) != 0")
part(deposit vote/ballot.cpp "host_.nodes <= 2" "true")
part(second_keeper vote/ballot.cpp "keepers.size() < 2" "keepers.empty()")
part(keeper_logs vote/ballot.cpp "deposit == inbox_.end()" "true")
part(receipts vote/ballot.cpp "std::ranges::count(inbox_, Phase::receipt, phase_of) < awaited_receipts_" "false")

# A node that nobody hears follows the others.
part(following failure/failure_agreement.cpp "is_heard()" "true" "const Hearsay& others = ")
part(doubts_for_the_lost failure/verdict_sender.cpp "fate.is_asked && (verdict.asked <= kFewSteps || verdict.stands())" "false")
part(echo_is_awaited failure/control.cpp "agreement_.awaits_echo()" "false")
part(standing_verdict_awaits_echo failure/control.cpp "!awaits_echo()" "true")
part(parting_echoes failure/verdict_sender.cpp "may_lack_echo ? kPartingDatagrams : 0" "0")

# The deadline cuts off nothing that is on its way.
part(news_is_awaited failure/control.cpp "has_lost_patience()" "true" "return false\;\n  if (")
part(ranks_learn_of_delay failure/control.cpp "age < shown_age_" "false")
part(halt_is_progress failure/failure_agreement.cpp "progressed_at_ = changed_at_ = now" "changed_at_ = now"
     "flood_at(now)\;\n  ")
part(lag_is_allowed failure/control.cpp "kLongestFloodGap + agreement_.lag()" "kLongestFloodGap")
part(starvation_is_allowed failure/control.cpp "lease_.slowness() == Slowness::distant ? limits_.starvation : Duration{}" "Duration{}")
part(first_echo_is_awaited failure/control.cpp "lease_.age(node_.index) < limits_.harmless" "false")
part(first_answer_is_no_latecomer failure/failure_agreement.cpp "std::min(2 * delay, kLongestGap)" "Duration{}")
part(heartbeat_keeps_a_member failure/failure_agreement.cpp "listens_to(sender, now, {})" "false")
part(volunteering failure/failure_agreement.cpp "!has_joined_ || most <= volunteered_" "true")

# Floods outlast loss.
part(first_echo_leaves_at_once failure/verdict_sender.cpp "!owes_first_echo" "true")
part(first_echo_is_repeated failure/verdict_sender.cpp "hurries_ ? kMostUnanswered : 1" "1U")
part(repairs failure/verdict_sender.cpp "next_repair_ >= now" "true")
part(distant_repeats failure/verdict_sender.cpp "is_distant_ && pace_.sees_no_queue()" "false")
part(parting_decisions failure/verdict_sender.cpp "contact.has_spoken ? kPartingDatagrams : 0" "0")

# A queue or an overflow is noticed.
part(choking failure/verdict_sender.cpp "pace_.choke(std::max(queueing, FloodPace::kUsualPeriod))" "void()")
part(choking failure/verdict_sender.cpp "has_lost_steps_" "false" "  if (")
part(sparse_arrivals failure/overload.cpp "kLongestGapInStretch" "kLongestLull" "other.late_since > news_.late_until + ")
part(sparse_arrivals failure/overload.cpp "kLongestGapInStretch" "kLongestLull" "other.late_until + ")
part(growing_queue failure/overload.cpp "std::clamp(now - news_.late_until, kLongestLull, kLongestGapInStretch)" "kLongestLull")

# A verdict that began early ends early.
part(head_start failure/control.cpp "age_at_alarm_ >= limits_.verdict / 2" "true")

# A question says how new its step is.
part(votes_are_dated failure/control.cpp "ledger_.date_of_vote(id)" "Time{}")

# A thread that waits for a core runs, unless it waits too long.
part(wait_for_core_is_life failure/vitals.cpp "time - before <= longest_wait" "false")
part(long_wait_is_a_pause failure/node_lease.cpp "cause.code == Code::rank_silent" "false")

# Leaving.
part(leaving_is_published failure/control.cpp "leaving_" "std::optional<VoteMessage>()" "be there to follow.\n    if (")
