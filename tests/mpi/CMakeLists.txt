if(NOT TARGET landfall_mpi)
  return()
endif()
enable_language(Fortran)
find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(MPI REQUIRED COMPONENTS C OPTIONAL_COMPONENTS Fortran)
add_subdirectory(${PROJECT_SOURCE_DIR}/examples/mpi examples)

set(environment
  LANDFALL_MPI_REPORT=1 GTEST_COLOR=no
  OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
  OMPI_MCA_rmaps_base_oversubscribe=1 PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe
  OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1
  OMPI_MCA_io=^ompio OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo UCX_TLS=self,sm)

# Runs six ranks of a program under `launcher`, on three emulated nodes. It must end as OUTCOME
# (succeeds or fails) and print PATTERN. The library is preloaded unless NO_PRELOAD is given.
function(add_mpi_test name outcome pattern)
  cmake_parse_arguments(PARSE_ARGV 3 arg NO_PRELOAD FILTER ENVIRONMENT)
  set(preload $<IF:$<BOOL:${arg_NO_PRELOAD}>,-,$<TARGET_FILE:landfall_mpi>>)
  set(command ${arg_UNPARSED_ARGUMENTS})
  if(arg_FILTER)
    set(command $<TARGET_FILE:${mpi}_tests> --gtest_filter=${arg_FILTER})
  endif()
  add_test(NAME ${mpi}.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect ${outcome} ${pattern} ${launcher} -n 6
            ${CMAKE_CURRENT_SOURCE_DIR}/as-rank ${preload} ${command})
  set_tests_properties(${mpi}.${name} PROPERTIES TIMEOUT 120 PROCESSORS 4 LABELS no-sanitizer
                       ENVIRONMENT "${environment};${arg_ENVIRONMENT}")
endfunction()

# Over TCP, a large send moves only while its sender is in MPI.
set(over_tcp NO_PRELOAD ENVIRONMENT OMPI_MCA_btl=self,tcp OMPI_MCA_btl_tcp_if_include=lo)

# The tests of C programs that link to `library`, under names that begin with `mpi`.
function(add_c_tests library)
  add_executable(${mpi}_tests main.cpp compare.cpp buffers_test.cpp callbacks_test.cpp
    communicators_test.cpp errors_test.cpp irregular_test.cpp memory_test.cpp no_memory_test.cpp
    device_test.cpp pace_test.cpp requests_test.cpp timeline_test.cpp)
  target_compile_definitions(${mpi}_tests PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(${mpi}_tests PRIVATE GTest::gtest fake_driver ${library} ${CMAKE_DL_LIBS})
  add_dependencies(${mpi}_tests landfall_mpi)

  set(all_carried "carried ([1-9][0-9]*) of \\1 MPI calls")
  foreach(suite Buffers Callbacks Communicators Errors Files Irregular LargeCopies ManyRequests
                Memory OppositeOrders Progress Requests Rounds SharedArray Threads)
    add_mpi_test(${suite} succeeds ${all_carried} FILTER ${suite}.*)
  endforeach()
  if(mpi STREQUAL "mpich")
    add_mpi_test(LargeCounts succeeds ${all_carried} FILTER LargeCounts.*)
  endif()
  # Otherwise any thread's first allocation may take the address space that a test has left.
  add_mpi_test(NoMemory succeeds ${all_carried} FILTER NoMemory.* ENVIRONMENT MALLOC_ARENA_MAX=1)
  add_mpi_test(FirstRounds succeeds ${all_carried} FILTER FirstRounds.*
               ENVIRONMENT MALLOC_ARENA_MAX=1)
  add_mpi_test(LibrarysThread succeeds "PASSED.* 1 test" FILTER LibrarysThread.*)
  add_mpi_test(Buffers.hostile_network succeeds ${all_carried} FILTER Buffers.Every*
               ENVIRONMENT LANDFALL_NETWORK=hostile)
  add_mpi_test(Device succeeds "MPI_Alltoall +4 .* left to MPI: a buffer is in a GPU" FILTER Device.*)
  add_mpi_test(DeviceAborts fails "^landfall: MPI_Iallgather: .*GPU.*LANDFALL_MPI_LEAVE=MPI_Allgather"
               FILTER DeviceAborts.*)
  add_mpi_test(Finalize succeeds "MPI_Alltoall 7 of 7" FILTER Finalize.*)
  add_mpi_test(LeftToMpi.OnAnInterCommunicator succeeds
               "MPI_Allgather +2 .* left to MPI: on an inter-communicator"
               FILTER LeftToMpi.OnAnInter*)
  add_mpi_test(LeftToMpi.AreReported succeeds "left 20 of 21 calls to MPI, with 0.348 of 0.384 MB"
               FILTER LeftToMpi.AreReported)
  set(settings LANDFALL_MPI_LEAVE=gatherv,MPI_Alltoallw LANDFALL_MPI_MIN_BLOCK=1k)
  add_mpi_test(LeftToMpi.ByTheSettings succeeds
               "carried 17 of 27 .*MPI_Alltoall 1 of 2, MPI_Ialltoall 0 of 1.*MPI_Gatherv 0 of 2"
               FILTER LeftToMpi.ByTheSettings ENVIRONMENT ${settings})
  add_mpi_test(LeftToMpi.ByAllMembersOrNone succeeds "carried 4 of 4"
               FILTER LeftToMpi.ByAllMembersOrNone ENVIRONMENT ${settings})
  add_mpi_test(LeftToMpi.ByNoneWhileOneIsLate succeeds "carried 1 of 3"
               FILTER LeftToMpi.ByNoneWhileOneIsLate ENVIRONMENT ${settings})
  # MPICH's ranks spin, so its thousands of communicators would take long on few cores.
  if(mpi STREQUAL "mpi")
    add_mpi_test(LeftToMpi.ByNoneThoughHalfANameIsTheSame succeeds "PASSED.* 1 test"
                 FILTER LeftToMpi.ByNoneThoughHalfANameIsTheSame ENVIRONMENT ${settings})
  endif()
  add_mpi_test(LeftToMpi.ByOneInVainDoesNotCount succeeds "PASSED.* 1 test"
               FILTER LeftToMpi.ByOneInVainDoesNotCount ENVIRONMENT ${settings})
  foreach(test LeftToMpi.BySomeMembersEndsTheJob LeftToMpi.BySomeMembersMeetsNoLaterCall
               LeftToMpi.BySomeMembersWhoseCountsDifferEndsTheJob
               LeftToMpi.BySomeMembersWhoseCountsDifferMeetsNoLaterCall
               LeftToMpi.BySomeMembersIsNotHiddenByCallsBeforeItsStart
               LeftToMpi.BySomeMembersIsNotMadeUpForByAPersistentCall
               LeftToMpi.BySomeMembersIsNotForgottenWithItsCommunicator
               LeftToMpi.BySomeMembersIsNotHiddenByManyCommunicators
               LeftToMpi.BySomeMembersIsNotForgotten)
    add_mpi_test(${test} fails "^landfall: MPI_.*LANDFALL_MPI_MIN_BLOCK lies between"
                 FILTER ${test} ENVIRONMENT ${settings})
  endforeach()
  add_mpi_test(Timeline succeeds "PASSED.* 1 test" FILTER Timeline.*
               ENVIRONMENT LANDFALL_TIMELINE=${CMAKE_CURRENT_BINARY_DIR}/${mpi}_timeline.json)
  add_mpi_test(Report succeeds "MPI_Barrier +1 +- +[0-9.]+ +left to MPI" FILTER Errors.BadArg*)

  foreach(test Unmatched.OnTheWorld Unmatched.OnACommunicatorsFirstCall
               Unmatched.WhenEveryRankWaitsForAnother Paused.OnACommunicatorInUse
               Paused.OnACommunicatorsFirstCall Paused.WhileARequestIsAwaited
               Paused.LeavesNothingPendingOnTheStack Paused.WhileRequestsOfBothLibrariesAreAwaited
               Paused.AmongVeryManyRequests
               Unmatched.BesidePendingReceivesAndInEveryWaitCall Unmatched.AfterAnEarlierFailure
               EachAllocation.OfABlockingCall EachAllocation.OfANonBlockingCall
               EachAllocation.OfAPersistentCall MixedWaitall.ReturnsForAFailureBehindAPendingRequest)
    add_mpi_test(${test} succeeds "PASSED.* 1 test" FILTER ${test})
  endforeach()
  add_mpi_test(Paused.WithTheDefaultHandler fails "^landfall: MPI_Alltoall: .*rank 4"
               FILTER Paused.WithTheDefaultHandler)

  add_executable(${mpi}_unloading_coupler unloading_coupler.c)
  target_link_libraries(${mpi}_unloading_coupler PRIVATE ${library} ${CMAKE_DL_LIBS})

  add_executable(${mpi}_linked_c ${PROJECT_SOURCE_DIR}/examples/mpi/transpose.c)
  target_link_libraries(${mpi}_linked_c PRIVATE Landfall::mpi ${library})
  add_mpi_test(linked.c succeeds "carried 1 of 1" $<TARGET_FILE:${mpi}_linked_c> NO_PRELOAD)

  add_executable(${mpi}_around_init around_init.c)
  target_compile_definitions(${mpi}_around_init PRIVATE _GNU_SOURCE)
  target_link_libraries(${mpi}_around_init PRIVATE ${library} Threads::Threads ${CMAKE_DL_LIBS})
  set_target_properties(${mpi}_around_init PROPERTIES C_VISIBILITY_PRESET default ENABLE_EXPORTS ON)
  set(around_init $<TARGET_FILE:${mpi}_around_init>)
  add_mpi_test(around_init.stack succeeds "^finished" prlimit --stack=2097152: ${around_init}
               ENVIRONMENT AROUND_INIT=stack)
  add_mpi_test(around_init.setenv succeeds "^finished" ${around_init}
               ENVIRONMENT LANDFALL_MPI_MIN_BLOCK=1k)
  if(mpi STREQUAL "mpi")
    add_mpi_test(around_init.suspension succeeds "^resumed" ${around_init}
                 ENVIRONMENT AROUND_INIT=suspension LANDFALL_STARTUP_TIMEOUT=5)
  endif()

  add_executable(${mpi}_pending_send pending_send.cpp)
  target_compile_definitions(${mpi}_pending_send PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(${mpi}_pending_send PRIVATE landfall ${library})
  foreach(interface c cpp)
    add_mpi_test(pending_send.${interface} succeeds "^0 wrong" $<TARGET_FILE:${mpi}_pending_send>
                 ${interface} ${over_tcp})
  endforeach()
  add_mpi_test(pending_send.serialized succeeds "^0 wrong" $<TARGET_FILE:${mpi}_pending_send>
               c serialized ${over_tcp})

  # MPICH polls as it accepts.
  if(mpi STREQUAL "mpi")
    add_executable(mpi_late_client late_client.cpp)
    target_compile_definitions(mpi_late_client PRIVATE OMPI_SKIP_MPICXX)
    target_link_libraries(mpi_late_client PRIVATE landfall ${library})
    add_mpi_test(late_client succeeds "^served" $<TARGET_FILE:mpi_late_client> NO_PRELOAD)
  endif()

  # AddressSanitizer starts every thread, so it hides which ones are MPI's.
  set(runtimes asan)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND library STREQUAL "MPI::MPI_C")
    list(APPEND runtimes static_asan)
  endif()
  if(LANDFALL_SANITIZE)
    set(runtimes)
  endif()
  foreach(runtime IN LISTS runtimes)
    set(program ${mpi}_pending_send_${runtime})
    add_executable(${program} pending_send.cpp)
    target_compile_definitions(${program} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
    target_compile_options(${program} PRIVATE -fsanitize=address)
    target_link_libraries(${program} PRIVATE landfall ${library} -fsanitize=address)
    target_link_options(${program} PRIVATE $<$<STREQUAL:${runtime},static_asan>:-static-libasan>)
    add_mpi_test(pending_send.serialized_under_${runtime} succeeds "^0 wrong"
                 $<TARGET_FILE:${program}> c serialized ${over_tcp} ASAN_OPTIONS=detect_leaks=0)
  endforeach()

  add_executable(${mpi}_global_destructor global_destructor.cpp)
  target_compile_definitions(${mpi}_global_destructor PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(${mpi}_global_destructor PRIVATE ${library})
  add_mpi_test(global_destructor succeeds "carried 2 of 2" $<TARGET_FILE:${mpi}_global_destructor>
               ENVIRONMENT MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0)

  add_library(${mpi}_early_library SHARED early_library.c)
  set_target_properties(${mpi}_early_library PROPERTIES C_VISIBILITY_PRESET default)
  target_link_libraries(${mpi}_early_library PUBLIC ${library})
  add_executable(${mpi}_early_program early_library.c)
  target_compile_definitions(${mpi}_early_program PRIVATE PROGRAM)
  target_link_libraries(${mpi}_early_program PRIVATE ${mpi}_early_library)
  add_mpi_test(library_constructor succeeds "carried 1 of 1" $<TARGET_FILE:${mpi}_early_program>)

  add_executable(${mpi}_found_calls found_calls.c)
  add_library(${mpi}_found_calls_plugin MODULE found_calls.c)
  foreach(target ${mpi}_found_calls ${mpi}_found_calls_plugin)
    set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON C_VISIBILITY_PRESET default)
    target_link_libraries(${target} PRIVATE ${library} ${CMAKE_DL_LIBS})
  endforeach()
  add_mpi_test(found_calls.program succeeds "^0 wrong" $<TARGET_FILE:${mpi}_found_calls>)
  add_mpi_test(found_calls.behind_shmem succeeds "^0 wrong" NO_PRELOAD
               env LD_PRELOAD=$<TARGET_FILE:landfall_shmem>:$<TARGET_FILE:landfall_mpi>
               $<TARGET_FILE:${mpi}_found_calls>)
  add_mpi_test(found_calls.plugin succeeds "^0 wrong" $<TARGET_FILE:mpi_plugin_host>
               $<TARGET_FILE:${mpi}_found_calls_plugin>)
endfunction()

add_executable(mpi_next_look next_look_test.cpp)
target_link_libraries(mpi_next_look PRIVATE GTest::gtest_main)
add_test(NAME mpi.NextLook COMMAND mpi_next_look)

add_executable(mpi_own_thread own_thread_test.cpp)
target_compile_definitions(mpi_own_thread PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(mpi_own_thread PRIVATE GTest::gtest_main landfall_base MPI::MPI_C ${CMAKE_DL_LIBS})
add_test(NAME mpi.OwnThread COMMAND mpi_own_thread)
set_tests_properties(mpi.OwnThread PROPERTIES TIMEOUT 120 LABELS no-sanitizer)

add_executable(mpi_plugin_host plugin_host.cpp)
target_link_libraries(mpi_plugin_host PRIVATE ${CMAKE_DL_LIBS})

# Builds a program with MPI's `fortran` wrapper.
function(add_fortran_program name source)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${mpi}_${name})
  # Where MPI declares no interface, one argument takes scalars and arrays.
  add_custom_command(OUTPUT ${output}.out DEPENDS ${source} landfall_mpi
    COMMAND ${fortran} -fallow-argument-mismatch -w -Wl,--as-needed
            ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${ARGN} -o ${output}.out)
  add_custom_target(${mpi}_${name} ALL DEPENDS ${output}.out)
  set(program ${output}.out PARENT_SCOPE)
endfunction()

function(add_fortran_tests)
  set(folder $<TARGET_FILE_DIR:landfall_mpi>)
  foreach(interface IN LISTS ARGN)
    string(TOUPPER -DUSE_${interface} choice)
    add_fortran_program(fortran_${interface} collectives.F90 ${choice})
    add_mpi_test(fortran.${interface} succeeds "carried 11 of 11" ${program})
    add_fortran_program(linked_${interface} collectives.F90 ${choice}
                        -L${folder} -Wl,-rpath,${folder} -llandfall_mpi)
    add_mpi_test(linked.${interface} succeeds "carried 11 of 11" ${program} NO_PRELOAD)
  endforeach()
  if("mpi" IN_LIST ARGN)
    add_fortran_program(plugin plugin.f90 -shared -fPIC)
    add_mpi_test(fortran.plugin succeeds "carried 1 of 1" $<TARGET_FILE:mpi_plugin_host> ${program})
  endif()
endfunction()

# The tests of `landfall run` as the launcher of programs that link to `library`.
function(add_launched_tests library)
  add_executable(${mpi}_launched launched_rank.c)
  target_link_libraries(${mpi}_launched PRIVATE ${library})
  add_executable(${mpi}_joiner finalize_in_job.cpp)
  target_compile_definitions(${mpi}_joiner PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(${mpi}_joiner PRIVATE landfall ${library})
  set(classes Starts Endings Finalizing Cuts Handlers)
  if(LANDFALL_FORTRAN AND NOT LANDFALL_SANITIZE)
    add_fortran_program(fortran_joiner finalize_in_job.f90 ${with_landfall})
    add_mpi_test(finalize.fortran_alone fails "MPI_Finalize on rank 1" ${program} alone
                 NO_PRELOAD)
    add_mpi_test(finalize.fortran_together succeeds "^has left" ${program} NO_PRELOAD)
    add_fortran_program(joining_plugin joining_plugin.f90 -shared -fPIC ${with_landfall})
    add_mpi_test(finalize.fortran_unloaded succeeds "^has finalized"
                 $<TARGET_FILE:${mpi}_unloading_coupler> ${program} NO_PRELOAD)
    add_fortran_program(halos ../../examples/fortran/mpi_halos.f90 ${with_landfall})
    list(APPEND classes Restarts)
  endif()
  set(variables
    PROGRAM_DIR=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
    PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launch:${PROJECT_SOURCE_DIR}/tests/restart
    MPI_RANK=$<TARGET_FILE:${mpi}_launched> MPI_MODEL=${program}
    MPI_JOINER=$<TARGET_FILE:${mpi}_joiner>
    MPI_PRELOAD=$<TARGET_FILE:landfall_mpi> OMPI_MCA_pml=ob1 OMPI_MCA_mpi_yield_when_idle=1
    UCX_TLS=self,sm)  # Over TCP, MPICH 4.0 can hang in MPI_Finalize under any launcher.
  foreach(class IN LISTS classes)
    add_test(NAME ${mpi}.launched.${class}
             COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_launched.py ${class})
    set_tests_properties(${mpi}.launched.${class} PROPERTIES
      ENVIRONMENT "${variables}" TIMEOUT 300 PROCESSORS 3 LABELS no-sanitizer)
  endforeach()
  set_tests_properties(${mpi}.launched.Cuts PROPERTIES RUN_SERIAL ON)  # It times the manual's 5 s.
endfunction()

set(with_landfall -I$<TARGET_PROPERTY:landfall_fortran,Fortran_MODULE_DIRECTORY>
    $<TARGET_FILE:landfall_fortran> $<TARGET_FILE:landfall> -Wl,-rpath,$<TARGET_FILE_DIR:landfall>)

# The default MPI.
set(mpi mpi)
set(launcher ${MPIEXEC_EXECUTABLE})
set(fortran ${MPI_Fortran_COMPILER})
add_c_tests(MPI::MPI_C)
add_launched_tests(MPI::MPI_C)
add_executable(mpi_many_requests many_requests.c)
target_link_libraries(mpi_many_requests PRIVATE MPI::MPI_C)
# Only the file counts, however mpirun itself ends. It times the manual's 5 s.
add_test(NAME mpi.an_error_among_100000_requests_comes_in_time
         COMMAND sh -c "rm -f $0 && (timeout -k 5 200 \"$@\" || true) && cat $0 && grep -q '^in time' $0"
                 many-requests ${in_own_tmpdir} ${launcher} -n 2 sh -c
                 "LANDFALL_NODE=$OMPI_COMM_WORLD_RANK$PMI_RANK LD_PRELOAD=$0 exec $1"
                 $<TARGET_FILE:landfall_mpi> $<TARGET_FILE:mpi_many_requests>)
set_tests_properties(mpi.an_error_among_100000_requests_comes_in_time PROPERTIES
                     TIMEOUT 300 RUN_SERIAL ON LABELS no-sanitizer ENVIRONMENT "${environment}")
add_executable(mpi_part_then_world part_then_world.c)
target_link_libraries(mpi_part_then_world PRIVATE landfall MPI::MPI_C)
add_test(NAME mpi.fixed_ports_beside_a_smaller_job
         COMMAND unshare --map-root-user --net sh -c "ip link set lo up && exec \"$@\"" sh
                 ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --ranks-per-node 2,2 --port 9000 --
                 env OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader $<TARGET_FILE:mpi_part_then_world>)
set_tests_properties(mpi.fixed_ports_beside_a_smaller_job PROPERTIES TIMEOUT 120 LABELS no-sanitizer)
set(interfaces mpif_h mpi mpi_f08)
set(features F77_HEADER F90_MODULE F08_MODULE)
foreach(interface feature IN ZIP_LISTS interfaces features)
  if(MPI_Fortran_HAVE_${feature})
    add_fortran_tests(${interface})
  else()
    message(STATUS "This MPI has no ${interface} for this compiler: its tests are left out")
  endif()
endforeach()

include(CheckSymbolExists)
set(CMAKE_REQUIRED_LIBRARIES MPI::MPI_C)
check_symbol_exists(MPI_ERRORS_ABORT mpi.h LANDFALL_MPI_HAS_ERRORS_ABORT)
# MPICH 4.0 has the name, but fails an assertion when a program uses it.
if(LANDFALL_MPI_HAS_ERRORS_ABORT AND NOT MPI_C_VERSION VERSION_EQUAL 4.0)
  add_mpi_test(Aborts fails "^landfall: MPI_Alltoall: a count is -3" FILTER Aborts.*)
endif()

set(transpose $<TARGET_FILE:example_mpi_transpose>)
add_mpi_test(example.transpose succeeds "carried 1 of 1" ${transpose})
add_mpi_test(example.join succeeds "^0 wrong" $<TARGET_FILE:example_mpi_join> NO_PRELOAD)
add_mpi_test(example.join_beside_preload succeeds "^0 wrong" $<TARGET_FILE:example_mpi_join>)

if(LANDFALL_FORTRAN AND MPI_Fortran_HAVE_F90_MODULE)
  add_executable(mpi_fortran_pending_send pending_send.f90)
  target_link_libraries(mpi_fortran_pending_send PRIVATE landfall_fortran MPI::MPI_Fortran)
  # Apart from the module of the same name that MPICH's build of it makes.
  set_target_properties(mpi_fortran_pending_send PROPERTIES Fortran_MODULE_DIRECTORY default-mpi)
  set(program $<TARGET_FILE:mpi_fortran_pending_send>)
  add_mpi_test(pending_send.fortran succeeds "^0 wrong" ${program} ${over_tcp})
  add_mpi_test(pending_send.fortran_hook succeeds "^0 wrong" ${program} hook ${over_tcp})
  add_mpi_test(pending_send.fortran_serialized succeeds "^0 wrong" ${program} no hook ${over_tcp})
endif()

add_mpi_test(bad_setting fails "MPI_Init: .*LANDFALL_NETWORK" ${transpose}
             ENVIRONMENT LANDFALL_NETWORK=stormy)
add_mpi_test(bad_call_to_leave fails "LANDFALL_MPI_LEAVE: 'bcast' is none of MPI_Alltoall,"
             ${transpose} ENVIRONMENT LANDFALL_MPI_LEAVE=bcast)
add_mpi_test(one_rank_without_library fails "Is liblandfall_mpi loaded on all" ${transpose}
             ENVIRONMENT RANK_WITHOUT_LIBRARY=2 LANDFALL_STARTUP_TIMEOUT=2)

# The library must bring no MPI of its own, which a program that loads its MPI late would get.
add_test(NAME mpi.loads_no_mpi COMMAND ldd $<TARGET_FILE:landfall_mpi>)
set_tests_properties(mpi.loads_no_mpi PROPERTIES FAIL_REGULAR_EXPRESSION "libmpi")

# The same library under Debian's MPICH, where that stands beside the default.
find_program(MPICH_LAUNCHER mpiexec.mpich)
find_program(MPICH_FORTRAN mpifort.mpich)
if(MPICH_LAUNCHER AND MPICH_FORTRAN AND NOT MPI_C_LIBRARIES MATCHES "libmpich")
  pkg_check_modules(MPICH REQUIRED IMPORTED_TARGET mpich)
  set(mpi mpich)
  set(launcher ${CMAKE_CURRENT_SOURCE_DIR}/with-open-input ${MPICH_LAUNCHER})
  set(fortran ${MPICH_FORTRAN})
  add_c_tests(PkgConfig::MPICH)
  add_launched_tests(PkgConfig::MPICH)
  add_fortran_tests(mpif_h mpi mpi_f08)
  add_fortran_program(persistent persistent.f90)
  add_mpi_test(fortran.persistent succeeds "carried 10 of 10" ${program})
  if(LANDFALL_FORTRAN AND NOT LANDFALL_SANITIZE)
    add_fortran_program(fortran_pending_send pending_send.f90 ${with_landfall})
    add_mpi_test(pending_send.fortran succeeds "^0 wrong" ${program} ${over_tcp})
  endif()
  add_executable(mpich_session session.c)
  target_link_libraries(mpich_session PRIVATE PkgConfig::MPICH)
  add_mpi_test(session succeeds "MPI_Alltoall_init 0 of 1" $<TARGET_FILE:mpich_session>)
endif()

# Debian has no Open MPI 5. OPENMPI_PREFIX may name one with UCX, whose requests are the smallest.
if(DEFINED ENV{OPENMPI_PREFIX} AND TARGET mpi-40)
  set(mpi openmpi5)
  set(launcher $ENV{OPENMPI_PREFIX}/bin/mpirun)
  set(fortran ${CMAKE_COMMAND} -E env OMPI_FC=${CMAKE_Fortran_COMPILER}
              $ENV{OPENMPI_PREFIX}/bin/mpifort)
  add_fortran_program(persistent persistent.f90)
  add_mpi_test(fortran.persistent succeeds "carried 10 of 10" ${program} ENVIRONMENT OMPI_MCA_pml=ucx
               OMPI_MCA_btl=self OMPI_MCA_pml_ucx_tls=any OMPI_MCA_pml_ucx_devices=any)
  add_library(openmpi5_library SHARED IMPORTED)
  set_target_properties(openmpi5_library PROPERTIES
                        IMPORTED_LOCATION $ENV{OPENMPI_PREFIX}/lib/libmpi.so
                        INTERFACE_INCLUDE_DIRECTORIES $ENV{OPENMPI_PREFIX}/include)
  add_launched_tests(openmpi5_library)
  add_executable(openmpi5_revoking revoking.c)
  target_link_libraries(openmpi5_revoking PRIVATE openmpi5_library)
  set(launcher ${launcher} --with-ft ulfm)
  add_mpi_test(ulfm succeeds "ULFM is turned on" $<TARGET_FILE:openmpi5_revoking>)
endif()
