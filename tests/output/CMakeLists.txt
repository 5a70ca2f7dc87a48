find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_restart_tests(helpers Filters Archivers Suspended)
add_restart_tests(deputies Variables Receipts Causes)
