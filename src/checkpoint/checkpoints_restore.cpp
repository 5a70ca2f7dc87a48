// How the pieces of a checkpoint reach the ranks that restore it.
#include <fmt/format.h>

#include <map>
#include <numeric>

#include "checkpoint/checkpoints.hpp"

namespace landfall {
namespace {

/// Throws Error(Code::mismatch) if a piece has anything that belongs to its rank alone.
void require_portable(const Manifest& manifest, std::int64_t piece, int then, int now) {
  const bool has_names = std::ranges::all_of(manifest.parts, &Part::has_name);
  if (has_names && manifest.output.is_portable) return;
  throw Error(
      Code::mismatch,
      fmt::format("cannot have the checkpoint: its job had {0} ranks, and this one has {1}, "
                  "but rank {2} {3}. To go on from it, start {0} ranks",
                  then, now, piece,
                  has_names ? "had output files of its own" : "saved an array without a name"));
}

std::optional<HeldPiece> find_intact(const Offer& offer, int rank, const LongWork::Check& check) {
  for (const HeldPiece& held : offer.pieces) {
    if (held.piece.rank == rank && is_intact(held, check)) return held;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> Checkpoints::restore(GivenParts given) {
  call_ = "restore";
  while (const std::optional<Offer> offer = agree_on_offer(given)) {
    if (offer->ranks == job_.size() ? restore_on_same_ranks(*offer, given)
                                    : restore_on_other_ranks(*offer, given))
      return offer->step;
  }
  restore_output(std::nullopt, {});
  return std::nullopt;
}

bool Checkpoints::restore_on_same_ranks(const Offer& offer, GivenParts& given) {
  // An earlier attempt's copies stay as they lie, if they are intact and where they belong: new
  // memory costs more than all the rest. This attempt's must leave their room to the next
  // checkpoint.
  const bool may_stay = !confirmed_ && !(disk_ && disk_->has_loaded());
  const int ranks = job_.size();
  Offer rebuilt{offer.step, {}, offer.is_base};
  std::vector<std::uint8_t> is_missing(2 * ranks);
  std::optional<HeldPiece> own = find_intact(offer, job_.rank(), check_);
  is_missing[job_.rank()] = own ? 0 : 1;
  for (const int ward : wards_) {
    const std::optional<HeldPiece> kept =
        may_stay ? find_intact(offer, ward, check_) : std::nullopt;
    if (kept) rebuilt.pieces.push_back(*kept);
    is_missing[ranks + ward] = kept ? 0 : 1;
  }
  take_maxima(is_missing);
  // A piece that one of its keepers lacks is sent to all of them.
  std::erase_if(rebuilt.pieces,
                [&](const HeldPiece& held) { return is_missing[ranks + held.piece.rank] != 0; });
  std::vector<int> lacking = wards_;
  std::erase_if(lacking, [&](int ward) { return is_missing[ranks + ward] == 0; });
  if (!fetch_missing(offer, std::span(is_missing).first(ranks), own)) return false;

  HeldPiece image = own.value_or(HeldPiece{});
  const bool has_boxes = std::ranges::any_of(given, &Part::is_decomposed, &GivenPart::part);
  Manifest manifest;
  attempt([&] {
    manifest = read_manifest(image);
    manifest.parts = match_parts(manifest.parts, given);
  });
  // The checkpoint stays as it is, whichever of its cells are wanted.
  std::optional<Reshaping> reshaping;
  if (has_boxes && agree(offer.step, !std::ranges::equal(manifest.parts, given, lies_as_saved))) {
    reshaping.emplace(given, job_.rank(), ranks, Reshaping::Goal::arrays);
    reshaping->add_source(image, manifest.parts);
    plan_moves(offer.step, *reshaping);
  }
  const bool sends = is_missing[ranks + job_.rank()] != 0;
  attempt([&] {
    if ((may_stay && !sends) || is_missing[job_.rank()] != 0) return;
    spare().own.resize(image.piece.bytes);
    copy_piece(image, spare().own.bytes(), check_);
    image = spare().own.place(image.piece);
  });
  const auto theirs = announce(image.piece, sends ? keepers_ : std::vector<int>(), lacking);
  const std::uint64_t sent = sends ? image.piece.bytes : 0;
  make_room(offer.step, sent, theirs, false);
  std::ranges::move(replicate(sent, theirs), std::back_inserter(rebuilt.pieces));
  rebuilt.pieces.push_back(image);
  commit(std::move(rebuilt));
  if (reshaping) {
    reshaping->add_source(image, std::move(manifest.parts));
    vacate_spare();
    spare().is_laid_out = false;
    move_cells(offer.step, *reshaping, -1);
  }
  hand_out(image, given, offer.step, reshaping ? &*reshaping : nullptr);
  return true;
}

std::optional<Checkpoints::Reading> Checkpoints::share_out(const Offer& offer) {
  // Of those that have a piece, the nearest to its share of the job reads it. So a node reads its
  // own pieces before second copies, and few cells leave it.
  const std::uint64_t ranks = job_.size();
  std::vector<std::uint64_t> bids(offer.ranks);
  std::map<int, HeldPiece> intact;
  for (const HeldPiece& held : offer.pieces) {
    const auto piece = static_cast<int>(held.piece.rank);
    if (intact.contains(piece) || !is_intact(held, check_)) continue;
    intact[piece] = held;
    const std::uint64_t distance =
        std::abs(held.piece.rank * job_.size() / offer.ranks - job_.rank());
    bids[piece] = (ranks - distance) * ranks + job_.rank();
  }
  take_maxima(bids);
  Reading reading;
  std::vector<int> lost;
  for (int piece = 0; piece < offer.ranks; ++piece) {
    if (bids[piece] == 0) lost.push_back(piece);
    reading.readers.push_back(static_cast<int>(bids[piece] % ranks));
  }
  if (!lost.empty()) {
    note_lost_pieces(offer.step, lost);
    return std::nullopt;
  }
  attempt([&] {
    for (const auto& [piece, held] : intact) {
      if (reading.readers[piece] != job_.rank()) continue;
      const Manifest& manifest = reading.own.emplace_back(held, read_manifest(held)).second;
      require_portable(manifest, piece, offer.ranks, job_.size());
    }
  });
  agree(offer.step);
  return reading;
}

template <class Values>
void Checkpoints::broadcast(Values& values, int root) {
  values.resize(job_.world().allreduce(job_.rank() == root ? values.size() : 0, Reduction::max));
  run(make_exchange(Pattern::broadcast, values, values, root));
}

bool Checkpoints::restore_on_other_ranks(const Offer& offer, GivenParts& given) {
  const std::optional<Reading> reading = share_out(offer);
  if (!reading) return false;
  const int root = reading->readers[0];
  Reshaping reshaping(given, job_.rank(), job_.size(), Reshaping::Goal::new_pieces);
  attempt([&] {
    if (!are_all_named(given)) {
      throw Error(
          Code::mismatch,
          fmt::format("passes an array without a name, but the checkpoint's job had {} ranks",
                      offer.ranks));
    }
    for (const auto& [held, manifest] : reading->own)
      reshaping.add_source(held, match_parts(manifest.parts, given));
  });
  agree(offer.step);
  std::string output = job_.rank() == root ? reading->own[0].second.output.fields : "";
  broadcast(output, root);
  // The first field tells of the run, and the rest of rank 0's own files.
  if (job_.rank() != 0 && !output.empty()) output = pack({unpack(output).front()});
  hand_out(remake(offer.step, reshaping, root, {output}), given, offer.step);
  return true;
}

void Checkpoints::plan_moves(std::uint64_t step, Reshaping& reshaping) {
  using Transfer = Reshaping::Transfer;
  Counts arrays = reshaping.list_arrays();
  take_maxima(arrays);
  Counts margins = reshaping.list_margins(arrays);
  take_maxima(margins);
  const std::span<const Transfer> sent = reshaping.plan(margins);
  Counts to(job_.size());
  Counts from(job_.size());
  for (const Transfer& each : sent) ++to[each.peer];
  run(make_exchange(Pattern::alltoall, to, from));
  std::vector<Transfer> received(std::reduce(from.begin(), from.end()));
  run(make_exchange(Pattern::alltoallv, sent, received, 0, {to}, {from}));
  auto next = received.begin();
  for (int rank = 0; rank < job_.size(); ++rank) {
    for (std::uint64_t left = from[rank]; left > 0; --left) next++->peer = rank;
  }
  attempt([&] { reshaping.expect(std::move(received)); });
  agree(step);
}

/// New memory costs more than copies, so the cells pass through the two areas of the next piece.
void Checkpoints::move_cells(std::uint64_t step, const Reshaping& reshaping, int root) {
  Area& room = spare().kept;
  Area& received = spare().own;
  const Counts to = reshaping.to();
  const Counts from = reshaping.from();
  attempt([&] {
    room.resize(reshaping.room_bytes());
    reshaping.pack(room.bytes(), check_);
    received.resize(std::reduce(from.begin(), from.end()));
  });
  agree(step);
  const std::span plain = room.bytes().first(reshaping.plain_bytes());
  if (root >= 0) run(make_exchange(Pattern::broadcast, plain, plain, root));
  run(make_exchange(Pattern::alltoallv, room.bytes().subspan(plain.size()), received.bytes(), 0,
                    {to}, {from}));
}

HeldPiece Checkpoints::remake(std::uint64_t step, Reshaping& reshaping, int root,
                              const SavedOutput& output) {
  plan_moves(step, reshaping);
  Area& room = spare().kept;
  Area& image = spare().own;
  GivenParts parts;
  CheckpointPiece own{.rank = job_.rank()};
  attempt([&] {
    room.resize(reshaping.room_bytes());
    parts = reshaping.new_parts(room.bytes());
    own.bytes = sealed_size(parts, output);
    const Counts from = reshaping.from();
    image.resize(std::max(own.bytes, std::reduce(from.begin(), from.end())));
  });
  move_cells(step, reshaping, root);
  reshaping.fill_new_parts(image.bytes(), room.bytes(), check_);
  image.resize(own.bytes);
  write_sealed_image(parts, output, image.bytes(), check_);
  const std::vector<CheckpointPiece> theirs = announce(own, keepers_, wards_);
  make_room(step, own.bytes, theirs, false);
  return commit_new(step, own, theirs);
}

void Checkpoints::restore_output(std::optional<std::uint64_t> step, const Fields& fields) {
  const auto barrier = [&] { job_.world().barrier(); };
  if (disk_) outputs_.meet(disk_->claimants());
  try {
    outputs_.undo(step, fields, job_.size(), barrier);
    outputs_.cut_files();
  } catch (const std::exception& error) {
    const auto* const known = dynamic_cast<const Error*>(&error);
    if (known != nullptr && known->code() == Code::mismatch) note_refusal(error.what());
    job_.abort(error.what());
    job_.check();
  }
  barrier();
}

void Checkpoints::hand_out(const HeldPiece& image, GivenParts& given, std::uint64_t step,
                           const Reshaping* moved) {
  // The files come first, since an error leaves the arrays as they are.
  Fields output;
  attempt([&] {
    const Manifest manifest = read_manifest(image);
    match_parts(manifest.parts, given);
    output = unpack(manifest.output.fields);
  });
  agree(step);
  restore_output(step, output);
  attempt([&] {
    const Manifest manifest = read_manifest(image);
    if (moved != nullptr) moved->fill_arrays(spare().own.bytes());
    read_parts(image, match_parts(manifest.parts, given), given, moved == nullptr);
  });
  const bool is_whole = !error_;
  try {
    agree(step);  // No rank may put to the arrays, or get from them, before all are filled.
  } catch (const Error& error) {
    // An error would promise untouched arrays. The next call reports it, and no put can come.
    if (!is_whole || !error.ends_job()) throw;
  }
}

std::vector<std::size_t> Checkpoints::saved_sizes() {
  call_ = "saved_sizes";
  GivenParts none;
  const std::optional<Offer> offer = agree_on_offer(none);
  if (!offer) return {};
  std::vector<std::size_t> sizes;
  if (offer->ranks != job_.size()) {
    const std::optional<Reading> reading = share_out(*offer);
    if (!reading) return saved_sizes();
    if (job_.rank() == reading->readers[0]) {
      for (const Part& part : reading->own[0].second.parts)
        sizes.push_back(part.is_decomposed() ? 0 : part.bytes);
    }
    broadcast(sizes, reading->readers[0]);
    return sizes;
  }
  std::optional<HeldPiece> own = find_intact(*offer, job_.rank(), check_);
  std::vector<std::uint8_t> is_missing(job_.size());
  is_missing[job_.rank()] = own ? 0 : 1;
  take_maxima(is_missing);
  if (!fetch_missing(*offer, is_missing, own)) return saved_sizes();
  for (const Part& part : read_manifest(own.value_or(HeldPiece{})).parts)
    sizes.push_back(part.own_bytes());
  return sizes;
}

bool Checkpoints::fetch_missing(const Offer& offer, std::span<const std::uint8_t> is_missing,
                                std::optional<HeldPiece>& own) {
  if (std::ranges::count(is_missing, 1) == 0) return true;
  std::map<std::int64_t, HeldPiece> supplies;
  std::vector<std::uint32_t> offers(job_.size());  // One more than the supplier.
  attempt([&] {
    for (const HeldPiece& held : offer.pieces) {
      const std::int64_t rank = held.piece.rank;
      if (is_missing[rank] == 0 || supplies.contains(rank) || !is_intact(held, check_)) continue;
      supplies[rank] = held;
      offers[rank] = job_.rank() + 1;
    }
  });
  agree(offer.step);
  take_maxima(offers);
  std::vector<int> supplier(offers.begin(), offers.end());
  for (int& each : supplier) --each;

  std::vector<int> lost;
  for (int rank = 0; rank < job_.size(); ++rank) {
    if (is_missing[rank] != 0 && supplier[rank] < 0) lost.push_back(rank);
  }
  if (!lost.empty()) {
    note_lost_pieces(offer.step, lost);
    return false;
  }
  // An heir may have the pieces of many nodes, and no memory for a copy of all. So in each round, a
  // supplier serves only the first rank that still lacks its piece.
  while (std::ranges::max(supplier) >= 0) {
    std::map<int, int> served;  // By supplier.
    std::vector<int> source;
    for (int rank = 0; rank < job_.size(); ++rank) {
      if (supplier[rank] < 0 || !served.emplace(supplier[rank], rank).second) continue;
      if (rank == job_.rank()) source.push_back(supplier[rank]);
      supplier[rank] = -1;
    }
    const auto mine = served.find(job_.rank());
    pass_piece(offer.step, mine == served.end() ? nullptr : &supplies.at(mine->second), source,
               own);
  }
  spare().kept.free();
  return true;
}

void Checkpoints::pass_piece(std::uint64_t step, const HeldPiece* supply,
                             const std::vector<int>& source, std::optional<HeldPiece>& own) {
  const CheckpointPiece sent = supply != nullptr ? supply->piece : CheckpointPiece{};
  const std::vector<int> target(supply != nullptr ? 1 : 0, static_cast<int>(sent.rank));
  const std::vector<CheckpointPiece> arriving = announce(sent, target, source);
  const CheckpointPiece mine = source.empty() ? CheckpointPiece{} : arriving[0];
  Area& staging = spare().kept;
  attempt([&] {
    staging.resize(sent.bytes);
    if (supply != nullptr) copy_piece(*supply, staging.bytes(), check_);
    if (!source.empty()) spare().own.resize(mine.bytes);
  });
  agree(step);
  Counts from(job_.size());
  if (!source.empty()) from[source[0]] = mine.bytes;
  exchange(staging.bytes(), target, spare().own.bytes().first(mine.bytes), from);
  if (!source.empty()) own = spare().own.place(mine);
}

}  // namespace landfall
