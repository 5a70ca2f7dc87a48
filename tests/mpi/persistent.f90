! Open MPI 5's Fortran layer writes into the requests of these calls.
program persistent
  use mpi
  implicit none
  integer :: rank, ranks, i, step, status, requests(5)
  integer, allocatable :: members(:), ones(:), bytes(:), types(:)
  integer, allocatable, volatile :: send(:), receive(:, :)

  call MPI_Init(status)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, status)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, status)
  members = [(i, i=0, ranks - 1)]
  ones = [(1, i=1, ranks)]
  types = [(MPI_INTEGER, i=1, ranks)]
  bytes = members*storage_size(rank)/8
  allocate (send(ranks), receive(ranks, 5))

  call MPI_Alltoallv_init(send, ones, members, MPI_INTEGER, receive(1, 1), ones, members, &
    MPI_INTEGER, MPI_COMM_WORLD, MPI_INFO_NULL, requests(1), status)
  call MPI_Alltoallw_init(send, ones, bytes, types, receive(1, 2), ones, bytes, types, &
    MPI_COMM_WORLD, MPI_INFO_NULL, requests(2), status)
  call MPI_Allgatherv_init(send, 1, MPI_INTEGER, receive(1, 3), ones, members, MPI_INTEGER, &
    MPI_COMM_WORLD, MPI_INFO_NULL, requests(3), status)
  call MPI_Gatherv_init(send, 1, MPI_INTEGER, receive(1, 4), ones, members, MPI_INTEGER, 0, &
    MPI_COMM_WORLD, MPI_INFO_NULL, requests(4), status)
  call MPI_Scatterv_init(send, ones, members, MPI_INTEGER, receive(1, 5), 1, MPI_INTEGER, 0, &
    MPI_COMM_WORLD, MPI_INFO_NULL, requests(5), status)
  do step = 1, 2
    send(:) = rank + step
    call MPI_Startall(5, requests, status)
    call MPI_Waitall(5, requests, MPI_STATUSES_IGNORE, status)
    do i = 1, merge(4, 3, rank == 0)
      if (any(receive(:, i) /= members + step)) error stop 'wrong result'
    end do
    if (receive(1, 5) /= step) error stop 'wrong result of scatterv'
  end do
  do i = 1, 5
    call MPI_Request_free(requests(i), status)
  end do
  call MPI_Finalize(status)
end program
