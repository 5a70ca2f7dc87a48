! What every case shares: a job of five ranks, and checks that stop the program.
module test_support
  use, intrinsic :: iso_fortran_env
  use landfall
  implicit none
  integer, parameter :: ranks = 5, root = 3, peers(ranks) = [0, 1, 2, 3, 4]
  type(lf_job) :: job
  type(lf_team) :: world
  integer :: me

contains

  subroutine check(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what

    if (.not. condition) error stop "not true: " // what
  end subroutine

  subroutine check_error(stat, expected, words)
    integer, intent(in) :: stat, expected
    character(*), intent(in) :: words
    type(lf_error) :: error

    error = lf_last_error()
    call check(stat == expected .and. error%status == expected, "a failure about " // words)
    call check(index(error%message, words) > 0, "'" // words // "' is in: " // error%message)
  end subroutine

  elemental integer function from_to(source, target)
    integer, intent(in) :: source, target

    from_to = 100 * source + target + 1
  end function
end module
