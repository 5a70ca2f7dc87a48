#pragma once

#include <mpi.h>

#include "blocks.hpp"
#include "landfall/tag.hpp"
#include "operation.hpp"

namespace landfall::mpi {

/// One rank's arguments to a collective. Each side has a block for every member, or one block, or
/// none where the rank does not use it.
struct Call {
  /// The bytes that this rank sends to a member, and has room for from one.
  std::uint64_t bytes_to(int member) const;
  std::uint64_t room_for(int member) const;
  std::vector<std::uint64_t> bytes_to_each(int members) const;
  std::vector<std::uint64_t> room_for_each(int members) const;
  /// Whether a block may land where one is sent from. A block's gaps count as part of it.
  bool overwrites_send(int rank) const;

  Operation operation;
  Blocks send;
  Blocks receive;
  int root = 0;
  bool keeps_own_block = false;  ///< The root of a scatter gave MPI_IN_PLACE.
  bool swaps_in_place = false;   ///< An all-to-all got MPI_IN_PLACE.
  bool is_on_device = false;     ///< A buffer is in a GPU's memory.
  std::uint64_t history = 0;     ///< See SizeRule::mark.
  Tag tag = {};
};

/// The caller's place in the communicator.
struct Member {
  /// Throws a Failure unless `root` is a member.
  bool is_root(int root) const;

  int rank;
  int size;
};

/// Reads the arguments of each collective up to its communicator, for one kind of count.
template <class Count, class Offset>
struct Readers {
  static Call alltoall(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                       void* receive, Count count, MPI_Datatype type) {
    return to_all(Operation::alltoall, Blocks::even(receive, count, type, member.size), send,
                  [&] { return Blocks::even(send, send_count, send_type, member.size); });
  }

  static Call alltoallv(Member member, const void* send, const Count* send_counts,
                        const Offset* send_offsets, MPI_Datatype send_type, void* receive,
                        const Count* counts, const Offset* offsets, MPI_Datatype type) {
    return to_all(
        Operation::alltoallv, Blocks::varying(receive, counts, offsets, type, member.size), send,
        [&] { return Blocks::varying(send, send_counts, send_offsets, send_type, member.size); });
  }

  static Call alltoallw(Member member, const void* send, const Count* send_counts,
                        const Offset* send_offsets, const MPI_Datatype* send_types, void* receive,
                        const Count* counts, const Offset* offsets, const MPI_Datatype* types) {
    return to_all(
        Operation::alltoallw, Blocks::typed(receive, counts, offsets, types, member.size), send,
        [&] { return Blocks::typed(send, send_counts, send_offsets, send_types, member.size); });
  }

  static Call allgather(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                        void* receive, Count count, MPI_Datatype type) {
    return gathering(Operation::allgather, Blocks::even(receive, count, type, member.size), member,
                     send, send_count, send_type);
  }

  static Call allgatherv(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                         void* receive, const Count* counts, const Offset* offsets,
                         MPI_Datatype type) {
    return gathering(Operation::allgatherv,
                     Blocks::varying(receive, counts, offsets, type, member.size), member, send,
                     send_count, send_type);
  }

  static Call scatter(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                      void* receive, Count count, MPI_Datatype type, int root) {
    return scattering(
        Operation::scatter,
        member.is_root(root) ? Blocks::even(send, send_count, send_type, member.size) : Blocks(),
        receive, count, type, root);
  }

  static Call scatterv(Member member, const void* send, const Count* counts, const Offset* offsets,
                       MPI_Datatype send_type, void* receive, Count count, MPI_Datatype type,
                       int root) {
    return scattering(Operation::scatterv,
                      member.is_root(root)
                          ? Blocks::varying(send, counts, offsets, send_type, member.size)
                          : Blocks(),
                      receive, count, type, root);
  }

  static Call gather(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                     void* receive, Count count, MPI_Datatype type, int root) {
    return gathering(
        Operation::gather,
        member.is_root(root) ? Blocks::even(receive, count, type, member.size) : Blocks(), member,
        send, send_count, send_type, root);
  }

  static Call gatherv(Member member, const void* send, Count send_count, MPI_Datatype send_type,
                      void* receive, const Count* counts, const Offset* offsets, MPI_Datatype type,
                      int root) {
    return gathering(Operation::gatherv,
                     member.is_root(root)
                         ? Blocks::varying(receive, counts, offsets, type, member.size)
                         : Blocks(),
                     member, send, send_count, send_type, root);
  }

 private:
  // MPI_IN_PLACE stands for blocks of the other side, on a rank that has that side.

  template <class ReadSend>
  static Call to_all(Operation operation, Blocks receive, const void* send, ReadSend read_send) {
    const bool in_place = send == MPI_IN_PLACE;
    Call call{operation, in_place ? receive : read_send(), std::move(receive)};
    call.swaps_in_place = in_place;
    return call;
  }

  static Call gathering(Operation operation, Blocks receive, Member member, const void* send,
                        Count count, MPI_Datatype type, int root = 0) {
    const bool in_place = send == MPI_IN_PLACE && !receive.sizes().empty();
    return {operation, in_place ? receive.only(member.rank) : Blocks::even(send, count, type, 1),
            std::move(receive), root};
  }

  static Call scattering(Operation operation, Blocks send, void* receive, Count count,
                         MPI_Datatype type, int root) {
    const bool in_place = receive == MPI_IN_PLACE && !send.sizes().empty();
    Blocks own = in_place ? send.only(root) : Blocks::even(receive, count, type, 1);
    return {operation, std::move(send), std::move(own), root, in_place};
  }
};

}  // namespace landfall::mpi
