! The interface of lf_array for one rank. It is written in C. ASYNCHRONOUS keeps out vector
! subscripts, which would be passed as a copy.
type(lf_array) function RANKED(lf_fortran_array)(variable)
  import :: lf_array
  class(*), target, asynchronous :: variable(DIMENSIONS)
end function

#undef RANKED
#undef DIMENSIONS
