add_executable(landfall-engine engine.cpp local_ranks.cpp main.cpp)
target_link_libraries(landfall-engine PRIVATE landfall_agreement)
target_compile_definitions(landfall-engine PRIVATE LANDFALL_VERSION="${PROJECT_VERSION}")
# The library looks for it here, relative to itself.
set_target_properties(landfall-engine PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/landfall)
