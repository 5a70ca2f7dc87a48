if(NOT TARGET landfall_mpi)
  return()
endif()
enable_language(Fortran)
find_package(MPI REQUIRED COMPONENTS C OPTIONAL_COMPONENTS Fortran)
add_subdirectory(${PROJECT_SOURCE_DIR}/examples/mpi examples)

set(environment
  LANDFALL_MPI_REPORT=1 GTEST_COLOR=no
  OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
  OMPI_MCA_rmaps_base_oversubscribe=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
  OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1
  OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo UCX_TLS=self,sm)

# Runs six ranks of a program on three emulated nodes. It must end as OUTCOME (succeeds or fails)
# and print PATTERN. The library is preloaded unless NO_PRELOAD is given.
function(add_mpi_test name outcome pattern program)
  cmake_parse_arguments(PARSE_ARGV 4 arg NO_PRELOAD FILTER ENVIRONMENT)
  set(preload $<IF:$<BOOL:${arg_NO_PRELOAD}>,-,$<TARGET_FILE:landfall_mpi>>)
  if(arg_FILTER)
    set(filter --gtest_filter=${arg_FILTER})
  endif()
  add_test(NAME mpi.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect ${outcome} ${pattern}
            ${MPIEXEC_EXECUTABLE} ${MPIEXEC_NUMPROC_FLAG} 6
            ${CMAKE_CURRENT_SOURCE_DIR}/as-rank ${preload} ${program} ${filter})
  set_tests_properties(mpi.${name} PROPERTIES TIMEOUT 120 PROCESSORS 6 LABELS no-sanitizer
                       ENVIRONMENT "${environment};${arg_ENVIRONMENT}")
endfunction()

add_executable(mpi_tests main.cpp compare.cpp
  buffers_test.cpp callbacks_test.cpp communicators_test.cpp errors_test.cpp fall_back_test.cpp)
target_compile_definitions(mpi_tests PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(mpi_tests PRIVATE GTest::gtest MPI::MPI_C)
add_dependencies(mpi_tests landfall_mpi)
set(tests $<TARGET_FILE:mpi_tests>)

set(all_carried "carried ([1-9][0-9]*) of \\1 MPI calls")
foreach(suite Buffers Communicators Threads Progress Errors)
  add_mpi_test(${suite} succeeds ${all_carried} ${tests} FILTER ${suite}.*)
endforeach()
add_mpi_test(Buffers.hostile_network succeeds ${all_carried} ${tests} FILTER Buffers.Every*
             ENVIRONMENT LANDFALL_NETWORK=hostile)
add_mpi_test(Callbacks succeeds ${all_carried} ${tests} FILTER Callbacks.*)
add_mpi_test(Finalize succeeds "MPI_Alltoall 7 of 7" ${tests} FILTER Finalize.*)
foreach(test OnTheWorld OnACommunicatorsFirstCall)
  add_mpi_test(Unmatched.${test} succeeds "PASSED.* 1 test" ${tests} FILTER Unmatched.${test})
endforeach()
add_mpi_test(Files succeeds "carried ([0-9]+) of \\1 MPI calls" ${tests} FILTER Files.*)
add_mpi_test(FallBack succeeds
             "MPI_Alltoall 1 of 1, MPI_Alltoallv 0 of 1, MPI_Allgather 0 of 3, MPI_Scatterv 0 of 3"
             ${tests} FILTER FallBack.*)

foreach(test OnACommunicatorInUse OnACommunicatorsFirstCall)
  add_mpi_test(Paused.${test} succeeds "PASSED.* 1 test" ${tests} FILTER Paused.${test})
endforeach()
add_mpi_test(Paused.WithTheDefaultHandler fails "^landfall: MPI_Alltoall: .*rank 4" ${tests}
             FILTER Paused.WithTheDefaultHandler)

include(CheckSymbolExists)
set(CMAKE_REQUIRED_LIBRARIES MPI::MPI_C)
check_symbol_exists(MPI_ERRORS_ABORT mpi.h LANDFALL_MPI_HAS_ERRORS_ABORT)
# MPICH 4.0 has the name, but fails an assertion when a program uses it.
if(LANDFALL_MPI_HAS_ERRORS_ABORT AND NOT MPI_C_VERSION VERSION_EQUAL 4.0)
  add_mpi_test(Aborts fails "^landfall: MPI_Alltoall: a count is -3" ${tests} FILTER Aborts.*)
endif()

set(transpose $<TARGET_FILE:example_mpi_transpose>)
add_mpi_test(example.transpose succeeds "carried 1 of 1" ${transpose})
add_mpi_test(example.join succeeds "^0 wrong" $<TARGET_FILE:example_mpi_join> NO_PRELOAD)
add_mpi_test(example.join_beside_preload succeeds "^0 wrong" $<TARGET_FILE:example_mpi_join>)
add_mpi_test(bad_setting fails "MPI_Init: .*LANDFALL_NETWORK" ${transpose}
             ENVIRONMENT LANDFALL_NETWORK=stormy)
add_mpi_test(one_rank_without_library fails "Is liblandfall_mpi loaded on all" ${transpose}
             ENVIRONMENT RANK_WITHOUT_LIBRARY=2 LANDFALL_STARTUP_TIMEOUT=2)

add_executable(mpi_linked_c ${PROJECT_SOURCE_DIR}/examples/mpi/transpose.c)
target_link_libraries(mpi_linked_c PRIVATE Landfall::mpi MPI::MPI_C)
add_mpi_test(linked.c succeeds "carried 1 of 1" $<TARGET_FILE:mpi_linked_c> NO_PRELOAD)

# The library must bring no MPI of its own, which a program that loads its MPI late would get.
add_test(NAME mpi.loads_no_mpi COMMAND ldd $<TARGET_FILE:landfall_mpi>)
set_tests_properties(mpi.loads_no_mpi PROPERTIES FAIL_REGULAR_EXPRESSION "libmpi")

function(add_fortran_program name interface)
  add_executable(${name} collectives.F90)
  string(TOUPPER USE_${interface} definition)
  target_compile_definitions(${name} PRIVATE ${definition})
  # Where MPI declares no interface, one argument takes scalars and arrays.
  target_compile_options(${name} PRIVATE -fallow-argument-mismatch -w)
  target_link_libraries(${name} PRIVATE ${ARGN} MPI::MPI_Fortran)
  target_link_options(${name} PRIVATE LINKER:--as-needed)
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE Fortran)
endfunction()

set(interfaces mpif_h mpi mpi_f08)
set(features F77_HEADER F90_MODULE F08_MODULE)
foreach(interface feature IN ZIP_LISTS interfaces features)
  if(NOT MPI_Fortran_HAVE_${feature})
    message(STATUS "This MPI has no ${interface} for this compiler: its tests are left out")
    continue()
  endif()
  add_fortran_program(mpi_fortran_${interface} ${interface})
  add_fortran_program(mpi_linked_${interface} ${interface} Landfall::mpi)
  add_mpi_test(fortran.${interface} succeeds "carried 8 of 8"
               $<TARGET_FILE:mpi_fortran_${interface}>)
  add_mpi_test(linked.${interface} succeeds "carried 8 of 8"
               $<TARGET_FILE:mpi_linked_${interface}> NO_PRELOAD)
endforeach()

if(MPI_Fortran_HAVE_F90_MODULE)
  add_library(mpi_plugin MODULE plugin.f90)
  target_link_libraries(mpi_plugin PRIVATE MPI::MPI_Fortran)
  add_executable(mpi_plugin_host plugin_host.cpp)
  target_compile_definitions(mpi_plugin_host PRIVATE PLUGIN="$<TARGET_FILE:mpi_plugin>")
  target_link_libraries(mpi_plugin_host PRIVATE ${CMAKE_DL_LIBS})
  add_dependencies(mpi_plugin_host mpi_plugin)
  add_mpi_test(fortran.plugin succeeds "carried 1 of 1" $<TARGET_FILE:mpi_plugin_host>)
endif()
