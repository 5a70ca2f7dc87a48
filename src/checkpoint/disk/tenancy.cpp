#include "checkpoint/disk/tenancy.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "base/shell.hpp"
#include "checkpoint/disk/owners.hpp"

namespace landfall::disk {
namespace {

constexpr Duration kLookPeriod = std::chrono::milliseconds(50);

void make_folders(Storage& storage, const Path& folder) {
  try {
    storage.make_folder(folder);
  } catch (const DiskError& error) {
    if (error.number != ENOENT || folder == folder.parent_path()) throw;
    make_folders(storage, folder.parent_path());
    storage.make_folder(folder);
  }
}

/// A folder is only as durable as its entry in each one above it, whoever made those.
void sync_upwards(Storage& storage, Path folder) {
  storage.sync_folder(folder);
  while (folder != folder.parent_path()) {
    folder = folder.parent_path();
    try {
      storage.sync_folder(folder);
    } catch (const DiskError& error) {
      // These are another user's folders, or those of a file system that nobody writes to.
      if (error.number != EACCES && error.number != EINVAL && error.number != EROFS) throw;
    }
  }
}

bool holds_record(Storage& storage, const Path& folder) try {
  read_record(storage, folder / kRecordFile);
  return true;
} catch (const DiskError&) {
  return false;  // A job or a user's file may have that name.
}

}  // namespace

void Tenancy::take(Right right, const Patience& patience) {
  // A copy may have checkpoints without their claims, and new ones must come after those.
  const std::vector<Key> keys = folder_.checkpoints();
  const std::uint64_t number = folder_.newest_claim();
  if (const auto last = folder_.claim(number); last && last->id == claim_.id) {
    // An earlier try got this far, or a writer that has since been killed.
    if (folder_.taken_mark(number)) give_way();
    claim_ = *last;
    follows_ = number - 1;
    next_ = number;
    folder_.storage().lock(folder_.path_of_claim(number) / kLeaseFile);
  } else {
    if (!follows_) {
      examine(number, right, patience);
      claim_.superseded = past_runs();
      claim_.superseded.erase(claim_.run_or_id());
      next_ = std::max(number, keys.empty() ? 0 : keys.front().claim) + 1;
      claim_.lineage = trace_lineage(folder_);
      claim_.lineage.emplace(next_, claim_.id);
      newest_sealed_ = folder_.newest_sealed();
      view_ = view_of(number);
      follows_ = number;
    } else if (follows_ == number) {
      displace();
    }
    if (has_displaced_) check();
    if (follows_ != number || !publish(next_))
      throw Refusal(folder_.path().string() + " is in use: another job has just claimed it");
  }
  number_ = next_;
}

bool Tenancy::displace() {
  if (has_displaced_ || !follows_) return has_displaced_;
  // Until the rename, a paused job may wake and report checkpoints, which must not be replaced.
  const auto give_way_to_news = [&] {
    if (folder_.newest_sealed() != newest_sealed_) throw Superseded(folder_);
  };
  give_way_to_news();
  const Path last = folder_.path_of_claim(*follows_);
  for (const std::string& name : folder_.storage().list(last)) {
    if (name != kLeaseFile && name != kReleasedFile && name != kEndedFile &&
        name != kFinishedFile && !name.starts_with(kTakenPrefix))
      continue;
    if (name == own_mark()) continue;
    try {
      if (name != pending_mark()) folder_.storage().rename(last / name, last / pending_mark());
      // A restart takes the final mark for proof that no other job has come in between.
      give_way_to_news();
      folder_.storage().rename(last / pending_mark(), last / own_mark());
    } catch (const DiskError& error) {
      if (error.number != ENOENT) throw;
      return false;  // Another job has just renamed it. The next call tries again.
    }
  }
  give_way_to_news();
  return has_displaced_ = true;
}

std::uint64_t Tenancy::view_of(std::uint64_t newest) const {
  const Key key = folder_.newest_sealed();
  return hash_of(folder_.claim(newest).value_or(Claim{}).id, key.id, key.sequence);
}

std::string Tenancy::own_mark() const {
  return fmt::format("{}{:016x}", kTakenPrefix, claim_.run_or_id());
}

std::string Tenancy::pending_mark() const { return own_mark() + "-pending"; }

void Tenancy::give_way() const {
  const std::uint64_t newest = folder_.newest_claim();
  const std::optional<std::string> mark = folder_.taken_mark(newest);
  const Claim last = folder_.claim(newest).value_or(Claim{});
  if (claim_.run == 0 || (mark ? !mark->starts_with(own_mark()) : last.run != claim_.run))
    throw Superseded(folder_);
  if (is_held() && !mark && last.attempt < claim_.attempt) throw Remounted(folder_);
  throw Superseded(folder_, "a restart of this run");
}

std::set<std::uint64_t> Tenancy::past_runs() const {
  std::set<std::uint64_t> runs;
  for (const std::uint64_t number : folder_.claims()) {
    const std::optional<Claim> claim = folder_.claim(number);
    if (!claim) continue;
    runs.insert(claim->run_or_id());
    runs.insert(claim->superseded.begin(), claim->superseded.end());
  }
  return runs;
}

bool Tenancy::is_superseded(std::uint64_t newest, Right right) const {
  if (newest == 0) return false;
  std::optional<std::string> mark = folder_.taken_mark(newest);
  if (mark == pending_mark()) mark.reset();
  const std::optional<Claim> last = folder_.claim(newest);
  if (mark ? *mark == own_mark() : last && last->run_or_id() == claim_.run_or_id()) return false;
  if (past_runs().contains(claim_.run_or_id())) return true;
  // A run that has left no trace is the later one only if the folder is still as it found it.
  return right == Right::resume && view_ != view_of(newest);
}

void Tenancy::examine(std::uint64_t newest, Right right, const Patience& patience) {
  // Jobs come in the order in which they first see the folder, so this one is as new as any.
  if (right == Right::resume && view_ == kNoViewYet && !past_runs().contains(claim_.run_or_id()) &&
      !folder_.taken_mark(newest).value_or("").starts_with(own_mark()))
    right = Right::none;
  if (is_superseded(newest, right)) throw Superseded(folder_);
  const Claim last = folder_.claim(newest).value_or(
      Claim{.owner = {}, .host = "some machine", .boot = {}, .takes_write_lock = false});
  const bool is_same_run = claim_.run != 0 && last.run == claim_.run;
  // The launchers begin an attempt only once the last can confirm nothing more.
  const bool is_restart = is_same_run && last.attempt < claim_.attempt;
  if ((is_same_run && last.attempt > claim_.attempt) ||
      (!is_restart && is_in_use(newest, last, patience))) {
    throw Refusal(fmt::format("{} is in use by a job on {}. Give each job its own folder",
                              folder_.path().string(), last.host));
  }
  if (right == Right::adopt) return;
  // Its results count even if it was too short for a checkpoint. One that has only stopped may be
  // followed by its next shift.
  const bool has_ended = folder_.has_ended();
  if (has_ended && claim_.launch != 0 && last.launch == claim_.launch) {
    throw Refusal(fmt::format(
        "{} belongs to an earlier job of this `landfall run`. Give each job its own name: with "
        "set_name within a program, or as in: LANDFALL_JOB=member$i ./model",
        folder_.path().string()));
  }
  if (folder_.has_sealed()) {
    // A run's attempts may have different sizes.
    require_owner(
        folder_, claim_.owner,
        allows_other_ranks_ || right == Right::resume || last.run_or_id() == claim_.run_or_id());
  } else if (right == Right::none && !is_same_run && !last.is_adoption()) {
    check_neighbours();
  }
  if (has_ended && right == Right::none) check_end(last);
}

bool Tenancy::is_in_use(std::uint64_t number, const Claim& last, const Patience& patience) const {
  Storage& storage = folder_.storage();
  const Path home = folder_.path_of_claim(number);
  // Between the attempts of a run, its launchers go on with the lease that the writer has released.
  const bool may_restart = last.run != 0 && last.run != claim_.run;
  // On the holder's own kernel a free lock is good evidence, and a few missed beats confirm it.
  const Duration enough = last.boot == claim_.boot ? 4 * kLeasePeriod : patience.with_silence;
  std::optional<std::uint64_t> count;
  Duration changed_at{};
  for (Duration waited{};; waited += kLookPeriod, storage.sleep(kLookPeriod)) {
    Beat beat;
    const auto look = [&](const Path& file) {
      // Opening it anew makes NFS ask the server.
      storage.open(file)->read(0, std::as_writable_bytes(std::span(&beat, 1)));
      return last.takes_write_lock ? storage.is_locked_by_writer(file) : storage.is_locked(file);
    };
    auto is_locked = unless_damaged([&] { return look(home / kLeaseFile); });
    if (!is_locked && may_restart)
      is_locked = unless_damaged([&] { return look(home / kReleasedFile); });
    if (!is_locked) return false;
    const bool has_changed = count.value_or(beat.count) != beat.count;
    count = beat.count;
    if (has_changed) changed_at = waited;
    if (!*is_locked && waited - changed_at >= enough) return false;
    // A job that has just failed takes a while to learn of it.
    const Duration limit =
        patience.with_silence + (beat.is_closing != 0 ? patience.with_closing : Duration());
    if ((*is_locked || has_changed) && waited >= limit) return true;
  }
}

/// A job whose name was forgotten or misspelt would otherwise begin again without a word.
void Tenancy::check_neighbours() const {
  Path given = folder_.root();
  while (given.filename() == ".") given = given.parent_path();
  if (names_checkpoint(given.filename())) {
    throw Refusal(
        fmt::format("{} is one checkpoint. Give the folder that its job was given, such as {}",
                    given.string(), given.parent_path().parent_path().string()));
  }
  if (holds_record(folder_.storage(), given)) {
    throw Refusal(given.string() + " is one checkpoint. Give the folder that its job was given");
  }
  if (const Folder above = Folder::at(folder_.storage(), given); above.is_used()) {
    throw Refusal(fmt::format("{} is the own folder of {}. Give the one above it, {}",
                              above.path().string(), name_job(above.job_name()),
                              above.root().string()));
  }
  for (const Folder& other : Folder::all_in(folder_.storage(), folder_.root())) {
    if (other.path() == folder_.path() || !other.has_sealed()) continue;
    // A script goes from one job to the next before its caller marks them. But a run without a name
    // is an earlier release's, and this may well be the line that made it.
    if (!other.has_ended() || other.job_name().empty()) refuse_beside(other, claim_.owner);
  }
}

void Tenancy::check_end(const Claim& last) const {
  const bool is_finished = folder_.is_finished();
  // Under another launcher, the script may just have left out `landfall finish`.
  if (!is_finished && (claim_.launch != 0 || last.owner.commands == claim_.owner.commands)) return;
  throw Refusal(fmt::format(
      "{} holds {}. {}", folder_.path().string(),
      is_finished ? "a finished run" : "a run that has come to its end with other arguments",
      advise_after_end(folder_)));
}

bool Tenancy::publish(std::uint64_t number) {
  Storage& storage = folder_.storage();
  const Path draft = folder_.path() / fmt::format("new-claim-{:016x}", claim_.id);
  make_folders(storage, draft);
  const auto write = [&](const char* name, Bytes bytes) {
    const auto file = storage.create(draft / name);
    file->append(bytes);
    file->sync();
  };
  try {
    write(kOwnerFile, encode(claim_));
    // A purge of old files takes the one above, but not this one, which keeps changing.
    std::vector<std::byte> lease(sizeof(Beat));
    append(lease, encode(claim_));
    write(kLeaseFile, lease);
  } catch (const DiskError&) {
    storage.remove(draft);  // No later job could tell that it is abandoned.
    throw;
  }
  storage.lock(draft / kLeaseFile);
  sync_upwards(storage, draft);  // Other nodes write as soon as they see the claim.
  try {
    storage.rename(draft, folder_.path_of_claim(number));
  } catch (const DiskError&) {
    // NFS may also report an error for a rename that it has done.
    if (folder_.newest_claim() < number) throw;
    try {
      storage.remove(draft);
    } catch (const DiskError& error) {
      // A shared file system keeps the locked lease under another name, as long as it is open.
      if (error.number != ENOTEMPTY) throw;
    }
  }
  const Path newest = folder_.path_of_claim(folder_.newest_claim()) / kOwnerFile;
  return read_claim(storage, newest).id == claim_.id;
}

bool Tenancy::find() {
  const std::uint64_t number = folder_.newest_claim();
  const std::optional<Claim> newest = folder_.claim(number);
  if (!newest || newest->id != claim_.id) return false;
  claim_ = *newest;
  number_ = number;
  return true;
}

void Tenancy::check() const {
  const std::uint64_t newest = folder_.newest_claim();
  if (!is_held()) {
    if (newest == follows_ ? folder_.taken_mark(newest).value_or(own_mark()) == own_mark()
                           : folder_.claim(newest).value_or(Claim{}).id == claim_.id)
      return;
    give_way();
  }
  if (newest > number_ || folder_.claim(newest).value_or(claim_).id != claim_.id ||
      folder_.taken_mark(number_))
    give_way();
  if (newest < number_) throw DiskError(EIDRM, lease().parent_path().string() + " is gone");
}

void Tenancy::release(bool has_ended) const {
  check();
  const Path claim = folder_.path_of_claim(is_held() ? number_ : follows_.value_or(0));
  if (is_held()) {
    folder_.storage().rename(lease(), claim / (has_ended ? kEndedFile : kReleasedFile));
  } else if (has_ended && folder_.has_sealed()) {
    folder_.storage().rename(
        claim / own_mark(), claim / fmt::format("{}{}{:016x}", own_mark(), kEndedInfix, claim_.id));
  } else {
    return;
  }
  for (const Path& each : {claim, folder_.path()}) folder_.storage().sync_folder(each);
}

}  // namespace landfall::disk
