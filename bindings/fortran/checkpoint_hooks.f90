! Hooks that run before each checkpoint.
module landfall2_checkpoint_hooks
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  implicit none
  private
  public :: lf_before_checkpoint, lf_remove_hook

  abstract interface
    ! Gives 0 if it has succeeded, as nf90_sync does.
    integer function checkpoint_hook()
    end function
  end interface

  interface
    integer(c_int) function c_before_checkpoint(job, hook, context, id) &
      bind(c, name="lf_before_checkpoint")
      import
      type(c_ptr), value :: job
      type(c_funptr), value :: hook, context
      integer(c_int64_t), intent(inout) :: id
    end function

    integer(c_int) function c_remove_hook(job, id) bind(c, name="lf_remove_hook")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), value :: id
    end function
  end interface

contains

  subroutine lf_before_checkpoint(job, hook, id, stat)
    type(lf_job), intent(in) :: job
    procedure(checkpoint_hook) :: hook
    integer(c_int64_t), intent(out), optional :: id
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: added
    integer(c_int) :: status

    added = 0
    status = c_before_checkpoint(job%handle, c_funloc(run_hook), c_funloc(hook), added)
    if (present(id)) id = added
    call conclude("lf_before_checkpoint", status, stat)
  end subroutine

  subroutine lf_remove_hook(job, id, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(in) :: id
    integer, intent(out), optional :: stat

    call conclude("lf_remove_hook", c_remove_hook(job%handle, id), stat)
  end subroutine

  integer(c_int) function run_hook(address) bind(c, name="")
    type(c_funptr), value :: address
    procedure(checkpoint_hook), pointer :: hook

    call c_f_procpointer(address, hook)
    run_hook = int(hook(), c_int)
  end function
end module
