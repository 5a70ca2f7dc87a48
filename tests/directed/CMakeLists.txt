find_package(CLI11 REQUIRED)

add_library(directed OBJECT link_schedules.cpp main.cpp play.cpp program.cpp queue_schedules.cpp
                            step_schedules.cpp verdict_schedules.cpp)
target_link_libraries(directed PUBLIC simulator PRIVATE CLI11::CLI11)
add_executable(direct)
target_link_libraries(direct PRIVATE directed simulator)

# Copies of the library's files, in which each part of parts.cmake can be left out. They define every
# symbol of their originals, so the linker leaves those in the archives.
add_library(switched_parts OBJECT)
target_link_libraries(switched_parts PRIVATE simulator)
target_include_directories(switched_parts PRIVATE .)
function(part name file)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/switched/${file})
  get_target_property(copies switched_parts SOURCES)
  if(copy IN_LIST copies)
    return()
  endif()
  add_custom_command(OUTPUT ${copy} DEPENDS ${PROJECT_SOURCE_DIR}/src/${file} parts.cmake add_switches.cmake VERBATIM
    COMMAND ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR}/src -DFILE=${file} -DCOPY=${copy}
            -P ${CMAKE_CURRENT_SOURCE_DIR}/add_switches.cmake)
  target_sources(switched_parts PRIVATE ${copy})
endfunction()
include(parts.cmake)

add_executable(direct_without)
target_link_libraries(direct_without PRIVATE directed simulator switched_parts)
# Shows whether the seeds of a suite still need a part.
add_executable(simulate_without EXCLUDE_FROM_ALL)
target_link_libraries(simulate_without PRIVATE simulator simulator_main switched_parts)

function(add_direction name)
  add_test(NAME sim.directed.${name} COMMAND ${ARGN})
  set_tests_properties(sim.directed.${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endfunction()

# schedule(NAME BROKEN PART...): every seed passes, and without any one of the parts, every seed breaks
# the promise that the regular expression BROKEN names.
function(schedule name broken)
  add_direction(${name} direct ${name} --count $<IF:$<CONFIG:Sanitize>,4,40>)
  foreach(part IN LISTS ARGN)
    add_direction(${name}.without_${part} direct_without ${name} --count 10 --expect "${broken}:")
    set_property(TEST sim.directed.${name}.without_${part} PROPERTY ENVIRONMENT WITHOUT=${part})
    set_property(TEST sim.directed.${name}.without_${part} APPEND PROPERTY LABELS no-sanitizer)
  endforeach()
endfunction()

# Every event happens, and every seed then splits the step.
function(open_split name)
  add_direction(${name} direct ${name} --count $<IF:$<CONFIG:Sanitize>,4,40>
                --expect "P6: call [0-9]+ [(][a-z]+[)] succeeded on .* s[)]$")
endfunction()

schedule(late_block "P[15]" vote_awaits_blocks)
schedule(late_entry P5 vote_awaits_entries)
schedule(block_of_last_step "P[125]" blocks_name_their_step)
schedule(blocks_between_steps P2 closing.stops_late_blocks closing.stops_early_blocks)
schedule(crash_before_vote P5 verdict_presumes_nothing)

schedule(step_after_rest "P[47]" spent_vote_is_excused excuse_ends_with_a_need)
schedule(put_over_dead_link P4 put_needs_its_link)

schedule(vote_of_pair_behind_data P6 confirmation following doubts_for_the_lost)
schedule(vote_behind_data P6 following doubts_for_the_lost)
schedule(data_behind_decision P6 deposit second_keeper keeper_logs)
schedule(data_before_decision P6 deposit receipts)
schedule(confirmers_behind_data P6 all_confirm)
schedule(both_ways_slow P6 confirmation following doubts_for_the_lost sparse_arrivals growing_queue)

schedule(far_decision P6 news_is_awaited volunteering)
schedule(relayed_decision P6 news_is_awaited)
schedule(question_before_echo P6 echo_is_awaited)
schedule(decision_lost_until_parting P6 parting_decisions)
schedule(echoes_lost_until_parting P6 parting_echoes)
schedule(verdict_stands_before_echo P6 standing_verdict_awaits_echo echo_is_awaited)
schedule(first_of_many_decisions_lost P6 distant_repeats)
schedule(starved_holder P6 starvation_is_allowed)

schedule(late_first_echo P6 first_echo_is_awaited)
schedule(first_echoes_lost P6 first_echo_leaves_at_once first_echo_is_repeated)
schedule(late_first_answer P6 first_answer_is_no_latecomer news_is_awaited)
schedule(floods_lost_among_heartbeats P6 heartbeat_keeps_a_member)
schedule(lull_of_a_trip P6 lag_is_allowed)
schedule(news_at_deadline P6 ranks_learn_of_delay)
schedule(decisions_lost_again_and_again P4 repairs)

schedule(decisions_behind_slow_port P6 news_is_awaited)
schedule(choked_ports P6 choking news_is_awaited)
schedule(heartbeats_fill_ports P6 halt_is_progress news_is_awaited)
schedule(dying_machine "this never happened" head_start)
schedule(dated_question "this never happened" votes_are_dated)
schedule(starved_in_turn P7 wait_for_core_is_life)
schedule(starved_for_good P4 long_wait_is_a_pause)
schedule(deaf_node_at_leaving P6 leaving_is_published)

# Expected failures: journal/bugs/hidden-queue.md.
open_split(both_ways_hidden)
open_split(heartbeats_hide_verdict)
# Likewise: journal/directed-schedules.md.
open_split(far_decision_lost)
open_split(starved_at_deadline)
