# Only PMIx's header: pmix_library.hpp says why the library is loaded at run time.
pkg_check_modules(PMIX REQUIRED pmix)

add_library(landfall_bootstrap STATIC
  allgatherv_bootstrap.cpp
  answer_board.cpp detect.cpp fields.cpp launcher_bootstrap.cpp packet.cpp pmi_bootstrap.cpp
  pmix_bootstrap.cpp pmix_library.cpp presence.cpp)
target_sources(landfall_bootstrap PRIVATE compression.cpp failure_line.cpp)
target_include_directories(landfall_bootstrap SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})
target_link_libraries(landfall_bootstrap PUBLIC landfall_settings ${CMAKE_DL_LIBS}
                                         PRIVATE PkgConfig::ISAL PkgConfig::SODIUM)
target_sources(landfall_bootstrap PRIVATE launcher_ending.cpp pe.cpp)
