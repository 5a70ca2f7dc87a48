// A checkpoint flushes through libgfortran's INQUIRE and FLUSH. Naming them here brings them into a
// program that links libgfortran statically, and finds them even if it is stripped or hides them.
#include "landfall/landfall.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): libgfortran's names.
void _gfortran_st_write(void*);
void _gfortran_st_inquire(void*);
void _gfortran_st_flush(void*);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

void lf_fortran_offer_calls(void) {
  lf_offer_fortran_calls(_gfortran_st_write, _gfortran_st_inquire, _gfortran_st_flush);
}
