#include "cli/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "landfall/error.hpp"

namespace landfall {
namespace {

using Json = nlohmann::json;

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
    if (stream.peek() != '[') reject("it was not written by --timeline");
    try {
      // Event by event, since all of them would take ten times the file's size.
      [[maybe_unused]] const Json rest =
          Json::parse(stream, [&](int depth, Json::parse_event_t what, const Json& event) {
            if (depth != 1 || what != Json::parse_event_t::object_end) return true;
            add(event, file);
            return false;
          });
    } catch (const Json::parse_error& error) {
      if (!stream.eof()) reject(error.what());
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
    } else if (event.at("ph") == "X") {
      add_phase(event, name, file);
    }
  }

  void name_track(const Json& event, int file) {
    const std::string name = event.at("args").at("name");
    const int rank = std::stoi(name.substr(name.find(' ')));
    if (files_.try_emplace(rank, file).first->second != file) {
      throw std::runtime_error(name + " is in an earlier file too; give one from each machine");
    }
    trace_.nodes[rank] = event.at("pid").get<int>() - 1;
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
  std::map<int, int> files_;  ///< By rank.
  std::map<int, Track> tracks_;
  std::map<std::pair<std::string, std::uint64_t>, std::size_t> numbers_;
};

/// The clocks of machines differ by more than a step takes. But a step ends everywhere at about the
/// same time, so the first rank to finish it on each machine shows by how much.
void align_clocks(Trace& trace, std::size_t files) {
  std::vector<std::vector<double>> leads(files);
  for (const Trace::Step& step : trace.steps) {
    std::map<int, double> first_ends;
    for (const Trace::Part& part : step.parts) {
      double& end = first_ends.try_emplace(part.file, part.end()).first->second;
      end = std::min(end, part.end());
    }
    if (!first_ends.contains(0)) continue;
    for (const auto& [file, end] : first_ends) leads[file].push_back(end - first_ends[0]);
  }
  std::vector<double> offsets(files);
  std::ranges::transform(leads, offsets.begin(), median);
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

double median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace landfall
