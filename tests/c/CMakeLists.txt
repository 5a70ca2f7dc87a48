# The C API and the Fortran module, on real jobs of five ranks on two nodes.
set(examples ${PROJECT_SOURCE_DIR}/examples)
set(CMAKE_C_STANDARD 99)
find_package(MPI REQUIRED)

function(add_binding_program name library)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE ${library})
  target_compile_options(${name} PRIVATE -Wpedantic ${LANDFALL_STRICT_FORTRAN})
endfunction()

function(add_binding_test name program)
  add_test(NAME ${name} COMMAND landfall_cli run --nodes 2 --ranks-per-node 3,2 --
                                $<TARGET_FILE:${program}> ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 120 PROCESSORS 2)
endfunction()

function(add_mpirun_test name program)
  add_test(NAME ${name}
           COMMAND ${in_own_tmpdir} ${MPIEXEC_EXECUTABLE} --allow-run-as-root --oversubscribe
                   --mca btl self,vader -np 4 $<TARGET_FILE:${program}>)
  set_tests_properties(${name} PROPERTIES TIMEOUT 120 PROCESSORS 2 LABELS no-sanitizer)
endfunction()

add_binding_program(c_api_test landfall main.c collectives.c one_sided.c errors.c grids.c)
foreach(case arrays grids
             identity even_collectives uneven_collectives allreduce plans teams put_and_get atomics
             misuse mismatch abort insight bad_bootstrap error_at_exit root_only_arrays)
  add_binding_test(c.${case} c_api_test ${case})
endforeach()
# The launcher reports this job as failed, so each rank has to say that it passed.
string(REPEAT "passed.*" 5 all_passed)
set_tests_properties(c.abort PROPERTIES PASS_REGULAR_EXPRESSION "${all_passed}")

add_binding_program(c_alltoall landfall ${examples}/c/alltoall.c)
add_binding_program(c_step_loop landfall ${examples}/c/step_loop.c)
add_binding_program(c_with_mpi "landfall;MPI::MPI_C" ${examples}/c/with_mpi.c)
add_binding_test(c.example.alltoall c_alltoall)
add_binding_test(c.example.step_loop c_step_loop 8192 20)
add_mpirun_test(c.example.with_mpi c_with_mpi)

if(LANDFALL_FORTRAN)
  add_subdirectory(fortran)
endif()
