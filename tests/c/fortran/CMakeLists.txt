add_binding_program(fortran_api_test landfall_fortran check.f90 collectives.f90 memory.f90
                    other_types.f90 grids.f90 main.f90)
foreach(case allocation even_collectives uneven_collectives sections allreduce plans teams one_sided
             boxes intrinsic_types strings bytes plans_on_copies misuse halos transposes
             grid_arrays)
  add_binding_test(fortran.${case} fortran_api_test ${case})
endforeach()

# The code that gfortran makes for a call depends on how far it optimizes.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  find_package(Python3 REQUIRED COMPONENTS Interpreter)
  foreach(level O0 O2)
    add_test(NAME fortran.forms_${level}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/forms/test_forms.py
                     --compiler ${CMAKE_Fortran_COMPILER} --level ${level}
                     --modules $<TARGET_PROPERTY:landfall_fortran,Fortran_MODULE_DIRECTORY>
                     --libraries $<TARGET_FILE:landfall_fortran> $<TARGET_FILE:landfall>
                     --launcher $<TARGET_FILE:landfall_cli>)
    set_tests_properties(fortran.forms_${level} PROPERTIES
                         TIMEOUT 600 PROCESSORS 2 COST 60 LABELS no-sanitizer)
  endforeach()
endif()

# A shared library that was built with 0.4.1 exports these names, for other types and signatures.
add_test(NAME fortran.shares_no_changed_name_with_0_4
         COMMAND ${CMAKE_NM} --extern-only --defined-only $<TARGET_FILE:landfall_fortran>)
set_tests_properties(fortran.shares_no_changed_name_with_0_4 PROPERTIES
  PASS_REGULAR_EXPRESSION "_MOD_lf_join" LABELS no-sanitizer
  FAIL_REGULAR_EXPRESSION " __landfall_; lf_fortran_(geometry|copy|strides)")

add_binding_test(fortran.stops_without_stat fortran_api_test no_stat)
add_binding_test(fortran.stops_within_write fortran_api_test no_stat_in_write)
set_tests_properties(fortran.stops_without_stat fortran.stops_within_write PROPERTIES
  PASS_REGULAR_EXPRESSION "landfall: lf_broadcast: [^\n]*root" FAIL_REGULAR_EXPRESSION "went on")

# libgfortran buffers standard error only if that is a file.
add_test(NAME fortran.message_follows_output
         COMMAND landfall_cli run --nodes 2 --ranks-per-node 3,2 -- sh -c
                 [["$0" no_stat_after_write 2>errors.$LANDFALL_RANK; paste -sd/ errors.$LANDFALL_RANK]]
                 $<TARGET_FILE:fortran_api_test>)
set_tests_properties(fortran.message_follows_output PROPERTIES TIMEOUT 120 PROCESSORS 2
  PASS_REGULAR_EXPRESSION "before the call/landfall: lf_broadcast: ")

# On one node, since Valgrind reports any unset byte that goes to a socket.
find_program(VALGRIND valgrind)
if(VALGRIND)
  add_binding_program(fortran_padded_types landfall_fortran padded_types.f90)
  add_test(NAME fortran.padded_types
           COMMAND landfall_cli run --ranks-per-node 2 --heap 8MiB --silence 1min --
                   ${VALGRIND} -q --error-exitcode=9 --leak-check=no $<TARGET_FILE:fortran_padded_types>)
  # Only with restarts does a checkpoint search for the units.
  add_test(NAME fortran.search_for_units
           COMMAND landfall_cli run --ranks-per-node 2 --heap 8MiB --silence 1min --max-restarts 1 --
                   ${VALGRIND} -q --error-exitcode=9 --leak-check=no $<TARGET_FILE:fortran_padded_types>)
  set_tests_properties(fortran.padded_types fortran.search_for_units PROPERTIES
                       TIMEOUT 120 PROCESSORS 2 LABELS no-sanitizer)
endif()

add_binding_program(fortran_two_stops "landfall_fortran;Threads::Threads" two_stops.c
                    fail_without_stat.f90)
target_compile_definitions(fortran_two_stops PRIVATE _GNU_SOURCE)
add_test(NAME fortran.second_stop_waits COMMAND fortran_two_stops)
set_tests_properties(fortran.second_stop_waits PROPERTIES TIMEOUT 50
  PASS_REGULAR_EXPRESSION "landfall: lf_barrier: .*the handlers have finished")

function(add_refusal_test name source call)
  add_test(NAME fortran.${name}
           COMMAND ${CMAKE_Fortran_COMPILER} -fsyntax-only ${CMAKE_CURRENT_SOURCE_DIR}/${source}
                   -I$<TARGET_PROPERTY:landfall_fortran,Fortran_MODULE_DIRECTORY>)
  set_tests_properties(fortran.${name} PROPERTIES ENVIRONMENT LC_ALL=C TIMEOUT 60
    PASS_REGULAR_EXPRESSION "no specific subroutine for the generic .${call}")
endfunction()
add_refusal_test(mixed_types_do_not_compile mixed_types.f90 lf_alltoall)
add_refusal_test(pointer_in_bytes_does_not_compile pointer_in_bytes.f90 lf_broadcast)
set_tests_properties(fortran.pointer_in_bytes_does_not_compile PROPERTIES
                     PASS_REGULAR_EXPRESSION "c_sizeof. intrinsic at .1. must be an interoperable")
add_refusal_test(planned_expressions_do_not_compile planned_expression.f90
                 "lf_plan_alltoall.*lf_plan_alltoallv.*lf_plan_allgather")
add_refusal_test(vector_subscripts_do_not_compile vector_subscripts.f90
                 "lf_plan_alltoall.*lf_array.*Error")

add_binding_program(fortran_alltoall landfall_fortran ${examples}/fortran/alltoall.f90)
add_binding_program(fortran_step_loop landfall_fortran ${examples}/fortran/step_loop.f90)
add_binding_program(fortran_with_mpi "landfall_fortran;MPI::MPI_Fortran"
                    ${examples}/fortran/with_mpi.f90)
add_binding_test(fortran.example.alltoall fortran_alltoall)
add_binding_test(fortran.example.step_loop fortran_step_loop 8192 20)
add_binding_program(fortran_shallow_water landfall_fortran ${examples}/fortran/shallow_water.f90)
add_test(NAME fortran.example.shallow_water
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/same-on-any-ranks $<TARGET_FILE:landfall_cli>
                 $<TARGET_FILE:fortran_shallow_water>)
set_tests_properties(fortran.example.shallow_water PROPERTIES TIMEOUT 120 PROCESSORS 2)
add_mpirun_test(fortran.example.with_mpi fortran_with_mpi)

add_binding_program(fortran_left_out "landfall_fortran;MPI::MPI_Fortran" left_out.f90)
add_mpirun_test(fortran.null_communicator fortran_left_out)

add_binding_program(fortran_agreed landfall_fortran agreed.f90)
add_binding_test(fortran.agreed fortran_agreed)
set_tests_properties(fortran.agreed PROPERTIES PASS_REGULAR_EXPRESSION "${all_passed}")
