#include "history.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <nlohmann/json.hpp>
#include <utility>

namespace workload {
namespace {

constexpr std::uint8_t kUnfinished = 255;
// A broken library could otherwise fill the disk.
constexpr int kMostFindings = 20;
constexpr int kMostErrors = 4;

std::ofstream create(const std::filesystem::path& folder, int rank, std::string_view extension) {
  std::filesystem::create_directories(folder);
  const auto path = folder / fmt::format("{}.{}", rank, extension);
  if (std::filesystem::exists(path)) {
    throw std::runtime_error(fmt::format("{} exists: each run needs a new folder", path.string()));
  }
  std::ofstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(path, std::ios::binary);
  return file;
}

}  // namespace

std::int64_t wall_microseconds() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

/// checker/history.py reads this layout.
struct History::Record {
  std::uint32_t serial = 0;
  std::uint8_t name = 0;
  std::uint8_t result = kUnfinished;  ///< 0 or the error's code.
  std::uint16_t unused = 0;
  Step step;
  std::int64_t begin_us = 0;
  std::uint32_t duration_us = 0;
  std::uint32_t compared_bytes = 0;  ///< Since the call before.
  std::uint64_t value = 0;
};

History::History(const std::filesystem::path& folder, const landfall::Job& job,
                 std::uint64_t job_bytes)
    : events_(create(folder, job.rank(), "events")),
      calls_(create(folder, job.rank(), "calls")),
      capacity_(std::max<std::uint64_t>(100, job_bytes / job.size() / sizeof(Record))) {
  static_assert(sizeof(Record) == 40);
  event("start", {{"rank", job.rank()},
                  {"ranks", job.size()},
                  {"node", job.node()},
                  {"nodes", job.nodes()},
                  {"pid", getpid()}});
}

void History::call(std::string_view name, Step step, const std::function<void()>& body) {
  call_for_value(name, step, [&] {
    body();
    return 0;
  });
}

void History::call_for_value(std::string_view name, Step step,
                             const std::function<std::uint64_t()>& body) {
  if (before_each_call_) before_each_call_(name);
  Record record;
  record.serial = ++serial_;
  record.name = name_id(name);
  record.step = step;
  record.compared_bytes = static_cast<std::uint32_t>(std::exchange(compared_bytes_, 0));
  record.begin_us = wall_microseconds();
  store(record);
  const auto finish = [&](int result) {
    record.result = static_cast<std::uint8_t>(result);
    record.duration_us = static_cast<std::uint32_t>(wall_microseconds() - record.begin_us);
    store(record);
  };
  try {
    record.value = body();
  } catch (const landfall::Error& error) {
    finish(static_cast<int>(error.code()));
    if (error.ends_job()) describe(error);
    throw;
  }
  finish(0);
  if (step.sequence != 0 && name != "start") ++steps_;
}

Sequence History::join(std::uint32_t id, int members) {
  event("member", {{"sequence", id}, {"members", members}});
  return Sequence(id);
}

void History::compared(std::string_view check, std::uint64_t bytes, std::uint64_t wrong,
                       std::uint64_t offset) {
  compared_bytes_ += bytes;
  if (wrong == 0 || ++findings_ > kMostFindings) return;
  event("wrong", {{"check", check}, {"bytes", wrong}, {"of", bytes}, {"offset", offset}});
}

void History::event(std::string_view kind) { event(kind, nlohmann::json::object()); }

void History::event(std::string_view kind, nlohmann::json fields) {
  fields["event"] = kind;
  fields["serial"] = serial_;
  fields["at"] = static_cast<double>(wall_microseconds()) / 1e6;
  events_ << fields.dump() << '\n' << std::flush;
}

std::uint8_t History::name_id(std::string_view name) {
  if (const auto known = names_.find(name); known != names_.end()) return known->second;
  const auto id = static_cast<std::uint8_t>(names_.size());
  events_ << nlohmann::json{{"event", "name"}, {"name", name}}.dump() << '\n' << std::flush;
  names_.emplace(name, id);
  return id;
}

void History::store(const Record& record) {
  calls_.seekp(static_cast<std::streamoff>((record.serial - 1) % capacity_ * sizeof record));
  calls_.write(reinterpret_cast<const char*>(&record), sizeof record).flush();
}

void History::describe(const landfall::Error& error) {
  if (++errors_ > kMostErrors) return;
  event("error", {{"code", to_string(error.code())},
                  {"step", error.step()},
                  {"rank", error.rank()},
                  {"node", error.node()},
                  {"agreed", error.is_agreed()},
                  {"message", error.what()}});
}

}  // namespace workload
