#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "landfall/job.hpp"

namespace workload {

std::int64_t wall_microseconds();

/// Names one step of a team or plan alike on all its members. Sequence 0 is for other calls.
struct Step {
  std::uint32_t sequence = 0;
  std::uint32_t number = 0;
};

/// The steps of one team or plan.
class Sequence {
 public:
  explicit Sequence(std::uint32_t id) : current_{id, 0} {}
  Step current() const { return current_; }
  Step advance() {
    ++current_.number;
    return current_;
  }

 private:
  Step current_;
};

/// What one rank did and saw. Every entry goes to the kernel at once, so it survives a kill.
///
/// RANK.events holds lines of JSON for what is rare. RANK.calls holds a fixed record for each call,
/// and overwrites its oldest records when it has used its share of `job_bytes`.
class History {
 public:
  History(const std::filesystem::path& folder, const landfall::Job& job, std::uint64_t job_bytes);

  /// Records a call before it begins and after it ends. An error passes through.
  void call(std::string_view name, Step step, const std::function<void()>& body);
  void call(std::string_view name, const std::function<void()>& body) { call(name, {}, body); }
  /// As call, and keeps the value that the checker compares between ranks.
  void call_for_value(std::string_view name, Step step, const std::function<std::uint64_t()>& body);

  /// `hook` is given the call's name, and may make calls of its own.
  void before_each_call(std::function<void(std::string_view)> hook) {
    before_each_call_ = std::move(hook);
  }

  /// Declares that this rank is one of `members` in a sequence.
  Sequence join(std::uint32_t id, int members);
  /// Records a comparison of `bytes` bytes, of which `wrong` differed, the first at `offset`.
  void compared(std::string_view check, std::uint64_t bytes, std::uint64_t wrong,
                std::uint64_t offset = 0);
  void compared_value(std::string_view check, bool right) { compared(check, 8, right ? 0 : 8); }
  void event(std::string_view kind);
  void event(std::string_view kind, nlohmann::json fields);

  std::uint64_t steps() const { return steps_; }

 private:
  struct Record;

  std::uint8_t name_id(std::string_view name);
  void store(const Record& record);
  void describe(const landfall::Error& error);

  std::ofstream events_;
  std::ofstream calls_;
  std::uint64_t capacity_;
  std::map<std::string, std::uint8_t, std::less<>> names_;
  std::function<void(std::string_view)> before_each_call_;
  std::uint32_t serial_ = 0;
  std::uint64_t steps_ = 0;
  std::uint64_t compared_bytes_ = 0;
  int findings_ = 0;
  int errors_ = 0;
};

}  // namespace workload
