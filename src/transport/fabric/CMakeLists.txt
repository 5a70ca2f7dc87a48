add_library(landfall_rings STATIC udp_detours.cpp fabric_endpoint.cpp ring_writer.cpp rings.cpp)
target_link_libraries(landfall_rings PUBLIC landfall_transport)

# Only libfabric's headers: the engine loads the library when a job asks for it.
add_library(landfall_cards STATIC)
target_link_libraries(landfall_cards PUBLIC landfall_shm PRIVATE ${CMAKE_DL_LIBS})
pkg_check_modules(LIBFABRIC libfabric>=1.17)
if(LIBFABRIC_FOUND)
  target_sources(landfall_cards PRIVATE libfabric_card.cpp provider.cpp tcp_gate.cpp)
  target_link_libraries(landfall_cards PRIVATE PkgConfig::SODIUM)
  target_include_directories(landfall_cards SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
else()
  target_sources(landfall_cards PRIVATE no_libfabric.cpp)
endif()
