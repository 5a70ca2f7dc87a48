find_package(CLI11 REQUIRED)

add_executable(landfall_cli doctor.cpp doctor_cards.cpp host_options.cpp launch_options.cpp main.cpp)
target_sources(landfall_cli PRIVATE checkpoints.cpp finished.cpp summary.cpp trace.cpp)
target_sources(landfall_cli PRIVATE status.cpp status_json.cpp status_text.cpp)
target_link_libraries(landfall_cli PRIVATE landfall_status landfall_disk nlohmann_json::nlohmann_json)
set_target_properties(landfall_cli PROPERTIES OUTPUT_NAME landfall)
target_compile_definitions(landfall_cli PRIVATE LANDFALL_VERSION="${PROJECT_VERSION}")
target_link_libraries(landfall_cli PRIVATE landfall_hosts landfall_bench_options landfall_shm
                                           CLI11::CLI11)
