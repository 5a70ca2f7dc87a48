#include "checkpoint/checkpoints.hpp"

#include <fmt/format.h>

#include <cstring>
#include <map>
#include <numeric>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/machine.hpp"
#include "checkpoint/keepers.hpp"
#include "shm/vote_header.hpp"

namespace landfall {
namespace {

/// A longer table goes through a root, which takes three steps.
constexpr std::size_t kMostBytesInVotes = 3 * kMaxVoteValues;

/// Small enough for votes to carry, since a larger allreduce takes memory that one rank may lack.
template <class Values>
void vote_on_maxima(const Job& job, Values& values) {
  constexpr std::size_t kAtOnce = kMaxVoteValues / sizeof values[0];
  for (std::size_t at = 0; at < values.size(); at += kAtOnce) {
    job.world().allreduce(std::span(values).subspan(at, std::min(kAtOnce, values.size() - at)),
                          Reduction::max);
  }
}

/// "spine.leaf3." of Slurm's "spine.leaf3.node17". The node's name may have dots too.
std::string find_switches() {
  const std::string path = environment_value("SLURM_TOPOLOGY_ADDR").value_or("");
  const std::string pattern = environment_value("SLURM_TOPOLOGY_ADDR_PATTERN").value_or(path);
  std::size_t end = 0;
  for (auto left = std::ranges::count(pattern, '.'); left > 0; --left)
    end = path.find('.', end) + 1;
  return path.substr(0, end);
}

Site describe_site(const LauncherNumbers& numbers) {
  return {hash_text(boot_id()),
          hash_text(host_name()),
          hash_text(settings_from_environment().failure_domain),
          hash_text(find_switches()),
          numbers.launcher,
          numbers.coordinates};
}

/// Throws Error(Code::mismatch) with what a job lacks for --min-nodes.
void require_any_size(const GivenParts& given, const SavedOutput& output,
                      detail::Language language) {
  for (std::size_t index = 0; index < given.size(); ++index) {
    if (given[index].part.has_name()) continue;
    constexpr std::array kForms{"landfall::named(name, array [, decomposition])",
                                "lf_checkpoint_named", "lf_named(name, array [, decomposition])"};
    throw Error(Code::mismatch,
                fmt::format("passes {} without a name, so fewer nodes could not restore it. Use "
                            "`{}`, or leave out --min-nodes",
                            label_of(given, index), kForms.at(static_cast<std::size_t>(language))));
  }
  if (output.is_portable) return;
  throw Error(Code::mismatch,
              "has output files of its own, which a job of fewer nodes could not go on with. Let "
              "only rank 0 register files, or waive them, or leave out --min-nodes");
}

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

template <class T>
void Checkpoints::take_maxima(std::vector<T>& table) {
  if (std::span(table).size_bytes() <= kMostBytesInVotes) return vote_on_maxima(job_, table);
  std::vector<std::array<std::uint64_t, 2>> entries;
  for (std::size_t at = 0; at < table.size(); ++at) {
    if (table[at] != 0) entries.push_back({at, table[at]});
  }
  entries.resize(job_.world().allreduce(entries.size(), Reduction::max));
  if (entries.empty()) return;
  decltype(entries) all(job_.rank() == 0 ? entries.size() * job_.size() : 0);
  run(make_exchange(Pattern::gather, entries, all));
  for (const auto [at, value] : all) table[at] = std::max(table[at], static_cast<T>(value));
  run(make_exchange(Pattern::broadcast, table, table));
}

Checkpoints::Checkpoints(Job& job, Memory& memory, const Registration& registration,
                         Outputs& outputs)
    : job_(job),
      registration_(registration),
      outputs_(outputs),
      holder_(job, registration),
      rooms_{Room(memory), Room(memory)} {
  const LauncherNumbers numbers = holder_.numbers();
  may_shrink_ = numbers.may_shrink;
  std::vector<int> node_of(job.size());
  for (int rank = 0; rank < job.size(); ++rank) node_of[rank] = job.node_of(rank);
  // The sites follow in the same table, as each node's first rank has them.
  constexpr std::size_t kWords = sizeof(Site) / sizeof(std::uint64_t);
  launched_as_.resize(job.size() + kWords * job.nodes());
  launched_as_[job.rank()] = registration.rank;
  if (std::ranges::find(node_of, job.node()) == node_of.begin() + job.rank()) {
    const Site own = describe_site(numbers);
    std::memcpy(&launched_as_[job.size() + kWords * job.node()], &own, sizeof own);
  }
  take_maxima(launched_as_);
  std::vector<Site> sites(job.nodes());
  std::memcpy(static_cast<void*>(sites.data()), &launched_as_[job.size()],
              sites.size() * sizeof(Site));
  const std::vector<int> seconds = choose_keepers(node_of, sites);
  const std::vector<int> thirds = choose_third_keepers(node_of, sites);
  keepers_ = {seconds[job.rank()], thirds[job.rank()]};
  std::erase(keepers_, -1);
  for (int rank = 0; rank < job.size(); ++rank) {
    if (seconds[rank] == job.rank() || thirds[rank] == job.rank()) wards_.push_back(rank);
    if (thirds[rank] == job.rank()) third_wards_.push_back(rank);
  }
  const std::uint64_t run = numbers.run != 0 ? numbers.run : registration.id;
  const std::string& folder = registration.checkpoint_dir;
  outputs.attach({hash_text(registration.name, run),
                  folder.empty() ? 0 : hash_text(pack({folder, registration.name})), run,
                  numbers.attempt, registration.id, static_cast<std::uint64_t>(job.rank())},
                 numbers.run != 0 || !folder.empty());
  if (folder.empty()) return;
  disk_.emplace(job, memory, registration, holder_, [this](const std::function<void()>& work) {
    attempt(work);
    agree(0);
  });
}

void Checkpoints::note_refusal(const std::string& reason) const {
  holder_.numbers();  // Another rank's word of a restore must not come later, and clear it.
  holder_.note_refusal(reason);
}

void Checkpoints::save(std::uint64_t step, GivenParts given, detail::Language language) {
  call_ = "checkpoint";
  if (disk_) {
    disk_->open(DiskCopies::Purpose::save);
    disk_->forget_loaded();
  }
  vacate_spare();
  Room& room = spare();
  // First, since a restart may use a piece as soon as its keeper has it.
  holder_.flush();
  const auto confirmed = confirmed_ ? std::optional(confirmed_->step) : std::nullopt;
  const std::optional<std::uint64_t> safe = disk_ ? disk_->step_on_disk() : confirmed;
  SavedOutput output;
  attempt([&] {
    try {
      outputs_.release(step, safe);
      output.fields = pack(outputs_.measure());
      output.is_portable = job_.rank() == 0 || !outputs_.has_files();
      outputs_.require_declared(language);
      if (may_shrink_) require_any_size(given, output, language);
    } catch (const std::runtime_error& error) {
      const auto* const known = dynamic_cast<const Error*>(&error);
      if (known != nullptr && known->code() == Code::mismatch) {
        note_refusal(error.what());
        throw;
      }
      // After a failed sync, a second one would succeed without the data.
      job_.abort(std::string("its checkpoint ") + error.what());
      job_.check();
    }
  });
  const CheckpointPiece own{.rank = job_.rank(), .bytes = sealed_size(given, output)};
  attempt([&] { holder_.claim(); });
  catch_up();
  // The vote that began this call has let the earlier puts and gets of all ranks land.
  if (agree_on_names(list_signatures(given, true), step,
                     !room.is_laid_out || room.own.bytes().size() != own.bytes)) {
    room.is_laid_out = false;
    attempt([&] { room.own.resize(own.bytes); });
    room.theirs = announce(own, keepers_, wards_);
    // Too little memory for the second checkpoint should show now, not hours later.
    make_room(step, own.bytes, room.theirs, !confirmed_);
    room.is_laid_out = true;
  }
  share_layers(given);
  write_sealed_image(given, output, room.own.bytes(), check_);
  commit_new(step, own, room.theirs);
  if (are_all_named(given) && output.is_portable) outputs_.allow_other_sizes(job_.size());
  if (progress_.moves) holder_.stop_to_move();
}

void Checkpoints::vacate_spare() {
  if (disk_) disk_->vacate(spare().own, std::exchange(spare().sequence, 0));
}

std::optional<std::uint64_t> Checkpoints::step_on_disk() {
  return disk_ ? disk_->step_on_disk() : std::nullopt;
}

bool Checkpoints::wait_for_disk() { return disk_ && confirmed_ && disk_->wait(confirmed_->step); }

void Checkpoints::end(bool is_finished) noexcept {
  if (disk_) disk_->end(is_finished && is_of_the_run());
}

void Checkpoints::catch_up() {
  const AttemptProgress known = holder_.progress();
  progress_ = {std::max(progress_.sequence, known.sequence), known.input, known.moves};
}

std::vector<CheckpointPiece> Checkpoints::announce(const CheckpointPiece& piece,
                                                   const std::vector<int>& targets,
                                                   const std::vector<int>& sources) {
  Counts from(job_.size());
  for (const int source : sources) from[source] = sizeof piece;
  std::vector<CheckpointPiece> theirs(sources.size());
  exchange(bytes_of(piece), targets, std::as_writable_bytes(std::span(theirs)), from);
  return theirs;
}

void Checkpoints::make_room(std::uint64_t step, std::uint64_t own_bytes,
                            const std::vector<CheckpointPiece>& theirs, bool fills_both_rooms) {
  std::uint64_t kept_bytes = 0;
  for (const CheckpointPiece& piece : theirs) kept_bytes += piece.bytes;
  attempt([&] {
    spare().kept.resize(kept_bytes);
    if (!fills_both_rooms) return;
    rooms_[1 - spare_].own.resize(own_bytes);
    rooms_[1 - spare_].kept.resize(kept_bytes);
  });
  if (error_ && error_->code() == Code::out_of_memory) {
    error_ = Error(Code::out_of_memory,
                   fmt::format("needs {} MiB, for two checkpoints of its own {} bytes and of {} "
                               "that it keeps for other nodes: {}",
                               divide_up(2 * (own_bytes + kept_bytes), 1 << 20), own_bytes,
                               kept_bytes, error_->what()));
  }
  agree(step);
}

std::vector<HeldPiece> Checkpoints::replicate(std::uint64_t own_bytes,
                                              const std::vector<CheckpointPiece>& theirs) {
  Counts from(job_.size());
  for (const CheckpointPiece& piece : theirs) from[piece.rank] = piece.bytes;
  exchange(spare().own.bytes().first(own_bytes), keepers_, spare().kept.bytes(), from);
  std::vector<HeldPiece> kept;
  std::uint64_t offset = 0;
  for (const CheckpointPiece& piece : theirs) {
    kept.push_back(spare().kept.place(piece, offset));
    offset += piece.bytes;
  }
  return kept;
}

HeldPiece Checkpoints::commit_new(std::uint64_t step, const CheckpointPiece& own,
                                  const std::vector<CheckpointPiece>& theirs) {
  std::vector<HeldPiece> pieces = replicate(own.bytes, theirs);
  pieces.push_back(spare().own.place(own));
  std::ranges::for_each(pieces, take_off_seal);
  commit({step, pieces});
  return pieces.back();
}

void Checkpoints::commit(Offer checkpoint) {
  for (auto& [piece, file] : checkpoint.pieces)
    piece.launched_as = static_cast<std::int64_t>(launched_as_[piece.rank]);
  checkpoint.ranks = job_.size();
  ++progress_.sequence;
  holder_.store(progress_, checkpoint);
  if (disk_) {
    // Only one node may stand in for a lost one, or its part would take room twice.
    Offer parts = checkpoint;
    std::erase_if(parts.pieces, [&](const HeldPiece& held) {
      return std::ranges::count(third_wards_, held.piece.rank) > 0;
    });
    disk_->store(progress_.sequence, parts, outputs_.folders());
  }
  job_.world().barrier();
  if (disk_) disk_->confirm(progress_.sequence);
  holder_.confirm(progress_.sequence);
  spare().sequence = progress_.sequence;
  confirmed_ = std::move(checkpoint);
  loss_.clear();
  spare_ = 1 - spare_;
}

std::optional<std::uint64_t> Checkpoints::restore(GivenParts given) {
  call_ = "restore";
  while (const std::optional<Offer> offer = agree_on_offer(given)) {
    if (offer->ranks == job_.size() ? restore_on_same_ranks(*offer, given)
                                    : restore_on_other_ranks(*offer, given))
      return offer->step;
  }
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
  const auto has_its_box = [](const Part& saved, const GivenPart& each) {
    return saved.box == each.part.box;
  };
  if (has_boxes && agree(offer.step, !std::ranges::equal(manifest.parts, given, has_its_box))) {
    std::vector<int> readers(ranks);
    std::iota(readers.begin(), readers.end(), 0);
    Reshaping reshaping(given, ranks, std::move(readers));
    reshaping.add_source(image, std::move(manifest.parts));
    reshape(offer.step, reshaping, -1, manifest.output, given);
    return true;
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
  hand_out(image, given, offer.step);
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
  Reshaping reshaping(given, job_.size(), reading->readers);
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
  reshape(offer.step, reshaping, root, {output}, given);
  return true;
}

void Checkpoints::reshape(std::uint64_t step, Reshaping& reshaping, int root,
                          const SavedOutput& output, GivenParts& given) {
  Counts layouts = reshaping.list_layouts();
  take_maxima(layouts);
  Counts boxes = reshaping.list_boxes(layouts);
  take_maxima(boxes);
  // New memory costs more than copies, so the cells pass through the two areas of the next piece.
  Area& room = spare().kept;
  Area& image = spare().own;
  const CheckpointPiece own{.rank = job_.rank(), .bytes = sealed_size(given, output)};
  attempt([&] {
    reshaping.plan(boxes);
    room.resize(reshaping.room_bytes());
    reshaping.pack(room.bytes(), check_);
    image.resize(own.bytes);  // A source may have lain there.
  });
  agree(step);
  const std::span plain = room.bytes().first(reshaping.plain_bytes());
  if (root >= 0) run(make_exchange(Pattern::broadcast, plain, plain, root));
  run(make_exchange(Pattern::alltoallv, room.bytes().subspan(plain.size()), image.bytes(), 0,
                    {reshaping.to()}, {reshaping.from()}));
  write_sealed_image(reshaping.unpack(image.bytes(), room.bytes(), check_), output, image.bytes(),
                     check_);
  const std::vector<CheckpointPiece> theirs = announce(own, keepers_, wards_);
  make_room(step, own.bytes, theirs, false);
  hand_out(commit_new(step, own, theirs), given, step);
}

void Checkpoints::hand_out(const HeldPiece& image, GivenParts& given, std::uint64_t step) {
  attempt([&] {
    const Manifest manifest = read_manifest(image);
    read_parts(image, match_parts(manifest.parts, given), given);
    restored_output_ = unpack(manifest.output.fields);
    if (are_all_named(given) && manifest.output.is_portable)
      outputs_.allow_other_sizes(job_.size());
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
    sizes.push_back(part.bytes);
  return sizes;
}

bool Checkpoints::agree_on_names(const std::vector<Signature>& signatures,
                                 std::optional<std::uint64_t> step, bool raise) {
  std::uint64_t hash = 0;
  for (const Signature& each : signatures) hash = hash_of(hash, each.form, each.values);
  signatures_ = {hash, ~hash};
  const bool is_raised = agree(step, raise);
  if (signatures_[0] == ~signatures_[1]) return is_raised;

  std::vector<std::uint64_t> ranges;
  for (std::size_t at = 0, most = job_.world().allreduce(signatures.size(), Reduction::max);
       at < most; ++at) {
    const Signature each = at < signatures.size() ? signatures[at] : Signature{};
    ranges.insert(ranges.end(), {each.form, ~each.form, each.values, ~each.values});
  }
  vote_on_maxima(job_, ranges);
  attempt([&] {
    for (std::size_t at = 0; at < signatures.size(); ++at) {
      const auto refuse_if = [&](std::size_t range, std::string_view why) {
        if (ranges[4 * at + range] == ~ranges[4 * at + range + 1]) return;
        throw Error(Code::mismatch, fmt::format("passes array '{}'{}", signatures[at].name, why));
      };
      refuse_if(0,
                ", but not all ranks pass it in that place, with one type, size and decomposition");
      refuse_if(2,
                " with other bytes than another rank. Without a decomposition it must be the same "
                "on all, a structure's padding too");
    }
  });
  return agree(step);
}

void Checkpoints::share_layers(GivenParts& given) {
  std::vector<Part*> parts;
  std::vector<std::uint64_t> ranges;
  for (GivenPart& each : given) {
    if (!each.has_idle_ranks) continue;
    const std::uint64_t layers = parts.emplace_back(&each.part)->layers;
    ranges.insert(ranges.end(), {layers, layers != 0 ? ~layers : 0});
  }
  vote_on_maxima(job_, ranges);
  for (std::size_t at = 0; at < parts.size(); ++at) {
    const std::uint64_t most = parts[at]->layers = ranges[2 * at];
    if (most == 0 || most == ~ranges[2 * at + 1]) continue;
    throw Error(Code::mismatch, fmt::format("{}: the ranks pass array '{}' with {} to {} layers",
                                            call_, parts[at]->name, ~ranges[2 * at + 1], most));
  }
}

std::optional<Offer> Checkpoints::agree_on_offer(GivenParts& given) {
  vacate_spare();
  spare().is_laid_out = false;  // Missing pieces pass through it.
  catch_up();
  std::optional<Offer> offer = confirmed_;
  if (!offer && loss_.empty()) attempt([&] { offer = holder_.fetch(); });
  agree_on_names(list_signatures(given, false), offer ? std::optional(offer->step) : std::nullopt);
  share_layers(given);
  if (offer) {
    if (disk_) disk_->open(DiskCopies::Purpose::resume_from_memory);
    return offer;
  }
  if (holder_.has_lost_checkpoint())
    loss_ = "the last checkpoint is lost with the launchers that held it";
  if (disk_) offer = disk_->load(are_all_named(given));
  if (!offer && holder_.has_lost_checkpoint())
    holder_.note_refusal("finds no checkpoint, though its job has had one");
  if (!offer && !loss_.empty()) give_up();
  if (!offer) return offer;
  // The restore makes it the launchers' checkpoint, which they keep under this Job's name.
  attempt([&] { holder_.claim(); });
  agree(offer->step);
  return offer;
}

void Checkpoints::give_up() const {
  const std::string cause =
      fmt::format("{}: {}{}", call_, loss_,
                  disk_ && !confirmed_ && !disk_->has_loaded()
                      ? ", and none has reached " + registration_.checkpoint_dir
                      : "");
  job_.abort(cause);
  throw Error(Code::startup, cause);
}

void Checkpoints::note_lost_pieces(std::uint64_t step, const std::vector<int>& ranks) {
  loss_ = fmt::format("the checkpoint of step {} is lost: no intact copy is left for {}", step,
                      name_all("rank", ranks));
  // Within an attempt, the writers may still be at work. The next one goes back to the disk.
  if (!disk_ || confirmed_ || disk_->has_loaded()) give_up();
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

void Checkpoints::exchange(Bytes sent, const std::vector<int>& targets,
                           std::span<std::byte> received, const Counts& from) {
  Counts to(job_.size());
  for (const int target : targets) to[target] = sent.size();
  const Counts starts(job_.size());
  run(make_exchange(Pattern::alltoallv, targets.empty() ? Bytes() : sent, received, 0, {to, starts},
                    {from}));
}

void Checkpoints::run(const Exchange& exchange) {
  try {
    job_.world().run(exchange);
  } catch (const Error& error) {
    if (error.ends_job()) throw;
    if (error.code() != Code::mismatch) {
      // The others are in the step that this rank could not start. Any other call fails it for all.
      const Error first = std::exchange(error_, std::nullopt).value_or(error);
      attempt([&] { job_.world().barrier(); });
      error_ = first;
    }
    agree(0);
    throw;
  }
}

void Checkpoints::attempt(const std::function<void()>& work) {
  if (error_) return;
  try {
    work();
  } catch (const Error& error) {
    if (error.ends_job()) throw;
    error_ = error;
  }
}

bool Checkpoints::agree(std::optional<std::uint64_t> step, bool raise) {
  const std::optional<Error> mine = std::exchange(error_, std::nullopt);
  const std::uint64_t ranks = job_.size();
  // The largest of a value and of its complement give its range.
  std::array<std::uint64_t, 12> all = {mine ? ranks - job_.rank() : 0,
                                       step.value_or(0),
                                       ~step.value_or(0),
                                       step ? 1U : 0U,
                                       step ? 0U : 1U,
                                       raise ? 1U : 0U,
                                       progress_.sequence,
                                       progress_.input[0],
                                       progress_.input[1],
                                       progress_.moves ? 1U : 0U,
                                       signatures_[0],
                                       signatures_[1]};
  job_.world().allreduce(all, Reduction::max);
  const auto [failing, highest, not_lowest, some_have_it, some_lack_it, raised, sequence, extent,
              hash, moves, signature, not_signature] = all;
  signatures_ = {signature, not_signature};
  progress_ = {sequence, {extent, hash}, moves != 0};
  if (failing == 0 && highest == ~not_lowest && some_have_it != some_lack_it) return raised != 0;

  for (Room& room : rooms_) {
    if (confirmed_ && &room != &spare()) continue;
    room.own.free();
    room.kept.free();
    room.is_laid_out = false;
  }
  if (failing == 0) {
    throw Error(Code::mismatch, fmt::format("{}: the ranks disagree on the step, from {} to {}",
                                            call_, ~not_lowest, highest));
  }
  const auto rank = static_cast<int>(ranks - failing);
  std::array<std::uint8_t, 1025> first{};  // The code, and then the message.
  char* const text = reinterpret_cast<char*>(&first[1]);
  if (mine && rank == job_.rank()) {
    first[0] = static_cast<std::uint8_t>(mine->code());
    std::string_view(mine->what()).copy(text, first.size() - 2);
  }
  vote_on_maxima(job_, first);
  if (static_cast<Code>(first[0]) == Code::out_of_memory) registration_.note_shortage(rank);
  throw Error(static_cast<Code>(first[0]), fmt::format("{}: rank {} {}", call_, rank, text), 0,
              rank, job_.node_of(rank));
}

}  // namespace landfall
