! The place of a minimum or maximum.
module landfall2_located
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_memory
  use landfall2_exchange
  implicit none
  private
  public :: lf_located_f64, lf_located_i64, lf_allreduce

  type, bind(c) :: lf_located_f64
    real(c_double) :: value
    integer(c_int64_t) :: place
  end type

  type, bind(c) :: lf_located_i64
    integer(c_int64_t) :: value, place
  end type

  interface lf_allreduce
    module procedure reduce_reals, reduce_integers
  end interface

contains

  subroutine reduce_reals(team, values, reduction, stat)
    type(lf_team), intent(in) :: team
    type(lf_located_f64), intent(inout), target :: values(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat

    call conclude("lf_allreduce", allreduce(team, view_array(values, 16_c_size_t, c_null_ptr), 1, &
      LOCATED_F64, reduction), stat)
  end subroutine

  subroutine reduce_integers(team, values, reduction, stat)
    type(lf_team), intent(in) :: team
    type(lf_located_i64), intent(inout), target :: values(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat

    call conclude("lf_allreduce", allreduce(team, view_array(values, 16_c_size_t, c_null_ptr), 1, &
      LOCATED_I64, reduction), stat)
  end subroutine
end module
