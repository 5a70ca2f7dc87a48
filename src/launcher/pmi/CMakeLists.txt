# A program of its own, so that only MPI jobs load PMIx, and its faults spare the checkpoints.
pkg_check_modules(PMIX REQUIRED IMPORTED_TARGET pmix>=4.2)
add_executable(landfall-pmi
  main.cpp mpi_files.cpp own_user.cpp pmi1_server.cpp pmix_server.cpp served_job.cpp)
target_link_libraries(landfall-pmi PRIVATE landfall_bootstrap PkgConfig::PMIX)

# The launcher finds it by the same relative path in the build as in an installation.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR}
           OUTPUT_VARIABLE bin_to_lib)
cmake_path(SET folder NORMALIZE ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/${bin_to_lib}/landfall)
set_target_properties(landfall-pmi PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder})

add_library(finalize-report MODULE finalize_report.c)
target_compile_definitions(finalize-report PRIVATE _GNU_SOURCE)
target_include_directories(finalize-report PRIVATE ${PROJECT_SOURCE_DIR}/include)
# Any program must be able to load it: one without a sanitizer, or with an older C library.
target_compile_options(finalize-report PRIVATE -fno-sanitize=all -fplt)
target_link_options(finalize-report PRIVATE -nostdlib LINKER:-z,lazy LINKER:-z,undefs)
set_target_properties(finalize-report PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${folder})

target_sources(landfall_launcher PRIVATE mpi_files.cpp service.cpp stopped_ranks.cpp)
set_source_files_properties(service.cpp TARGET_DIRECTORY landfall_launcher
                            PROPERTIES COMPILE_DEFINITIONS LANDFALL_BIN_TO_LIB="${bin_to_lib}")
add_dependencies(landfall_launcher landfall-pmi finalize-report)
