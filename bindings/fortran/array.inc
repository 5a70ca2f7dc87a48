! The interface of lf_array for one rank. It is written in C.
type(lf_array) function RANKED(lf_fortran_array)(variable)
  import :: lf_array
  class(*), target :: variable(DIMENSIONS)
end function

#undef RANKED
#undef DIMENSIONS
