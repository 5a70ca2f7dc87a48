find_package(CLI11 REQUIRED)

add_library(restart_simulator OBJECT faults.cpp judge.cpp main.cpp program.cpp shutdowns.cpp
                                     disks.cpp slowness.cpp world.cpp)
target_link_libraries(restart_simulator PUBLIC landfall_attempts CLI11::CLI11)

add_executable(simulate-restarts)
target_link_libraries(simulate-restarts PRIVATE restart_simulator)
add_test(NAME restart.simulator COMMAND simulate-restarts --count $<IF:$<CONFIG:Sanitize>,300,5000>)
add_test(NAME restart.simulator.twins
         COMMAND simulate-restarts --theme twins --count $<IF:$<CONFIG:Sanitize>,200,3000>)
add_test(NAME restart.simulator.data
         COMMAND simulate-restarts --theme data --count $<IF:$<CONFIG:Sanitize>,20,400>)
add_test(NAME restart.simulator.followers
         COMMAND simulate-restarts --followers --count $<IF:$<CONFIG:Sanitize>,150,3000>)
add_test(NAME restart.simulator.followers.twins
         COMMAND simulate-restarts --followers --theme twins --count $<IF:$<CONFIG:Sanitize>,60,1500>)
add_test(NAME restart.simulator.followers.data
         COMMAND simulate-restarts --followers --theme data --count $<IF:$<CONFIG:Sanitize>,10,200>)
add_test(NAME restart.simulator.coordinators
         COMMAND simulate-restarts --theme coordinators --count $<IF:$<CONFIG:Sanitize>,10,300>)
add_test(NAME restart.simulator.shutdowns
         COMMAND simulate-restarts --shutdowns --count $<IF:$<CONFIG:Sanitize>,50,1000>)
add_test(NAME restart.simulator.shutdowns.followers
         COMMAND simulate-restarts --shutdowns --followers --count $<IF:$<CONFIG:Sanitize>,30,500>)
add_test(NAME restart.simulator.shutdowns.twins
         COMMAND simulate-restarts --shutdowns --theme twins --count $<IF:$<CONFIG:Sanitize>,30,500>)
add_test(NAME restart.simulator.rolling
         COMMAND simulate-restarts --theme rolling --count $<IF:$<CONFIG:Sanitize>,10,300>)
add_test(NAME restart.simulator.followers.rolling
         COMMAND simulate-restarts --followers --theme rolling --count $<IF:$<CONFIG:Sanitize>,6,150>)
add_test(NAME restart.simulator.slow
         COMMAND simulate-restarts --theme slow --count $<IF:$<CONFIG:Sanitize>,10,200>)
add_test(NAME restart.simulator.followers.slow
         COMMAND simulate-restarts --followers --theme slow --count $<IF:$<CONFIG:Sanitize>,6,100>)
set_tests_properties(restart.simulator restart.simulator.twins restart.simulator.data
                     restart.simulator.followers restart.simulator.followers.twins
                     restart.simulator.shutdowns restart.simulator.shutdowns.followers
                     restart.simulator.shutdowns.twins restart.simulator.slow restart.simulator.followers.slow
                     restart.simulator.rolling restart.simulator.followers.rolling
                     restart.simulator.followers.data restart.simulator.coordinators PROPERTIES
                     LABELS "sim;no-tsan" TIMEOUT 300)

foreach(variant IN ITEMS general twins "general;--followers;--shutdowns")
  string(REPLACE ";--" . name "restart.simulator.disks.${variant}")
  add_test(NAME ${name}
           COMMAND simulate-restarts --disks --theme ${variant} --count $<IF:$<CONFIG:Sanitize>,8,200>)
  set_tests_properties(${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

foreach(variant IN ITEMS twins "twins;--shutdowns")
  string(REPLACE ";--" . name "restart.simulator.dead_disks.${variant}")
  add_test(NAME ${name} COMMAND simulate-restarts --disks --dead-disks --theme ${variant}
                                --seed 1200 --count $<IF:$<CONFIG:Sanitize>,8,200>)
  set_tests_properties(${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

foreach(variant IN ITEMS general twins "general;--followers;--shutdowns;--disks")
  string(REPLACE ";--" . name "restart.simulator.long_runs.${variant}")
  add_test(NAME ${name}
           COMMAND simulate-restarts --long-runs --theme ${variant} --count $<IF:$<CONFIG:Sanitize>,20,500>)
  set_tests_properties(${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

foreach(variant IN ITEMS general twins data slow rolling "general;--followers" "twins;--followers;--shutdowns"
                         "general;--shutdowns;--disks;--dead-disks" "general;--long-runs")
  string(REPLACE ";--" . name "restart.simulator.min_nodes.${variant}")
  add_test(NAME ${name}
           COMMAND simulate-restarts --min-nodes --theme ${variant} --count $<IF:$<CONFIG:Sanitize>,8,200>)
  set_tests_properties(${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

# In seed 73, all machines crash just after the run has succeeded.
foreach(variant IN ITEMS general "general;--followers;--shutdowns")
  string(REPLACE ";--" . name "restart.simulator.dead_disks.${variant}")
  add_test(NAME ${name} COMMAND simulate-restarts --disks --dead-disks --theme ${variant}
                                --count $<IF:$<CONFIG:Sanitize>,8,200>)
  set_tests_properties(${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

# A holder that only the planner misses, and pieces that are on their way to successors.
add_test(NAME restart.simulator.disks.unheard_holder COMMAND simulate-restarts --disks --seed 248)
foreach(seed 403 1123)
  add_test(NAME restart.simulator.disks.late_heir_${seed}
           COMMAND simulate-restarts --disks --theme rolling --seed ${seed})
endforeach()

# The first seeds do not reach three of the planted bugs below, so the product must also pass those that do.
add_test(NAME restart.simulator.reboots COMMAND simulate-restarts --seed 15000 --count 500)
add_test(NAME restart.simulator.memory COMMAND simulate-restarts --seed 21000 --count 200)
add_test(NAME restart.simulator.spares COMMAND simulate-restarts --theme twins --seed 75000 --count 800)
set_tests_properties(restart.simulator.reboots restart.simulator.memory restart.simulator.spares
                     PROPERTIES LABELS "sim;no-sanitizer" TIMEOUT 300)

# Both holders of a restored piece are lost, and a launcher that was cut off has it.
add_test(NAME restart.simulator.earlier_holder COMMAND simulate-restarts --theme twins --seed 234879)
# A launcher hears of an heir's pieces only after their first holder has left.
add_test(NAME restart.simulator.late_heir
         COMMAND simulate-restarts --theme twins --followers --shutdowns --seed 15972)
# A launcher is told to end while its vote is lent to a plan that never begins.
add_test(NAME restart.simulator.leaving_lender
         COMMAND simulate-restarts --followers --shutdowns --seed 102836)

# The same, and the plan is given up only after the lender could have left.
add_test(NAME restart.simulator.early_lender
         COMMAND simulate-restarts --followers --shutdowns --min-nodes --seed 2926)
# All ranks have left, and only an heir of some launchers is idle.
add_test(NAME restart.simulator.heir_of_finishers COMMAND simulate-restarts --followers --shutdowns --seed 1551)

add_executable(agreement_test agreement_test.cpp coordinators_test.cpp dead_links_test.cpp pace_test.cpp
                              ending_test.cpp surplus_test.cpp traces_test.cpp
                              ${PROJECT_SOURCE_DIR}/src/checkpoint/keepers.cpp)
target_link_libraries(agreement_test PRIVATE landfall_attempts GTest::gtest_main)
gtest_discover_tests(agreement_test TEST_PREFIX restart. DISCOVERY_MODE PRE_TEST
                     PROPERTIES TIMEOUT 60)

# Checks the simulator, as tests/planted does: the bug goes into a copy of one file, whose symbols
# take the place of the original's. Where a bug is rare, the search begins near a seed that shows it.
file(CONFIGURE OUTPUT bugs.hpp CONTENT "")
function(plant_in_launcher name caught_as file find replace)
  set(source ${PROJECT_SOURCE_DIR}/src/launcher/restart/${file})
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DFIND=${find}"
            "-DREPLACE=${replace}" -P ${PROJECT_SOURCE_DIR}/tests/planted/plant.cmake)
  add_executable(planted_${name} ${copy})
  set_target_properties(planted_${name} PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_options(planted_${name} PRIVATE -Wno-unused -Wno-unused-parameter)
  target_link_libraries(planted_${name} PRIVATE restart_simulator)
  add_test(NAME restart.planted.${name} COMMAND planted_${name} --count 50000 ${ARGN})
  set_tests_properties(restart.planted.${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "VIOLATION (${caught_as})" LABELS "sim;no-sanitizer" TIMEOUT 300)
endfunction()

plant_in_launcher(no_quorum_of_memory "P8: (began|restored)" planner.cpp
                  "&Status::caught_up) <= spares" "&Status::caught_up) < 0" --seed 21000)
plant_in_launcher(node_ranks_vote "P8: two attempts" planner.cpp
                  "trusts_operator && each->vouches" "trusts_operator" --theme twins --seed 500)
plant_in_launcher(half_of_the_votes_are_enough "P8: (two attempts|restored|began)" roll.cpp
                  "candidates.size() / 2 + 1" "candidates.size() / 2" --theme twins)
plant_in_launcher(old_voters_are_dropped_at_once "P8: (two attempts|restored)" roll.cpp
                  "std::erase(next.electorates, aim)" "next.electorates.clear()" --theme twins)
plant_in_launcher(heirs_forget_their_attempts "P8: (began|restored)" planner.cpp
                  "heir.vote.started > known_ballot_" "false" --theme twins)
plant_in_launcher(a_node_that_gives_up_ends_the_run "P8: (began|two attempts)|finished"
                  run_ties.cpp "if (has_outcome(peer.phase)) {"
                  "if (has_outcome(peer.phase) || (peer.has_given_up() && peer.launcher < rules_.places)) {"
                  --theme twins)
plant_in_launcher(a_spare_that_gives_up_ends_the_run "P8: (began|two attempts)|finished"
                  run_ties.cpp "if (has_outcome(peer.phase)) {"
                  "if (has_outcome(peer.phase) || (peer.has_given_up() && peer.launcher >= rules_.places)) {"
                  --theme twins --seed 75000)
plant_in_launcher(a_twin_answers_for_a_holder lost planning.cpp
                  "unheard_holders.empty()" "true" --theme twins)
plant_in_launcher(only_one_twin_is_asked lost planning.cpp "idle.push_back(&status)"
                  "if (&status == &self_ || each == &roster_.best(status.launcher)) idle.push_back(&status)" --theme twins)
plant_in_launcher(copies_have_no_origin "lost|P8: a job that could" ledger.cpp
                  "checkpoint.origin()" "checkpoint.id")
plant_in_launcher(votes_never_move "P8: a job that could" roll.cpp
                  "each.standing == Candidacy::Standing::absent && " "")
plant_in_launcher(data_network_is_ignored data dead_links.cpp
                  "each != status.incarnation" "false" --theme data)
plant_in_launcher(unformed_attempts_count "P8: a job that could" restart_budget.cpp
                  "reaping.have_joined || !reaping.saw_silence" "true" --theme data)
plant_in_launcher(spares_may_begin "P8: began afresh" planner.cpp
                  "each->launcher >= places" "false")
plant_in_launcher(a_met_job_is_forgotten "P8: began afresh" run_ties.cpp
                  "self_.heard_of_run = peer.run" "self_.heard_of_run = 0" --seek "P8: began afresh")
plant_in_launcher(newest_counts_as_confirmed "P8: a job that could" planner.cpp
                  "each->stored.id < base.id" "each->stored.id > base.id")
plant_in_launcher(lost_pieces_go_unnoticed "P8: .* not whole" planner.cpp
                  "if (!base.exists()) return {}" "if (true) return {}")
plant_in_launcher(reboot_counts_as_caught_up "P8: (began|restored)|runs" attempt_agreement.cpp
                  "running < rules_.places - member->history.shortfall" "false")
plant_in_launcher(stale_plans_are_accepted P8 planning.cpp
                  "seen.incarnation != self_.incarnation || seen.ballot != self_.ballot"
                  "plan->tag == self_.tag")
plant_in_launcher(stored_counts_as_confirmed "P8: a job that could|runs" ledger.cpp
                  "stored_ = checkpoint" "confirm((stored_ = checkpoint).id)")
plant_in_launcher(one_node_decides_success outcome attempt_watch.cpp
                  "fate = Fate::succeeded"
                  "for (const auto& each : roster_.all()) roster_.fate_of(each.first) = Fate::succeeded")
plant_in_launcher(silence_restarts_a_finished_job "finished|runs" attempt_watch.cpp
                  "emplace(peer.fate, place)"
                  "emplace(peer.is_present || peer.fate != Fate::unknown ? peer.fate : Fate::broken, place)")
plant_in_launcher(any_failure_is_obeyed runs run_ties.cpp
                  "if (!is_our_run)" "if (!is_our_run && !(knew_it && peer.phase == LauncherPhase::failed))")
plant_in_launcher(one_restart_too_many limit restart_budget.cpp
                  "restarts >= last_restart()" "restarts > last_restart()")
plant_in_launcher(a_restore_counts_as_headway limit restart_budget.cpp
                  "self_.headway.is_passed_by(confirmed)" "true" --long-runs)
plant_in_launcher(headway_is_ignored "limit: a job gave up" restart_budget.cpp
                  "self_.headway.is_passed_by(confirmed)" "false" --long-runs)
plant_in_launcher(reason_is_repeated message restart_budget.cpp
                  "self_.cause.substr(0, self_.cause.find(limit))" "self_.cause")
plant_in_launcher(paused_spares_are_not_awaited "P8: began afresh" planning.cpp
                  "is_first && !unmet_spares().empty()" "false")

# These show only where launchers are told to end.
plant_in_launcher(pieces_are_not_handed_on "P8: a job that could" leaving.cpp
                  "is_needless || is_hopeless" "true" --shutdowns)
plant_in_launcher(heirs_forget_what_was_stored "P8: a job that could" planner.cpp
                  "histories.push_back(&inherited)" "continue" --shutdowns)
plant_in_launcher(handing_on_is_not_awaited "P8: a job that could" attempt_agreement.cpp
                  "if (news.is_leaving)" "if (false)" --shutdowns)
plant_in_launcher(successors_are_not_awaited "P8: a job that could" leaving.cpp
                  "std::ssize(told) == state_.launchers()" "true" --theme rolling)

# These show only where machines have disks.
plant_in_launcher(traces_are_ignored "P8: began afresh" trace_keeper.cpp
                  "if (names.empty()) return" "if (true) return" --disks)
plant_in_launcher(any_old_record_is_enough "P8: (two attempts|restored|began afresh after)"
                  vote_keeper.cpp "has_lost_disk_ && is_old_record_enough()" "has_lost_disk_"
                  --disks --dead-disks --theme twins --seed 1200)

# These show only where machines are slow, or ranks hang.
plant_in_launcher(useless_moves_are_repeated "move: one that" job_pace.cpp
                  "best_pace_ <= kLeastGain * last_move->second" "false" --theme slow)
plant_in_launcher(slow_machines_are_planned_again move planner.cpp
                  "&& each->history.was_slow" "&& false" --theme slow)
plant_in_launcher(hangs_go_unnoticed "move: the restarts|progress" job_pace.cpp
                  "if (!is_stalled ||" "if (true ||" --theme slow)

# These show only where a job may shrink.
plant_in_launcher(jobs_never_shrink "P8: a job that could" planner.cpp
                  "is_first && !size.resumes ? places : places - size.slack" "places" --min-nodes)
plant_in_launcher(jobs_never_grow size job_pace.cpp "!welcome.empty()" "false" --min-nodes)
plant_in_launcher(checkpoints_forget_their_size "P8: a job that could" planner.cpp
                  "held(places - base.shortfall)" "held(places)" --min-nodes)

# These show only where some launchers are followers.
plant_in_launcher(followers_decide_success outcome attempt_watch.cpp
                  "listed < state_.plan_size()" "false" --followers)
plant_in_launcher(old_news_introduce_a_newcomer runs attempt_watch.cpp
                  "peer.status.newcomers == newcomers" "true" --followers)
plant_in_launcher(followers_are_not_surveyed data planning.cpp
                  "(is_surveyed && " "(" --followers --theme data)
plant_in_launcher(only_new_members_are_surveyed data dead_links.cpp
                  "!saw_silence" "true" --followers --theme data)
plant_in_launcher(nobody_searches "P8: a job that could" roster.cpp
                  "own.role != Role::stand_in" "true" --theme coordinators)
plant_in_launcher(node_0_may_be_a_follower "P8: a job that could" roster.cpp
                  "std::ranges::count(first_nodes_, own.id()) > 0" "false" --theme coordinators)
plant_in_launcher(stand_ins_call_all growth roster.cpp
                  "2 * std::ssize(present_) > succession_.launchers()" "true" --followers)
