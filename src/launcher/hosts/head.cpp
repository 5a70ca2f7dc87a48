#include "launcher/hosts/head.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/closed_streams.hpp"
#include "base/descriptor_limit.hpp"
#include "base/format.hpp"
#include "base/log.hpp"
#include "base/shell.hpp"
#include "base/waiting.hpp"
#include "launcher/hosts/carrier.hpp"
#include "launcher/hosts/endings.hpp"
#include "launcher/hosts/shared_input.hpp"
#include "launcher/hosts/slurm.hpp"
#include "launcher/keeper.hpp"
#include "launcher/process_table.hpp"
#include "launcher/rendezvous/endpoint.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using Kind = Frame::Kind;

// Below the ports that Linux gives to outgoing connections, with room for the largest job.
constexpr int kFirstPort = 20000;
constexpr int kPorts = 10000;
constexpr int kMostPortTries = 50;
/// A host that has missed this many beats as a launcher exits was not just ending too.
constexpr int kMissedBeats = 4;
constexpr Duration kTimeToListen = 2s;
/// For carriers to exit once their deputies have nothing left to do.
constexpr Duration kHangingUp = 2s;

/// Variables that describe a machine or a login, so that each host keeps its own.
constexpr auto kLocalVariables = std::to_array<std::string_view>(
    {"HOST=", "HOSTNAME=", "HOME=", "USER=", "LOGNAME=", "TMPDIR=", "DISPLAY=", "KRB5CCNAME=",
     "XDG_", "DBUS_", "SLURM_", "SLURMD_", "PMI_", "PMIX_RANK=", "PMIX_NAMESPACE=",
     // By name, since to an ocean model SSH is the height of the sea.
     "SSH_AGENT_", "SSH_ASKPASS", "SSH_AUTH_", "SSH_CLIENT=", "SSH_CONNECTION=",
     "SSH_ORIGINAL_COMMAND=", "SSH_TTY=", "SSH_TUNNEL=", "SSH_USER_AUTH="});
constexpr const char* kDomainVariable = "LANDFALL_FAILURE_DOMAIN";

int draw_port() { return kFirstPort + static_cast<int>(::randombytes_uniform(kPorts)); }

std::string draw_hex(std::size_t bytes) {
  std::vector<unsigned char> drawn(bytes);
  ::randombytes_buf(drawn.data(), drawn.size());
  return fmt::format("{:02x}", fmt::join(drawn, ""));
}

std::string without_user(const std::string& host) { return host.substr(host.rfind('@') + 1); }

bool is_loopback(const std::string& host) { return means_loopback(without_user(host)); }

/// This machine's, which no carrier must take to another.
std::string take_failure_domain() {
  std::string domain = environment_value(kDomainVariable).value_or("");
  ::unsetenv(kDomainVariable);
  return domain;
}

/// All but the host's own part. It takes the token out of the environment, which carriers inherit.
HostOrder make_order(const Launch& launch, const HostPlan& plan) {
  checked(::sodium_init(), "draw random numbers");
  HostOrder order;
  if (!is_loopback(plan.hosts.front()) || std::ranges::all_of(plan.hosts, is_loopback))
    order.first_host = without_user(plan.hosts.front());
  order.nodes = launch.layout.nodes();
  order.ranks_per_node = launch.layout.ranks_per_node();
  order.port = plan.rendezvous.empty() ? draw_port() : 0;
  order.run_id = plan.run_id ? plan.run_id->text : "run-" + draw_hex(6);
  order.token = environment_value(kTokenVariable).value_or(draw_hex(24));
  ::unsetenv(kTokenVariable);
  // It keeps the links of $PWD, since an automounter's own path may differ between machines.
  const std::unique_ptr<char, void (*)(void*)> folder(::get_current_dir_name(), std::free);
  checked(folder ? 0 : -1, "find the working folder");
  order.folder = folder.get();
  order.words = plan.words;
  for (char** entry = environ; plan.passes_environment && *entry != nullptr; ++entry) {
    const auto matches = [&](std::string_view start) {
      return std::string_view(*entry).starts_with(start);
    };
    if (std::ranges::none_of(kLocalVariables, matches) || matches("SLURM_JOB_END_TIME="))
      order.environment.emplace_back(*entry);
  }
  order.input_identity = identify_file(STDIN_FILENO);
  if (std::error_code ignored;
      !order.input_identity.empty() && ::lseek(STDIN_FILENO, 0, SEEK_CUR) == 0)
    order.input_path = std::filesystem::read_symlink("/proc/self/fd/0", ignored);
  order.wants_terminal = ::isatty(STDOUT_FILENO) != 0;
  return order;
}

/// Returns a negative number on an error.
ssize_t write_all(int fd, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(fd, bytes.data(), bytes.size());
    if (count < 0 && errno != EAGAIN && errno != EINTR) return count;
    if (pollfd writable{fd, POLLOUT, 0}; count < 0) ::poll(&writable, 1, -1);
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return 0;
}

void sync_streams() {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (struct stat file{}; ::fstat(stream, &file) == 0 && S_ISREG(file.st_mode))
      checked(::fdatasync(stream), "sync the output");
  }
}

class Head {
 public:
  Head(const Launch& launch, const HostPlan& plan)
      : plan_(plan),
        order_(make_order(launch, plan)),
        input_(launch.restarts.max_restarts > 0),
        endings_(settings_.grace + 2 * settings_.silence + kKillPatience) {}

  int run() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    raise_descriptor_limit();
    const std::string local_shell =
        fmt::format("env {}={} sh -s", kDomainVariable, quote_for_shell(own_domain_));
    for (const std::string& name : plan_.hosts) {
      const bool is_here = plan_.skips_localhost && name == "localhost";
      hosts_.emplace_back(is_here ? local_shell : plan_.launch_with, name, limit);
    }
    // A reader of the output may hold up this thread for any time.
    const std::jthread messenger([this](const std::stop_token& stop) { beat_and_signal(stop); });
    while (!failure_ &&
           !std::ranges::all_of(hosts_, [&](const Host& each) { return is_over(each); })) {
      exchange();
      is_started_ ? watch_job() : prepare_start();
    }
    hang_up();
    if (failure_) log_line("job failed: {}", failure_->what());
    if (!failure_) return endings_.conclude(interrupt_);
    if (interrupt_ != 0) return 128 + interrupt_;
    return failure_->code() == Code::invalid_argument ? 2 : 1;
  }

 private:
  enum class Stage { called, asked, ready, running, ended };

  struct Host {
    Host(const std::string& command, const std::string& name, const rlimit& limit)
        : carrier(command, name, limit) {}

    Carrier carrier;
    Stage stage = Stage::called;
    Duration heard_at{};
    std::size_t chunks_sent = 0;
    bool wants_input = false;
  };

  void tell_all(const Frame& frame) {
    for (Host& host : hosts_) host.carrier.send(frame);
  }

  void beat_and_signal(const std::stop_token& stop) {
    Pipe wake;
    const std::stop_callback on_stop(stop, [&] { write_all(wake.in.get(), "x"); });
    while (!stop.stop_requested()) {
      tell_all({Kind::beat});
      const Time next_beat = clock_now() + kHostBeat;
      while (wait_any_readable({signals_.fd(), wake.out.get()}, next_beat) &&
             !stop.stop_requested()) {
        if (const auto signal = signals_.next()) pass_on(*signal);
      }
    }
  }

  void pass_on(int signal) {
    if (signal == SIGTSTP) {
      const std::scoped_lock lock(telling_);
      tell_all({Kind::away});
      ::raise(SIGSTOP);
    } else if (signal != SIGCHLD) {
      const std::scoped_lock lock(telling_);
      if (signal != SIGUSR1 && signal != SIGUSR2) {
        if (interrupt_.exchange(signal) == 0) interrupted_at_ = clock_now();
        is_hurried_ = clock_now() > interrupted_at_ + kSameInterrupt;
      }
      tell_all({Kind::signal, std::to_string(signal)});
    }
    ::eventfd_write(signalled_.get(), 1);
  }

  /// Waits for news, and handles it.
  void exchange() {
    std::vector<pollfd> watched{{signalled_.get(), POLLIN, 0},
                                {failure_ ? -1 : input_.fd(), POLLIN, 0}};
    for (Host& host : hosts_)
      std::ranges::copy(host.carrier.descriptors(), std::back_inserter(watched));
    poll_for(watched, kHostBeat);
    now_ = clock_.advance();
    // A carrier may exit while a child of its own keeps its pipes open.
    eventfd_t unused = 0;
    const bool looks_at_all = ::eventfd_read(signalled_.get(), &unused) == 0 || now_ >= next_look_;
    if (looks_at_all) next_look_ = now_ + kHostBeat;
    for (int node = 0; node < std::ssize(hosts_); ++node) {
      const auto own = std::span(watched).subspan(2 + 3 * node, 3);
      if (looks_at_all || std::ranges::any_of(own, &pollfd::revents)) hear(node);
    }
    try {
      if (watched[1].revents != 0 && input_.fd() >= 0) input_.read();
    } catch (const Error& error) {
      give_up(error);
    }
    for (int node = 0; node < std::ssize(hosts_); ++node) feed(node);
  }

  void hear(int node) try {
    Host& host = hosts_[node];
    for (const Frame& frame : host.carrier.take_frames()) {
      host.heard_at = now_;
      if (host.stage == Stage::called) send_order(node);
      if (host.stage != Stage::ended) handle(node, frame);
    }
    for (const std::string& line : host.carrier.take_lines())
      endings_.print_once(node, host.carrier.host() + ": ", line, now_);
    if (const auto ending = host.carrier.ending()) {
      const bool had_no_input = host.stage == Stage::called && *ending == describe_wait_status(0);
      lose(node,
           fmt::format(
               "{} {}{}", name_carrier(), *ending,
               had_no_input ? "; --launch-with must pass on its standard input and output" : ""));
    }
  } catch (const Error& error) {
    lose(node, error.what());
  }

  std::string name_carrier() const {
    const std::string& command = plan_.launch_with;
    return command == kSrunOnOneHost ? "srun" : command.substr(0, command.find(' '));
  }

  void send_order(int node) {
    order_.node = node;
    hosts_[node].carrier.send({Kind::order, encode(order_)});
    hosts_[node].stage = Stage::asked;
  }

  void handle(int node, const Frame& frame) {
    Host& host = hosts_[node];
    switch (frame.kind) {
      case Kind::ready:
      case Kind::port_taken:
        host.stage = Stage::ready;
        port_is_taken_ |= frame.kind == Kind::port_taken;
        if (node == 0) first_host_ = frame.text;
        break;
      case Kind::refusal:
        return lose(node, frame.text, Code::invalid_argument);
      case Kind::parting:
        return lose(node, frame.text);
      case Kind::wants_input:
        host.wants_input = true;
        break;
      case Kind::output:
      case Kind::errors:
      case Kind::sync:
        return print(host, frame);
      case Kind::note:
        return endings_.note_line(node, frame.text, now_);
      case Kind::exit:
        acknowledge(host);
        return note_exit(node, frame.number());
      default:
        break;
    }
  }

  /// The ranks took their writes for done, so the job must not succeed without them.
  void print(Host& host, const Frame& frame) try {
    if (frame.kind == Kind::sync) {
      sync_streams();
    } else if (frame.kind == Kind::output) {
      checked(write_all(STDOUT_FILENO, frame.text), "write the standard output");
    } else if (write_all(STDERR_FILENO, frame.text) < 0 && !has_terminal_for_errors_) {
      // A terminal keeps nothing anyway, and its user may have logged out.
      checked(-1, "write the standard error");
    }
    acknowledge(host);
  } catch (const Error& error) {
    give_up(error);
  }

  void acknowledge(Host& host) {
    const std::scoped_lock lock(telling_);
    if (!failure_) host.carrier.send({Kind::written});
  }

  void feed(int node) {
    Host& host = hosts_[node];
    if (!host.wants_input || host.stage != Stage::running) return;
    if (auto chunk = input_.chunk(node, host.chunks_sent)) {
      const std::scoped_lock lock(telling_);
      host.carrier.send({Kind::input, std::move(*chunk)});
      host.wants_input = false;
      ++host.chunks_sent;
    }
  }

  void note_exit(int node, int status) {
    if (WIFSIGNALED(status) ||
        !(endings_.has_last_words(node) || endings_.has_succeeded(node, WEXITSTATUS(status)))) {
      // It has refused its options, or cannot listen. The others would wait for it in vain.
      const bool has_refused =
          WIFEXITED(status) && (WEXITSTATUS(status) == 2 || now_ - started_at_ < kTimeToListen);
      return lose(node, "its launcher " + describe_wait_status(status),
                  has_refused ? Code::invalid_argument : Code::startup);
    }
    endings_.note_exit(node, WEXITSTATUS(status), now_);
    hosts_[node].stage = Stage::ended;
    hosts_[node].carrier.hang_up();
  }

  /// The first attempt needs every host. After that, the launchers decide what a loss means.
  void lose(int node, const std::string& cause, Code code = Code::startup) {
    Host& host = hosts_[node];
    if (std::exchange(host.stage, Stage::ended) == Stage::ended) return;
    host.carrier.hang_up();
    if (!is_started_ && interrupt_ != 0) return;
    if (!is_started_ || code == Code::invalid_argument) {
      give_up(Error(code, fmt::format("cannot start on {}: {}", host.carrier.host(), cause)));
    } else if (!failure_) {
      endings_.note_loss(host.heard_at);
      log_line("lost {} (launcher {}): {}", host.carrier.host(), node, cause);
    }
  }

  void give_up(const Error& error) {
    if (!failure_) failure_ = error;
  }

  void prepare_start() {
    if (interrupt_ != 0) give_up(Error(Code::startup, "interrupted by " + signal_name(interrupt_)));
    std::vector<std::string> late;
    for (const Host& host : hosts_) {
      if (host.stage != Stage::ready) late.push_back(host.carrier.host());
    }
    if (!late.empty() && now_ >= settings_.startup_timeout) {
      give_up(Error(Code::startup,
                    fmt::format("{} did not answer within {} (--startup-timeout)",
                                fmt::join(late, ","), format_duration(settings_.startup_timeout))));
    }
    if (!late.empty() || failure_) return;
    if (std::exchange(port_is_taken_, false)) return try_other_ports();
    // No signal may find only some of the launchers started.
    const std::scoped_lock lock(telling_);
    if (interrupt_ != 0) return;
    tell_all({Kind::start,
              order_.port == 0 ? plan_.rendezvous : join_host_and_port(first_host_, order_.port)});
    for (Host& host : hosts_) host.stage = Stage::running;
    is_started_ = true;
    started_at_ = now_;
  }

  void try_other_ports() {
    if (++port_tries_ == kMostPortTries)
      return give_up(
          Error(Code::startup, "found no free TCP ports; choose them with --rendezvous"));
    order_.port = draw_port();
    tell_all({Kind::port, std::to_string(order_.port)});
    for (Host& host : hosts_) host.stage = Stage::asked;
  }

  /// A launcher that has missed the job's success would wait out --startup-timeout.
  void watch_job() {
    const auto success = endings_.succeeded_at();
    if (success && now_ - *success > 2 * settings_.silence && !std::exchange(is_dismissed_, true))
      tell_all({Kind::signal, std::to_string(SIGTERM)});
  }

  bool is_over(const Host& host) const {
    return host.stage == Stage::running ? now_ - host.heard_at > patience_with(host) : is_started_;
  }

  /// A silent host is not awaited if the others have ended without it, or after a second signal.
  Duration patience_with(const Host& host) const {
    const auto end = interrupt_ != 0 ? endings_.last_exit_at() : endings_.ended_at();
    if (is_hurried_ || (end && *end - host.heard_at > kMissedBeats * kHostBeat))
      return settings_.silence;
    const Duration limit = parting_limit(settings_);
    // Its ranks may be writing their last checkpoint, which needs this process.
    return interrupt_ != 0 ? std::min(limit, settings_.silence + settings_.grace) : limit;
  }

  /// Deputies that are heard get the time to end their ranks.
  void hang_up() {
    for (int node = 0; node < std::ssize(hosts_); ++node) {
      Host& host = hosts_[node];
      if (!failure_) lose(node, "it has fallen silent, and its last output may be missing");
      host.carrier.hang_up();
    }
    const Duration since = now_;
    const auto is_awaited = [&](const Host& host) {
      const bool has_ranks =
          host.stage == Stage::running && since - host.heard_at < settings_.silence;
      return !host.carrier.ending() &&
             now_ - since < (has_ranks ? settings_.grace + kKillPatience : kHangingUp);
    };
    while (std::ranges::any_of(hosts_, is_awaited)) exchange();
  }

  const HostPlan& plan_;
  Settings settings_ = settings_from_environment();
  std::string own_domain_ = take_failure_domain();
  bool has_terminal_for_errors_ = ::isatty(STDERR_FILENO) != 0;
  HostOrder order_;
  SharedInput input_;
  Endings endings_;
  std::deque<Host> hosts_;
  AwakeClock clock_;
  Duration now_{};
  Duration next_look_{};
  std::string first_host_;  ///< As the others reach it.
  bool port_is_taken_ = false;
  int port_tries_ = 0;
  bool is_started_ = false;
  Duration started_at_{};
  bool is_dismissed_ = false;
  std::optional<Error> failure_;  ///< Why the head itself ends the job.

  // Shared with the thread for beats and signals, as the carriers are.
  SignalSource signals_{SIGTSTP};
  Fd signalled_{checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "open an eventfd")};
  std::mutex telling_;  ///< Keeps the start apart from a signal, and any frame from after `away`.
  std::atomic<int> interrupt_ = 0;
  std::atomic<bool> is_hurried_ = false;
  Time interrupted_at_;
};

}  // namespace

int run_on_hosts(const Launch& launch, const HostPlan& plan) {
  const std::vector<Fd> plugs = plug_closed_streams();
  check_nodes(launch);
  return Head(launch, plan).run();
}

}  // namespace landfall
