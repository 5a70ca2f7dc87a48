#include "status/report.hpp"

#include <concepts>

#include "shm/job_map.hpp"

namespace landfall {
namespace {

template <class T, class Wanted>
concept Is = std::same_as<std::remove_const_t<T>, Wanted>;

void visit(Is<OpenStepReport> auto& step, auto& use) { use(step.head, step.entered, step.members); }
void visit(Is<NodeNames> auto& node, auto& use) {
  use(node.host, node.cards, node.addresses, node.ranks);
}
void visit(Is<NodeReport> auto& node, auto& use) {
  use(node.head, node.ranks, node.operations, node.links, node.open_steps);
}
void visit(Is<JobReport> auto& job, auto& use) {
  use(job.head, job.program, job.name, job.run, job.spare_names, job.failure, job.names, job.nodes);
}

/// Lists of ranks travel as these. A row or a column of a grid is one.
struct Run {
  std::uint16_t first;
  std::uint16_t stride;
  std::uint16_t count;
};

class Writer {
 public:
  void operator()(const auto&... values) { (write(values), ...); }
  std::vector<std::byte> finish() { return std::move(bytes_); }

 private:
  void write(const std::vector<int>& ranks) {
    std::vector<Run> runs;
    for (const int rank : ranks) {
      Run* last = runs.empty() ? nullptr : &runs.back();
      if (last != nullptr && last->count == 1) last->stride = rank - last->first;
      if (last != nullptr && rank == last->first + last->stride * last->count) {
        ++last->count;
      } else {
        runs.push_back({static_cast<std::uint16_t>(rank), 0, 1});
      }
    }
    write(runs);
  }

  template <class T>
  void write(const T& value) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      append(bytes_, bytes_of(value));
    } else if constexpr (std::ranges::range<T>) {
      write(static_cast<std::uint32_t>(value.size()));
      for (const auto& each : value) write(each);
    } else {
      visit(value, *this);
    }
  }

  std::vector<std::byte> bytes_;
};

class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  void operator()(auto&... values) { (read(values), ...); }
  bool has_succeeded() const { return is_good_ && rest_.empty(); }

 private:
  void read(std::vector<int>& ranks) {
    std::vector<Run> runs;
    read(runs);
    for (const Run& run : runs) {
      for (int i = 0; i < run.count && is_good_; ++i) {
        const int rank = run.first + i * run.stride;
        is_good_ = rank < kMaxRanks && (ranks.empty() || rank > ranks.back());
        ranks.push_back(rank);
      }
    }
  }

  template <class T>
  void read(T& value) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      const std::optional<T> found = take<T>(rest_);
      is_good_ &= found.has_value();
      if (found) value = *found;
    } else if constexpr (std::ranges::range<T>) {
      std::uint32_t count = 0;
      for (read(count); count > 0 && is_good_; --count) {
        value.push_back({});
        read(value.back());
      }
    } else {
      visit(value, *this);
    }
  }

  Bytes rest_;
  bool is_good_ = true;
};

std::vector<std::byte> write_whole(const auto& report) {
  Writer writer;
  writer(report);
  return writer.finish();
}

template <class Report>
std::optional<Report> read_whole(Bytes bytes) {
  Report report;
  Reader reader(bytes);
  reader(report);
  if (!reader.has_succeeded()) return std::nullopt;
  return report;
}

}  // namespace

std::vector<std::byte> write_report(const NodeReport& report) { return write_whole(report); }
std::vector<std::byte> write_report(const JobReport& report) { return write_whole(report); }
std::optional<NodeReport> read_node_report(Bytes bytes) { return read_whole<NodeReport>(bytes); }
std::optional<JobReport> read_job_report(Bytes bytes) { return read_whole<JobReport>(bytes); }

}  // namespace landfall
