# Builds and runs programs outside the checkout, in each way that users get the library.
foreach(case exports package moved_prefix without_cxx git_url)
  add_test(NAME install.${case} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/install_test.sh ${case}
                                        ${PROJECT_BINARY_DIR} ${PROJECT_VERSION})
  set_tests_properties(install.${case} PROPERTIES TIMEOUT 300 LABELS no-sanitizer)
endforeach()
# Both write the build folder's install manifest.
set_tests_properties(install.package install.moved_prefix PROPERTIES RESOURCE_LOCK install_manifest)
# It compiles the whole library again.
set_tests_properties(install.git_url PROPERTIES TIMEOUT 1200 PROCESSORS 8 COST 1000)

# GCC 12 gives a false warning in this target at -O3.
add_test(NAME install.release_build
         COMMAND ${CMAKE_CTEST_COMMAND} --build-and-test ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_BINARY_DIR}/release
                 --build-generator ${CMAKE_GENERATOR} --build-target landfall_settings --build-noclean
                 --build-options -DCMAKE_BUILD_TYPE=Release -DBUILD_TESTING=OFF -DLANDFALL_FORTRAN=OFF)
set_tests_properties(install.release_build PROPERTIES TIMEOUT 400 PROCESSORS 3 LABELS no-sanitizer)

# The cases `package` and `moved_prefix` check the installed manual in the same way.
add_test(NAME install.links COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_links.py ${PROJECT_SOURCE_DIR})
add_test(NAME install.link_checker COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/test_check_links.py)
set_tests_properties(install.links install.link_checker PROPERTIES LABELS no-sanitizer)
