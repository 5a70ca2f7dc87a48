! Every rank sends one column to every rank.
!   gfortran alltoall.f90 $(pkg-config --cflags --libs landfall) -o alltoall
!   landfall run --nodes 2 --ranks-per-node 2 -- ./alltoall
program alltoall
  use landfall
  implicit none
  integer, parameter :: rows = 1000
  type(lf_job) :: job
  integer, pointer, contiguous :: send(:, :), receive(:, :)
  integer :: rank, ranks, peer, wrong

  call lf_join(job)
  rank = lf_rank(job)
  ranks = lf_size(job)
  call lf_allocate(job, send, [rows, ranks])
  call lf_allocate(job, receive, [rows, ranks])

  do peer = 0, ranks - 1
    send(:, peer + 1) = rank * ranks + peer
  end do
  call lf_alltoall(lf_world(job), send, receive)

  wrong = count([(any(receive(:, peer + 1) /= peer * ranks + rank), peer = 0, ranks - 1)])
  call lf_allreduce(lf_world(job), wrong, LF_SUM)
  if (rank == 0) print "(i0, a, i0, a)", ranks, " ranks, ", wrong, " wrong"

  call lf_leave(job)
  if (wrong /= 0) stop 1
end program
