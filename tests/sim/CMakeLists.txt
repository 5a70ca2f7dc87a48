find_package(CLI11 REQUIRED)

# The programs of tests/planted link the same objects.
add_library(simulator OBJECT campaign.cpp engine.cpp failure_judge.cpp letter_judge.cpp main.cpp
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

add_simulation(large 4 1)
set_property(TEST sim.large.2 sim.large.4 APPEND PROPERTY LABELS no-sanitizer)
add_simulation(memory 2 1)
set_property(TEST sim.memory.1 sim.memory.2 APPEND PROPERTY LABELS no-sanitizer)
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
add_simulation(in_turn 1 500)
add_simulation(black_hole 1 200)
add_simulation(uplink 1 40)
add_simulation(slow_port 2 8)
add_simulation(slow_port_faults 1 30)
add_simulation(slow_verdict 1 100)
add_simulation(suspension 1 200)
add_simulation(crowded_alarm 1 100)
add_simulation(late_decisions 1 200)
add_simulation(entangled 3 300)
add_simulation(entangled_faults 3 300)
add_simulation(weather 6 500)
