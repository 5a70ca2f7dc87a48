find_package(CLI11 REQUIRED)

add_library(disk_simulator OBJECT judge.cpp main.cpp medium.cpp)
target_link_libraries(disk_simulator PUBLIC landfall_disk CLI11::CLI11)

add_executable(simulate-disk)
target_link_libraries(simulate-disk PRIVATE disk_simulator)
add_test(NAME restart.disk.simulator COMMAND simulate-disk --count $<IF:$<CONFIG:Sanitize>,10,200>)
add_test(NAME restart.disk.tight_simulator
         COMMAND simulate-disk --tight --count $<IF:$<CONFIG:Sanitize>,10,100>)
set_tests_properties(restart.disk.simulator restart.disk.tight_simulator
                     PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)

foreach(name drain many_writers)
  add_executable(${name}_test ${name}_test.cpp medium.cpp)
  target_link_libraries(${name}_test PRIVATE landfall_disk GTest::gtest_main)
  add_test(NAME restart.disk.${name} COMMAND ${name}_test)
  set_tests_properties(restart.disk.${name} PROPERTIES LABELS "sim;no-tsan" TIMEOUT 300)
endforeach()

# As in ../sim. The product passes the same seeds.
file(CONFIGURE OUTPUT bugs.hpp CONTENT "")
function(plant_in_writer name caught_as file find replace)
  set(source ${PROJECT_SOURCE_DIR}/src/checkpoint/disk/${file})
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  add_custom_command(OUTPUT ${copy} DEPENDS ${source} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DCOPY=${copy} "-DFIND=${find}"
            "-DREPLACE=${replace}" -P ${PROJECT_SOURCE_DIR}/tests/planted/plant.cmake)
  add_executable(planted_${name} ${copy})
  set_target_properties(planted_${name} PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_options(planted_${name} PRIVATE -O0 -Wno-unused -Wno-unused-parameter)
  target_link_libraries(planted_${name} PRIVATE disk_simulator)
  # A bug may break several rules, and which shows first changes with any call to the disk.
  string(REPLACE "|" ";" sought "${caught_as}")
  add_test(NAME restart.disk.planted.${name} COMMAND planted_${name} --count 200 --seek ${sought})
  set_tests_properties(restart.disk.planted.${name} PROPERTIES
    PASS_REGULAR_EXPRESSION "VIOLATION (${caught_as})" LABELS "sim;no-sanitizer" TIMEOUT 300)
endfunction()

plant_in_writer(files_are_not_synced "P9: a sealed" scribe.cpp "output->sync()" "")
plant_in_writer(names_of_parts_are_not_synced "P9: a sealed" scribe.cpp
                "storage_.sync_folder(home)" "")
plant_in_writer(name_of_record_is_not_synced "P9: step|P9: none" scribe.cpp
                "{home, folder_.path()}" "{folder_.path()}")
plant_in_writer(name_of_checkpoint_is_not_synced "P9: step|P9: none" scribe.cpp
                "{home, folder_.path()}" "{home}")
plant_in_writer(parents_are_not_synced "P9: step" tenancy.cpp
                "sync_upwards(storage, draft)" "storage.sync_folder(draft)")
plant_in_writer(a_replaced_job_goes_on "P9: a job reports" tenancy.cpp
                "void Tenancy::check() const {" "void Tenancy::check() const { return@SEMICOLON@")
plant_in_writer(a_superseded_run_claims "P9: a superseded" tenancy.cpp
                "if (is_superseded(newest, right))" "if (false)")
plant_in_writer(nobody_stands_in "P9: step" drain.cpp "if (!is_there) write" "if (false) write")
