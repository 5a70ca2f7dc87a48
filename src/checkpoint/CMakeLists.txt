add_library(landfall_checkpoint OBJECT area.cpp checkpoints.cpp flush_output.cpp holder.cpp image.cpp keepers.cpp
                                       flush_fortran.cpp fortran_images.cpp fortran_units.cpp file_symbols.cpp
                                       null_fault.cpp registration.cpp)
target_link_libraries(landfall_checkpoint PUBLIC landfall_bootstrap landfall_runtime PkgConfig::ISAL
                                          PRIVATE PkgConfig::SODIUM)
