add_library(landfall_disk STATIC disk/drain.cpp disk/folder.cpp disk/format.cpp disk/posix_storage.cpp
                                 disk/scribe.cpp disk/tenancy.cpp disk/owners.cpp)
target_link_libraries(landfall_disk PUBLIC landfall_base PRIVATE PkgConfig::ISAL)
target_sources(landfall_disk PRIVATE disk/finished_mark.cpp disk/reporter.cpp disk/retention.cpp)

add_executable(landfall-writer disk/desk.cpp disk/writer.cpp)
target_link_libraries(landfall-writer PRIVATE landfall_disk landfall_bootstrap landfall_shm)
set_target_properties(landfall-writer PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/landfall)

add_library(landfall_checkpoint OBJECT area.cpp array_forms.cpp checkpoints.cpp flush_output.cpp holder.cpp image.cpp keepers.cpp
                                       flush_fortran.cpp
                                       registration.cpp disk_copies.cpp writer_line.cpp
                                       exit_status.cpp)
target_link_libraries(landfall_checkpoint PUBLIC landfall_bootstrap landfall_runtime landfall_disk
                                          PRIVATE PkgConfig::SODIUM)
target_sources(landfall_checkpoint PRIVATE last_flush.cpp)
target_sources(landfall_checkpoint PRIVATE open_files.cpp output_cut.cpp output_writer.cpp outputs.cpp)
