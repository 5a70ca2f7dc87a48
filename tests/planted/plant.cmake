# Copies SOURCE to COPY, with the one occurrence of FIND replaced by REPLACE.
file(READ ${SOURCE} text)
string(FIND "${text}" "${FIND}" first)
string(FIND "${text}" "${FIND}" last REVERSE)
if(first EQUAL -1 OR NOT first EQUAL last)
  message(FATAL_ERROR "A planted bug needs the text '${FIND}' exactly once in ${SOURCE}. "
                      "Bring tests/planted/CMakeLists.txt up to date.")
endif()
# A list cannot hold one.
string(REPLACE @SEMICOLON@ ";" REPLACE "${REPLACE}")
string(REPLACE "${FIND}" "${REPLACE}" text "${text}")
file(WRITE ${COPY} "#include \"bugs.hpp\"\n${text}")
