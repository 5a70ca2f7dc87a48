# One static library for each layer, lowest first. Each links only to those above it in this list.
add_subdirectory(base)
add_subdirectory(settings)
add_subdirectory(bootstrap)
add_subdirectory(api)
add_subdirectory(launcher)
add_subdirectory(bench)
add_subdirectory(cli)
