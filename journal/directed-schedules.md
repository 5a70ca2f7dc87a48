# Schedules that guard a fix are directed by events, and not pinned by a seed

**The problem.** In 0.5.1, 77 replays and 56 expected failures of the simulator name their seeds. Any change of a radix, timer or window shifts those
schedules, and such a test then passes with or without its fix. That had already happened. Each of 32 parts of the votes and the verdict was left out in turn, and the
pinned seeds were played. Of the 19 tests that pin a fix of P6, **only four still failed without the part that they were pinned for**, and one of those only by a late error. Seven needed none of the parts.

**The decision.** `tests/directed` steers the simulator by what happens in it, under its unchanged judges.

- A schedule writes the ranks' program, and says which datagrams are dropped or held, and who crashes, from which event until which.
- It fails if any event never comes, or any rule matches nothing.
- A seed draws only what must not matter: radix 2 to 16, driver, tellers, lanes, MTU, credit, counters, lags, and the nodes and delay within the schedule's range.
- `parts.cmake` names each guarded part as one expression of `src/`, with what stands in for it. Without the part, *every* seed must break the promise. So a schedule that loses its teeth is a failing test.

| Option | Why not |
|---|---|
| Find new seeds after each shift | Nobody sees a replay shift, and some fixes show in one seed of 25,000. |
| More suites that aim at a bug, as `directed_suites.cpp` has | They aim by times and counts of moments, and say nothing when they miss. |
| Unit tests of `FailureAgreement` | They exist, but leave out the lease, the ranks' deadline and the judges, where most of these fixes lie. |
| A program for each left-out part, as in `tests/planted` | 32 more compilations and links. One program with a switch for each takes 9 compilations. |

## How to see one fail

```sh
build/bin/direct first_echoes_lost                                            # passes
WITHOUT=first_echo_is_repeated build/bin/direct_without first_echoes_lost     # splits a step in each seed
cmake --build build --target simulate_without
WITHOUT=first_echo_is_repeated build/bin/simulate_without lossy_verdict --seed 3200000399   # the old seed passes
```

The exact patch of each part is its line in `tests/directed/parts.cmake`. Each pair in the tables is a test, `sim.directed.SCHEDULE.without_PART`.

## P1, P2 and P5

**No pinned seed guards these.** Their planted bugs search 1,000 seeds, and fail if they find nothing. Four schedules were added for the rules that a change of the votes could break.

| Schedule | Part | Broken without it |
|---|---|---|
| `late_block` | `vote_awaits_blocks` | P1 or P5 |
| `late_entry` | `vote_awaits_entries` | P5 |
| `crash_before_vote` | `verdict_presumes_nothing` | P5 |
| `block_of_last_step`, on lanes only | `blocks_name_their_step` | P1 or P5 |

`blocks_between_steps` was added for P2 [in the review](#the-review). An earlier draft held all acknowledgments until after the commit, and passed with the planted `resend_after_commit` too.

## The seeds that guard P6

Names are those of CTest in 0.5.1, without `sim.`, and † marks an expected failure. [The review](#the-review) has deleted seven of these tests. The fifth column was measured on 0.5.1, with all parts but `choking`.
The pinned tests also bound how late their errors are (P4). A directed schedule allows no late error unless it says so, but does not hold those bounds on those networks.

| Test | Seeds | Came with | Mechanism | Parts that it still needs | Directed schedule: the parts without which it fails |
|---|---|---|---|---|---|
| `hidden_vote_of_many.slow_node_follows_the_verdict` | 49 100 278 279 363 | `c55b1c40` | A node that nobody hears follows the others | `following`, `doubts_for_the_lost` | `vote_behind_data`: both |
| `hidden_decision.deposit_is_ahead_of_the_data` | 1489 6304 11965 | `a6322b26` | A decision is deposited ahead of the data | none | `data_behind_decision`: `deposit`, `second_keeper`, `keeper_logs`; `data_before_decision`: `deposit`, `receipts` |
| `hidden_verdict.slow_node_awaits_the_verdict` † | 55 | `d587d044` | A growing queue of large datagrams is believed | `growing_queue`, `sparse_arrivals`, `confirmation`, `following`, `doubts_for_the_lost` | `both_ways_slow`: all five |
| `choked_verdict_24.sparse_arrivals_show_the_queue` † | 3044 | `00adb962` | Late datagrams up to 1 s apart are one queue | `sparse_arrivals`, `news_is_awaited` | `both_ways_slow`: `sparse_arrivals`; `heartbeats_fill_ports`: `news_is_awaited` |
| `choked_verdict_24.nobody_settles_alone` † | 508 | `0ae2a45a` | Behind a long queue that overflows, all are members | `news_is_awaited` | `heartbeats_fill_ports`: `news_is_awaited`. **None for its own fix.** |
| `slow_port_faults.late_decision` | 200500383 202500493 | `9861195d` | The deadline cuts off no decision in a queue | none | `decisions_behind_slow_port`: `news_is_awaited` |
| `slow_silence.floods_split_no_step` | 1200001842 1400003848 1400005998 | `b06d6de9` | The halt is progress; the lag is allowed; the first echo leaves at once; the lost get few floods | none | `heartbeats_fill_ports`: `halt_is_progress`; `lull_of_a_trip`: `lag_is_allowed`; `first_echoes_lost`: `first_echo_leaves_at_once`. **None for the fourth.** |
| `queued_vote_lost_node.floods_split_no_step` | 1200000669 | `b06d6de9` | The same | none | The same |
| `in_turn.ranks_wait_for_a_verdict_that_is_put_off` | 920000162 | `47026ff8` | Ranks learn at once that the verdict is put off | none | `news_at_deadline`: `ranks_learn_of_delay` |
| `lossy_verdict.decisions_get_through` | 2200000105 2200000141 2200000172 2200000226 2200000385 2200000646 | `e3d3d4e6` | Lost decisions are repeated; floods stay steady | `repairs` (P4) | `decisions_lost_again_and_again`: `repairs` (P4). **None for steady floods.** |
| `lossy_verdict.first_echo_is_awaited` | 1980 2236 5937 | `e3d3d4e6` | An engine waits 0.35 s for its first echo | `repairs`, `deposit`, `keeper_logs` (all P4) | `late_first_echo`: `first_echo_is_awaited` |
| `lossy_verdict.first_answer_is_no_latecomer` | 3415 5594 | `e3d3d4e6` | A first answer is allowed a round trip | `news_is_awaited`, `repairs` (P4) | `late_first_answer`: `first_answer_is_no_latecomer`, `news_is_awaited` |
| `lossy_verdict.first_echo_is_repeated` | 3200000399 3300001299 | `e58dd4ce` | The first echo goes with eight floods | `repairs` (P4) | `first_echoes_lost`: `first_echo_is_repeated` |
| `shallow_verdict.starved_member_is_no_latecomer` † | 3300000083 | `e213b4bf` | A heartbeat shows that a member has not been away | `news_is_awaited` | `floods_lost_among_heartbeats`: `heartbeat_keeps_a_member`; `choked_ports`: `news_is_awaited` |
| `long_confirmation.relayed_or_lost_decision` | 1200000832 1200002437 | `a2cf4282` | An engine with an unconfirmed or relayed decision awaits an echo | `news_is_awaited` | `question_before_echo`: `echo_is_awaited`; `far_decision`: `news_is_awaited`, `volunteering`; `relayed_decision`: `news_is_awaited`. **None for the relay's own wait.** |
| `long_confirmation.last_decision_is_repeated` | 6300000427 | `4f992da2` | An engine repeats needed decisions as it settles | `news_is_awaited` | `decision_lost_until_parting`: `parting_decisions`; `far_decision`: `news_is_awaited` |
| `lossy_confirmation.last_decision_is_repeated` | 8 | `4f992da2` | The same | `echo_is_awaited`, `news_is_awaited` | The same, and `question_before_echo`: `echo_is_awaited` |
| `lossy_confirmation.last_echo_is_repeated` | 5421 6566 9221 11819 | `0ae2a45a` | The last echo is repeated; a verdict that stands awaits one; steps are repeated on long paths | none | `echoes_lost_until_parting`: `parting_echoes`; `verdict_stands_before_echo`: `standing_verdict_awaits_echo`; `first_of_many_decisions_lost`: `distant_repeats` |
| `overlaps.leaving_once_differed` | 18654 | `cb17dff7` | An alarmed engine that knows of the leaving publishes it | none | `deaf_node_at_leaving`: `leaving_is_published` |
| `choked_verdict_16.split` † | 125 | `cb17dff7` | Open: heartbeats alone make a hidden queue |  | `heartbeats_hide_verdict` splits in every seed |
| `unseen_verdict.split` † | 0 to 59 | `d587d044` | Open: under a datagram a second shows no queue |  | `both_ways_hidden` splits in every seed |

`starved_holder` (`starvation_is_allowed`), `vote_of_pair_behind_data` (`confirmation`) and `choked_ports` (`choking`) guard fixes that had only ranges of seeds.

### No replacement yet

Five parts have no schedule. No pinned seed needs them either, and leaving one out split nothing in the suite that had found it. Later fixes may have made them needless, which is not proved.

| Part | Patch, in `src/failure` | Splits without it |
|---|---|---|
| Behind a long queue that overflows, all are members | `control.cpp`: `overflow_meter_.overflow(now_) > limits_.starvation` becomes `false` | 0 of 2,000 of `choked_verdict_24` |
| The lost get few floods | `verdict_sender.cpp`: `is_present ? window : 1` becomes `window` | 0 of 500 of `slow_silence` |
| Floods stay steady under loss | `verdict_sender.cpp`: `repairs(verdict, contact)` is left out of `window` | 0 of 500 of `lossy_verdict` |
| A relayed decision is awaited | `failure_agreement.cpp`: `relays_` is left out of `awaits_echo` | 0 of 1,000 of `long_confirmation` |
| A follower floods what it takes. It has a unit test. | `failure_agreement.cpp`: `follow_others` returns at once | 0 of 1,000 of `queued_vote_lost_node` |

### Ranges, which should stay

These allow some late errors and no split. A shift draws them a new sample, which guards P6 as well as the old one. Only their counts of late errors may then be exceeded.

| Mechanism | Directed schedules beside them | Tests, with their seeds and the commit that brought them |
|---|---|---|
| Votes behind data | `vote_of_pair_behind_data`, `vote_behind_data`, `both_ways_slow` | `hidden_vote.agrees` † 0 to 59 (`c55b1c40`); `hidden_vote_of_many.agrees` † 0 to 59 (`c55b1c40`); `hidden_verdict.agrees` † 0 to 54 (`00adb962`) |
| Random loss | `decisions_lost_again_and_again`, `first_echoes_lost` | `lossy_verdict.agrees` † 0 to 499 (`e3d3d4e6`) |
| Ports that overflow | `choked_ports`, `heartbeats_fill_ports`. None for policed ports, or a node that returns. | `shallow_verdict.agrees` † 0 to 162 (`c89b079c`); `shallow_verdict.latest_agrees` † 163 (`d587d044`); `shallow_verdict.agrees_further` † 164 to 499 (`00adb962`); `choked_verdict.agrees` † 0 to 399 (`00adb962`); `choked_verdict_200.agrees` † 0 to 199 (`00adb962`); `choked_verdict_100.agrees` † 0 to 199 (`00adb962`); `choked_verdict_64.agrees` † 0 to 199 (`00adb962`); `policed_verdict.agrees` † 0 to 199 (`00adb962`); `choked_return.agrees` † 0 to 199 (`00adb962`) |

## The other pinned seeds

None of these has a directed schedule. They are grouped by their commits and entries in `bugs/`, and were not tried without their own fixes. Many will have shifted too.

| Promise | Mechanism | Tests, with their seeds and the commit that brought them |
|---|---|---|
| P4 | Evidence is dated exactly, and strays are no hearing | `overlaps.fault_within_a_short_pause` 12704965 15404616 (`a341f9f3`); `overlaps.late_heartbeat_after_a_pause` 15706785 60014336 (`a341f9f3`); `in_turn.late_heartbeats_in_a_cut` 14900300 (`a341f9f3`); `in_turn.strays_are_no_hearing` 910010681 910011521 (`c55b1c40`); `in_turn.once_late` 930001300 (`66bd0882`); `in_turn.strays_in_the_join` 1600000934 (`00adb962`); `entangled_faults.strays_after_a_pause_are_no_queue` 3200020853 (`e58dd4ce`); `strays_in_turn.late_error` † 0 to 299 (`66bd0882`); `late_engines.waits_for_cores_are_no_distance` 260 (`00adb962`) |
| P4 | The error names the right cause | `overlaps.blame_after_own_outage` 12608249 (`a341f9f3`); `overlaps.dead_rank_is_not_called_paused` 21000172 20305914 23808380 20403127 (`0c63949d`); `in_turn.no_blame_for_a_lost_echo` 50001168 (`a341f9f3`); `in_turn.paused_engine_blames_no_rank` 21600411 22100806 24000974 25200963 20900754 (`0c63949d`); `slow_port_faults.paused_rank_is_named` 8001000 10700050 11100147 13300060 14100087 16300143 (`a341f9f3`); `overlaps.last_node_blames_the_first` 1910003754 (`00adb962`); `long_path.alarm_is_on_its_way` 1200001073 (`a2cf4282`); `queued_vote_lost_node.once_wrong` 3200001381 (`1aed912c`); `long_path.paused_rank_is_not_named` † 1600002194 (`69ee77f5`); `queued_vote_lost_node.wrong_node` † 7800021 (`a2cf4282`); `hidden_queue_cut.wrong_node` † 124 to 299 (`9861195d`); `choked_verdict_200.wrong_node_within_16_s` † 0 to 199 (`d587d044`) |
| P4 | A dead link is noticed in time | `overlaps.spent_vote_hides_no_dead_link` 23725 (`e0a8c178`); `slow_port_faults.probes_hide_no_dead_link` 30000792 (`15e98233`); `slow_port_faults.two_dead_links` 205000411 (`9861195d`); `links_in_overload.only_one_link_is_tested` 742 (`5b5635e3`); `entangled_faults.cut_off_in_the_verdict_on_a_link` 6955 (`5b5635e3`); `entangled_faults.once_late` 2000007531 (`66bd0882`); `lossy_dead_link.late_error` † 680 to 999 (`66bd0882`); `long_lossy_dead_link.late_error` † 0 to 39 (`3e37bcc5`) |
| P4 | The verdict waits no longer than it must | `in_turn.copies_are_no_news` 1810008287 (`b37742f0`); `slow_silence.asks_once_the_queue_has_drained` 62 271 577 769 (`5b5635e3`); `queued_vote.floods_let_the_queue_drain` 910001928 910002844 910016261 910018850 (`9239bee7`); `long_path.withdrawn_member_is_not_awaited` 1300000485 1300001837 (`b06d6de9`); `long_confirmation.once_late` 1700003874 3200000147 (`b6e87a0d`); `slow_port_faults.late_error` † 1500000220 to 1500000269 (`5b5635e3`); `dying_in_overflow.late_error` † 170 (`00adb962`); `dying_in_overflow.takes_over_5200_ms` † 170 (`d587d044`); `long_path_in_time.late_error` † 0 to 59 (`5b5635e3`); `queued_vote_lost_node.late_error` † 7800716 (`a2cf4282`); `latest_echo.late_error` † 0 to 99 (`d587d044`); `lossiest_verdict.late_error` † 0 to 79 (`d587d044`); `hidden_queue_cut.late_behind_a_second_queue` † 0 to 123 (`1aed912c`); `shallow_verdict.takes_over_7_s` † 0 to 499 (`00adb962`); `choked_verdict_24.takes_over_15_s` † 508 (`d587d044`) |
| P4, P7 | Probes and heartbeats fill no slow port, and the search for an MTU ends | `hidden_queue_pause.probes_after_a_pause` 613 (`5b5635e3`); `queued_vote_lost_node.probes_for_the_victim` 2273 2884 (`5b5635e3`); `long_path.urgent_beats_are_no_silence` 691 721 1709 (`5b5635e3`); `links_in_overload.slow_search_for_the_mtu` 510 902 1275 1850 1200000134 1200000740 (`5b5635e3`); `long_path.search_for_the_mtu_ends` 1200000961 (`1e2e1a28`); `slow_port.seeking_floods_no_port` 50 (`fd0642af`); `black_hole.at_a_crawl` 1005216 (`a341f9f3`) |
| P7 | A queue is no silence | `slow_port_pause.new_queue_after_a_pause` 204300166 9330966 (`9861195d`); `hidden_queue_pause.new_queue_is_given_time` 289 300 354 508 542 555 1066 1236 1983 (`5b5635e3`); `hidden_queue_pause.once_ended` 3200000075 (`cb17dff7`); `links_in_overload.slow_both_ways` 335 (`db05ee39`); `shallow_port.once_ended` 122 (`b6e87a0d`); `shallow_port.job_ends` † 3300000049 (`82dfc6eb`); `sparse_queue.job_ends` † 0 to 9 (`3e37bcc5`); `pause_hides_queue.job_ends` † 0 to 59 (`d587d044`); `hidden_queue_pause.job_ends` † 700 to 1149 (`9861195d`) |
| P7 | Short faults and unneeded links end no job | `short_respites.pause_in_the_first_beat` 205801297 300200279 (`9861195d`); `in_turn.slow_card_outlasts_a_cut` 344 3343 (`00adb962`); `fabric_cuts.lossy_link_once_ended_job` 1367 (`cb17dff7`); `dropped_plan.deposit_needs_no_link` 1700000067 1700001524 (`a6322b26`); `unwatched_respites.job_ends` † 0 to 59 (`3e37bcc5`); `distant_spent_vote.job_ends` † 0 to 9 (`3e37bcc5`) |
| P7, speed | Credit flows, and queues stay short | `prompt.smaller_standing_credit` 200400029 (`a34276ce`); `prompt.cold_start` 200600034 204400169 (`ca40361d`); `staggered.no_grant_unprompted` 401000176 (`ca40361d`); `slow_port.grants_behind_blocks` 205000000 (`903a939a`); `short_queue.trades_are_no_stall` 910023 910071 (`9622bc94`); `short_queue.four_sockets` 22100001 25400007 (`7f0eed87`) |
| Speed | Overhead, resends and slow cards | `overhead.known_cold_start_3` † 3 (`903a939a`); `overhead.known_cold_start_27` † 27 (`903a939a`); `card_speeds.slow_card_costs_a_little` † 0 to 9 (`00adb962`); `card_speeds.slow_card_slows_steps` † 12 (`ecf31a92`); `calm_bursts.socket_overflows` † 0 to 49 (`d587d044`); `short_queue_resends.too_many` † 0 to 1 (`3e37bcc5`) |
| The rings' own check | An old completion frees no cells. Two tests of `unit.RingsTest` direct that order of events. | `fabric_cuts.old_completion_frees_no_frame` 7700846 (`1dd8dd0c`) |
| The judges | [They fault no lawful schedule](bugs/judges-fault-lawful-schedules.md) | `faults.second_link_cuts_off_the_alarm` 940000089 (`b477bf67`); `overlaps.second_link_is_needed_later` 910001396 (`c55b1c40`); `long_path.link_is_needed_later` 940000187 (`b477bf67`); `links_in_overload.once_slow` 1300001107 (`66bd0882`); `long_confirmation.in_time_without_the_delay` 551 2001 (`eee2eb59`); `entangled.once_unwoken` 1820009613 (`b6e87a0d`); `entangled_faults.once_unwoken` 15082 (`1aed912c`); `queued_vote_lost_node.slow_step_taken_for_hang` † 1400028123 (`30a7003b`); `queued_vote_lost_node.slow_step_is_no_hang` 1400028123 (`00adb962`); `lossy_dead_link.slow_step_taken_for_hang` † 361 to 679 (`1aed912c`); `lossy_dead_link.slow_step_is_no_hang` 361 474 (`d587d044`); `crawling_step.slow_step_taken_for_hang` † 0 to 3 (`d587d044`); `crawling_step.slow_step_is_no_hang` 0 1 2 3 (`d587d044`); `cards_and_faults.link_taken_for_needed` † 0 to 299 (`d587d044`); `cards_and_faults.link_is_not_needed` 57 (`d587d044`); `tellers.link_taken_for_needed` † 98 (`d587d044`); `tellers.link_is_not_needed` 98 (`d587d044`); `dropped_plan.link_taken_for_needed` † 7700582 (`d587d044`); `long_path.link_taken_for_needed` † 1300004072 (`30a7003b`); `memory.queues_still_fill` † 2000000003 (`c19e9cd4`) |

## Do they outlast a shift?

| Trial | Result |
|---|---|
| 300 fresh seeds of each test | Five tests had other results in up to 27 seeds. They were changed as below, and then had none in 600. |
| The entry vote after 10 ms and not 1, acknowledgments after 200 µs, half the first flight and stride, twice the flight to a peer, a smaller pass and timer grain | All 74 tests pass. `choked_verdict_16` 125 no longer splits. |

The schedules do use the verdict's own figures, such as the lease of 4.4 s and the gap of 0.35 s. A change of those makes tests fail, which is meant. They have already refused a first fix of `latest_echo`, which split their steps.

## Wrong guesses

Each of these drafts split a step in the unchanged library. The first three asked for more than it promises.

- **The port stopped behind the first datagram of a put.** A cold connection had only 5 KiB out, which any port that carries heartbeats passes in time. The windows are now opened first.
- **Only alarms, or only blocks, were held.** Newer heartbeats and probes passed them, so they came as strays and showed no queue. A port holds everything.
- **An engine was starved for 0.28 s just after news had put off its verdict.** In 5 of 300 seeds its ranks gave up first. There, a swapped flood had started repairs, whose gaps choked the verdict, so it did not settle as it woke.
  P6 excepts a paused engine on a short path, so the schedule now has no random reordering. Blaming the asker's answers for those gaps was wrong.
- **On a long path, a burst of loss splits a step, and that stands.** At 0.64 s of delay the holder settles 0.36 s after its halt, before it has heard the asker, and so sends no parting decisions.
  Losing its seven copies, which leave within 0.18 s, is enough. So is losing all of an asker's echoes, which leave within 0.15 s. [The fixes](choked-verdict.md#a-holder-that-leaves-too-soon) made such splits rarer, and not impossible.
  `far_decision_lost` is the expected failure.

The two schedules at 16 kbit/s came out the same in every seed only with 7 nodes, or 7 and 8. Errors in `heartbeats_fill_ports` take up to 37 s, so it allows 40, where a first draft allowed 24.

## The review

By an independent reviewer (a model), who wrote none of the above.

**The mechanism holds.** An event that never comes, a rule without a match and a misspelt part each fail their test. The parts match the code of their fixes where that was compared (`47026ff8`, `4f992da2`, `0ae2a45a`).
The 15 replays of the table were played again without each part of the votes and the verdict, and gave its fifth column.

A pinned test was deleted only if every part of its fix has a schedule that fails without it, and a range of seeds of its kind still allows no late error.

| Deleted | Schedules | Range that holds P4 |
|---|---|---|
| `hidden_decision.deposit_is_ahead_of_the_data` | `data_behind_decision`, `data_before_decision` | `hidden_decision`, 20 seeds, new |
| `slow_port_faults.late_decision` | `decisions_behind_slow_port` | `slow_port_faults`, 30 |
| `in_turn.ranks_wait_for_a_verdict_that_is_put_off` | `news_at_deadline` | `in_turn`, 500 |
| `long_confirmation.last_decision_is_repeated` | `decision_lost_until_parting`, `far_decision` | `long_confirmation`, 200 |
| `lossy_confirmation.last_decision_is_repeated` | The same, and `question_before_echo` | `lossy_confirmation_20`, 500, with four times the loss |
| `lossy_confirmation.last_echo_is_repeated` | `echoes_lost_until_parting`, `verdict_stands_before_echo`, `first_of_many_decisions_lost` | The same |
| `overlaps.leaving_once_differed` | `deaf_node_at_leaving` | `overlaps`, 1,500, and `deaf_at_leaving`, 150 |

| Kept | Why |
|---|---|
| `slow_node_follows_the_verdict` | It allows no late or wrong error on a network whose range allows 32 in 60. |
| The four replays of `lossy_verdict` | They allow no late error under random loss, where the range allows two. All four still fail without `repairs`. |
| Both `floods_split_no_step`, `relayed_or_lost_decision`, `nobody_settles_alone`, and again `decisions_get_through` | A part of the fix has no schedule. |
| The other expected failures | They bound how late an error is: by 20 s at 24 kbit/s, for example, where `heartbeats_fill_ports` allows 40. The two open splits show that random schedules reach them. |

**P2.** In `blocks_between_steps` rank 0 has returned from a step and overwritten its area. Before it releases that, it gets a block that its own resend had overtaken, and blocks of the next step on the same area.
That is done for all three kinds of memory, on both drivers. No one expression guards this, since the region is gone by then. So the parts `closing.stops_late_blocks` and `closing.stops_early_blocks` put such a block
where the last one landed. With each, 500 of 500 seeds break P2, and without, 300 of 300 pass. Two drafts were too loose: from five nodes on, the standing credit may allow no early block, and only a node's first rank reads its socket in a barrier.

**The third wrong guess hid a real split.** With reordering, `news_at_deadline` splits a step in 7 of 600 seeds. The author took the engine for paused, but it stands for one that waits 0.28 s for a core, and
[the guarantees](../docs/guarantees.md#silence) count that as running. Its ranks give up at 4.75 s, whatever it waits for, and say "not agreed". The schedule rightly does without reordering, since it must fail only without its part.
The split is now the expected failure `starved_at_deadline`, in every seed. The two other schedules that do without reordering pass 600 of 600 seeds with it.

## Expected failures over ranges

**The problem.** Their limits were the counts that one sample had shown, such as 14 late errors in 80 seeds. The first changes of a timer and of the radix made five of them fail, by one seed each.
Yet fresh seeds failed as often before as after: 109 and 108 of 400, 104 and 107 of 500, 62 and 55 of 300, 136 and 133 of 300, 4 and 3 of 4,000. Such a test fails by chance after every second shift, and says little.

| Option | Why not |
|---|---|
| Raise each limit to the new count | The change would judge itself. |
| A directed schedule for each | It shows that a bug stands, and not that it has become more frequent. |
| A stream of dice for each link | Queues behind slow ports shift all the same. |

**The decision.** Each range is made longer, and gets its limits from the simulator of `06143585`, before any shift. `tests/sim/size_rate_test.py` lengthens it until two things hold.
Unchanged code passes each limit 997 times in 1,000. And any rate of failures that the old test caught 19 times in 20 is still caught as often.

A longer range meets rarer late or wrong errors that the old code has too, so the kinds that were seen there have a pattern and a limit of their own, sized alike against the old limit of none. Any other violation fails at once, now in 3 to 10 times as many seeds.
What is given up: one seed that passed may now show a known bug unnoticed. A shift had that effect already.

| Test | Old limit | New limits | At `06143585` | Rate of the bug that is caught: before, now | Of other failures |
|---|--:|--:|--:|--:|--:|
| `lossy_dead_link.late_error` | 1 of 320 | 8 and 10 of 1920 | 2 and 3 | 1.47%, 0.75% | 0.93%, 0.88% |
| `lossy_verdict.agrees` | 2 of 500 | 6 and 0 of 1500 | 1 and 0 | 1.25%, 0.79% | Any fails |
| `shallow_verdict.agrees` | 65 of 163 | 242 and 6 of 652 | 209 and 1 | 46.59%, 40.34% | 1.82%, 1.81% |
| `shallow_verdict.agrees_further` | 125 of 336 | 658 and 10 of 2016 | 601 and 3 | 41.76%, 34.40% | 0.89%, 0.84% |
| `choked_verdict.agrees` | 290 of 400 | 1119 and 6 of 1600 | 1068 and 1 | 76.16%, 71.83% | 0.75%, 0.74% |
| `choked_verdict_200.agrees` | 197 of 200 | 591 and 0 of 600 | 580 and 0 | 99.59%, 99.22% | Any fails |
| `choked_verdict_100.agrees` | 200 of 200 | 800 and 6 of 800 | 799 and 1 | 100.00%, 100.00% | 1.49%, 1.47% |
| `choked_verdict_64.agrees` | 200 of 200 | 600 and 0 of 600 | 600 and 0 | 100.00%, 100.00% | Any fails |
| `policed_verdict.agrees` | 125 of 200 | 374 and 0 of 600 | 341 and 0 | 68.21%, 65.62% | Any fails |
| `choked_return.agrees` | 42 of 200 | 132 and 0 of 600 | 105 and 0 | 26.30%, 24.96% | Any fails |
| `slow_port_faults.late_error` | 1 of 50 | 6 and 0 of 150 | 1 and 0 | 9.14%, 7.74% | Any fails |
| `strays_in_turn.late_error` | 3 of 300 | 10 and 0 of 900 | 3 and 0 | 2.56%, 1.88% | Any fails |
| `long_path_in_time.late_error` | 16 of 60 | 94 and 4 of 300 | 73 and 0 | 37.64%, 36.03% | 4.87%, 3.03% |
| `calm_bursts.socket_overflows` | 10 of 50 | 74 and 0 of 300 | 55 and 0 | 31.56%, 29.10% | Any fails |
| `returning_engine.cut_ends_at_the_deadline` | 2 of 50 | 8 and 0 of 150 | 2 and 0 | 12.06%, 9.42% | Any fails |
| `lossiest_verdict.late_error` | 14 of 80 | 185 and 17 of 800 | 153 and 8 | 26.00%, 25.71% | 3.68%, 3.17% |
| `unwatched_respites.job_ends` | 6 of 60 | 40 and 0 of 300 | 25 and 0 | 18.79%, 17.00% | Any fails |
| `long_lossy_dead_link.late_error` | 40 of 40 | 120 and 0 of 120 | 119 and 0 | 100.00%, 100.00% | Any fails |
| `pause_hides_queue.job_ends` | 13 of 60 | 170 and 10 of 600 | 141 and 3 | 32.22%, 31.52% | 4.87%, 2.81% |
| `hidden_queue_cut.late_behind_a_second_queue` | 1 of 124 | 8 and 17 of 1116 | 2 and 8 | 3.77%, 1.29% | 2.39%, 2.28% |
| `hidden_queue_cut.wrong_node` | 2 of 176 | 16 and 0 of 704 | 7 and 0 | 3.53%, 3.43% | Any fails |
| `hidden_queue_pause.job_ends` | 2 of 450 | 8 and 1 of 1350 | 2 and 0 | 1.39%, 1.07% | 0.66%, 0.35% |
| `hidden_vote.agrees` | 14 of 60 | 45 and 0 of 180 | 30 and 0 | 34.05%, 30.88% | Any fails |
| `hidden_vote_of_many.agrees` | 32 of 60 | 93 and 0 of 180 | 75 and 0 | 64.44%, 58.02% | Any fails |
| `hidden_verdict.agrees` | 27 of 55 | 214 and 0 of 385 | 187 and 0 | 60.91%, 59.84% | Any fails |
| `choked_verdict_200.wrong_node_within_16_s` | 4 of 200 | 34 and 0 of 1000 | 20 and 0 | 4.52%, 4.50% | Any fails |
| `shallow_verdict.takes_over_7_s` | 2 of 500 | 13 and 0 of 2000 | 5 and 0 | 1.25%, 1.03% | Any fails |
| `lossy_dead_link.slow_step_taken_for_hang` | 2 of 319 | 13 and 8 of 1595 | 5 and 2 | 1.96%, 1.29% | 0.93%, 0.90% |
| `cards_and_faults.link_taken_for_needed` | 1 of 300 | 6 and 0 of 900 | 1 and 0 | 1.57%, 1.31% | Any fails |

The patterns of `lossy_dead_link.slow_step_taken_for_hang` and `cards_and_faults.link_taken_for_needed` named the times of one schedule, and now name the kind of violation.
`links_in_overload` 1300001107 is again [taken for a hang](bugs/judges-fault-lawful-schedules.md), and is held like the other such seeds: as an expected failure, and as a replay with `--crawl`.
Its job takes 116 s where it took 69, and 300 seeds around it send 3% more datagrams.

### The review

An independent reviewer (a model) reproduced the rates, and found the old limits wrong, with up to 42% of false alarms. It refused the first draft, whose second limit took any late or needless error and any hang.
A hang also ended a schedule before agreement and areas were judged. They now are, and `lossy_dead_link` is played with `--crawl` too. It also named two seeds that had become worse:

| Seed | Now | Finding |
|---|---|---|
| `hidden_queue_pause` 885 | It is taken for a hang. | It ends with `--crawl`, and breaks nothing. 1 of 4,000 fresh seeds does that, before and after. |
| `long_path_in_time` 5 | Its error is 7.03 s late, and was 5.85. | Of 2,000 seeds, 4 were 6 to 10 s late before, and 5 are now. |

## Two tests that shorter timers shifted

[Those timers](tails.md) came with both replacements, which an independent reviewer (a model) chose or checked.

- `cards_and_faults.link_is_not_needed` held that a call which inherits a spent vote's silence halts within about 2.25 s. The cut of its seed, 57, now falls one datagram later, so nothing is inherited.
  `step_after_rest` is that schedule, directed. It now has that bound, and the pin is deleted.
- `planted.resend_after_commit` searched `weather`, which found it in 1 seed of 600, and then in none of 1,000. It now searches `stalled_lanes`, which finds it in 25 of 600.
