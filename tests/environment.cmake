# CTest reads this before it starts any test. Jobs that name no profile get longer delays than the
# default's, which give races more room.
if("$ENV{LANDFALL_NETWORK}" STREQUAL "")
  set(ENV{LANDFALL_NETWORK} jitter)
endif()
