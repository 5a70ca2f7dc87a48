#include "checkpoint/disk/finished_mark.hpp"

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
    bool has_changed = false;
    for (const std::string& name : names)
      has_changed |= own.contains(name) && storage.remove_entry(claim / name);
    try {
      if (has_changed) storage.sync_folder(claim);
    } catch (const DiskError& error) {
      if (!error.is_absence()) throw;
    }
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
  for (std::uint64_t rank = 0; rank < tenancy.claim().owner.ranks; ++rank)
    folder.storage().create(claim / (leaving_prefix(tenancy.claim().id) + std::to_string(rank)));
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
