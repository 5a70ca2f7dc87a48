#include "launcher/hosts/carrier.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <filesystem>

#include "base/shell.hpp"
#include "base/version.hpp"
#include "launcher/keeper.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// ssh gives its arguments to a shell, and srun does not. So they are only "sh", and all that would
/// need quotes is in this line of its input.
std::string line_that_starts_a_deputy() {
  std::string line;
  if (const auto path = environment_value("LD_LIBRARY_PATH"))
    line = fmt::format("export LD_LIBRARY_PATH={}; ", quote_for_shell(*path));
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  return fmt::format("{}exec {} {}\n", line, quote_for_shell(program), kDeputyCommand);
}

}  // namespace

Carrier::Carrier(const std::string& command, std::string host, const rlimit& limit)
    : host_(std::move(host)) {
  Pipe input;
  Pipe output;
  Pipe errors;
  input_ = Sink(std::move(input.in));
  output_ = PipeSource(std::move(output.out));
  errors_ = PipeSource(std::move(errors.out));
  input_.put(line_that_starts_a_deputy());
  const std::string script = fmt::format("exec {} {} sh", command, quote_for_shell(host_));
  pid_ = checked(::fork(), "start a process for each host");
  if (pid_ != 0) return;
  // A terminal's Ctrl-C must reach the ranks through the carrier, and not end it.
  ::setsid();
  ::dup2(input.out.get(), STDIN_FILENO);
  ::dup2(output.in.get(), STDOUT_FILENO);
  ::dup2(errors.in.get(), STDERR_FILENO);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
  ::_exit(127);
}

Carrier::~Carrier() {
  if (reap()) return;
  ::kill(pid_, SIGKILL);  // It may not have its own group yet.
  ::kill(-pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void Carrier::send(const Frame& frame) {
  const std::scoped_lock lock(sending_);
  if (is_greeted_ && (frame.kind != Frame::Kind::beat || !input_.is_behind()))
    input_.put(encode(frame));
}

void Carrier::hang_up() {
  const std::scoped_lock lock(sending_);
  input_ = {};
}

std::array<pollfd, 3> Carrier::descriptors() {
  const std::scoped_lock lock(sending_);
  input_.flush();
  return {
      {{input_.fd_if_behind(), POLLOUT, 0}, {output_.fd(), POLLIN, 0}, {errors_.fd(), POLLIN, 0}}};
}

/// What a login script prints before it is no output of the job.
bool Carrier::take_greeting() {
  const std::size_t start = unread_.find(kGreeting);
  const std::size_t end = unread_.find('\n', start);
  if (end == std::string::npos) {
    unread_.erase(0, unread_.rfind('\n') + 1);
    return false;
  }
  const std::string version = unread_.substr(0, end).substr(start + kGreeting.size());
  if (version != own_version()) {
    throw Error(Code::startup,
                fmt::format("it has Landfall {}, and this machine has {}", version, own_version()));
  }
  unread_.erase(0, end + 1);
  const std::scoped_lock lock(sending_);
  is_greeted_ = true;
  return true;
}

std::vector<Frame> Carrier::take_frames() {
  const bool had_ended = reap();
  const std::string bytes = output_.take();
  is_drained_ = had_ended && bytes.empty();
  unread_ += bytes;
  if (bytes.empty() || (!is_greeted_ && !take_greeting())) return {};
  // On a slow link a large frame takes long, and its parts show that the deputy lives.
  std::vector<Frame> frames(1);
  while (auto frame = take_frame(unread_)) frames.push_back(std::move(*frame));
  return frames;
}

bool Carrier::reap() {
  if (int status = 0; !status_ && ::waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
  return status_.has_value();
}

std::optional<std::string> Carrier::ending() const {
  return status_ && is_drained_ ? std::optional(describe_wait_status(*status_)) : std::nullopt;
}

}  // namespace landfall
