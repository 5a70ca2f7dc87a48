#pragma once

// Reads the arguments of the six collectives, for ordinary and for large counts. Each function
// takes MPI's own call first, to fall back on.

#include <mpi.h>

#include <functional>

#include "call.hpp"

namespace landfall::mpi {

/// Carries the call that `read(rank, size)` describes, or runs `fall_back` on all ranks of the
/// communicator. Returns the MPI status, after giving any failure to the error handler.
int dispatch(Pattern pattern, MPI_Comm communicator, const std::function<Call(int, int)>& read,
             const std::function<int()>& fall_back);

/// `read_send` describes the send side, and is not called for MPI_IN_PLACE.
Call alltoall_call(Blocks receive, const void* send, const std::function<Blocks()>& read_send);
Call allgather_call(Blocks receive, int rank, const void* send, MPI_Count count, MPI_Datatype type);
/// `read_send` is called on the root only.
Call scatter_call(const std::function<Blocks()>& read_send, const void* receive, MPI_Count count,
                  MPI_Datatype type, int root, int rank, int size);

template <class Mpi, class Count>
int alltoall(Mpi mpi, const void* send, Count send_count, MPI_Datatype send_type, void* receive,
             Count count, MPI_Datatype type, MPI_Comm communicator) {
  const auto read = [&](int /*rank*/, int size) {
    return alltoall_call(Blocks::even(receive, count, type, size), send,
                         [&] { return Blocks::even(send, send_count, send_type, size); });
  };
  return dispatch(Pattern::alltoall, communicator, read, [&] {
    return mpi(send, send_count, send_type, receive, count, type, communicator);
  });
}

template <class Mpi, class Count, class Offset>
int alltoallv(Mpi mpi, const void* send, const Count* send_counts, const Offset* send_offsets,
              MPI_Datatype send_type, void* receive, const Count* counts, const Offset* offsets,
              MPI_Datatype type, MPI_Comm communicator) {
  const auto read = [&](int /*rank*/, int size) {
    return alltoall_call(Blocks::varying(receive, counts, offsets, type, size), send, [&] {
      return Blocks::varying(send, send_counts, send_offsets, send_type, size);
    });
  };
  return dispatch(Pattern::alltoallv, communicator, read, [&] {
    return mpi(send, send_counts, send_offsets, send_type, receive, counts, offsets, type,
               communicator);
  });
}

template <class Mpi, class Count>
int allgather(Mpi mpi, const void* send, Count send_count, MPI_Datatype send_type, void* receive,
              Count count, MPI_Datatype type, MPI_Comm communicator) {
  const auto read = [&](int rank, int size) {
    return allgather_call(Blocks::even(receive, count, type, size), rank, send, send_count,
                          send_type);
  };
  return dispatch(Pattern::allgather, communicator, read, [&] {
    return mpi(send, send_count, send_type, receive, count, type, communicator);
  });
}

template <class Mpi, class Count, class Offset>
int allgatherv(Mpi mpi, const void* send, Count send_count, MPI_Datatype send_type, void* receive,
               const Count* counts, const Offset* offsets, MPI_Datatype type,
               MPI_Comm communicator) {
  const auto read = [&](int rank, int size) {
    return allgather_call(Blocks::varying(receive, counts, offsets, type, size), rank, send,
                          send_count, send_type);
  };
  return dispatch(Pattern::allgatherv, communicator, read, [&] {
    return mpi(send, send_count, send_type, receive, counts, offsets, type, communicator);
  });
}

template <class Mpi, class Count>
int scatter(Mpi mpi, const void* send, Count send_count, MPI_Datatype send_type, void* receive,
            Count count, MPI_Datatype type, int root, MPI_Comm communicator) {
  const auto read = [&](int rank, int size) {
    return scatter_call([&] { return Blocks::even(send, send_count, send_type, size); }, receive,
                        count, type, root, rank, size);
  };
  return dispatch(Pattern::scatter, communicator, read, [&] {
    return mpi(send, send_count, send_type, receive, count, type, root, communicator);
  });
}

template <class Mpi, class Count, class Offset>
int scatterv(Mpi mpi, const void* send, const Count* send_counts, const Offset* send_offsets,
             MPI_Datatype send_type, void* receive, Count count, MPI_Datatype type, int root,
             MPI_Comm communicator) {
  const auto read = [&](int rank, int size) {
    return scatter_call(
        [&] { return Blocks::varying(send, send_counts, send_offsets, send_type, size); }, receive,
        count, type, root, rank, size);
  };
  return dispatch(Pattern::scatterv, communicator, read, [&] {
    return mpi(send, send_counts, send_offsets, send_type, receive, count, type, root,
               communicator);
  });
}

}  // namespace landfall::mpi
