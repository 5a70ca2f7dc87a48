add_library(landfall SHARED allocation.cpp allreduce.cpp compound_call.cpp
                            deadlock_detector.cpp request.cpp job.cpp mpi_progress.cpp
                            exposure.cpp one_sided.cpp output.cpp plan.cpp split.cpp team.cpp team_state.cpp)
target_sources(landfall PRIVATE agreement.cpp decomposition.cpp halo.cpp transpose.cpp)
add_library(Landfall::landfall ALIAS landfall)
target_include_directories(landfall PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# A user's folder may know no C++, and CMake then refuses the feature.
target_compile_features(landfall PRIVATE cxx_std_20
                        INTERFACE $<$<BOOL:$<CXX_COMPILER_ID>>:cxx_std_20>)
target_link_libraries(landfall PRIVATE landfall_bootstrap landfall_runtime)
# Nothing in the library calls to_string(Code), but its users do.
target_sources(landfall PRIVATE ../base/error.cpp)
add_dependencies(landfall landfall-engine landfall-writer)
target_sources(landfall PRIVATE checkpoint.cpp)
target_link_libraries(landfall PRIVATE landfall_checkpoint)
