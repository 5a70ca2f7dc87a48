#include "runtime/backing.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/format.hpp"
#include "base/scope_exit.hpp"
#include "settings/memory.hpp"

namespace landfall {
namespace {

/// A signal undoes the whole of a call, so each is short.
constexpr std::uint64_t kMostInOneCall = 2 << 20;
/// A rank takes this part of what is free before it looks again, since so many may reserve at once.
constexpr std::uint64_t kMostRivals = 512;
constexpr std::uint64_t kLeastBetweenLooks = 16 << 10;
constexpr std::uint64_t kMostBetweenLooks = 16 << 20;

/// Without a descriptor or memory to spare even the look fails, which must not pass for the job's
/// end.
std::uint64_t available_or_refuse(Code code) try {
  return available_memory();
} catch (const Error& error) {
  throw Error(code, error.what());
}

/// How much of the `left` bytes of `extent` to take before the next look. Linux would sooner kill a
/// process than refuse it memory.
std::uint64_t look_at_memory(const Extent& extent, std::uint64_t left, Code code) {
  // For the rivals' last turns, and for the page tables.
  const std::uint64_t slack = kMostRivals * kLeastBetweenLooks + extent.bytes / 256;
  const std::uint64_t spare = std::max(available_or_refuse(code), slack) - slack;
  if (left > spare) {
    throw Error(code, fmt::format("cannot reserve {}: the machine has only {} MiB free",
                                  format_size(extent.bytes), (extent.bytes - left + spare) >> 20));
  }
  return std::min(
      left, std::clamp(std::bit_floor(spare / kMostRivals), kLeastBetweenLooks, kMostBetweenLooks));
}

}  // namespace

void drop_pages(const Fd& file, const Extent& extent) {
  fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(extent.offset), static_cast<off_t>(extent.bytes));
}

void reserve_pages(const Fd& file, const Extent& extent, Code code, const LongWork::Check& check) {
  std::uint64_t done = 0;
  LongWork work(check);
  try {
    for (std::uint64_t allowed = 0; done < extent.bytes;) {
      if (done == allowed) allowed += look_at_memory(extent, extent.bytes - done, code);
      const auto offset = static_cast<off_t>(extent.offset + done);
      const auto bytes = static_cast<off_t>(std::min(kMostInOneCall, allowed - done));
      checked(TEMP_FAILURE_RETRY(fallocate(file.get(), 0, offset, bytes)), "reserve memory", code);
      done += bytes;
      if (done < extent.bytes) work.count(bytes);
    }
  } catch (const Error&) {
    drop_pages(file, {extent.offset, done});
    throw;
  }
}

template <class Picks, class Act>
void Backing::for_runs(std::span<Slice> slices, Picks picks, Act act) {
  for (auto end = slices.begin();;) {
    const auto first = std::find_if(end, slices.end(), picks);
    if (first == slices.end()) return;
    end = std::find_if_not(first, slices.end(), picks);
    const std::span run(first, end);
    act(run, Extent{start_ + (run.data() - slices_.data()) * kSlice, run.size() * kSlice});
  }
}

template <class Picks>
void Backing::give_back(std::span<Slice> slices, Picks picks) {
  for_runs(
      slices,
      [&](const Slice& slice) { return slice.has_pages && slice.users == 0 && picks(slice); },
      [&](std::span<Slice> run, const Extent& place) {
        drop_pages(file_, place);
        for (Slice& slice : run) {
          stop_keeping(slice);
          slice.has_pages = false;
        }
      });
}

std::span<Backing::Slice> Backing::slices_of(const Extent& extent) {
  const std::uint64_t end = divide_up(extent.offset + extent.bytes, kSlice);
  if (end > slices_.size()) slices_.resize(end);
  return std::span(slices_).first(end).subspan(extent.offset / kSlice);
}

template <class Reserve>
void Backing::fill(const Extent& extent, Reserve reserve) {
  std::vector<Extent> places;  // The slices may move while `reserve` runs.
  for_runs(
      slices_of(extent), [](const Slice& slice) { return !slice.has_pages; },
      [&](std::span<Slice> /*run*/, const Extent& place) { places.push_back(place); });
  for (const Extent& place : places) {
    reserve(place);
    for (Slice& slice : slices_of({place.offset - start_, place.bytes})) slice.has_pages = true;
  }
}

void Backing::use(const Extent& extent, std::unique_lock<std::mutex>& lock,
                  const LongWork::Check& check) {
  for (Slice& slice : slices_of(extent)) {
    stop_keeping(slice);
    ++slice.users;
  }
  const auto reserve = [&](const Extent& place) {
    reserve_pages(file_, place, Code::out_of_memory, check);
  };
  const std::uint64_t first = round_up(extent.offset, kSlice);
  const std::uint64_t end = std::max(first, (extent.offset + extent.bytes) / kSlice * kSlice);
  fill({first, end - first}, [&](const Extent& place) {
    lock.unlock();
    const ScopeExit relocks([&] { lock.lock(); });
    reserve(place);
  });
  fill(extent, reserve);
}

void Backing::release(const Extent& extent, User user) {
  const std::span<Slice> slices = slices_of(extent);
  for (Slice& slice : slices) {
    slice.is_recent = true;
    slice.is_kept = --slice.users == 0 && user == User::program && slice.has_pages;
    kept_ += slice.is_kept ? kSlice : 0;
  }
  if (kept_ > kMostKept) give_back(slices, [](const Slice&) { return true; });
}

void Backing::sweep() {
  give_back(slices_, [](const Slice& slice) { return !slice.is_recent; });
  for (Slice& slice : slices_) slice.is_recent = false;
}

}  // namespace landfall
