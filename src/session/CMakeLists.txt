add_library(landfall_session STATIC attachment.cpp census.cpp companion.cpp engine_start.cpp memory.cpp
                                    session.cpp timeline.cpp)
target_link_libraries(landfall_session PUBLIC landfall_rank landfall_settings
                                       PRIVATE PkgConfig::SODIUM ${CMAKE_DL_LIBS})
target_compile_definitions(landfall_session PRIVATE LANDFALL_VERSION="${PROJECT_VERSION}")
