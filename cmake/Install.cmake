# Installed files refer to each other by relative paths only, so the prefix can be moved.
include(CMakePackageConfigHelpers)

# Installs those of the targets that this build has, and points them at the libraries.
function(landfall_install folder)
  cmake_path(ABSOLUTE_PATH folder BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX} OUTPUT_VARIABLE from)
  cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${from} OUTPUT_VARIABLE path)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "EXPORT" "TARGETS")
  if(arg_EXPORT)
    set(export EXPORT ${arg_EXPORT})
  endif()
  foreach(target IN LISTS arg_TARGETS)
    if(TARGET ${target})
      set_target_properties(${target} PROPERTIES INSTALL_RPATH "$ORIGIN/${path}")
      install(TARGETS ${target} ${export} DESTINATION ${folder})
    endif()
  endforeach()
endfunction()

set_target_properties(landfall_cli PROPERTIES EXPORT_NAME cli)
add_executable(Landfall::cli ALIAS landfall_cli)

landfall_install(${CMAKE_INSTALL_LIBDIR} EXPORT Landfall
                 TARGETS landfall landfall_fortran landfall_mpi landfall_shmem)
landfall_install(${CMAKE_INSTALL_LIBDIR}/landfall
                 TARGETS landfall-engine landfall-writer ${LANDFALL_MPI_BACKENDS})
landfall_install(${CMAKE_INSTALL_BINDIR} EXPORT Landfall TARGETS landfall_cli)
landfall_install(${CMAKE_INSTALL_BINDIR} TARGETS landfall-bench brinewave)
landfall_install(${CMAKE_INSTALL_LIBDIR}/landfall TARGETS landfall-pmi finalize-report)

install(DIRECTORY include/landfall TYPE INCLUDE)
# The manual, with all that it links to.
install(FILES README.md CHANGELOG.md LICENSE debian-packages.txt
        DESTINATION ${CMAKE_INSTALL_DATAROOTDIR}/doc/landfall)
install(DIRECTORY docs examples journal DESTINATION ${CMAKE_INSTALL_DATAROOTDIR}/doc/landfall)

if(TARGET landfall_shmem)
  # Other OpenSHMEM libraries have headers of the same names, so these get a folder of their own.
  set(folder ${CMAKE_INSTALL_INCLUDEDIR}/landfall/openshmem)
  install(FILES include/shmem.h include/shmemx.h DESTINATION ${folder})
  target_include_directories(landfall_shmem INTERFACE $<INSTALL_INTERFACE:${folder}>)

  # So have their commands. These get a prefix, and their usual names in a folder for the PATH.
  set(from BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR})
  cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR ${from} OUTPUT_VARIABLE bin_to_include)
  cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR ${from} OUTPUT_VARIABLE bin_to_lib)
  cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_BINDIR
             BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/landfall/bin OUTPUT_VARIABLE links_to_bin)
  set(staged ${PROJECT_BINARY_DIR}/package)
  file(MAKE_DIRECTORY ${staged}/bin)
  function(landfall_shmem_command name source language compiler)
    configure_file(bindings/shmem/tools/${source} ${staged}/landfall-${name} @ONLY)
    file(CREATE_LINK ${links_to_bin}/landfall-${name} ${staged}/bin/${name} SYMBOLIC)
    install(PROGRAMS ${staged}/landfall-${name} TYPE BIN)
    install(FILES ${staged}/bin/${name} DESTINATION ${CMAKE_INSTALL_LIBDIR}/landfall/bin)
  endfunction()
  landfall_shmem_command(oshcc oshcc.in CC cc)
  landfall_shmem_command(oshc++ oshcc.in CXX c++)
  landfall_shmem_command(oshrun oshrun "" "")
endif()

if(LANDFALL_FORTRAN)
  install(FILES ${PROJECT_BINARY_DIR}/lib/landfall/fortran/landfall.mod
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/landfall/fortran)
  set(pc_fortran_cflags " -I\${libdir}/landfall/fortran")
  set(pc_fortran_libs " -llandfall_fortran")
endif()

# find_package(Landfall). The shared libraries hide their dependencies, so this is all it needs.
install(EXPORT Landfall NAMESPACE Landfall:: FILE LandfallTargets.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/Landfall)
write_basic_package_version_file(${PROJECT_BINARY_DIR}/package/LandfallConfigVersion.cmake
                                 COMPATIBILITY SameMajorVersion)
configure_file(cmake/config.cmake.in package/LandfallConfig.cmake COPYONLY)
install(FILES ${PROJECT_BINARY_DIR}/package/LandfallConfig.cmake
              ${PROJECT_BINARY_DIR}/package/LandfallConfigVersion.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/Landfall)

# pkg-config
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE pc_includedir)
foreach(name landfall landfall-shmem)
  configure_file(cmake/${name}.pc.in package/${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/package/${name}.pc
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()
