#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>

#include "base/time.hpp"
#include "runtime/arena.hpp"
#include "runtime/backing.hpp"
#include "runtime/copy_thread.hpp"
#include "runtime/huge_pages.hpp"
#include "runtime/ordinary_pages.hpp"
#include "runtime/shared_pages.hpp"
#include "shm/exposed_memory.hpp"
#include "shm/gate.hpp"
#include "shm/lazy_mapping.hpp"
#include "shm/node_memory.hpp"
#include "shm/reader_thread.hpp"

namespace landfall {

class Segment;

/// The memory that a rank shares with its node: the symmetric heap, mapped at once, and above
/// it the private area, reserved and mapped as it is used. Any thread may call.
class Memory final : public NodeMemory {
 public:
  /// `local` is this rank's place on its node.
  Memory(std::uint64_t heap_bytes, int local);
  /// Takes the pages of the `reserved_bytes` after the sparse ones, so that no store there can
  /// fail.
  void start_heap(std::uint64_t sparse_bytes, std::uint64_t reserved_bytes);
  /// Takes the heap's pages up to `end`, if it lacks any. `agree` then gets whether that worked,
  /// and throws unless it did on all ranks. So all have reserved alike, whatever the outcome.
  void reserve_heap(std::uint64_t end, const std::function<void(bool has_room)>& agree);

  /// in_file() says where an extent lies in it.
  const Fd& file() const { return file_; }
  /// For a program that may map it.
  const Fd& lend_file() {
    is_lent_ = true;
    return file_;
  }
  bool may_be_second_address(Bytes range) const override;
  /// The errno that keeps the engine from reaching this rank's ordinary memory, or 0.
  int process_memory_error() const { return process_memory_error_; }
  void set_process_memory_error(int error) { process_memory_error_ = error; }
  /// Its ranges are symmetric too.
  void set_exposed(const ExposedMemory& exposed) { exposed_ = &exposed; }
  bool may_be_reached(Bytes range) const override;
  /// Whether a forked child lives that can still store here.
  bool is_shared_with_a_child() const;
  /// Makes the calling child count as one. It needs a free descriptor for a moment.
  void mark_as_shared() const;
  std::byte* at(const Extent& extent) const override;
  /// Call it once, before anybody needs this rank's blocks. Its node's `segment` must outlast it.
  void open_to_node(const Segment& segment);
  std::uint64_t room_for_copies() const override;
  bool is_bulk(std::uint64_t bytes) const override;
  bool is_faster_in_place(Borrower borrower, const Traffic& traffic) const override;
  bool is_out_of_reach() const override;
  bool is_plain(const Extent& addresses, Use use) const override;
  RowMaps* row_maps() const override;
  std::uint64_t least_mapped_row() const override;
  bool prepare_to_lend() override {
    has_lent_pages_ = true;
    return copy_thread_ && copy_thread_->start();
  }
  ReaderThread* reader_thread() override { return reader_thread_.get(); }
  bool may_alias(const BlockAddresses& read, const BlockAddresses& written) const override;
  bool is_mapped(const Extent& addresses) const override;
  void fault_in(const Extent& addresses, Use use) const override;
  /// Empty for ordinary memory.
  std::optional<std::uint64_t> offset_of(const void* address) const;

  std::uint64_t find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                             std::uint64_t from) const;
  /// Returns the part that may not be zero, which begins where `extent` does.
  Extent claim_in_heap(const Extent& extent);
  /// Moves the first `kept` bytes of `block` to the start of `used`, and zeroes the rest of that.
  /// The two may overlap. It does all that leaves `block` unchanged first, and then calls `agree`.
  /// After that no fault ends it early, since the block would be left half moved.
  void refill_in_heap(const Extent& used, const Extent& block, std::uint64_t kept,
                      const std::function<void()>& agree);
  void zero_in_heap(const Extent& extent, const LongWork::Check& check = {});
  /// Undoes a release.
  void restore_in_heap(const Claim& claim);
  std::uint64_t allocate_private(std::uint64_t bytes) override;
  void free_workspace(std::uint64_t offset) override { release(offset, Backing::User::library); }
  void release(std::uint64_t offset, Backing::User user = Backing::User::program);
  /// Call it after each step. Now and then it returns the pages that have lain unused.
  void tidy(Time now);

  /// The live allocation that holds all of `extent`.
  std::optional<Claim> allocation_around(const Extent& extent) const;
  /// Empty for other memory. Throws if the range is here but in no single live allocation.
  std::optional<std::uint64_t> locate(Bytes range, const char* argument) const override;
  /// Throws unless the range is in a live symmetric allocation, or is exposed.
  std::uint64_t locate_symmetric(const void* address, std::size_t bytes,
                                 const char* argument) const;
  bool is_symmetric(const void* address, std::size_t bytes) const;

  /// Call for each local rank in turn, this one included, before any view().
  void add_neighbour(const Fd& file) { neighbours_.emplace_back(file, heap_bytes_); }
  /// If a view cannot be mapped it is empty, so that its step cannot succeed, and this is called.
  void on_failure_to_view(std::function<void(const Error&)> give_up) {
    give_up_ = std::move(give_up);
  }
  /// For a node that has halted. Afterwards no neighbour or thread copies what this rank has lent.
  void end_loans();
  /// Sets what check_job() does.
  void check_with(LongWork::Check check) { check_ = std::move(check); }
  void check_job() const override { check_(); }
  Bytes view(int local, const Extent& extent) const override;

 private:
  struct Neighbour {
    Neighbour(const Fd& file, std::uint64_t heap_bytes);

    LazyMapping heap;
    LazyMapping privates;
  };

  std::optional<std::uint64_t> symmetric_offset(const void* address, std::size_t bytes) const;
  void move_in_heap(const Extent& contents, std::uint64_t to, const LongWork::Check& check);
  std::byte* heap_start() const { return heap_mapping_.bytes().data(); }
  std::uint64_t offset_in_heap(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - extent_of(heap_mapping_.bytes()).offset;
  }

  std::uint64_t heap_bytes_;
  std::uint64_t sparse_bytes_ = 0;
  std::uint64_t reserved_end_ = 0;  ///< Only collectives of the world change it.
  int local_;
  Fd file_;
  std::atomic<bool> is_lent_ = false;
  int process_memory_error_ = 0;
  const ExposedMemory* exposed_ = nullptr;
  std::string path_;  ///< Of file_. A forked child may not be able to format it.
  Extent private_area_;
  Mapping heap_mapping_;
  LazyMapping private_mapping_;
  std::deque<Neighbour> neighbours_;
  const Segment* segment_ = nullptr;
  mutable TouchedPages touched_pages_;
  mutable HugePages huge_pages_;
  SharedPages shared_pages_;
  std::optional<Gate> gate_;
  std::atomic<bool> has_lent_pages_ = false;
  std::optional<CopyThread> copy_thread_;
  std::unique_ptr<ReaderThread> reader_thread_;
  std::function<void(const Error&)> give_up_;
  LongWork::Check check_ = [] {};

  mutable std::mutex mutex_;
  Arena heap_;
  std::uint64_t heap_high_water_ = 0;  ///< From here on it is still zero.
  Arena private_;
  Backing backing_;
  std::atomic<Time> next_sweep_{};
};

}  // namespace landfall
