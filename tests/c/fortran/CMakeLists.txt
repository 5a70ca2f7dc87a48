add_binding_program(fortran_api_test landfall_fortran check.f90 collectives.f90 memory.f90
                    any_type.f90 main.f90)
foreach(case allocation even_collectives uneven_collectives sections allreduce plans teams one_sided
             boxes any_type strings pointing_types parameterized_types extended_types any_strings
             copies misuse)
  add_binding_test(fortran.${case} fortran_api_test ${case})
endforeach()
# These save arrays of derived types: journal/bugs/newer-gfortran-refuses-documented-arrays.md.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU AND CMAKE_Fortran_COMPILER_VERSION VERSION_GREATER_EQUAL 15)
  set_tests_properties(fortran.any_type fortran.pointing_types fortran.extended_types fortran.misuse
                       PROPERTIES WILL_FAIL ON)
endif()
# A sanitizer's malloc keeps freed blocks back.
add_binding_test(fortran.expressions fortran_api_test copies expressions)
add_binding_test(fortran.plans_on_copies fortran_api_test plans copies)
set_property(TEST fortran.expressions fortran.plans_on_copies APPEND PROPERTY LABELS no-sanitizer)

# The code that gfortran makes for a call depends on how far it optimizes.
foreach(level O0 O2)
  add_binding_program(fortran_forms_${level} landfall_fortran check.f90 forms.F90)
  target_compile_options(fortran_forms_${level} PRIVATE -${level} -ffree-line-length-none)
  set_target_properties(fortran_forms_${level} PROPERTIES Fortran_MODULE_DIRECTORY forms_${level})
  add_binding_test(fortran.forms_${level} fortran_forms_${level})

  add_binding_program(fortran_unset_span_${level} landfall_fortran check.f90 unset_span.f90)
  # gfortran warns of the span that it has left unset.
  target_compile_options(fortran_unset_span_${level} PRIVATE -${level} -Wno-maybe-uninitialized)
  set_target_properties(fortran_unset_span_${level} PROPERTIES
                        Fortran_MODULE_DIRECTORY unset_span_${level})
  add_binding_test(fortran.unset_span_${level} fortran_unset_span_${level})
  # A sanitizer's malloc keeps freed blocks back.
  set_property(TEST fortran.unset_span_${level} APPEND PROPERTY LABELS no-sanitizer)
endforeach()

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

add_binding_test(fortran.large_record fortran_api_test large_record)
set_property(TEST fortran.large_record APPEND PROPERTY LABELS no-sanitizer)

add_binding_program(fortran_inherited_string landfall_fortran inherited_string.f90)
add_binding_test(fortran.inherited_string fortran_inherited_string)
# gfortran never frees that string.
set_property(TEST fortran.inherited_string APPEND PROPERTY LABELS no-sanitizer)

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
add_refusal_test(assumed_size_does_not_compile assumed_size.f90 lf_broadcast)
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
add_mpirun_test(fortran.example.with_mpi fortran_with_mpi)

add_binding_program(fortran_left_out "landfall_fortran;MPI::MPI_Fortran" left_out.f90)
add_mpirun_test(fortran.null_communicator fortran_left_out)

add_binding_program(fortran_agreed landfall_fortran agreed.f90)
add_binding_test(fortran.agreed fortran_agreed)
set_tests_properties(fortran.agreed PROPERTIES PASS_REGULAR_EXPRESSION "${all_passed}")
