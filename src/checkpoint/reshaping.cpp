#include "checkpoint/reshaping.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/mapping.hpp"

namespace landfall {
namespace {

/// Calls `copy` with the place of `cells` in `stored`, for each stretch of their packed bytes.
void for_each_stretch(const StoredBox& stored, std::uint64_t element_bytes, const GridBox& cells,
                      LongWork& work, const auto& copy) {
  Packing packing(element_bytes);
  packing.add(stored.section(cells));
  for (std::uint64_t at = 0; at < packing.bytes(); at += LongWork::kBytesBetweenChecks) {
    const std::uint64_t count = std::min(LongWork::kBytesBetweenChecks, packing.bytes() - at);
    copy(packing, at, count);
    work.count(count);
  }
}

/// Before and after the box, for each dimension.
Reshaping::Numbers margins_of(const GivenPart& given) {
  Reshaping::Numbers margins;
  const GridBox& box = given.part.box;
  for (int d = 0; given.stored && d < box.count.size(); ++d) {
    const GridBox& held = given.stored->held();
    const std::int64_t before = box.first[d] - held.first[d];
    margins.push_back(before);
    margins.push_back(held.count[d] - box.count[d] - before);
  }
  return margins;
}

// Of the values for one cell, the highest counts. Those of other margins rank below all these.
constexpr std::int64_t kOfBox = std::int64_t{1} << 60;
constexpr std::int64_t kOfOwnMargin = kOfBox + 1;
/// Written last, since one array's box may lie in another's margin.
constexpr std::int64_t kForBox = kOfBox + 2;

/// Cuts `cells` of a margin of `box` into pieces that each have one distance from it, and gives
/// that in `sides`, above kMaxDimensions. Nearer is better: a program keeps up the cells that face
/// its box sooner than corners, and padding not at all.
std::vector<Patch> cut_by_distance(const GridBox& cells, const GridBox& box) {
  constexpr std::int64_t kWidestHalo = 8;  // Beyond it, each piece is as wide as all before.
  constexpr std::int64_t kFarthest = 1 << 20;
  struct Piece {
    GridBox cells;
    std::int64_t most = 0;
    std::int64_t sum = 0;
  };
  std::vector<Piece> pieces{{cells}};
  for (int d = 0; d < cells.count.size(); ++d) {
    const std::int64_t end = cells.first[d] + cells.count[d];
    const std::int64_t gap_after = cells.first[d] - (box.first[d] + box.count[d]);
    const std::int64_t gap = std::max(gap_after, box.first[d] - end);
    if (gap < 0) continue;
    for (const Piece& uncut : std::exchange(pieces, {})) {
      for (std::int64_t done = 0, width = 0; done < cells.count[d]; done += width) {
        width = std::min(gap + done < kWidestHalo ? 1 : gap + done, cells.count[d] - done);
        const std::int64_t distance = std::min(gap + done + 1, kFarthest);
        Piece& piece = pieces.emplace_back(
            Piece{uncut.cells, std::max(uncut.most, distance), uncut.sum + distance});
        piece.cells.first[d] = gap_after >= 0 ? cells.first[d] + done : end - done - width;
        piece.cells.count[d] = width;
      }
    }
  }
  std::vector<Patch> patches;
  patches.reserve(pieces.size());
  for (const auto& [part, most, sum] : pieces)
    patches.push_back({part, static_cast<std::uint64_t>(most * kFarthest * kMaxDimensions + sum)});
  return patches;
}

bool is_own_margin(const Patch& patch) { return patch.sides != 0 && patch.sides <= kMaxDimensions; }

}  // namespace

Reshaping::Reshaping(const GivenParts& wanted, int rank, int ranks, Goal goal)
    : wanted_(wanted), rank_(rank), ranks_(ranks), goal_(goal) {
  for (const GivenPart& each : wanted) {
    if (goal == Goal::new_pieces && !each.part.is_decomposed()) plain_bytes_ += each.part.bytes;
  }
}

void Reshaping::add_source(const HeldPiece& piece, std::vector<Part> saved) {
  sources_[static_cast<int>(piece.piece.rank)] = {piece, std::move(saved)};
}

Reshaping::Numbers Reshaping::list_arrays() const {
  Numbers table;
  for (std::size_t array = 0; array < wanted_.size(); ++array) {
    const Part* const saved = sources_.contains(0) ? &sources_.at(0).saved[array] : nullptr;
    const bool is_new = array == 0 || margins_of(wanted_[array]) != margins_of(wanted_[array - 1]);
    table.insert(table.end(), {saved != nullptr ? saved->place : 0,
                               saved != nullptr ? saved->layers : 0, is_new ? 1U : 0U});
  }
  return table;
}

Reshaping::Numbers Reshaping::list_margins(const Numbers& arrays) {
  Numbers table;
  for (const GivenPart& each : wanted_) {
    const std::uint64_t* const entry = &arrays[3 * arrays_.size()];
    const bool is_new = entry[2] != 0;
    arrays_.push_back({entry[0], entry[1], is_new ? table.size() : arrays_.back().margins});
    if (!is_new) continue;
    const Numbers own = margins_of(each);
    table.resize(table.size() + ranks_ * own.size());
    std::ranges::copy(own, table.data() + arrays_.back().margins + rank_ * own.size());
  }
  return table;
}

std::vector<GridBox> Reshaping::list_held(int array, const Numbers& margins) const {
  const Decomposition& grid = *wanted_[array].decomposition;
  const int dimensions = grid.shape().size();
  std::vector<GridBox> all(grid.boxes().begin(), grid.boxes().end());
  for (int member = 0; member < ranks_; ++member) {
    const std::uint64_t* next =
        &margins[arrays_[array].margins +
                 std::size_t{2} * dimensions * grid.team().world_rank(member)];
    for (int d = 0; d < dimensions; ++d, next += 2) {
      all[member].first[d] -= static_cast<std::int64_t>(next[0]);
      all[member].count[d] += static_cast<std::int64_t>(next[0] + next[1]);
    }
  }
  return all;
}

std::span<const Reshaping::Transfer> Reshaping::plan(const Numbers& margins) {
  for (int array = 0; array < std::ssize(wanted_) && !sources_.empty(); ++array) {
    if (!wanted_[array].part.is_decomposed()) continue;
    const std::vector<GridBox> held = list_held(array, margins);
    for (const auto& [piece, source] : sources_) plan_part(piece, array, held);
  }
  std::ranges::stable_sort(sent_, {}, &Transfer::peer);
  return sent_;
}

void Reshaping::plan_part(int piece, int array, std::span<const GridBox> held) {
  const Part& saved = sources_.at(piece).saved[array];
  const Decomposition& grid = *wanted_[array].decomposition;
  std::vector<Patch> patches{{saved.box}};
  patches.insert(patches.end(), saved.patches.begin(), saved.patches.end());
  std::uint64_t at = 0;
  for (const Patch& patch : patches) {
    const auto send = [&](int peer, std::int64_t priority, const Patch& cells) {
      sent_.push_back({peer, piece, array, priority, cells, patch, at});
    };
    const auto by_distance = [&](const GridBox& cells) {
      return is_own_margin(patch) ? cut_by_distance(cells, saved.box)
                                  : std::vector<Patch>{{cells, patch.sides}};
    };
    for (int member = 0; member < ranks_; ++member) {
      if (!meet(patch.cells, held[member])) continue;
      const int peer = grid.team().world_rank(member);
      const GridBox& box = grid.boxes()[member];
      if (patch.sides == 0 && meet(patch.cells, box))
        send(peer, kForBox, {intersection(patch.cells, box)});
      for (const GridBox& cells :
           cells_outside(intersection(patch.cells, held[member]), {&box, 1})) {
        if (patch.sides == 0 || (is_own_margin(patch) && saved.box == box)) {
          send(peer, patch.sides == 0 ? kOfBox : kOfOwnMargin, {cells, patch.sides});
          continue;
        }
        // Between two coasts, that of the new box's own cells counts.
        for (const Patch& near : by_distance(cells))
          send(peer,
               kOfBox - 2 * static_cast<std::int64_t>(near.sides) + (meet(saved.box, box) ? 1 : 0),
               near);
      }
    }
    if (goal_ == Goal::new_pieces) {
      for (const GridBox& cells :
           cells_outside(patch.cells, patch.sides == 0 ? grid.boxes() : held)) {
        for (const Patch& unwanted : by_distance(cells)) send(rank_, kUnwanted, unwanted);
      }
    }
    at += patch.cells.cells() * saved.cell_bytes();
  }
}

void Reshaping::expect(std::vector<Transfer> transfers) {
  received_ = std::move(transfers);
  std::vector<std::int64_t> found(wanted_.size());
  for (const Transfer& each : received_) {
    if (each.priority == kForBox) found[each.array] += each.patch.cells.cells();
  }
  for (std::size_t array = 0; array < wanted_.size(); ++array) {
    const Part& part = wanted_[array].part;
    if (found[array] == part.box.cells()) continue;
    throw Error(Code::mismatch, fmt::format("passes array '{}' with {} cells that no rank saved",
                                            part.name, part.box.cells() - found[array]));
  }
}

std::uint64_t Reshaping::bytes_of(const Transfer& transfer) const {
  return transfer.patch.cells.cells() * arrays_[transfer.array].layers *
         wanted_[transfer.array].part.element_bytes;
}

Reshaping::Numbers Reshaping::count_bytes(const std::vector<Transfer>& transfers) const {
  Numbers bytes(ranks_);
  for (const Transfer& each : transfers) bytes[each.peer] += bytes_of(each);
  return bytes;
}

std::uint64_t Reshaping::room_bytes() const {
  std::uint64_t sent = 0;
  for (const Transfer& each : sent_) sent += bytes_of(each);
  if (goal_ == Goal::arrays) return sent;
  std::uint64_t parts = 0;
  for (const GivenPart& each : wanted_) parts += each.part.bytes;
  for (const Transfer& each : received_) parts += each.priority == kUnwanted ? bytes_of(each) : 0;
  return std::max(plain_bytes_ + sent, parts);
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
  if (plain_bytes_ != 0 && !sources_.empty()) {
    const auto& [piece, source] = *sources_.begin();
    std::byte* next = room.data();
    for (const Part& part : source.saved) {
      if (!part.is_decomposed()) next = std::ranges::copy(bytes_in(piece, part), next).out;
    }
  }
  room = room.subspan(plain_bytes_);
  for (const Transfer& each : sent_) {
    const Part& part = sources_.at(each.piece).saved[each.array];
    const std::span bytes =
        bytes_in(each.piece, part).subspan(each.at, each.from.cells.cells() * part.cell_bytes());
    const GridStorage storage{.layers = static_cast<std::int64_t>(part.layers)};
    const StoredBox stored(each.from.cells, {bytes, part.element_bytes, {}, storage}, part.name);
    for_each_stretch(stored, part.element_bytes, each.patch.cells, work,
                     [&](const Packing& packing, std::uint64_t at, std::uint64_t count) {
                       packing.pack(bytes.data(), at, room.first(count));
                       room = room.subspan(count);
                     });
  }
}

GivenParts Reshaping::lay_out(std::span<std::byte> room) const {
  GivenParts parts = wanted_;
  for (std::size_t array = 0; array < parts.size(); ++array)
    parts[array].part.layers = arrays_[array].layers;
  for (const Transfer& each : received_) {
    if (each.priority != kUnwanted) continue;
    GivenPart& given = parts[each.array];
    given.part.patches.push_back(each.patch);
    if (!given.cells.empty()) given.cells.add(Extent{given.part.bytes, bytes_of(each)});
    given.part.bytes += bytes_of(each);
  }
  std::array<std::uint64_t, 2> ends{0, plain_bytes_};
  for (GivenPart& each : parts) {
    std::uint64_t& end = ends[each.part.is_decomposed() ? 1 : 0];
    each.array = room.subspan(end, each.part.bytes);
    end += each.part.bytes;
  }
  return parts;
}

GivenParts Reshaping::new_parts(std::span<std::byte> room) const {
  GivenParts ordered(wanted_.size());
  for (std::size_t array = 0; GivenPart & each : lay_out(room))
    ordered[arrays_[array++].place] = std::move(each);
  return ordered;
}

void Reshaping::fill_new_parts(Bytes received, std::span<std::byte> room,
                               const LongWork::Check& check) const {
  const GivenParts parts = lay_out(room);
  // A margin that nobody saved stays as the program has it.
  for (std::size_t array = 0; array < parts.size(); ++array) {
    const GivenPart& own = wanted_[array];
    if (own.part.patches.empty()) continue;
    std::ranges::copy(own.array, parts[array].array.begin());
    check();
  }
  unpack(received, parts, check);
}

void Reshaping::unpack(Bytes received, const GivenParts& into, const LongWork::Check& check) const {
  std::vector<std::pair<const Transfer*, Bytes>> blocks;
  for (const Transfer& each : received_) {
    blocks.emplace_back(&each, received.first(bytes_of(each)));
    received = received.subspan(bytes_of(each));
  }
  std::ranges::stable_sort(blocks, {}, [](const auto& block) {
    return std::pair(block.first->priority,
                     block.first->priority == kUnwanted ? 0 : block.first->piece);
  });
  Numbers ends;
  for (const GivenPart& each : wanted_) ends.push_back(each.part.bytes);
  LongWork work(check);
  for (const auto& block : blocks) {
    const Transfer& each = *block.first;
    const Bytes bytes = block.second;
    const GivenPart& given = into[each.array];
    if (each.priority == kUnwanted) {
      std::ranges::copy(bytes, given.array.data() + ends[each.array]);
      ends[each.array] += bytes.size();
      work.count(bytes.size());
    } else if (given.stored) {
      for_each_stretch(*given.stored, given.part.element_bytes, each.patch.cells, work,
                       [&](const Packing& packing, std::uint64_t at, std::uint64_t count) {
                         packing.unpack(bytes.subspan(at, count), at, given.array.data());
                       });
    }
  }
}

}  // namespace landfall
