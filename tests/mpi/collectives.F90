! The calls from Fortran, through the interface that the build chooses.
program collectives
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#endif
  implicit none
#if defined(USE_MPIF_H)
  include 'mpif.h'
#endif
#if defined(USE_MPI_F08)
  type(MPI_Comm) :: comm
  type(MPI_Request) :: requests(2)
  type(MPI_Datatype), allocatable :: types(:)
#else
  integer :: comm, requests(2)
  integer, allocatable :: types(:)
#endif
  integer :: rank, ranks, i, status
  integer, allocatable :: members(:), ones(:), backwards(:), bytes(:)
  integer, allocatable, volatile :: send(:), receive(:), other(:)
  integer :: one(1), wide(2, 2)

  call MPI_Init(status)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, status)
  call MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, comm, status)
  call MPI_Comm_rank(comm, rank, status)
  call MPI_Comm_size(comm, ranks, status)
  allocate (members(ranks), receive(ranks), other(ranks), types(ranks))
  members = [(i, i=0, ranks - 1)]
  ones = [(1, i=1, ranks)]
  backwards = ranks - 1 - members
  send = 100*rank + members

  call MPI_Alltoall(send, 1, MPI_INTEGER, receive, 1, MPI_INTEGER, comm, status)
  call expect(all(receive == 100*members + rank), 'alltoall')

  wide = -1
  call MPI_Scatter([members, members], 2, MPI_INTEGER, wide(2, :), 2, MPI_INTEGER, 0, comm, status)
  call expect(all(wide(2, :) == mod(2*rank + [0, 1], ranks)) .and. all(wide(1, :) == -1), &
              'scatter into a strided section')

  call MPI_Alltoallv(send, ones, members, MPI_INTEGER, receive, ones, backwards, MPI_INTEGER, &
                     comm, status)
  call expect(all(receive == 100*backwards + rank), 'alltoallv')

  call MPI_Allgather(send, 1, MPI_INTEGER, receive, 1, MPI_INTEGER, comm, status)
  call expect(all(receive == 100*members), 'allgather')

  call MPI_Allgatherv(send, 1, MPI_INTEGER, receive, ones, backwards, MPI_INTEGER, comm, status)
  call expect(all(receive == 100*backwards), 'allgatherv')

  call MPI_Scatter(send, 1, MPI_INTEGER, one, 1, MPI_INTEGER, 1, comm, status)
  call expect(one(1) == 100 + rank, 'scatter')

  call MPI_Scatterv(send, ones, backwards, MPI_INTEGER, one, 1, MPI_INTEGER, 2, comm, status)
  call expect(one(1) == 200 + backwards(rank + 1), 'scatterv')

  call MPI_Gatherv(send, 1, MPI_INTEGER, receive, ones, backwards, MPI_INTEGER, 0, comm, status)
  call expect(rank /= 0 .or. all(receive == 100*backwards), 'gatherv')

  types = MPI_INTEGER
  bytes = members*storage_size(send)/8
  call MPI_Ialltoallw(send, ones, bytes, types, receive, ones, bytes, types, comm, requests(1), &
                      status)
  call MPI_Iallgather(send, 1, MPI_INTEGER, other, 1, MPI_INTEGER, comm, requests(2), status)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, status)
  call expect(all(receive == 100*members + rank) .and. all(other == 100*members) .and. &
              requests(1) == MPI_REQUEST_NULL, 'calls that do not block')

  call MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, send, 1, MPI_INTEGER, comm, status)
  call expect(all(send == 100*members + rank), 'alltoall in place')

  call MPI_Comm_free(comm, status)
  call MPI_Finalize(status)

contains

  subroutine expect(right, what)
    logical, intent(in) :: right
    character(*), intent(in) :: what
    if (status /= MPI_SUCCESS .or. .not. right) error stop 'wrong result: '//what
  end subroutine

end program
