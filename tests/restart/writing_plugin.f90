! The plugin of plugin_host.f90.
subroutine diagnose() bind(c)
  implicit none

  open (20, file="diagnosis")
  write (20, "(a)") "written"
  close (20)
end subroutine
