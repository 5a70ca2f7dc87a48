# Each script in bugs/ shows one open bug on an installed build, and exits with 1 while that stands.
set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
add_test(NAME known.install COMMAND ${CMAKE_COMMAND} --install ${PROJECT_BINARY_DIR} --prefix ${prefix})
set_tests_properties(known.install PROPERTIES
                     FIXTURES_SETUP known_prefix LABELS "known;no-sanitizer" TIMEOUT 120)

file(GLOB bugs CONFIGURE_DEPENDS bugs/[a-z]*)
foreach(script IN LISTS bugs)
  cmake_path(GET script FILENAME name)
  add_test(NAME known.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/expect-bug ${script} ${prefix}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(known.${name} PROPERTIES FIXTURES_REQUIRED known_prefix COST 400
                       LABELS "known;no-sanitizer" PROCESSORS 3 SKIP_RETURN_CODE 77 TIMEOUT 400)
endforeach()
# Other tests find their processes through /proc, where they would wait for this one's mmap.
set_tests_properties(known.long-mmap-holds-back-error PROPERTIES RUN_SERIAL ON)
