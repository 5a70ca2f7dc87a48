#include "checkpoint/disk/finished_mark.hpp"

#include <algorithm>
#include <cstdlib>
#include <future>
#include <thread>

#include "base/log.hpp"
#include "base/scope_exit.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/writer_link.hpp"

namespace landfall::disk {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(50);
constexpr const char* kNotConfirmed = "the run's folder may not say that it has finished";
constexpr const char* kNotRevoked =
    "the run has failed, but its folder may say that it has finished";

using MarkChange = std::function<void(Tenancy&, const FinishedMark&)>;

void change_each(const FinishedMarks& marks, const MarkChange& change, const char* harm) {
  for (const auto& [id, mark] : marks) {
    try {
      PosixStorage storage;
      Tenancy tenancy({storage, mark.root, mark.name},
                      {.owner = {}, .id = id, .host = {}, .boot = {}});
      change(tenancy, mark);
    } catch (const std::exception& error) {
      log_line("{}: {}", harm, error.what());
    }
  }
}

bool change_on_thread(const FinishedMarks& marks, const MarkChange& change, const char* harm,
                      std::optional<Duration> patience, const std::function<void()>& check = {}) {
  if (marks.empty()) return true;
  std::packaged_task<void()> task([=] { change_each(marks, change, harm); });
  const std::future<void> done = task.get_future();
  std::thread thread;
  try {
    thread = std::thread(std::move(task));
  } catch (const std::system_error& error) {
    log_line("{}: {}", harm, error.what());
    return false;
  }
  const ScopeExit lets_go([&] {
    if (thread.joinable()) thread.detach();
  });
  if (!patience) return false;
  // Counting ticks leaves out the time for which this process is suspended.
  for (Duration waited{}; done.wait_for(kTick) != std::future_status::ready;) {
    if (check) check();
    if ((waited += kTick) < *patience) continue;
    log_line("{}: {} does not answer", harm, marks.begin()->second.root);
    return false;
  }
  thread.join();
  return true;
}

/// With a number, it stands for that many ranks for whose files the disk had no room.
std::string counter_prefix(const Tenancy& tenancy) {
  return leaving_prefix(tenancy.claim().id) + "count-";
}

/// A rename needs no room, and the claim can do without its first copy. False if it has no other.
bool make_counter(const Tenancy& tenancy, std::uint64_t ranks) {
  Storage& storage = tenancy.folder().storage();
  const Path claim = tenancy.home_of_mark();
  const bool has_copy = std::ranges::any_of(storage.list(claim), [&](const std::string& name) {
    return unless_damaged([&] { return read_claim(storage, claim / name, sizeof(Beat)); })
        .has_value();
  });
  if (has_copy)
    storage.rename(claim / kOwnerFile, claim / (counter_prefix(tenancy) + std::to_string(ranks)));
  return has_copy;
}

/// Returns whether the claim had a counter.
bool count_down(const Tenancy& tenancy, const Path& claim, std::uint64_t ranks) {
  Storage& storage = tenancy.folder().storage();
  const std::string prefix = counter_prefix(tenancy);
  std::uint64_t count = 0;
  for (const std::string& name : storage.list(claim)) {
    if (name.starts_with(prefix))
      count = std::max<std::uint64_t>(count, std::strtoul(&name[prefix.size()], nullptr, 10));
  }
  // Other ranks rename it too, but only downwards.
  for (; count > 0; --count) {
    try {
      storage.rename(claim / (prefix + std::to_string(count)),
                     claim / (count > ranks ? prefix + std::to_string(count - ranks) : kOwnerFile));
      return true;
    } catch (const DiskError& error) {
      if (!error.is_absence()) throw;
    }
  }
  return false;
}

bool remove_if_there(Storage& storage, const Path& file) {
  bool is_there = true;
  try {
    storage.open(file);
  } catch (const DiskError& error) {
    is_there = !error.is_absence();
  }
  return storage.remove_entry(file) && is_there;
}

void remove_leaving_files(const Tenancy& tenancy, const FinishedMark& mark) {
  const Folder& folder = tenancy.folder();
  Storage& storage = folder.storage();
  const std::string prefix = leaving_prefix(tenancy.claim().id);
  std::set<std::string> own;
  for (const int rank : mark.ranks) own.insert(prefix + std::to_string(rank));
  // A listing may be from before the mark, so it only serves to check what many ranks have done.
  const bool lists = own.size() > 1 && !mark.awaits_launcher;
  for (const std::uint64_t number : folder.claims()) {
    const Path claim = folder.path_of_claim(number);
    const std::vector<std::string> names =
        lists ? storage.list(claim) : std::vector(own.begin(), own.end());
    std::size_t lacking = own.size();
    for (const std::string& name : names) {
      if (own.contains(name) && remove_if_there(storage, claim / name)) --lacking;
    }
    const bool has_changed =
        (lacking > 0 && count_down(tenancy, claim, lacking)) || lacking < own.size();
    try {
      if (has_changed) storage.sync_folder(claim);
    } catch (const DiskError& error) {
      if (!error.is_absence()) throw;
    }
    if (has_changed) return;
  }
}

MarkChange adding(const char* file) {
  return [file](Tenancy& tenancy, const FinishedMark& /*mark*/) { tenancy.mark_failed(file); };
}

}  // namespace

void add_marks(FinishedMarks& marks, const FinishedMarks& more) {
  for (const auto& [id, mark] : more)
    marks.try_emplace(id, mark).first->second.ranks.insert(mark.ranks.begin(), mark.ranks.end());
}

std::string encode_mark(std::uint64_t id, const FinishedMark& mark) {
  return pack(fields_of(mark.root, mark.name, *mark.ranks.begin(), mark.awaits_launcher, id));
}

FinishedMarks decode_mark(std::string_view bytes) {
  const Fields fields = unpack(bytes);
  if (fields.size() != 5) throw Error(Code::startup, "a mark is malformed");
  const auto rank = static_cast<int>(number_at(fields, 2));
  return {{number_at(fields, 4), {fields[0], fields[1], {rank}, number_at(fields, 3) != 0}}};
}

void ask_for_confirmations(const Tenancy& tenancy) try {
  if (!tenancy.can_mark_finished()) return;
  tenancy.check();
  const Folder& folder = tenancy.folder();
  const Path claim = tenancy.home_of_mark();
  const std::uint64_t ranks = tenancy.claim().owner.ranks;
  std::uint64_t rank = 0;
  try {
    for (; rank < ranks; ++rank)
      folder.storage().create(claim / (leaving_prefix(tenancy.claim().id) + std::to_string(rank)));
  } catch (const DiskError& error) {
    if (!error.is_lack_of_room() || !make_counter(tenancy, ranks - rank)) throw;
  }
  folder.storage().sync_folder(claim);
} catch (const Superseded&) {
  // There will be no mark either.
} catch (const DiskError& error) {
  log_line("the run's folder cannot record whether all ranks live to exit: {}", error.what());
}

bool confirm(const FinishedMarks& marks, Duration patience, const std::function<void()>& check) {
  return change_on_thread(marks, remove_leaving_files, kNotConfirmed, patience, check);
}

void revoke(const FinishedMarks& marks, const char* file, Duration patience) {
  change_on_thread(marks, adding(file), kNotRevoked, patience);
}

void begin_revoking(const FinishedMarks& marks, const char* file) {
  change_on_thread(marks, adding(file), kNotRevoked, std::nullopt);
}

}  // namespace landfall::disk
