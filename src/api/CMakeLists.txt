add_library(landfall SHARED ../base/error.cpp)
add_library(Landfall::landfall ALIAS landfall)
target_include_directories(landfall PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(landfall PUBLIC cxx_std_20)
