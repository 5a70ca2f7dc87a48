#include "cli/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "base/median.hpp"
#include "landfall/error.hpp"
#include "launcher/layout.hpp"

namespace landfall {
namespace {

using Json = nlohmann::json;

/// Each event begins a line. A rank that was killed as it wrote may have left half of one.
std::optional<Json> next_event(std::istream& stream) {
  while (stream >> std::ws && !stream.eof() && stream.peek() != ']') {
    if (stream.peek() == ',') {
      stream.get();
      continue;
    }
    const bool is_event = stream.peek() == '{';
    const std::streampos start = stream.tellg();
    try {
      Json event;
      stream >> event;
      return event;
    } catch (const Json::parse_error&) {
      if (stream.eof()) break;
      if (!is_event || !stream.seekg(start)) throw;
      stream.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    }
  }
  return std::nullopt;
}

class Reader {
 public:
  void read(const std::string& path, int file) {
    const auto reject = [&](std::string_view why) {
      throw Error(Code::invalid_argument,
                  fmt::format("cannot read the timeline {}: {}", path, why));
    };
    std::ifstream stream(path);
    if (!stream) reject(std::generic_category().message(errno));
    if (std::filesystem::is_directory(path)) reject("it is a folder");
    if (stream.get() != '[') reject("it was not written by --timeline");
    try {
      // Event by event, since all of them would take ten times the file's size.
      while (const std::optional<Json> event = next_event(stream)) add(*event, file);
    } catch (const std::exception& error) {
      reject(error.what());
    }
  }

  Trace finish() { return std::move(trace_); }

 private:
  struct Track {
    int rank = 0;
    std::optional<Trace::Part> open;
  };

  void add(const Json& event, int file) {
    const auto& name = event.at("name").get_ref<const std::string&>();
    if (name == "thread_name") {
      name_track(event, file);
    } else if (name == "process_name") {
      check_job(event.at("args").value("job", ""));
    } else if (name == "links") {
      take_links(event.at("pid").get<int>() - 1, event.at("args"));
    } else if (event.at("ph") == "X") {
      add_phase(event, name, file);
    }
  }

  /// Jobs that form side by side may number their files differently on each machine.
  void check_job(const std::string& job) {
    if (job_.empty()) job_ = job;
    if (!job.empty() && job != job_)
      throw std::runtime_error(
          "it is of another job than an earlier file; give one from each machine");
  }

  void take_links(int node, const Json& arguments) {
    if (node < 0 || node >= kMaxNodes) throw std::runtime_error("it has more nodes than any job");
    trace_.names.resize(std::max<std::size_t>(trace_.names.size(), node + 1));
    trace_.reports.resize(trace_.names.size());
    trace_.names[node] = {arguments.at("host"), arguments.at("cards"), {}, {}};
    NodeReport& report = trace_.reports[node] = {};
    report.head.node = node;
    report.head.may_wait_elsewhere = arguments.at("may_wait_elsewhere").get<bool>() ? 1 : 0;
    for (const Json& link : arguments.at("links")) {
      report.links.push_back({.rail = link.at("rail"),
                              .peer = link.at("to"),
                              .peers = link.at("peers"),
                              .sent = link.at("sent"),
                              .received = link.at("received"),
                              .wait = link.at("wait"),
                              .loss = link.at("loss"),
                              .speed = link.at("speed")});
    }
  }

  void name_track(const Json& event, int file) {
    const std::string name = event.at("args").at("name");
    const int rank = std::stoi(name.substr(name.find(' ')));
    if (files_.try_emplace(rank, file).first->second != file) {
      throw std::runtime_error(name + " is in an earlier file too; give one from each machine");
    }
    trace_.nodes[rank] = event.at("pid").get<int>() - 1;
    trace_.ranks = std::max({trace_.ranks, rank + 1, event.at("args").value("ranks", 0)});
    if (trace_.ranks > kMaxRanks) throw std::runtime_error("it has more ranks than any job");
    tracks_[event.at("tid")].rank = rank;
  }

  /// The phases of a step follow each other on one track, and the commit is always there.
  void add_phase(const Json& event, const std::string& name, int file) {
    Track& track = tracks_.at(event.at("tid"));
    if (!track.open) track.open = {.rank = track.rank, .file = file, .start = event.at("ts")};
    const std::size_t space = name.rfind(' ');
    const std::string phase = name.substr(space + 1);
    Trace::Part& part = *track.open;
    (phase == "ready"      ? part.ready
     : phase == "transfer" ? part.transfer
                           : part.commit) = event.at("dur");
    if (phase != "commit") return;

    const Json& arguments = event.at("args");
    const std::string operation = name.substr(0, space);
    part.cpu = arguments.value("cpu_us", 0.0);
    part.wait = arguments.value("wait_us", part.end() - part.start);
    const auto [entry, is_new] = numbers_.try_emplace(
        {arguments.value("context", operation), arguments.at("step")}, trace_.steps.size());
    if (is_new) trace_.steps.push_back({operation, {}});
    trace_.steps[entry->second].parts.push_back(part);
    track.open.reset();
  }

  Trace trace_;
  std::string job_;
  std::map<int, int> files_;  ///< By rank.
  std::map<int, Track> tracks_;
  std::map<std::pair<std::string, std::uint64_t>, std::size_t> numbers_;
};

/// The clocks of machines differ by more than a step takes. But a step ends everywhere at about the
/// same time, so the first rank to finish it on each machine shows by how much.
void align_clocks(Trace& trace, std::size_t files) {
  std::vector<std::map<int, double>> first_ends;  // By step, then by file.
  std::vector<std::vector<std::size_t>> steps_of(files);
  for (const Trace::Step& step : trace.steps) {
    std::map<int, double>& ends = first_ends.emplace_back();
    for (const Trace::Part& part : step.parts) {
      // A rank that worked while the step ran saw its end only when it came to look.
      if (2 * part.wait < part.end() - part.start) continue;
      const auto [end, is_new] = ends.try_emplace(part.file, part.end());
      end->second = std::min(end->second, part.end());
      if (is_new) steps_of[part.file].push_back(first_ends.size() - 1);
    }
  }
  // A file may end early, or share few steps with another. So the next to be aligned is always the
  // one that shares the most with all that are.
  std::map<int, std::vector<double>> leads;
  for (int file = 0; std::cmp_less(file, files); ++file) leads[file];
  std::vector<double> offsets(files);
  while (!leads.empty()) {
    const auto next = leads.extract(std::ranges::max_element(leads, {}, [&](const auto& each) {
      return std::pair(each.second.size(), steps_of[each.first].size());
    }));
    const int file = next.key();
    offsets[file] = median(next.mapped());
    for (const std::size_t step : steps_of[file]) {
      std::map<int, double> ends = std::exchange(first_ends[step], {});
      for (const auto& [other, end] : ends) {
        if (other != file) leads.at(other).push_back(end - (ends.at(file) - offsets[file]));
      }
    }
  }
  for (Trace::Step& step : trace.steps) {
    for (Trace::Part& part : step.parts) part.start -= offsets[part.file];
  }
}

}  // namespace

Trace read_timelines(const std::vector<std::string>& paths) {
  Reader reader;
  for (int file = 0; file < std::ssize(paths); ++file) reader.read(paths[file], file);
  Trace trace = reader.finish();
  align_clocks(trace, paths.size());
  return trace;
}

}  // namespace landfall
