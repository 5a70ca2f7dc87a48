#include "checkpoint/reshaping.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "base/mapping.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"

namespace landfall {
namespace {

/// Calls `copy` with the place of `cells` in `part`, for each stretch of their packed bytes.
void for_each_stretch(const Part& part, std::span<std::byte> bytes, const GridBox& cells,
                      LongWork& work, const auto& copy) {
  const GridStorage storage{.layers = static_cast<std::int64_t>(part.layers)};
  Packing packing(part.element_bytes);
  packing.add(
      StoredBox(part.box, {bytes, part.element_bytes, {}, storage}, part.name).section(cells));
  for (std::uint64_t at = 0; at < packing.bytes(); at += LongWork::kBytesBetweenChecks) {
    const std::uint64_t count = std::min(LongWork::kBytesBetweenChecks, packing.bytes() - at);
    copy(packing, at, count);
    work.count(count);
  }
}

}  // namespace

Reshaping::Reshaping(const GivenParts& wanted, int ranks, std::vector<int> readers)
    : wanted_(wanted), ranks_(ranks), readers_(std::move(readers)) {
  for (std::size_t index = 0; index < wanted.size(); ++index) {
    const Part& part = wanted[index].part;
    part.is_decomposed() ? decomposed_.push_back(index) : void(plain_bytes_ += part.bytes);
  }
}

void Reshaping::add_source(const HeldPiece& piece, std::vector<Part> saved) {
  sources_[static_cast<int>(piece.piece.rank)] = {piece, std::move(saved)};
}

Reshaping::Numbers Reshaping::list_layouts() const {
  Numbers layouts(decomposed_.size());
  for (std::size_t at = 0; at < layouts.size() && sources_.contains(0); ++at)
    layouts[at] = sources_.at(0).saved[decomposed_[at]].layout;
  return layouts;
}

Reshaping::Numbers Reshaping::list_boxes(const Numbers& layouts) {
  Numbers boxes;
  std::map<std::uint64_t, std::uint64_t> starts;
  for (std::size_t at = 0; at < layouts.size(); ++at) {
    const auto [start, is_new] = starts.try_emplace(layouts[at], boxes.size());
    tables_.push_back(start->second);
    if (!is_new) continue;
    const std::size_t each = 2 * wanted_[decomposed_[at]].part.shape.size();
    boxes.resize(boxes.size() + readers_.size() * each);
    for (const auto& [piece, source] : sources_) {
      const GridBox& box = source.saved[decomposed_[at]].box;
      std::ranges::copy(box.count,
                        std::ranges::copy(box.first, &boxes[start->second + piece * each]).out);
    }
  }
  return boxes;
}

void Reshaping::plan(const Numbers& boxes) {
  for (std::size_t at = 0; at < decomposed_.size(); ++at) {
    const std::size_t array = decomposed_[at];
    const Part& mine = wanted_[array].part;
    const Decomposition& decomposition = *wanted_[array].decomposition;
    for (const auto& [piece, source] : sources_) {
      for (int member = 0; member < ranks_; ++member) {
        const GridBox cells = intersection(source.saved[array].box, decomposition.boxes()[member]);
        if (cells.cells() != 0)
          sent_.push_back({decomposition.team().world_rank(member), piece, array, cells});
      }
    }
    std::int64_t unsaved = mine.box.cells();
    const std::uint64_t* next = &boxes[tables_[at]];
    for (int piece = 0; piece < std::ssize(readers_); ++piece) {
      GridBox saved;
      for (Indices* indices : {&saved.first, &saved.count}) {
        while (indices->size() < mine.shape.size())
          indices->push_back(static_cast<std::int64_t>(*next++));
      }
      const GridBox cells = intersection(saved, mine.box);
      if (cells.cells() != 0) received_.push_back({readers_[piece], piece, array, cells});
      unsaved -= cells.cells();
    }
    if (unsaved == 0) continue;
    throw Error(Code::mismatch, fmt::format("passes array '{}' with {} cells that no rank saved",
                                            mine.name, unsaved));
  }
  to_ = sort_into_blocks(sent_);
  from_ = sort_into_blocks(received_);
}

Reshaping::Numbers Reshaping::sort_into_blocks(std::vector<Transfer>& transfers) const {
  std::ranges::stable_sort(transfers, {}, &Transfer::peer);
  Numbers bytes(ranks_);
  for (const Transfer& each : transfers)
    bytes[each.peer] += each.cells.cells() * wanted_[each.array].part.cell_bytes();
  return bytes;
}

std::uint64_t Reshaping::room_bytes() const {
  return plain_bytes_ +
         std::max(std::reduce(to_.begin(), to_.end()), std::reduce(from_.begin(), from_.end()));
}

void Reshaping::pack(std::span<std::byte> room, const LongWork::Check& check) const {
  LongWork work(check);
  std::map<int, Mapping> mappings;
  for (const auto& [piece, source] : sources_) {
    const CheckpointPiece& place = source.held.piece;
    const std::uint64_t before = place.offset % ::getpagesize();
    mappings[piece] =
        Mapping(*source.held.file, {place.offset - before, before + place.bytes}, PROT_READ);
  }
  const auto bytes_in = [&](int piece, const Part& part) {
    const std::uint64_t before = sources_.at(piece).held.piece.offset % ::getpagesize();
    return mappings.at(piece).bytes().subspan(before + part.offset, part.bytes);
  };
  if (!sources_.empty()) {
    const auto& [piece, source] = *sources_.begin();
    std::byte* next = room.data();
    for (const Part& part : source.saved) {
      if (!part.is_decomposed()) next = std::ranges::copy(bytes_in(piece, part), next).out;
    }
  }
  room = room.subspan(plain_bytes_);
  for (const Transfer& each : sent_) {
    const Part& part = sources_.at(each.piece).saved[each.array];
    const std::span bytes = bytes_in(each.piece, part);
    for_each_stretch(part, bytes, each.cells, work,
                     [&](const Packing& packing, std::uint64_t at, std::uint64_t count) {
                       packing.pack(bytes.data(), at, room.first(count));
                       room = room.subspan(count);
                     });
  }
}

GivenParts Reshaping::unpack(Bytes received, std::span<std::byte> room,
                             const LongWork::Check& check) const {
  GivenParts parts;
  std::array<std::uint64_t, 2> ends{0, plain_bytes_};
  for (const GivenPart& each : wanted_) {
    std::uint64_t& end = ends[each.part.is_decomposed() ? 1 : 0];
    parts.push_back({each.part, room.subspan(end, each.part.bytes)});
    end += each.part.bytes;
  }
  LongWork work(check);
  for (const Transfer& each : received_) {
    const GivenPart& into = parts[each.array];
    for_each_stretch(into.part, into.array, each.cells, work,
                     [&](const Packing& packing, std::uint64_t at, std::uint64_t count) {
                       packing.unpack(received.first(count), at, into.array.data());
                       received = received.subspan(count);
                     });
  }
  return parts;
}

}  // namespace landfall
