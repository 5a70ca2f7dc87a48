# What makes liblandfall a library for outsiders: a version, and no exports beyond its API.
set(exports ${CMAKE_CURRENT_LIST_DIR}/exports.map)
set_target_properties(landfall PROPERTIES
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${exports})
target_link_options(landfall PRIVATE LINKER:--version-script=${exports})
