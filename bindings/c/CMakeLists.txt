# The C API is part of liblandfall, so that C programs link the same library as C++ programs.
target_sources(landfall PRIVATE checkpoint.cpp
                                collectives.cpp grids.cpp job.cpp join.cpp one_sided.cpp status.cpp teams.cpp)
