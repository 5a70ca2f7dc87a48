#include "compare.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <memory>
#include <random>
#include <span>
#include <vector>

namespace {

MPI_Aint extent_of(MPI_Datatype type) {
  MPI_Aint lower_bound = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(type, &lower_bound, &extent);
  return extent;
}

/// Blocks in reverse order with gaps between them, some before the buffer's address.
struct Scattered {
  Scattered(int blocks, int elements, const std::function<int(int)>& weight) {
    for (int i = 0; i < blocks; ++i) {
      counts.push_back(elements * (weight(i) % 3));
      offsets.push_back((blocks / 2 - i) * (2 * elements + 1));
    }
  }

  std::vector<int> byte_offsets(MPI_Datatype type) const {
    std::vector<int> bytes = offsets;
    for (int& offset : bytes) offset *= extent_of(type);
    return bytes;
  }

  std::vector<int> counts;
  std::vector<int> offsets;
};

/// Random bytes on both sides of middle(), and a copy of them for MPI to work on.
class Twins {
 public:
  Twins(const Case& test, Unit unit) {
    half_ =
        size_of(test.communicator) * (2 * test.units * unit.count + 1) * extent_of(unit.type) + 256;

    static std::atomic<unsigned> made = 0;
    std::mt19937_64 random(made++ * 4096 + rank_in(MPI_COMM_WORLD));
    reference_.resize(2 * half_);
    for (std::size_t at = 0; at < reference_.size(); at += sizeof(std::uint64_t)) {
      const std::uint64_t word = random();
      std::memcpy(&reference_[at], &word, std::min(sizeof word, reference_.size() - at));
    }
    if (test.mpi_memory) {
      char* bytes = nullptr;
      MPI_Alloc_mem(2 * half_, MPI_INFO_NULL, static_cast<void*>(&bytes));
      tested_ = {bytes, MPI_Free_mem};
    } else {
      tested_ = {static_cast<char*>(std::malloc(2 * half_)), std::free};
    }
    std::ranges::copy(reference_, tested_.get());
  }

  void* tested() { return tested_.get() + half_; }
  void* reference() { return reference_.data() + half_; }
  bool equal() const { return std::equal(reference_.begin(), reference_.end(), tested_.get()); }

 private:
  MPI_Aint half_ = 0;
  std::shared_ptr<char> tested_;
  std::vector<char> reference_;
};

enum class InPlace { no, send, receive, swap };

/// `call(function, send, receive, communicator)` adds the other arguments.
template <class Collective, class Call>
void compare(const Collective& collective, const Case& test, InPlace in_place, Call call) {
  Twins send(test, test.send);
  Twins receive(test, test.receive);
  const auto run = [&](auto function, void* from, void* into) {
    return call(function, in_place == InPlace::send ? MPI_IN_PLACE : from,
                in_place == InPlace::receive ? MPI_IN_PLACE : into, test.communicator);
  };

  // Open MPI 4.1 gets some all-to-alls in place wrong, so the reference sends a copy.
  Twins copy = receive;
  const bool swaps = in_place == InPlace::swap;
  EXPECT_EQ(run(std::bind_front(collective, test.form), swaps ? MPI_IN_PLACE : send.tested(),
                receive.tested()),
            MPI_SUCCESS);
  run(collective.own(), swaps ? copy.reference() : send.reference(), receive.reference());

  const char* name = collective.name + std::strlen("PMPI_I");
  EXPECT_TRUE(receive.equal()) << name << " received wrong bytes, with " << test.units << " units";
  EXPECT_TRUE(send.equal()) << name << " changed the send buffer";
}

}  // namespace

void expect_same_as_mpi(Case test) {
  if (test.in_place) test.send = test.receive;
  const int rank = rank_in(test.communicator);
  const int size = size_of(test.communicator);
  const int root = size / 2;
  const int sent = test.units * test.send.count;
  const int received = test.units * test.receive.count;
  const auto from = [&](void* s) { return s == MPI_IN_PLACE ? MPI_DATATYPE_NULL : test.send.type; };
  MPI_Datatype into = test.receive.type;
  const InPlace all = test.in_place ? InPlace::send : InPlace::no;
  const InPlace swap = test.in_place ? InPlace::swap : InPlace::no;
  const InPlace at_root = test.in_place && rank == root ? InPlace::receive : InPlace::no;
  const InPlace from_root = test.in_place && rank == root ? InPlace::send : InPlace::no;

  const auto even = [&](auto f, void* s, void* r, auto... tail) {
    return f(s, sent, from(s), r, received, into, tail...);
  };
  compare(COLLECTIVE(Alltoall, alltoall), test, swap, even);
  compare(COLLECTIVE(Allgather, allgather), test, all, even);
  const auto rooted = [&](auto f, void* s, void* r, MPI_Comm c) { return even(f, s, r, root, c); };
  compare(COLLECTIVE(Scatter, scatter), test, at_root, rooted);
  compare(COLLECTIVE(Gather, gather), test, from_root, rooted);

  // In place, a pair must exchange equal amounts.
  const int skew = test.in_place ? 1 : 2;
  const Scattered out(size, sent, [&](int target) { return rank + skew * target + 1; });
  const Scattered in(size, received, [&](int source) { return source + skew * rank + 1; });
  compare(COLLECTIVE(Alltoallv, alltoallv), test, swap, [&](auto f, void* s, void* r, MPI_Comm c) {
    return f(s, out.counts.data(), out.offsets.data(), from(s), r, in.counts.data(),
             in.offsets.data(), into, c);
  });
  const std::vector<MPI_Datatype> out_types(size, test.send.type);
  const std::vector<MPI_Datatype> in_types(size, into);
  compare(COLLECTIVE(Alltoallw, alltoallw), test, swap, [&](auto f, void* s, void* r, MPI_Comm c) {
    return f(s, out.counts.data(), out.byte_offsets(test.send.type).data(), out_types.data(), r,
             in.counts.data(), in.byte_offsets(into).data(), in_types.data(), c);
  });

  const Scattered dealt(size, sent, [](int member) { return member + 1; });
  const Scattered gathered(size, received, [](int member) { return member + 1; });
  compare(COLLECTIVE(Allgatherv, allgatherv), test, all, [&](auto f, void* s, void* r, MPI_Comm c) {
    return f(s, dealt.counts[rank], from(s), r, gathered.counts.data(), gathered.offsets.data(),
             into, c);
  });
  compare(COLLECTIVE(Gatherv, gatherv), test, from_root, [&](auto f, void* s, void* r, MPI_Comm c) {
    return f(s, dealt.counts[rank], from(s), r, gathered.counts.data(), gathered.offsets.data(),
             into, root, c);
  });
  compare(COLLECTIVE(Scatterv, scatterv), test, at_root, [&](auto f, void* s, void* r, MPI_Comm c) {
    return f(s, dealt.counts.data(), dealt.offsets.data(), from(s), r, gathered.counts[rank], into,
             root, c);
  });
}
