add_binding_program(fortran_api_test landfall_fortran check.f90 collectives.f90 memory.f90
                    any_type.f90 main.f90)
foreach(case allocation even_collectives uneven_collectives sections allreduce plans teams one_sided
             boxes any_type misuse scalar_plan)
  add_binding_test(fortran.${case} fortran_api_test ${case})
endforeach()
# On entry to a BIND(C) procedure, gfortran 12 reads the first stride of an assumed-rank argument,
# even of a scalar, whose descriptor has none. The value goes unused, but AddressSanitizer objects.
set_property(TEST fortran.scalar_plan APPEND PROPERTY LABELS no-sanitizer)

add_binding_test(fortran.stops_without_stat fortran_api_test no_stat)
set_tests_properties(fortran.stops_without_stat PROPERTIES
  PASS_REGULAR_EXPRESSION "landfall: lf_broadcast: [^\n]*root" FAIL_REGULAR_EXPRESSION "went on")

function(add_refusal_test name source call)
  add_test(NAME fortran.${name}
           COMMAND ${CMAKE_Fortran_COMPILER} -fsyntax-only ${CMAKE_CURRENT_SOURCE_DIR}/${source}
                   -I$<TARGET_PROPERTY:landfall_fortran,Fortran_MODULE_DIRECTORY>)
  set_tests_properties(fortran.${name} PROPERTIES ENVIRONMENT LC_ALL=C TIMEOUT 60
    PASS_REGULAR_EXPRESSION "no specific subroutine for the generic .${call}")
endfunction()
add_refusal_test(mixed_types_do_not_compile mixed_types.f90 lf_alltoall)
add_refusal_test(assumed_size_does_not_compile assumed_size.f90 lf_broadcast)

add_binding_program(fortran_alltoall landfall_fortran ${examples}/fortran/alltoall.f90)
add_binding_program(fortran_step_loop landfall_fortran ${examples}/fortran/step_loop.f90)
add_binding_program(fortran_with_mpi "landfall_fortran;MPI::MPI_Fortran"
                    ${examples}/fortran/with_mpi.f90)
add_binding_test(fortran.example.alltoall fortran_alltoall)
add_binding_test(fortran.example.step_loop fortran_step_loop 8192 20)
add_mpirun_test(fortran.example.with_mpi fortran_with_mpi)
