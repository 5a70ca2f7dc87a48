#pragma once

#include <mpi.h>

#include "forms.hpp"
#include "world.hpp"

/// How one rank holds a unit of data: as `count` elements of `type`.
struct Unit {
  MPI_Datatype type = MPI_INT;
  int count = 1;
};

struct Case {
  MPI_Comm communicator = MPI_COMM_WORLD;
  Unit send = {};
  Unit receive = {};
  int units = 5;  ///< In a block. The v calls have 0, 1 and 2 times as many.
  bool in_place = false;
  bool mpi_memory = false;  ///< From MPI_Alloc_mem.
  Form form = Form::blocking;
};

/// Makes each of the nine calls, and expects every byte of both buffers, gaps included, to be as
/// after MPI's own call.
void expect_same_as_mpi(Case test);
