# What makes liblandfall a library for outsiders: a version, and no exports beyond its API.
set(exports ${CMAKE_CURRENT_LIST_DIR}/exports.map)
set(soversion 1)  # Rises with each release that breaks programs which are already linked.
set_target_properties(landfall PROPERTIES
  VERSION ${soversion}.${PROJECT_VERSION_MINOR}.${PROJECT_VERSION_PATCH} SOVERSION ${soversion}
  LINK_DEPENDS ${exports})
# nodelete: its exit handler, and a thread that waits for a disk, must outlive a dlclose.
target_link_options(landfall PRIVATE LINKER:-z,nodelete LINKER:--version-script=${exports})
