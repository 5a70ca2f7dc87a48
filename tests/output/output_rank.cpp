// Takes the steps that its arguments name, as ACTION[=VALUE][@RANK][#ATTEMPT], on one file at a
// time.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "landfall/landfall.hpp"

namespace {

using Text = const std::string&;
using Actions = std::map<std::string, std::function<void(std::string)>>;

int syncs_to_live = 0;

/// One of the ways to write a file.
struct File {
  File(std::string its_kind, std::string its_path)
      : kind(std::move(its_kind)), path(std::move(its_path)) {
    if (kind == "ofstream") {
      stream.open(path, std::ios::app);
    } else if (kind == "a" || kind == "w") {
      c_stream = std::fopen(path.c_str(), kind.c_str());
    } else if (kind == "stdout") {
      c_stream = std::freopen(path.c_str(), "a", stdout);
    } else if (kind == "FILE_at_start") {
      c_stream = ::fdopen(::open(path.c_str(), O_RDWR | O_CREAT, 0666), "r+");
    } else {
      descriptor =
          ::open(path.c_str(), O_WRONLY | O_CREAT | (kind == "fd_at_start" ? 0 : O_APPEND), 0640);
    }
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    flush();
    if (c_stream != nullptr && c_stream != stdout) std::fclose(c_stream);
    if (descriptor >= 0) ::close(descriptor);
  }

  void declare(landfall::Job& job) {
    if (kind == "ofstream") return job.register_output(stream);
    if (c_stream != nullptr) return job.register_output(c_stream);
    if (kind == "hook") return job.register_output(path, [this] { flush(); });
    if (kind == "uncut") return job.register_uncut_output(path, [this] { flush(); });
    job.register_output(descriptor);
  }
  void put(Text line) {
    if (kind == "ofstream") stream << line;
    if (c_stream != nullptr) std::fputs(line.c_str(), c_stream);
    if (descriptor >= 0) buffer += line;
    if (kind.starts_with("fd")) flush();
  }
  void flush() {
    stream.flush();
    if (c_stream != nullptr) std::fflush(c_stream);
    if (!buffer.empty()) std::ignore = ::write(descriptor, buffer.data(), buffer.size());
    buffer.clear();
  }

  std::string kind;
  std::string path;
  std::ofstream stream;
  std::FILE* c_stream = nullptr;
  int descriptor = -1;
  std::string buffer;
};

/// Removes `mark` and what follows it, and returns the latter.
std::string take_suffix(std::string& text, char mark) {
  const std::size_t at = text.find(mark);
  std::string suffix = at == std::string::npos ? "" : text.substr(at + 1);
  text = text.substr(0, at);
  return suffix;
}

void limit_files(bool to_nothing) {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  limit.rlim_cur = to_nothing ? 0 : limit.rlim_max;
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &limit);
}

void open_what_is_no_output() {
  ::memfd_create("scratch", 0);
  std::tmpfile();
  ::dup(STDOUT_FILENO);
  ::open("/proc/self/comm", O_WRONLY);
  ::open("/proc/self/exe", O_RDONLY);
}

/// Turns out into out.1, that into out.2, and so on up to `kept`.
void shift(landfall::Job& job, int kept) {
  for (int number = kept - 1; number >= 0; --number) {
    const std::string name = number == 0 ? "out" : fmt::format("out.{}", number);
    if (std::filesystem::exists(name)) job.rename_output(name, fmt::format("out.{}", number + 1));
  }
}

/// Writes steps up to 100, and puts its file away every `days`. A checkpoint comes every 10.
void write_months(landfall::Job& job, std::uint64_t step, Text style, std::uint64_t days,
                  std::uint64_t fatal) {
  std::unique_ptr<File> file;
  const auto name = [&](std::uint64_t day) {
    return style == "part" ? fmt::format("m{:03}.part", (day - 1) / days) : "out";
  };
  const auto put_away = [&](std::uint64_t day) {
    file.reset();
    std::uint64_t month = style == "first_free" ? 0 : (day - 1) / days;
    const auto archive = [&] {
      if (style == "timed")
        return fmt::format("m{:020}", std::chrono::steady_clock::now().time_since_epoch().count());
      return fmt::format("{}m{:03}", style == "moved" ? ".a/" : "", month);
    };
    while (style == "first_free" && std::filesystem::exists(archive())) ++month;
    if (style == "shifted") return shift(job, 3);
    job.rename_output(name(day), archive());
    if (style == "both_names") job.register_output(archive());
  };
  if (style == "by_path") job.register_output("out");
  while (step < 100) {
    if (style == "brief" && step % days == 0 && step > 0) put_away(step);
    ++step;
    if (!file) {
      file = std::make_unique<File>("ofstream", name(step));
      if (style != "by_path") file->declare(job);
    }
    file->put(fmt::format("{}\n", step));
    file->flush();
    if (style == "brief" || style == "by_path") file.reset();
    if (style != "brief" && (step % days == 0 || step == 100)) put_away(step);
    if (step == fatal) std::raise(SIGKILL);
    if (step % 10 == 0) job.checkpoint(step);
  }
}

/// Those that need no job.
Actions list_plain_actions() {
  return {{"copy",
           [](std::string from) {
             const std::string to = take_suffix(from, ':');
             std::filesystem::copy_file(from, to);
           }},
          {"remove", [](Text path) { std::filesystem::remove_all(path); }},
          {"move",
           [](std::string from) {
             const std::string to = take_suffix(from, ':');
             std::filesystem::rename(from, to);
           }},
          {"age", [](Text) { ::usleep(50'000); }},  // Longer than a tick of the files' clock.
          {"mkdir", [](Text path) { std::filesystem::create_directory(path); }},
          {"protect", [](Text path) { ::chmod(path.c_str(), 0444); }},
          {"kill", [](Text) { std::raise(SIGKILL); }},
          {"fill_disk", [](Text) { limit_files(true); }},
          {"free_disk", [](Text) { limit_files(false); }},
          {"no_output", [](Text) { open_what_is_no_output(); }},
          {"touch", [](Text path) { std::ofstream{path}.flush(); }},
          {"await", [](Text path) {
             while (!std::filesystem::exists(path)) ::usleep(10'000);
           }}};
}

}  // namespace

/// Each change that the library makes on disk is followed by this call.
extern "C" [[gnu::visibility("default")]] int fsync(int descriptor) {  // NOLINT: unistd.h's names.
  if (syncs_to_live > 0 && --syncs_to_live == 0) std::raise(SIGKILL);
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

int main(int count, char** words) try {
  std::unique_ptr<File> file;  // It outlives the Job, unless a step closes it.
  std::unique_ptr<File> earlier;
  std::ifstream reader;
  landfall::Job job;
  std::uint64_t step = 0;
  std::uint64_t fatal = 0;
  const char* const restarts = std::getenv("LANDFALL_RESTARTS");  // NOLINT(concurrency-mt-unsafe)
  const auto run_to = [&](Text last) {
    while (step < std::stoull(last)) {
      file->put(fmt::format("{}\n", ++step));
      if (step % 100 == 0) job.checkpoint(step);
    }
  };
  Actions actions{
      {"open",
       [&](std::string kind) {
         const std::string path = fmt::format(fmt::runtime(take_suffix(kind, ':')), job.rank());
         file = std::make_unique<File>(kind, path);
       }},
      {"register",
       [&](Text path) { path.empty() ? file->declare(job) : job.register_output(path); }},
      {"waive", [&](Text path) { job.waive_output(path); }},
      {"put", [&](Text line) { file->put(line + '\n'); }},
      {"flush", [&](Text) { file->flush(); }},
      {"clear", [&](Text) { file->stream.clear(); }},
      {"keep_open", [&](Text) { earlier = std::move(file); }},
      {"trim", [&](Text length) { std::filesystem::resize_file(file->path, std::stoul(length)); }},
      {"open_reader", [&](Text path) { reader.open(path); }},
      {"copy_reader", [&](Text path) { std::ofstream(path) << reader.rdbuf(); }},
      {"close", [&](Text) { file.reset(); }},
      {"keep_format",
       [&](Text) { file->stream.copyfmt(std::ostringstream().copyfmt(file->stream)); }},
      {"restore", [&](Text) { step = job.restore().value_or(0); }},
      {"save", [&](Text) { job.checkpoint(++step); }},
      {"save_as_0", [&](Text) { job.checkpoint(0); }},
      {"run_to", run_to},
      {"months",
       [&](std::string style) {
         const std::uint64_t days = std::stoull(take_suffix(style, ':'));
         write_months(job, step, style, days, fatal);
       }},
      {"unfinished", [&](Text) { job.mark_unfinished(); }},
      {"die_at", [&](Text last) { fatal = std::stoull(last); }},
      {"rename_output",
       [&](std::string from) {
         const std::string to = take_suffix(from, ':');
         job.rename_output(from, to);
       }},
      {"remove_output", [&](Text path) { job.remove_output(path); }},
      {"shift", [&](Text kept) { shift(job, std::stoi(kept)); }},
      {"die_in_sync", [&](Text number) { syncs_to_live = std::stoi(number); }},
      {"or_leave",
       [&](Text action) {
         try {
           actions.at(action)("");
         } catch (const landfall::Error& error) {
           std::fprintf(stderr, "error: %s\n", error.what());
           job.leave();
           std::_Exit(1);
         }
       }},
      {"barrier", [&](Text) { job.world().barrier(); }},
      {"wait_for_disk", [&](Text) { std::puts(job.wait_for_disk() ? "on disk" : "not on disk"); }},
      {"rename", [&](Text path) { std::filesystem::rename(file->path, path); }}};
  actions.merge(list_plain_actions());
  for (std::string word : std::span(words, count).subspan(1)) {
    const std::string attempt = take_suffix(word, '#');
    const std::string rank = take_suffix(word, '@');
    const std::string value = take_suffix(word, '=');
    if ((attempt.empty() || attempt == (restarts != nullptr ? restarts : "0")) &&
        (rank.empty() || std::stoi(rank) == job.rank()))
      actions.at(word)(value);
  }
  job.leave();
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
