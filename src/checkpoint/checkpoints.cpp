#include "checkpoint/checkpoints.hpp"

#include <fmt/format.h>

#include <cstring>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/machine.hpp"
#include "checkpoint/keepers.hpp"

namespace landfall {
namespace {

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

std::uint64_t count_bytes(const std::vector<CheckpointPiece>& pieces) {
  std::uint64_t bytes = 0;
  for (const CheckpointPiece& piece : pieces) bytes += piece.bytes;
  return bytes;
}

}  // namespace

Checkpoints::Checkpoints(Job& job, Memory& memory, const Registration& registration,
                         Outputs& outputs)
    : job_(job),
      registration_(registration),
      outputs_(outputs),
      holder_(job, registration),
      rooms_{Room(memory), Room(memory)} {
  const LauncherNumbers numbers = holder_.numbers();
  may_shrink_ = numbers.may_shrink;
  moves_by_disk_ =
      !registration.checkpoint_dir.empty() && (!holder_.holds() || numbers.has_lacked_ranks);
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
  outputs.attach({0, folder.empty() ? 0 : hash_text(pack({folder, registration.name})), run,
                  numbers.attempt, registration.id, static_cast<std::uint64_t>(job.rank())},
                 registration.name, folder, numbers.run != 0 || !folder.empty(),
                 registration.has_launcher() && !registration.has_all_ranks);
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
  const std::uint64_t safe = disk_ ? disk_->sequence_on_disk() : progress_.sequence;
  SavedOutput output;
  attempt([&] {
    try {
      if (disk_) outputs_.meet(disk_->claimants());
      outputs_.release(safe);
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
  if (disk_) disk_->sync_closed_files(outputs_.folders());
  const CheckpointPiece own{.rank = job_.rank(), .bytes = sealed_size(given, output)};
  attempt([&] { holder_.claim(); });
  catch_up();
  // The vote that began this call has let the earlier puts and gets of all ranks land.
  if (agree_on_names(list_signatures(given, true), step,
                     !room.is_laid_out || room.own.bytes().size() != own.bytes)) {
    room.is_laid_out = false;
    room.theirs = announce(own, keepers_, wards_);
    room.own.shed(own.bytes);
    room.kept.shed(count_bytes(room.theirs));
    attempt([&] { room.own.resize(own.bytes); });
    // Too little memory for the second checkpoint should show now, not hours later.
    make_room(step, own.bytes, room.theirs, !confirmed_);
    room.is_laid_out = true;
  }
  share_layers(given);
  write_sealed_image(given, output, room.own.bytes(), check_);
  commit_new(step, own, room.theirs);
  if (progress_.moves && is_safe_to_move(step)) holder_.stop_to_move();
}

bool Checkpoints::is_safe_to_move(std::uint64_t step) {
  if (!moves_by_disk_) return true;
  // A disk that fails or stalls must not hold up every checkpoint.
  if (step_on_disk() < awaited_in_vain_) return false;
  if (wait_for_disk()) return true;
  awaited_in_vain_ = step;
  return false;
}

void Checkpoints::vacate_spare() {
  if (disk_) disk_->vacate(spare().own, std::exchange(spare().sequence, 0));
}

std::optional<std::uint64_t> Checkpoints::step_on_disk() {
  return disk_ ? disk_->step_on_disk() : std::nullopt;
}

bool Checkpoints::wait_for_disk() { return disk_ && confirmed_ && disk_->wait(confirmed_->step); }

void Checkpoints::end() noexcept {
  if (disk_) disk_->end();
}

void Checkpoints::leave(bool is_finished) {
  if (disk_) disk_->leave(is_finished && is_of_the_run());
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
  const std::uint64_t kept_bytes = count_bytes(theirs);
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
  holder_.confirm(progress_, checkpoint.step);
  outputs_.confirm(progress_.sequence);
  spare().sequence = progress_.sequence;
  confirmed_ = std::move(checkpoint);
  loss_.clear();
  spare_ = 1 - spare_;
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
  if (holder_.has_lost_checkpoint()) {
    loss_ = holder_.holds() ? "the last checkpoint is lost with the launchers that held it"
                            : "the job has confirmed checkpoints that no launcher holds";
  }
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

}  // namespace landfall
