#include "api/output.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "checkpoint/checkpoints.hpp"
#include "landfall/landfall.h"

namespace landfall {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void reject(std::string_view call, std::string_view why) {
  throw Error(Code::invalid_argument, fmt::format("{}: {}", call, why));
}

fs::path resolve(std::string_view call, std::string_view path, bool must_exist) {
  if (path.empty()) reject(call, "`path` is empty");
  std::error_code error;
  fs::path whole = fs::absolute(path, error);
  if (!error) whole = must_exist ? fs::canonical(whole, error) : fs::weakly_canonical(whole, error);
  if (error) reject(call, fmt::format("cannot find {}: {}", path, error.message()));
  // What a link points to may not have been made yet.
  for (fs::path link = whole; link.has_relative_path(); link = link.parent_path()) {
    if (!fs::is_symlink(link, error)) continue;
    const fs::path target = link.parent_path() / fs::read_symlink(link);
    return resolve(
        call, (link == whole ? target : target / whole.lexically_relative(link)).native(), false);
  }
  return whole.has_filename() ? whole : whole.parent_path();
}

/// `rm` and `mv` act on a link itself, but a file is registered by what links point to.
fs::path resolve_unlinked(std::string_view call, std::string_view path) {
  fs::path last = path;
  while (last.has_relative_path() && (!last.has_filename() || last.filename() == "."))
    last = last.parent_path();
  if (std::error_code missing; fs::is_symlink(last, missing))
    reject(call, last.native() + " is a symbolic link. Name what it points to, if that is meant");
  return resolve(call, path, false);
}

void add(Job& job, Session& session, const fs::path& path, std::optional<OutputWriter> writer) {
  job.check();
  if (std::error_code missing; fs::is_directory(path, missing))
    reject("register_output", path.native() + " is a folder");
  keep_output(job, session, "", [&] {
    if (!session.registration->can_restart && session.registration->checkpoint_dir.empty())
      stamp_as_stranger(path);
    session.outputs->add(path, std::move(writer));
  });
}

void add(Job& job, Session& session, OutputWriter writer) {
  const int flags = ::fcntl(writer.descriptor, F_GETFL);
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY)
    reject("register_output", "it has no file that is open for writing");
  const fs::path path = path_of(writer.descriptor);
  add(job, session, path, std::move(writer));
}

void move(Job& job, Session& session, std::string_view call, const fs::path& from,
          const fs::path& to) {
  job.check();
  std::string obstacle;
  keep_output(job, session, "", [&] {
    obstacle = session.outputs->find_obstacle(from, to);
    if (obstacle.empty()) session.outputs->move(from, to);
  });
  if (!obstacle.empty()) reject(call, obstacle);
}

}  // namespace

void keep_output(Job& job, Session& session, const char* subject,
                 const std::function<void()>& work) {
  try {
    return work();
  } catch (const std::exception& error) {
    const auto* const known = dynamic_cast<const Error*>(&error);
    if (known != nullptr && known->code() == Code::mismatch && session.checkpoints)
      session.checkpoints->note_refusal(error.what());
    if (!session.is_over()) job.abort(subject + std::string(error.what()));
  }
  const Session::Call throws(session);
}

void finish_output(Job& job, Session& session) {
  keep_output(job, session, "as it leaves, it ", [&] { session.outputs->finish(); });
}

void Job::register_output(std::ofstream& stream) {
  add(*this, *session_, writer_of(stream, *stream.rdbuf()));
}

void Job::register_output(std::fstream& stream) {
  add(*this, *session_, writer_of(stream, *stream.rdbuf()));
}

void Job::register_output(std::FILE* stream) {
  if (stream == nullptr) reject("register_output", "`stream` is null");
  add(*this, *session_, writer_of(stream));
}

void Job::register_output(int descriptor) { add(*this, *session_, {descriptor}); }

void Job::register_output(std::string_view path, std::function<void()> flush,
                          std::function<void(std::uint64_t)> seek) {
  if (!flush && seek) reject("register_output", "`seek` needs a `flush`");
  if (!flush) return add(*this, *session_, resolve("register_output", path, false), std::nullopt);
  add(*this, *session_, resolve("register_output", path, true),
      OutputWriter{.flush = std::move(flush), .seek = std::move(seek)});
}

void Job::register_uncut_output(std::string_view path, std::function<void()> flush) {
  if (!flush) reject("register_uncut_output", "`flush` is null");
  add(*this, *session_, resolve("register_uncut_output", path, true),
      OutputWriter{.flush = std::move(flush), .can_cut = false});
}

void Job::rename_output(std::string_view from, std::string_view to) {
  const std::string_view call = "rename_output";
  move(*this, *session_, call, resolve_unlinked(call, from), resolve_unlinked(call, to));
}

void Job::remove_output(std::string_view path) {
  move(*this, *session_, "remove_output", resolve_unlinked("remove_output", path), {});
}

void Job::waive_output(std::string_view path) {
  check();
  session_->outputs->waive(resolve("waive_output", path, false));
}

}  // namespace landfall

bool lf_is_flushing_for_checkpoint() { return landfall::is_flushing_for_checkpoint; }
