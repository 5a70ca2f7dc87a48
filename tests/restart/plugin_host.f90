! Joins a job, and has a plugin, which brings a libgfortran of its own, write a file.
program plugin_host
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none
  interface
    type(c_ptr) function dlopen(path, mode) bind(c)
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: mode
    end function

    type(c_funptr) function dlsym(handle, name) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: name(*)
    end function

    subroutine entry_point() bind(c)
    end subroutine
  end interface
  integer(c_int), parameter :: rtld_now = 2
  procedure(entry_point), pointer :: diagnose
  character(4096) :: path
  type(lf_job) :: job

  call lf_join(job)
  call get_command_argument(1, path)
  call c_f_procpointer(dlsym(dlopen(trim(path)//c_null_char, rtld_now), "diagnose"//c_null_char), diagnose)
  print "(a)", "loaded"
  call diagnose()
  call lf_leave(job)
end program
