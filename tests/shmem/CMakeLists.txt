find_package(MPI REQUIRED COMPONENTS C)

add_executable(shmem_cases collectives.c endings.c landing.c main.c memory.c one_sided.c
                           statics.c threads.c waiting.c)
add_executable(shmem_other_cases main.c memory.c)
add_executable(shmem_transpose ${PROJECT_SOURCE_DIR}/examples/shmem/transpose.c)
target_link_libraries(shmem_cases PRIVATE landfall_shmem Threads::Threads m ${CMAKE_DL_LIBS})
target_compile_definitions(shmem_cases PRIVATE _GNU_SOURCE
                           OTHER_EXECUTABLE="$<TARGET_FILE:shmem_other_cases>")
add_dependencies(shmem_cases shmem_other_cases)
target_link_libraries(shmem_other_cases PRIVATE landfall_shmem Threads::Threads)
target_link_libraries(shmem_transpose PRIVATE landfall_shmem)
set_target_properties(shmem_cases shmem_other_cases shmem_transpose PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

set(run ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --ranks-per-node 3,2,1 --nodes 3)

function(shmem_test name status pattern)
  add_test(NAME shmem.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect ${status} "${pattern}" ${ARGN})
  # A PE that stops on an error joins no threads.
  set_tests_properties(shmem.${name} PROPERTIES TIMEOUT 120 PROCESSORS 2
    ENVIRONMENT_MODIFICATION "TSAN_OPTIONS=string_append: report_thread_leaks=0")
endfunction()

function(shmem_case name status pattern)
  shmem_test(${name} ${status} "${pattern}" ${run} ${ARGN} -- $<TARGET_FILE:shmem_cases> ${name})
endfunction()

function(shmem_alone name status pattern)
  shmem_test(${name} ${status} "${pattern}" $<TARGET_FILE:shmem_cases> ${name})
endfunction()

foreach(name
    heap_blocks realloc_needs_no_room_for_two symmetric_size_excludes_statics statics_keep_their_values
    default_heap_excludes_statics constants_can_be_read two_executables init_after_finalize
    a_forked_child_has_its_own_statics atomics_of_every_type sized_puts_count_elements
    a_quiet_completes_nbi_calls
    long_strided_get deprecated_atomics a_cleared_flag_stays_clear threads_call_at_once
    waits_of_every_type empty_and_fair_wait_sets collectives_of_every_type reductions_of_every_type
    empty_collectives every_active_set nested_init no_finalize calls_from_earlier_exit_handlers
    init_beside_a_thread_that_stores statics_cost_only_what_is_touched
    landing_in_statics landing_in_place_in_statics landing_in_blocks in_place_on_one_pe
    a_sleeper_on_a_static_wakes a_child_has_the_stores_of_fork_handlers statics_may_have_guard_pages
    init_beside_system_calls_and_blocked_signals a_child_stores_only_to_its_own_statics
    an_ended_writer_repeats_nothing a_fence_orders_own_puts_before_stores
    dropped_statics_get_their_first_values
    reductions_ignore_the_rounding_mode overlapping_copies_to_oneself_read_first
    madvise_by_any_route_clears_statics a_put_never_reaches_a_forked_child a_fetch_undoes_no_store
    a_pe_ends_beside_a_dprintf statics_outlast_the_thread_of_init
    statics_may_be_mapped_anew no_exit_handler_runs_under_a_second_waiter)
  shmem_case(${name} 0 "^")
endforeach()

foreach(name
    realloc_keeps_puts_in_flight puts_and_gets_of_every_type fences_and_quiets_order_puts
    signals_add_up locks_exclude_and_complete_puts long_reductions_in_place
    uneven_strided_and_in_place_moves strided_teams ragged_grid_of_teams
    a_fence_orders_statics_and_blocks)
  shmem_case(${name} 0 "^" --network hostile)
endforeach()

foreach(name atomics_on_statics_exclude_each_other no_call_sees_a_torn_word)
  shmem_test(${name} 0 "^" env LANDFALL_LANES=3 ${run} -- $<TARGET_FILE:shmem_cases> ${name})
endforeach()
foreach(name near_put_into far_put_into near_get_from far_get_from)
  shmem_case(${name}_a_hole 1 "PE [15]: .* cannot (write to|read) its memory at 0x.*0000: Bad address")
endforeach()
shmem_case(puts_to_a_pe_that_dies failure "PE 5: .*rank 1 on node 0 died")
shmem_case(put_to_a_relocated_constant 1 "shmem_putmem: dest .* is not symmetric")
foreach(name statics_of_an_undumpable_pe own_atomics_on_a_static_count_too calls_pass_a_protected_page
             calls_may_race_with_mprotect)
  shmem_case(${name} 0 "^")
endforeach()
# LeakSanitizer cannot trace such a PE.
set_tests_properties(shmem.statics_of_an_undumpable_pe PROPERTIES LABELS no-sanitizer)
shmem_case(a_paused_pe_holds_up_no_other_target 0 "^" --silence 1min)

# LeakSanitizer needs ptrace and reads every static, and AddressSanitizer does not lock its state for a fork.
foreach(name init_beside_a_thread_that_forks statics_need_no_right_to_trace
             a_thread_on_a_static_stack_forks strided_calls_leave_out_holes
             statics_may_have_holes_and_outlast_all_descriptors)
  shmem_case(${name} 0 "^")
  set_tests_properties(shmem.${name} PROPERTIES LABELS no-sanitizer)
endforeach()
shmem_alone(a_wait_that_a_signal_may_end_sleeps 0 "^")
# The manual's 1% of a core is for a machine that is otherwise idle.
set_tests_properties(shmem.a_wait_that_a_signal_may_end_sleeps PROPERTIES RUN_SERIAL ON
                     LABELS no-sanitizer)

set(cases init_beside_a_thread_that_stores a_caller_without_threads_runs_exit_handlers)
set(patterns "^" "an exit handler ran")
foreach(name pattern IN ZIP_LISTS cases patterns)
  shmem_test(in_pid_namespace.${name} 0 "${pattern}"
             ${CMAKE_CURRENT_SOURCE_DIR}/in-pid-namespace $<TARGET_FILE:shmem_cases> ${name})
  set_tests_properties(shmem.in_pid_namespace.${name} PROPERTIES LABELS no-sanitizer
                       SKIP_REGULAR_EXPRESSION "exit status 77")
endforeach()

shmem_test(no_proc_is_named 1 "are skipped: without /proc"
           ${CMAKE_CURRENT_SOURCE_DIR}/without-proc $<TARGET_FILE:shmem_cases> nested_init)
set_tests_properties(shmem.no_proc_is_named PROPERTIES LABELS no-sanitizer
                     SKIP_REGULAR_EXPRESSION "exit status 77")

shmem_case(too_large_an_alignment_gives_null 0 "shmem_align gives NULL: .*2 MiB")
shmem_test(predefined_teams_at_once 0 "^" $<TARGET_FILE:shmem_cases> predefined_teams_at_once)

shmem_case(global_exit_with_success 0 "output of a polling PE")
shmem_case(global_exit_with_status 7 "output of a polling PE")
shmem_case(global_exit_from_two_threads 0 "^")
shmem_case(exit_with_status 3 "output of a polling PE")
shmem_case(killed failure "PE 1: between calls: .*rank 0")
shmem_case(no_exit_handler_runs_under_a_thread 0 "output of a waiting PE")
shmem_test(exit_handlers_may_release 0 "an exit handler ran"
           $<TARGET_FILE:shmem_cases> exit_handlers_may_release)
shmem_test(exit_handlers_cannot_communicate 0 "are skipped: one has made a call"
           $<TARGET_FILE:shmem_cases> exit_handlers_cannot_communicate)
shmem_test(skipped_exit_handlers_are_named 0 "are skipped: this PE has other threads"
           ${run} -- $<TARGET_FILE:shmem_cases> no_exit_handler_runs_under_a_thread)
shmem_test(exit_handlers_skipped_between_calls_are_named 0 "are skipped: this PE was in no call"
           ${run} -- $<TARGET_FILE:shmem_cases> global_exit_with_success)
foreach(name a_caller_without_threads_runs_exit_handlers a_pe_without_threads_runs_exit_handlers)
  shmem_case(${name} 0 "an exit handler ran")
endforeach()
foreach(call signal_fetch met_test met_test_any unmet_test test_lock own_get near_get atomic_fetch)
  shmem_case(polling_${call} 0 "an exit handler read 1 and 0")
endforeach()
shmem_alone(no_exit_handler_waits_for_a_sleeper 0 "are skipped: this PE has other threads")
foreach(name a_return_from_main_begins_no_exit_handler a_main_that_did_not_init_keeps_the_status)
  shmem_alone(${name} 7 "are skipped: this PE has other threads")
endforeach()
shmem_alone(a_second_exit_is_named 7 "are skipped: one has started a thread")
shmem_alone(an_exit_handler_that_joins_a_second_waiter_ends 0 "are skipped: one has started a thread")
shmem_alone(exit_handlers_of_main_are_not_cut_silently 0 "are skipped")
shmem_case(finalize_strands_a_waiter 1 "PE .: shmem_finalize: .*rank 1 waits in wait_until")
shmem_case(a_wait_for_a_signal_is_no_deadlock 0 "^")
shmem_case(a_signal_wait_for_a_signal_is_no_deadlock 0 "^")
shmem_case(all_wait_for_each_other 1 "PE .: shmem_long_wait_until.*can never end")

shmem_case(a_fault_reaches_the_programs_handler 9 "^")
foreach(call quiet pe_quiet fence session_start session_stop)
  shmem_case(destroyed_context_${call} 1 "shmem_ctx_${call}: the context is invalid or was destroyed")
endforeach()
foreach(call put get atomic signal lock)
  shmem_case(foreign_static_${call} 1 "is a static variable, but PE . runs another executable")
endforeach()
shmem_case(call_before_init 1 "shmem_barrier_all: called before shmem_init")
shmem_case(team_of_an_earlier_init 1 "shmem_team_sync: the team is invalid or was destroyed")
shmem_case(bad_symmetric_size 1 "SHMEM_SYMMETRIC_SIZE is .plenty.")
shmem_case(put_to_the_stack 1 "PE 0: shmem_long_p: dest .* is not symmetric")
shmem_case(put_to_a_constant 1 "shmem_long_p: dest is a constant")
shmem_case(put_past_a_block 1 "PE 0: shmem_putmem: dest .4096 bytes .* is not symmetric")
shmem_case(put_to_no_pe 1 "shmem_long_p: pe is 6, outside 0 to 5")
shmem_case(count_overflows 1 "shmem_long_put: .* exceed the address space")
shmem_case(free_twice 1 "shmem_free: ptr .* is not a live block")
shmem_case(outside_the_active_set 1 "shmem_barrier: .* leave out the calling PE")
shmem_case(destroyed_team 1 "shmem_team_sync: the team is invalid or was destroyed")
shmem_case(roots_differ 1 "shmem_long_broadcast: .*(root|argument)")
foreach(name operations scans product_types alltoall_types collect_types broadcast_types
             sum_and_barrier)
  shmem_case(${name}_differ 1 "PE .: shmem_.*disagree")
endforeach()
shmem_case(clear_a_free_lock 1 "shmem_clear_lock: this PE does not hold the lock")

# The manual's count of the engine's descriptors: four for each rank, and up to 50 more.
shmem_test(starts_with_the_documented_descriptors 0 "^" sh -c "ulimit -n 306 && exec \"$@\"" sh
           ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --nodes 1 --ranks-per-node 64 --heap 1MiB
           --silence 1min -- $<TARGET_FILE:shmem_cases> nested_init)
set_tests_properties(shmem.starts_with_the_documented_descriptors PROPERTIES LABELS no-sanitizer)
shmem_test(example 0 "192 x 192, 0 wrong" ${run} -- $<TARGET_FILE:shmem_transpose>)
shmem_test(example_without_launcher 0 "32 x 32, 0 wrong" $<TARGET_FILE:shmem_transpose>)

add_executable(shmem_openmp openmp.c)
target_compile_options(shmem_openmp PRIVATE -fopenmp)
target_link_libraries(shmem_openmp PRIVATE landfall_shmem -fopenmp)
shmem_test(exit_handlers_run_beside_a_spinning_pool 0 "an exit handler saw 2 threads"
           ${run} -- env OMP_WAIT_POLICY=active $<TARGET_FILE:shmem_openmp>)
shmem_test(exit_handlers_run_beside_the_callers_pool 0 "an exit handler saw 2 threads"
           env OMP_WAIT_POLICY=active $<TARGET_FILE:shmem_openmp>)
set_tests_properties(shmem.exit_handlers_run_beside_a_spinning_pool
                     shmem.exit_handlers_run_beside_the_callers_pool PROPERTIES LABELS no-sanitizer)

add_executable(shmem_on_exit on_exit.c)
target_link_libraries(shmem_on_exit PRIVATE landfall_shmem Threads::Threads ${CMAKE_DL_LIBS})
shmem_test(on_exit_without_global_exit 7 "first second 7 third" $<TARGET_FILE:shmem_on_exit> no_global_exit)
shmem_test(on_exit_gets_the_latest_status 7 "first second 7 third" $<TARGET_FILE:shmem_on_exit> nested)

add_library(shmem_ending_library SHARED ending_library.c)
add_executable(shmem_own_on_exit own_on_exit.c)
target_link_libraries(shmem_ending_library PRIVATE landfall_shmem)
target_link_libraries(shmem_own_on_exit PRIVATE shmem_ending_library)
set_target_properties(shmem_ending_library shmem_own_on_exit PROPERTIES
                      C_VISIBILITY_PRESET default LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
shmem_test(a_program_may_name_a_function_on_exit 7 "^" $<TARGET_FILE:shmem_own_on_exit>)

add_executable(shmem_loaded_late loaded_late.c)
target_link_libraries(shmem_loaded_late PRIVATE ${CMAKE_DL_LIBS})
add_dependencies(shmem_loaded_late landfall_shmem)
shmem_test(loaded_late 0 "^" $<TARGET_FILE:shmem_loaded_late> $<TARGET_FILE:landfall_shmem>)
add_executable(shmem_locked_malloc locked_malloc.c)
target_link_libraries(shmem_locked_malloc PRIVATE landfall_shmem Threads::Threads)
shmem_test(locked_malloc 0 "^" $<TARGET_FILE:shmem_locked_malloc>)
set_tests_properties(shmem.loaded_late shmem.locked_malloc PROPERTIES LABELS no-sanitizer)

add_executable(shmem_own_malloc own_malloc.c)
add_executable(shmem_swapped_0 swapped.c)
add_executable(shmem_swapped_1 swapped.c)
target_compile_definitions(shmem_swapped_1 PRIVATE SWAPPED)
foreach(program shmem_own_malloc shmem_swapped_0 shmem_swapped_1)
  target_link_libraries(${program} PRIVATE landfall_shmem -Wl,--build-id=none)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()
shmem_test(own_malloc 0 "^" ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --nodes 4 --
           $<TARGET_FILE:shmem_own_malloc>)
set_tests_properties(shmem.own_malloc PROPERTIES LABELS no-sanitizer)
set(two_nodes ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --nodes 2)
shmem_test(one_executable_without_build_id 0 "^" ${two_nodes} -- ./shmem_swapped_0)
shmem_test(two_executables_without_build_id 1 "PE 1 runs another executable"
           ${two_nodes} -- sh -c "exec ./shmem_swapped_$LANDFALL_RANK")

# The wrapper runs the launcher that lies beside it.
configure_file(${PROJECT_SOURCE_DIR}/bindings/shmem/tools/oshrun a=b/oshrun COPYONLY)
file(CREATE_LINK ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall ${CMAKE_CURRENT_BINARY_DIR}/a=b/landfall
     SYMBOLIC)
shmem_test(oshrun_passes_any_variable 0 "^2 of 3 rows fast /none 9$"
           env per_node=9 bash a=b/oshrun -np 2 -x pes=3 -x layout=rows -x options=fast -x PATH=/none
           /bin/sh -c "echo $LANDFALL_SIZE of $pes $layout $options $PATH $per_node")

add_executable(shmem_after_mpi after_mpi.c)
target_link_libraries(shmem_after_mpi PRIVATE landfall_shmem MPI::MPI_C)
set_target_properties(shmem_after_mpi PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
set(mpirun ${in_own_tmpdir} env OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
  OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo
  OMPI_MCA_rmaps_base_oversubscribe=1 ${MPIEXEC_EXECUTABLE} -n 3)
shmem_test(after_mpi_init 0 "^" ${mpirun} $<TARGET_FILE:shmem_after_mpi>)
add_executable(shmem_exit_within_mpi exit_within_mpi.c)
target_link_libraries(shmem_exit_within_mpi PRIVATE landfall_shmem MPI::MPI_C)
foreach(status 0 3)
  shmem_test(global_exit_${status}_within_mpi ${status} "the result of PE 1" ${run} --
             env OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader $<TARGET_FILE:shmem_exit_within_mpi> ${status})
  set_tests_properties(shmem.global_exit_${status}_within_mpi PROPERTIES LABELS no-sanitizer)
endforeach()
include(endings_with_mpi.cmake)
foreach(name mpiom mpi_helpers psmile)
  add_library(shmem_lib${name} SHARED own_library.c)
  target_link_libraries(shmem_lib${name} PRIVATE Threads::Threads)
  set_target_properties(shmem_lib${name} PROPERTIES
    OUTPUT_NAME ${name} LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  add_executable(shmem_beside_${name} exit_beside_library.c)
  target_link_libraries(shmem_beside_${name} PRIVATE landfall_shmem -Wl,--no-as-needed shmem_lib${name})
  shmem_test(thread_of_lib${name}_is_the_programs 3 "skipped: this PE has other threads$"
             $<TARGET_FILE:shmem_beside_${name}>)
endforeach()
set(programs idle_worker late_timer)
set(cases handlers_run_before_a_failing_pe_is_gone no_timer_rings_after_the_destructors)
set(files saved-in-time ignored)
foreach(program name file IN ZIP_LISTS programs cases files)
  add_executable(shmem_${program} ${program}.c)
  target_compile_definitions(shmem_${program} PRIVATE _GNU_SOURCE)
  target_link_libraries(shmem_${program} PRIVATE landfall_shmem Threads::Threads)
  # Only the file counts, however mpirun itself ends.
  shmem_test(${name} 0 "^${file}" sh -c
             "rm -rf $0 && mkdir $0 && cd $0 && (timeout -k 5 60 \"$@\" || true) && ls" ${name}
             ${mpirun} $<TARGET_FILE:shmem_${program}>)
  set_tests_properties(shmem.${name} PROPERTIES LABELS no-sanitizer)
endforeach()
# With that setting, Open MPI 4 kills as promptly as 5.
shmem_test(misuse_under_mpirun 1 "output of a computing PE" env OMPI_MCA_odls_base_sigkill_timeout=0
           ${mpirun} $<TARGET_FILE:shmem_cases> misuse_beside_a_computing_pe)
set_tests_properties(shmem.misuse_under_mpirun PROPERTIES LABELS no-sanitizer)
if(LANDFALL_FORTRAN AND NOT LANDFALL_SANITIZE)
  add_executable(shmem_buffered_output buffered_output.cpp write_unit.f90)
  target_link_libraries(shmem_buffered_output PRIVATE landfall_shmem Threads::Threads)
  set(ways idle busy computing printing)
  set(patterns "Fortran from C" Fortran Fortran "Fortran behind")
  foreach(way pattern IN ZIP_LISTS ways patterns)
    shmem_test(output_is_kept_when_${way} 0 "${pattern}" sh -c
               "rm -rf $0 && mkdir $0 && cd $0 && \"$@\" && cat unit* stream | xargs" output-${way}
               ${two_nodes} -- $<TARGET_FILE:shmem_buffered_output> ${way})
  endforeach()
endif()
find_program(MPICH_LAUNCHER mpiexec.mpich)
if(MPICH_LAUNCHER)
  shmem_test(global_exit_under_mpiexec 7 "an exit handler ran"
             ${PROJECT_SOURCE_DIR}/tests/mpi/with-open-input ${MPICH_LAUNCHER} -n 4
             $<TARGET_FILE:shmem_cases> global_exit_beside_a_slow_handler)
endif()
if(TARGET landfall_mpi)
  shmem_test(after_mpi_init_under_the_preload 0 "^" ${mpirun}
    env LD_PRELOAD=$<TARGET_FILE:landfall_mpi> $<TARGET_FILE:shmem_after_mpi>)
  shmem_test(global_exit_under_the_preload 0 "the result of PE 1" ${run} --
             env OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader LD_PRELOAD=$<TARGET_FILE:landfall_mpi>
             $<TARGET_FILE:shmem_exit_within_mpi> 0)
  shmem_test(fixed_ports_beside_the_preload 0 "^" unshare --map-root-user --net
             sh -c "ip link set lo up && exec \"$@\"" sh ${run} --port 9000 --
             env OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader LD_PRELOAD=$<TARGET_FILE:landfall_mpi>
             $<TARGET_FILE:shmem_after_mpi>)
  set_tests_properties(shmem.global_exit_under_the_preload shmem.fixed_ports_beside_the_preload
                       PROPERTIES LABELS no-sanitizer)
  add_library(shmem_late_mpi MODULE late_mpi.c)
  target_link_libraries(shmem_late_mpi PRIVATE -Wl,--no-as-needed landfall_mpi MPI::MPI_C)
  set_target_properties(shmem_late_mpi PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  shmem_test(a_later_module_finds_no_missing_call 7 "the probe is right"
             $<TARGET_FILE:shmem_on_exit> load $<TARGET_FILE:shmem_late_mpi>)
  set_tests_properties(shmem.after_mpi_init_under_the_preload shmem.a_later_module_finds_no_missing_call
                       PROPERTIES LABELS no-sanitizer)
endif()
shmem_test(valgrind 0 "64 x 64, 0 wrong" ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/landfall run --nodes 2
  --silence 1min -- valgrind -q --leak-check=no --error-exitcode=1 $<TARGET_FILE:shmem_transpose>)
shmem_test(first_values_under_valgrind 0 "^"
  valgrind -q --tool=none $<TARGET_FILE:shmem_cases> dropped_statics_get_their_first_values)
shmem_test(padding_under_valgrind 0 "^" env LANDFALL_SILENCE=1min valgrind -q --leak-check=no
  --error-exitcode=1 $<TARGET_FILE:shmem_cases> a_get_of_unset_bytes_spoils_no_put)
set_tests_properties(shmem.padding_under_valgrind PROPERTIES LABELS no-sanitizer)
shmem_test(core_holds_statics 0 "= 4242$" gdb -batch -ex "break shmem_finalize"
  -ex "run statics_for_a_core" -ex "gcore statics.core" -ex kill -ex "core statics.core"
  -ex "print initialized" -ex "shell rm statics.core" $<TARGET_FILE:shmem_cases>)
set_tests_properties(shmem.after_mpi_init shmem.valgrind shmem.core_holds_statics
                     shmem.first_values_under_valgrind PROPERTIES LABELS no-sanitizer)

# As users have it: their program is built with a sanitizer, and the library is not.
if(NOT LANDFALL_SANITIZE)
  foreach(sanitizer address thread)
    set(program shmem_transpose_${sanitizer})
    add_executable(${program} ${PROJECT_SOURCE_DIR}/examples/shmem/transpose.c)
    target_compile_options(${program} PRIVATE -fsanitize=${sanitizer})
    target_link_libraries(${program} PRIVATE landfall_shmem -fsanitize=${sanitizer})
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    shmem_test(${sanitizer}_sanitizer 0 "0 wrong"
               ${run} -- env -u TSAN_OPTIONS $<TARGET_FILE:${program}>)
  endforeach()
  add_executable(shmem_slow_exit slow_exit.c)
  target_compile_options(shmem_slow_exit PRIVATE -fsanitize=thread)
  target_link_libraries(shmem_slow_exit PRIVATE landfall_shmem -fsanitize=thread)
  shmem_test(global_exit_leaks_no_thread 0 "^"
             ${two_nodes} -- env -u TSAN_OPTIONS $<TARGET_FILE:shmem_slow_exit>)
  add_executable(shmem_static_sanitizer static_sanitizer.c)
  target_link_libraries(shmem_static_sanitizer PRIVATE shmem_ending_library -fsanitize=thread
                        $<$<C_COMPILER_ID:GNU>:-static-libtsan>)
  shmem_test(on_exit_of_a_static_sanitizer 7 "saved 7" $<TARGET_FILE:shmem_static_sanitizer>)
  if(TARGET landfall_mpi)
    shmem_test(a_static_sanitizer_under_the_preload 7 "saved 7"
               env LD_PRELOAD=$<TARGET_FILE:landfall_mpi> $<TARGET_FILE:shmem_static_sanitizer>)
  endif()
endif()

function(shmem_build name status pattern)
  shmem_test(${name} ${status} "${pattern}" ${CMAKE_C_COMPILER} ${ARGN}
    -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/outside_subset.c
    -L$<TARGET_FILE_DIR:landfall_shmem> -llandfall_shmem -o ${name})
  set_tests_properties(shmem.${name} PROPERTIES LABELS no-sanitizer ENVIRONMENT LC_ALL=C)
endfunction()

shmem_build(builds_as_c99 0 "^" -std=c99 -pedantic -Wall -Wextra -Werror)
shmem_build(builds_as_cxx11 0 "^" -x c++ -std=c++11 -pedantic -Wall -Wextra -Werror)
shmem_build(left_out_call failure "(undefined|undeclared|error: implicit).*shmem_udcflush" -DLEFT_OUT_CALL)
shmem_build(left_out_type failure "not compatible with any" -DLEFT_OUT_TYPE)

add_executable(shmem_on_device on_device.cpp)
target_link_libraries(shmem_on_device PRIVATE landfall_shmem fake_driver)
foreach(call put iput iget broadcast reduce)
  shmem_test(device_memory_is_refused_by_${call} 1 "shmem_int.*${call}.* is in a GPU"
             $<TARGET_FILE:shmem_on_device> ${call})
endforeach()
