#include "checkpoint/disk/finished_mark.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "checkpoint/aside.hpp"
#include "checkpoint/disk/closed_files.hpp"

namespace landfall::disk {
namespace {

std::string name_line(std::uint64_t line) { return fmt::format("line-{:016x}", line); }

/// It has no lock, since a stalled disk may keep its thread for ever.
std::atomic<ClosedFiles*> watched_results = nullptr;

/// The run must end even if the disk of its checkpoints has died or stalls. It gets no mark then.
void sync_beside(const Path& root, Duration patience) try {
  constexpr Duration kTick = std::chrono::milliseconds(50);
  const auto has_moved = std::make_shared<std::atomic<bool>>(false);
  auto done = begin_aside([=] { ClosedFiles([=] { *has_moved = true; }).sync({}, root); });
  for (Duration waited{}; done.wait_for(kTick) != std::future_status::ready;) {
    waited = has_moved->exchange(false) ? Duration() : waited + kTick;
    if (waited >= patience) return;
  }
  done.get();
} catch (const DiskError&) {
  // No output was seen to be lost there.
}

}  // namespace

void watch_results() {
  auto files = std::make_unique<ClosedFiles>();
  files->watch(".");
  delete watched_results.exchange(files.release());
}

void sync_results(const Path& root, Duration patience) try {
  std::unique_ptr<ClosedFiles> files(watched_results.exchange(nullptr));
  if (!files) files = std::make_unique<ClosedFiles>();
  ::sync();
  files->sync({"."}, "");  // Unlike sync, this reports errors.
  if (!root.empty()) sync_beside(root, patience);
} catch (const std::runtime_error& error) {
  throw Error(Code::startup, fmt::format("cannot sync the results: {}", error.what()));
}

bool has_ended_as(const Folder& folder, std::uint64_t id) {
  if (!folder.has_ended()) return false;
  const std::uint64_t last = folder.last_claim();
  if (const auto mark = folder.taken_mark(last)) return mark->ends_with(fmt::format("{:016x}", id));
  return folder.claim(last).value_or(Claim{}).id == id;
}

void mark_finished(const Folder& folder) {
  Storage& storage = folder.storage();
  const Path claim = folder.path_of_claim(folder.last_claim());
  for (const std::string& name : storage.list(claim)) {
    const std::size_t infix = name.find(kEndedInfix);
    if (name != kEndedFile && infix == std::string::npos) continue;
    std::string mark = name;
    try {
      storage.rename(
          claim / name,
          claim / (name == kEndedFile ? kFinishedFile
                                      : mark.replace(infix, kEndedInfix.size(), kFinishedInfix)));
    } catch (const DiskError& error) {
      if (!error.is_absence()) throw;  // Each launcher of the run does this.
    }
  }
  if (folder.has_ended()) storage.sync_folder(claim);
}

void note_line(const Folder& folder, std::uint64_t line) try {
  if (has_line(folder, line)) return;
  const Path claim = folder.path_of_claim(folder.last_claim());
  folder.storage().create(claim / name_line(line));
  folder.storage().sync_folder(claim);
} catch (const DiskError& error) {
  if (!error.is_lack_of_room()) throw;
}

bool has_line(const Folder& folder, std::uint64_t line) {
  return folder.claim_has(folder.last_claim(), name_line(line).c_str());
}

bool has_any_line(const Folder& folder) {
  return std::ranges::any_of(folder.storage().list(folder.path_of_claim(folder.last_claim())),
                             [](const std::string& name) { return name.starts_with("line-"); });
}

}  // namespace landfall::disk
