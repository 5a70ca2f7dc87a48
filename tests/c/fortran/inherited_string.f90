! A type that inherits a string sized by a type parameter is refused. This is a program of its own,
! since gfortran 12 does not set up such a variable in a procedure.
module labels
  implicit none

  type :: label(n)
    integer, len :: n
    character(n) :: text
  end type

  type, extends(label) :: counted_label
    integer :: count
  end type
end module

program inherited_string
  use landfall
  use labels
  implicit none
  type(lf_job) :: job
  type(counted_label(5)), target :: sea
  integer :: stat

  call lf_join(job)
  sea%text = "North"
  sea%count = 1
  call lf_checkpoint(job, 1, [lf_array(sea)], stat)
  if (stat /= LF_INVALID_ARGUMENT) error stop "the string's address was saved"
  call lf_leave(job)
end program
