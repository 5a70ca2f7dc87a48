find_package(CLI11 REQUIRED)
find_package(PNG REQUIRED)
pkg_check_modules(FFTW REQUIRED IMPORTED_TARGET fftw3)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)

add_library(brinewave_model STATIC
            audit.cpp model.cpp patch.cpp physics.cpp picture.cpp slab.cpp surface.cpp)
target_include_directories(brinewave_model PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(brinewave_model PUBLIC landfall fmt::fmt PkgConfig::FFTW
                                      PRIVATE PkgConfig::XXHASH PNG::PNG)
# A fused multiply-add in some loops and not in others would make the bits depend on the slabs.
target_compile_options(brinewave_model PUBLIC -ffp-contract=off)

add_executable(brinewave arrivals.cpp main.cpp options.cpp report.cpp)
target_link_libraries(brinewave PRIVATE brinewave_model CLI11::CLI11 nlohmann_json::nlohmann_json)
