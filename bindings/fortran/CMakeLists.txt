if(NOT LANDFALL_FORTRAN)
  return()
endif()

# Static, so that only programs that join through MPI pull in the object that calls MPI, and so
# that C programs pay nothing for finding it in `pkg-config --libs landfall`.
add_library(landfall_fortran STATIC c_types.f90 c_api.f90 status.f90 job.f90 memory.F90 geometry.c
                                    descriptor.c exchange.f90 grids.f90 located.f90 join_mpi.f90 typed.F90 checkpoint.f90
                                    flush_units.f90 stop.c checkpoint_disk.f90 checkpoint_hooks.f90
                                    checkpoint_named.f90 output.f90 output_unit.f90 output_file.c
                                    reopen.f90 landfall.f90)
add_library(Landfall::fortran ALIAS landfall_fortran)
set_target_properties(landfall_fortran PROPERTIES
  EXPORT_NAME fortran
  ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/lib/landfall/fortran)
target_include_directories(landfall_fortran INTERFACE
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/lib/landfall/fortran>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_LIBDIR}/landfall/fortran>)
target_compile_options(landfall_fortran PRIVATE ${LANDFALL_STRICT_FORTRAN})
# The header is the Fortran compiler's, also where the C compiler is another vendor's.
find_path(FORTRAN_BINDING_DIR ISO_Fortran_binding.h REQUIRED
          HINTS ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES} PATH_SUFFIXES include)
set_source_files_properties(geometry.c PROPERTIES COMPILE_OPTIONS -idirafter${FORTRAN_BINDING_DIR})
set_source_files_properties(stop.c output_file.c PROPERTIES COMPILE_DEFINITIONS _GNU_SOURCE)
set_source_files_properties(reopen.f90 PROPERTIES  # For CONVERT, CARRIAGECONTROL and FNUM.
                            COMPILE_OPTIONS "$<$<Fortran_COMPILER_ID:GNU>:-std=gnu;-fdec>")
target_link_libraries(landfall_fortran PUBLIC landfall)
