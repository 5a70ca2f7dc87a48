find_package(CLI11 REQUIRED)

# The programs of tests/planted link the same objects.
add_library(simulator OBJECT campaign.cpp data_path_suites.cpp engine.cpp failure_judge.cpp letter_judge.cpp main.cpp
                             network.cpp hearing.cpp part.cpp rank.cpp rank_letters.cpp rank_passes.cpp rank_steps.cpp rank_touches.cpp
                             scenario.cpp script.cpp step_judge.cpp suites.cpp world.cpp)
target_link_libraries(simulator PUBLIC landfall_lane landfall_progress PRIVATE CLI11::CLI11)

add_executable(simulate)
target_link_libraries(simulate PRIVATE simulator)

# Runs the first seeds of a suite, in shards of one process each.
function(add_simulation suite shards seeds_per_shard)
  foreach(shard RANGE 1 ${shards})
    math(EXPR first "(${shard} - 1) * ${seeds_per_shard}")
    add_test(NAME sim.${suite}.${shard}
             COMMAND simulate ${suite} --first ${first} --count ${seeds_per_shard} --jobs 1)
    set_tests_properties(sim.${suite}.${shard} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 900)
  endforeach()
endfunction()

# Replays schedules that once broke a promise.
function(add_replay suite name)
  add_test(NAME sim.${suite}.${name} COMMAND simulate ${suite} --seed ${ARGN})
  set_tests_properties(sim.${suite}.${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 900)
endfunction()

# Runs `count` seeds from `first`. Some are expected to fail as `known` says, and none in any other way.
function(add_known_bug suite name first count known)
  add_test(NAME sim.${suite}.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect-only "${known}" $<TARGET_FILE:simulate> ${suite}
                   --first ${first} --count ${count} --jobs 1 --stop-after ${count})
  set_tests_properties(sim.${suite}.${name} PROPERTIES
                       LABELS "sim;no-sanitizer" SKIP_RETURN_CODE 77 TIMEOUT 900)
endfunction()

add_simulation(large 4 1)
set_property(TEST sim.large.2 sim.large.4 APPEND PROPERTY LABELS no-sanitizer)
add_simulation(memory 2 1)
set_property(TEST sim.memory.1 sim.memory.2 APPEND PROPERTY LABELS no-sanitizer)
add_simulation(overhead 1 3)
# Expected to fail: journal/bugs/cold-start-overhead.md.
add_replay(overhead known_cold_start_3 3)
add_replay(overhead known_cold_start_27 27)
set_tests_properties(sim.overhead.known_cold_start_3 sim.overhead.known_cold_start_27 PROPERTIES
                     PASS_REGULAR_EXPRESSION "VIOLATION datagrams exceed the blocks' own by 1[0-2]\\.")
set_property(TEST sim.overhead.1 sim.overhead.known_cold_start_3 sim.overhead.known_cold_start_27
             APPEND PROPERTY LABELS no-sanitizer)
add_simulation(short_queue 1 48)
add_replay(prompt smaller_standing_credit 200400029)
add_replay(short_queue four_sockets 22100001 25400007)
add_replay(prompt cold_start 200600034 204400169)
add_replay(staggered no_grant_unprompted 401000176)
add_simulation(prompt 1 300)
add_simulation(busy 1 400)
add_simulation(stalled_lanes 1 300)
add_simulation(moments 6 13)
add_simulation(tree 1 24)
add_simulation(sizes 2 100)
add_simulation(calm 1 60)
add_simulation(replay 1 100)
add_simulation(latecomer 1 1500)
add_simulation(echoes 1 500)
add_simulation(staggered 1 300)
add_simulation(lossy_cut 1 1000)
add_simulation(slow 2 400)
add_simulation(faults 6 500)
add_simulation(overlaps 3 500)
add_replay(overlaps fault_within_a_short_pause 12704965 15404616)
add_replay(overlaps late_heartbeat_after_a_pause 15706785 60014336)
add_replay(overlaps blame_after_own_outage 12608249)
add_replay(overlaps dead_rank_is_not_called_paused 21000172 20305914 23808380 20403127)
add_simulation(in_turn 1 500)
add_replay(in_turn late_heartbeats_in_a_cut 14900300)
add_replay(in_turn no_blame_for_a_lost_echo 50001168)
add_replay(in_turn paused_engine_blames_no_rank 21600411 22100806 24000974 25200963 20900754)
add_simulation(short_respites 1 300)
add_replay(short_respites pause_in_the_first_beat 205801297 300200279)
add_simulation(black_hole 1 200)
add_replay(black_hole at_a_crawl 1005216)
add_simulation(uplink 1 40)
add_simulation(slow_port 2 8)
add_replay(slow_port grants_behind_blocks 205000000)
add_simulation(slow_port_faults 1 30)
add_replay(slow_port_faults paused_rank_is_named 8001000 10700050 11100147 13300060 14100087 16300143)
add_replay(slow_port_faults probes_hide_no_dead_link 30000792)
add_replay(slow_port_faults late_decision 200500383 202500493)
add_replay(slow_port_faults two_dead_links 205000411)
add_replay(slow_port_pause new_queue_after_a_pause 204300166 9330966)
add_simulation(slow_verdict 1 100)
add_simulation(links_in_overload 1 100)
add_replay(links_in_overload slow_both_ways 335)
add_simulation(long_path 1 150)
add_simulation(far_apart 1 16)
add_simulation(lost_contacts 1 30)
add_simulation(cuts_at_leaving 1 1000)
add_simulation(queued_vote 1 100)
add_simulation(suspension 1 200)
add_simulation(crowded_alarm 1 100)
add_simulation(late_decisions 1 200)
add_simulation(entangled 3 300)
add_simulation(entangled_faults 3 300)
add_simulation(weather 6 500)

# Expected failures: the README lists them under "Known issues".
add_known_bug(slow_silence agrees 0 600 "P4: rank [0-9]+ had no error")
add_known_bug(unseen_queue late_error 650 100 "P4: rank [0-9]+ (was given the wrong cause|had no error)")
add_known_bug(hidden_queue_cut wrong_node 0 300 "P4: rank [0-9]+ (was given the wrong cause|had no error)")
add_known_bug(hidden_queue_pause job_ends 280 300 "P7: (rank [0-9]+ failed|the job hangs)")
