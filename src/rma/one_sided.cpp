#include "rma/one_sided.hpp"

#include <numeric>

#include "base/valgrind.hpp"

namespace landfall {

OneSided::Pool::Pool(std::size_t size, int nodes) : free_(size), held_(nodes) {
  std::iota(free_.rbegin(), free_.rend(), 0);
}

std::uint16_t OneSided::Pool::take(int node) {
  const std::uint16_t index = free_.back();
  free_.pop_back();
  ++held_[node];
  return index;
}

void OneSided::Pool::give_back(int node, std::uint16_t index) {
  free_.push_back(index);
  --held_[node];
}

OneSided::OneSided(const JobMap& job, int rank, RankQueues& queues, Waker& waker)
    : job_(job),
      lane_(job.lane_of(rank)),
      queues_(queues),
      waker_(waker),
      targets_(job.ranks),
      cells_(kCells, job.nodes),
      buffers_(kStagingBuffers, job.nodes),
      answered_(kCells),
      posted_as_(kCells) {}

std::size_t OneSided::put(int target, std::uint64_t offset, Bytes source) {
  std::size_t done = 0;
  while (done < source.size()) {
    // Pieces end at cache lines of the target, so that none splits a word.
    const std::size_t left = source.size() - done;
    const auto bytes = static_cast<std::uint32_t>(
        left <= kStagingBytes ? left : kStagingBytes - (offset + done) % kCacheLine);
    const std::optional<CellIndex> index =
        prepare(Action::put, target, offset + done, {.bytes = bytes});
    if (!index) break;
    std::memcpy(queues_.data_of(queues_.cells[*index]), source.data() + done, bytes);
    mark_defined({queues_.data_of(queues_.cells[*index]), bytes});  // A reply may come here next.
    post(*index, false);
    done += bytes;
  }
  return done;
}

std::optional<OneSided::CellIndex> OneSided::get(int target, std::uint64_t offset,
                                                 std::uint32_t bytes) {
  const std::optional<CellIndex> index = prepare(Action::get, target, offset, {.bytes = bytes});
  if (index) post(*index, false);
  return index;
}

std::optional<OneSided::CellIndex> OneSided::atomic(int target, std::uint64_t offset,
                                                    const Operands& request, bool is_signal) {
  const std::optional<CellIndex> index = prepare(Action::atomic, target, offset, request);
  if (index) post(*index, is_signal);
  return index;
}

std::optional<OneSided::CellIndex> OneSided::prepare(Action action, int target,
                                                     std::uint64_t offset,
                                                     const Operands& request) {
  const int node = job_.places[target].node;
  const bool needs_buffer = request.bytes > WorkRequest::kInlineBytes;
  if (!cells_.has_room(node) || (needs_buffer && !buffers_.has_room(node))) return std::nullopt;
  if (queues_.commands.room() == 0) return std::nullopt;
  const CellIndex index = cells_.take(node);
  WorkRequest& cell = queues_.cells[index];
  cell.request = request;
  cell.offset = offset;
  cell.target = target;
  cell.action = action;
  if (needs_buffer) cell.buffer = buffers_.take(node);
  return index;
}

void OneSided::post(CellIndex index, bool is_signal) {
  WorkRequest& cell = queues_.cells[index];
  Target& target = targets_[cell.target];
  // A fence matters only while something from before it may still be on its way.
  if (target.open == 0) target = {fence_all_count_, 0, false};
  const bool behind_fence = target.fenced || target.fence_all_count != fence_all_count_;
  cell.ordered = behind_fence || (is_signal && target.open != 0);
  ++target.open;
  ++open_;
  posted_as_[index] = ++posted_;
  queues_.commands.push(index);
  waker_.wake_thread(lane_);
}

void OneSided::reap() {
  queues_.completions.drain([&](CellIndex index) {
    const WorkRequest& cell = queues_.cells[index];
    --targets_[cell.target].open;
    --open_;
    posted_as_[index] = 0;
    if (cell.action == Action::get || cell.request.fetches != 0) {
      answered_[index] = true;
    } else {
      free(index);
    }
  });
}

bool OneSided::has_landed(std::uint64_t mark, std::optional<int> target) const {
  if (mark >= posted_) return false;
  for (std::size_t i = 0; i < kCells; ++i) {
    if (posted_as_[i] == 0 || posted_as_[i] > mark) continue;
    if (!target || queues_.cells[i].target == *target) return false;
  }
  return true;
}

bool OneSided::take_reply(CellIndex cell, std::span<std::byte> destination) {
  if (!answered_[cell]) return false;
  answered_[cell] = false;
  std::memcpy(destination.data(), queues_.data_of(queues_.cells[cell]), destination.size());
  free(cell);
  return true;
}

void OneSided::free(CellIndex index) {
  const WorkRequest& cell = queues_.cells[index];
  const int node = job_.places[cell.target].node;
  if (cell.request.bytes > WorkRequest::kInlineBytes) buffers_.give_back(node, cell.buffer);
  cells_.give_back(node, index);
}

}  // namespace landfall
