# Copies FILE of the folder SOURCES to COPY, with a switch for each of its parts: see parts.cmake.
file(READ ${SOURCES}/${FILE} text)

function(part name file expression stand_in)
  if(NOT file STREQUAL FILE)
    return()
  endif()
  string(REPLACE "\;" ";" stand_in "${stand_in}")
  string(REPLACE "\;" ";" before "${ARGN}")
  string(FIND "${text}" "${before}${expression}" first)
  string(FIND "${text}" "${before}${expression}" last REVERSE)
  if(first EQUAL -1 OR NOT first EQUAL last)
    message(FATAL_ERROR "The part ${name} needs the text '${before}${expression}' exactly once in src/${FILE}. "
                        "Bring tests/directed/parts.cmake up to date.")
  endif()
  string(REPLACE "${before}${expression}" "${before}(directed::lacks(\"${name}\") ? (${stand_in}) : (${expression}))"
         text "${text}")
  set(text "${text}" PARENT_SCOPE)
endfunction()

include(${CMAKE_CURRENT_LIST_DIR}/parts.cmake)
file(WRITE ${COPY} "#include \"without.hpp\"\n${text}")
