#include "runtime/memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/hash.hpp"
#include "base/scope_exit.hpp"
#include "base/valgrind.hpp"
#include "runtime/heap_size.hpp"
#include "settings/memory.hpp"
#include "shm/segment.hpp"

namespace landfall {
namespace {

constexpr const char* kFileName = "landfall-heap";
constexpr std::uint64_t kPage = 4096;
/// Long enough that fetching the pages again costs a program little, however it uses them.
constexpr Duration kSweepPeriod = std::chrono::seconds(10);

/// The private area costs nothing until it is used, so it is as large as could ever be of use.
Fd make_file(std::uint64_t heap_bytes) {
  constexpr std::uint64_t kLeast = 1 << 20;
  const std::uint64_t before = kMemoryStart + private_start(heap_bytes);
  const std::uint64_t most = std::min(before + 2 * total_memory(), soft_limit(RLIMIT_FSIZE));
  return make_memory_file(kFileName, std::max(before + kLeast, most / kLargestPage * kLargestPage));
}

/// Returns the type of lock that F_OFD_GETLK found in the way.
int lock_file(const Fd& file, int command, short type) {
  struct flock whole {};
  whole.l_type = type;
  fcntl(file.get(), command, &whole);
  return whole.l_type;
}

/// A mapping keeps the lock, so it lasts as the process's other mappings do: in its children, and
/// whatever it closes, until it ends or executes another program.
void lock_while_mapped(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  lock_file(file, F_OFD_SETLK, F_RDLCK);
  std::ignore = mmap(nullptr, 1, PROT_NONE, MAP_SHARED, file.get(), 0);
}

/// Whether any of the range is a mapping of a rank's memory, or Linux does not tell.
bool shows_a_heap(const Extent& addresses) {
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(kFileName) == std::string::npos) continue;
    const std::uint64_t start = std::stoull(line, nullptr, 16);
    const std::uint64_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    if (overlap({start, end - start}, addresses)) return true;
  }
  return !maps.eof();
}

}  // namespace

Memory::Memory(std::uint64_t heap_bytes, int local)
    : heap_bytes_(heap_bytes),
      local_(local),
      file_(make_file(heap_bytes)),
      path_(fmt::format("/proc/self/fd/{}", file_.get())),
      private_area_(private_area(file_, heap_bytes)),
      // With the gap, so that an empty range at the heap's end is nobody else's address.
      heap_mapping_(file_, in_file({0, private_area_.offset}), Mapping::kWritable,
                    Arena::kLargestAlignment),
      private_mapping_(file_, private_area_, LazyMapping::Role::owner),
      heap_(0),
      private_(private_area_.offset),
      backing_(file_, in_file(private_area_).offset) {}

void Memory::start_heap(std::uint64_t sparse_bytes, std::uint64_t reserved_bytes) {
  sparse_bytes_ = sparse_bytes;
  reserve_pages(file_, in_file({sparse_bytes, reserved_bytes}), Code::startup);
  reserved_end_ = sparse_bytes + reserved_bytes;
}

void Memory::reserve_heap(std::uint64_t end, const std::function<void(bool has_room)>& agree) {
  if (end <= reserved_end_) return;
  end = std::min(round_up(end, kHeapStep), heap_bytes_);
  const Extent more = in_file({reserved_end_, end - reserved_end_});
  const ScopeExit undoes([&] {
    if (reserved_end_ != end) drop_pages(file_, more);
  });
  bool has_room = true;
  try {
    reserve_pages(file_, more, Code::out_of_memory, check_);
  } catch (const Error&) {
    has_room = false;
  }
  agree(has_room);
  reserved_end_ = end;
}

Memory::Neighbour::Neighbour(const Fd& file, std::uint64_t heap_bytes)
    : heap(file, {0, heap_bytes}, LazyMapping::Role::neighbour),
      privates(file, private_area(file, heap_bytes), LazyMapping::Role::neighbour) {}

bool Memory::is_shared_with_a_child() const {
  return lock_file(file_, F_OFD_GETLK, F_WRLCK) != F_UNLCK;
}

void Memory::mark_as_shared() const { lock_while_mapped(path_); }

bool Memory::may_be_second_address(Bytes range) const {
  // Asking Linux takes longer than to copy a small range.
  constexpr std::size_t kWorthAsking = 1 << 20;
  return is_lent_ && !range.empty() && !offset_of(range.data()) &&
         (range.size() < kWorthAsking || shows_a_heap(extent_of(range)));
}

bool Memory::may_be_reached(Bytes range) const {
  return (exposed_ != nullptr && exposed_->overlaps(extent_of(range))) ||
         may_be_second_address(range);
}

bool Memory::may_alias(const BlockAddresses& read, const BlockAddresses& written) const {
  return shared_pages_.may_alias(read, written);
}

void Memory::open_to_node(const Segment& segment) {
  segment_ = &segment;
  RankQueues& queues = segment.queues(local_);
  if (segment.config().survives_calls_by_pid) queues.gate = gate_.emplace().key();
  queues.pid = getpid();
  huge_pages_.share_core(segment.config().job.crowding, Random(queues.pid).fraction());
  queues.is_out_of_reach = queues.gate.address == 0 || process_memory_error_ != 0;
  reader_thread_ = std::make_unique<ReaderThread>(segment.status().halt);
  copy_thread_.emplace(loans(), queues.copy_request, segment.status().halt);
}

void Memory::end_loans() {
  // A paused neighbour may have looked at the halt before it was set. This waits for any mmap.
  if (gate_ && has_lent_pages_) gate_->shut();
  loans().await_copy();
}

std::uint64_t Memory::room_for_copies() const { return kRoomForCopies; }

bool Memory::is_bulk(std::uint64_t bytes) const {
  return bytes >= segment_->config().streaming_bytes;
}

bool Memory::is_faster_in_place(Borrower borrower, const Traffic& traffic) const {
  return is_worth_lending(borrower, traffic) && !is_out_of_reach();
}

bool Memory::is_out_of_reach() const { return segment_->queues(local_).is_out_of_reach.load(); }

bool Memory::is_plain(const Extent& addresses, Use use) const {
  return is_plain_memory(addresses, use);
}

/// Valgrind would have to be told of each row that a lane has written.
RowMaps* Memory::row_maps() const {
  RankQueues& queues = segment_->queues(local_);
  return is_under_valgrind() || queues.is_out_of_reach.load() ? nullptr : &queues.row_maps;
}

std::uint64_t Memory::least_mapped_row() const { return kLeastMappedRow; }

bool Memory::is_mapped(const Extent& addresses) const {
  const std::uint64_t before = addresses.offset % getpagesize();
  return msync(reinterpret_cast<void*>(addresses.offset - before), before + addresses.bytes,
               MS_ASYNC) == 0;
}

void Memory::fault_in(const Extent& addresses, Use use) const {
  touched_pages_.fault_in(addresses, use);
  huge_pages_.on_lent(addresses);
}

std::byte* Memory::at(const Extent& extent) const {
  if (extent.offset < private_area_.offset) return heap_start() + extent.offset;
  return private_mapping_.at({extent.offset, std::max<std::uint64_t>(extent.bytes, 1)}).data();
}

std::optional<std::uint64_t> Memory::offset_of(const void* address) const {
  const std::uint64_t offset = offset_in_heap(address);
  return offset < private_area_.offset ? offset : private_mapping_.offset_of(address);
}

Bytes Memory::view(int local, const Extent& extent) const try {
  const Neighbour& neighbour = neighbours_[local];
  if (extent.offset < heap_bytes_) return neighbour.heap.at(extent);
  return (local == local_ ? private_mapping_ : neighbour.privates).at(extent);
} catch (const Error& error) {
  give_up_(error);
  return {};
}

std::uint64_t Memory::find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                                   std::uint64_t from) const {
  const std::scoped_lock lock(mutex_);
  return heap_.find(bytes, alignment, from);
}

Extent Memory::claim_in_heap(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  heap_.claim(extent);
  const std::uint64_t end = extent.offset + extent.bytes;
  const std::uint64_t used_end = std::min(heap_high_water_, end);
  const std::uint64_t shown = round_up(std::max(heap_high_water_, sparse_bytes_), kLargestPage);
  if (end > shown) heap_mapping_.show_to_debuggers({shown, round_up(end, kLargestPage) - shown});
  heap_high_water_ = std::max(heap_high_water_, end);
  return {extent.offset, std::max(used_end, extent.offset) - extent.offset};
}

void Memory::refill_in_heap(const Extent& used, const Extent& block, std::uint64_t kept,
                            const std::function<void()>& agree) {
  const std::uint64_t fresh = used.offset + kept;
  const std::uint64_t end = std::max(fresh, used.offset + used.bytes);
  const std::uint64_t below = std::clamp(block.offset, fresh, end);
  const std::uint64_t above = std::clamp(block.offset + block.bytes, fresh, end);
  const bool is_apart = !overlap({used.offset, kept}, block);
  zero_in_heap({fresh, below - fresh}, check_);
  zero_in_heap({above, end - above}, check_);
  if (is_apart) move_in_heap({block.offset, kept}, used.offset, check_);
  agree();
  if (!is_apart && block.offset != used.offset) move_in_heap({block.offset, kept}, used.offset, {});
  zero_in_heap({below, above - below});
}

void Memory::zero_in_heap(const Extent& extent, const LongWork::Check& check) {
  // A hole reads as zeroes too, and leaves the sparse bytes without pages.
  const std::uint64_t end = extent.offset + extent.bytes;
  const std::uint64_t sparse_end = std::clamp(sparse_bytes_, extent.offset, end);
  if (sparse_end > extent.offset)
    drop_pages(file_, in_file({extent.offset, sparse_end - extent.offset}));
  LongWork work(check);
  for (std::uint64_t at = sparse_end; at < end; at += LongWork::kBytesBetweenChecks) {
    const std::uint64_t bytes = std::min(LongWork::kBytesBetweenChecks, end - at);
    std::memset(heap_start() + at, 0, bytes);
    work.count(bytes);
  }
}

/// Reading a hole would give it a page, so holes move as holes.
void Memory::move_in_heap(const Extent& contents, std::uint64_t to, const LongWork::Check& check) {
  const std::uint64_t start = in_file(contents).offset;
  const auto next = [&](std::uint64_t from, int kind) {
    const off_t found = lseek(file_.get(), static_cast<off_t>(start + from), kind);
    if (found < 0 && errno == ENXIO) return contents.bytes;  // No data follows.
    return std::min(checked(found, "find a block's pages") - start, contents.bytes);
  };
  std::vector<std::pair<Extent, bool>> parts;
  for (std::uint64_t done = 0; done < contents.bytes;) {
    const std::uint64_t data = next(done, SEEK_DATA);
    parts.push_back({{done, data - done}, true});
    done = next(data, SEEK_HOLE);
    for (std::uint64_t at = data; at < done; at += LongWork::kBytesBetweenChecks)
      parts.push_back({{at, std::min(LongWork::kBytesBetweenChecks, done - at)}, false});
  }
  if (to > contents.offset) std::ranges::reverse(parts);  // The two places may overlap.
  LongWork work(check);
  for (const auto& [part, is_hole] : parts) {
    if (is_hole) {
      zero_in_heap({to + part.offset, part.bytes}, check);
    } else {
      std::memmove(heap_start() + to + part.offset, heap_start() + contents.offset + part.offset,
                   part.bytes);
    }
    work.count(part.bytes);
  }
}

void Memory::restore_in_heap(const Claim& claim) {
  const std::scoped_lock lock(mutex_);
  heap_.restore(claim);
}

std::uint64_t Memory::allocate_private(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  // More than the area fits nowhere, and the arena cannot search for every size.
  const std::uint64_t claimed = std::clamp<std::uint64_t>(bytes, 1, private_area_.bytes + 1);
  // No type is aligned to more than its size.
  const std::uint64_t alignment =
      std::clamp<std::uint64_t>(std::bit_floor(bytes), kCacheLine, kPage);
  const Extent extent{private_.find(claimed, alignment), claimed};
  const Extent part{extent.offset - private_area_.offset, claimed};
  try {
    if (!fits(part.offset, part.bytes, private_area_.bytes)) {
      const bool is_file_limit = soft_limit(RLIMIT_FSIZE) - size_of_file(file_) < kLargestPage;
      throw Error(Code::out_of_memory,
                  fmt::format("a rank may have {} MiB here{}", private_area_.bytes >> 20,
                              is_file_limit ? "; raise ulimit -f" : ""));
    }
    private_.claim(extent);
    try {
      backing_.use(part, lock, check_);
      private_mapping_.at(extent);
    } catch (const Error&) {
      backing_.release(part, Backing::User::program);
      private_.release(extent.offset);
      throw;
    }
  } catch (const Error& error) {
    if (error.ends_job()) throw;
    throw Error(Code::out_of_memory,
                fmt::format("cannot allocate {} bytes of private memory: {}", bytes, error.what()));
  }
  return extent.offset;
}

void Memory::release(std::uint64_t offset, Backing::User user) {
  const std::scoped_lock lock(mutex_);
  if (offset < private_area_.offset) {
    heap_.release(offset);
  } else {
    backing_.release({offset - private_area_.offset, private_.release(offset).bytes}, user);
  }
}

void Memory::tidy(Time now) {
  if (now < next_sweep_.load(std::memory_order_relaxed)) return;
  const std::scoped_lock lock(mutex_);
  next_sweep_ = now + kSweepPeriod;
  backing_.sweep();
}

std::optional<Claim> Memory::allocation_around(const Extent& extent) const {
  const std::scoped_lock lock(mutex_);
  return (extent.offset <= heap_bytes_ ? heap_ : private_).claim_around(extent);
}

std::optional<std::uint64_t> Memory::locate(Bytes range, const char* argument) const {
  const std::optional<std::uint64_t> offset = offset_of(range.data());
  if (!offset || allocation_around({*offset, range.size()})) return offset;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` ({} bytes) runs past the end of its buffer, or was freed", argument,
                          range.size()));
}

std::optional<std::uint64_t> Memory::symmetric_offset(const void* address,
                                                      std::size_t bytes) const {
  const std::uint64_t offset = offset_in_heap(address);
  if (offset <= heap_bytes_ && allocation_around({offset, bytes})) return offset;
  if (exposed_ == nullptr) return std::nullopt;
  return exposed_->offset_of({reinterpret_cast<std::uintptr_t>(address), bytes});
}

bool Memory::is_symmetric(const void* address, std::size_t bytes) const {
  return symmetric_offset(address, bytes).has_value();
}

std::uint64_t Memory::locate_symmetric(const void* address, std::size_t bytes,
                                       const char* argument) const {
  if (const std::optional<std::uint64_t> offset = symmetric_offset(address, bytes)) return *offset;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` ({} bytes at {}) is not inside one buffer of the symmetric heap, "
                          "which spans {} to {}",
                          argument, bytes, address, fmt::ptr(heap_start()),
                          fmt::ptr(heap_start() + heap_bytes_)));
}

}  // namespace landfall
