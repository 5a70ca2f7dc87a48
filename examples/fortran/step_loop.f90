! The loop of `landfall bench alltoall` through the Fortran module: fresh contents in every step,
! the blocking call timed, every byte checked. A step's time is that of its slowest rank.
!   landfall run --nodes 4 --ranks-per-node 8 -- fortran_step_loop BLOCK_BYTES STEPS
program step_loop
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use landfall
  implicit none
  integer, parameter :: warmup_steps = 5
  type(lf_job) :: job
  type(lf_team) :: world
  integer(int64), pointer, contiguous :: send(:, :), receive(:, :), indices(:)
  real(real64), pointer, contiguous :: times(:)
  integer :: block_bytes, words, steps, step, rank, ranks, peer, i, wrong

  block_bytes = argument(1)
  steps = argument(2)
  if (block_bytes <= 0 .or. mod(block_bytes, 8) /= 0 .or. steps <= 0) then
    error stop "usage: fortran_step_loop BLOCK_BYTES STEPS, where the bytes are a multiple of 8"
  end if
  words = block_bytes / 8

  call lf_join(job)
  world = lf_world(job)
  rank = lf_rank(job)
  ranks = lf_size(job)
  call lf_allocate(job, send, [words, ranks])
  call lf_allocate(job, receive, [words, ranks])
  call lf_allocate(job, indices, words, symmetric=.false.)
  call lf_allocate(job, times, warmup_steps + steps, symmetric=.false.)
  indices = [(i, i = 0, words - 1)]

  wrong = 0
  do step = 1, size(times)
    do peer = 1, ranks
      call fill(send(:, peer), indices, first_word(rank, peer - 1))
    end do
    call lf_barrier(world)
    times(step) = -milliseconds()
    call lf_alltoall(world, send, receive)
    times(step) = times(step) + milliseconds()
    call lf_barrier(world)  ! Checking must not slow a rank that is still timed.
    do peer = 1, ranks
      if (any(receive(:, peer) - indices /= first_word(peer - 1, rank))) wrong = wrong + 1
    end do
  end do

  call lf_allreduce(world, times, LF_MAX)
  call lf_allreduce(world, wrong, LF_SUM)
  if (rank == 0) then
    print "(3(a, g0), a)", '{"p50_ms":', percentile(times(warmup_steps + 1:), 50), &
      ',"p99_ms":', percentile(times(warmup_steps + 1:), 99), ',"wrong_blocks":', wrong, "}"
  end if
  call lf_leave(job)
  if (wrong /= 0) stop 1

contains

  ! 0 unless it is a whole number.
  integer function argument(position)
    integer, intent(in) :: position
    character(32) :: text
    integer :: status

    call get_command_argument(position, text)
    read (text, "(i32)", iostat=status) argument
    if (status /= 0) argument = 0
  end function

  ! No two words of any steps hold the same number.
  integer(int64) function first_word(source, target)
    integer, intent(in) :: source, target

    first_word = ((int(step, int64) * ranks + source) * ranks + target) * words
  end function

  subroutine fill(column, offsets, first)
    integer(int64), intent(out) :: column(:)
    integer(int64), intent(in) :: offsets(:), first

    column = first + offsets
  end subroutine

  real(real64) function milliseconds()
    integer(int64) :: ticks, ticks_a_second

    call system_clock(ticks, ticks_a_second)
    milliseconds = 1e3_real64 * real(ticks, real64) / real(ticks_a_second, real64)
  end function

  ! The least value that the given share of all values does not exceed.
  real function percentile(values, percent)
    real(real64), intent(in) :: values(:)
    integer, intent(in) :: percent
    integer :: j

    percentile = real(minval(values, &
      [(100 * count(values <= values(j)) >= percent * size(values), j = 1, size(values))]))
  end function
end program
