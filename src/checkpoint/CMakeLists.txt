add_library(landfall_disk STATIC disk/closed_files.cpp
                                 disk/drain.cpp disk/finished_mark.cpp disk/folder.cpp disk/format.cpp
                                 disk/owners.cpp disk/posix_storage.cpp disk/reporter.cpp
                                 disk/retention.cpp disk/scribe.cpp disk/tenancy.cpp)
target_link_libraries(landfall_disk PUBLIC landfall_base PRIVATE PkgConfig::ISAL)

add_executable(landfall-writer disk/desk.cpp disk/writer.cpp)
target_link_libraries(landfall-writer PRIVATE landfall_disk landfall_bootstrap landfall_shm)
set_target_properties(landfall-writer PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/landfall)

add_library(landfall_checkpoint OBJECT array_forms.cpp checkpoints.cpp checkpoints_agreement.cpp checkpoints_restore.cpp disk_copies.cpp exit_status.cpp
                                       flush_fortran.cpp flush_output.cpp holder.cpp image.cpp keepers.cpp
                                       last_flush.cpp parts.cpp program_build.cpp registration.cpp reshaping.cpp
                                       stop_requests.cpp writer_line.cpp)
target_sources(landfall_checkpoint PRIVATE disk_room.cpp own_cache.cpp)
target_link_libraries(landfall_checkpoint PUBLIC landfall_bootstrap landfall_runtime landfall_disk
                                                 landfall_grid
                                          PRIVATE PkgConfig::SODIUM)
target_sources(landfall_checkpoint PRIVATE open_files.cpp output_cut.cpp output_folder.cpp output_journal.cpp
                                           output_note.cpp output_writer.cpp outputs.cpp outputs_moves.cpp outputs_restore.cpp)
