#ifndef LANDFALL_FORTRAN_LIFETIME_H
#define LANDFALL_FORTRAN_LIFETIME_H

#include <stdbool.h>
#include <stddef.h>

/* Never true of a living variable. */
bool lf_fortran_is_freed(const void* data, size_t bytes);

/* Whether it is a static variable, or from lf_allocate. The
   compiler's copies lie on a stack or come from malloc. */
bool lf_fortran_is_lasting(const void* data);

#endif
