! The interface of lf_array for one rank. It is written in C. ASYNCHRONOUS keeps out vector
! subscripts, which would be passed as a copy.
type(lf_array) function RANKED(lf_fortran_array)(variable, plain)
  import :: lf_array
  class(*), target, asynchronous :: variable(DIMENSIONS)
  logical, intent(in) PLAIN_IS_OPTIONAL :: plain
end function

#undef RANKED
#undef DIMENSIONS
