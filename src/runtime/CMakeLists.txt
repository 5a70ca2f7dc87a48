add_library(landfall_runtime STATIC attachment.cpp topology.cpp progress_thread.cpp engine_start.cpp memory.cpp
                                    session.cpp timeline.cpp)
target_sources(landfall_runtime PRIVATE arena.cpp backing.cpp)
target_link_libraries(landfall_runtime PUBLIC landfall_agreement landfall_collective landfall_settings
                                       PRIVATE PkgConfig::SODIUM ${CMAKE_DL_LIBS})
target_compile_definitions(landfall_runtime PRIVATE LANDFALL_VERSION="${PROJECT_VERSION}")
