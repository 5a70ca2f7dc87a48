#include "launcher/hosts/deputy.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <pty.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cstdlib>
#include <filesystem>

#include "base/bound_socket.hpp"
#include "base/descriptor_limit.hpp"
#include "base/format.hpp"
#include "base/version.hpp"
#include "base/waiting.hpp"
#include "launcher/hosts/pipes.hpp"
#include "launcher/hosts/protocol.hpp"
#include "launcher/hosts/receipt_desk.hpp"
#include "launcher/process_table.hpp"
#include "settings/interface_choice.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using Kind = Frame::Kind;

/// Settings that may differ by machine, so that the command's variable is only a default.
constexpr auto kHostsSettings = std::to_array<std::string_view>(
    {"LANDFALL_INTERFACE", "LANDFALL_PORT", "LANDFALL_ENGINE_CPUS"});
/// Enough to empty a terminal, or a pipe that a rank has made as large as it may.
constexpr int kReadsToEmpty = 32;

/// A name in the list may mean something only to the carrier, as an alias does to ssh.
std::string name_for_others(const std::string& name, const Settings& settings) {
  addrinfo* found = nullptr;
  if (name.empty() || ::getaddrinfo(name.c_str(), nullptr, nullptr, &found) != 0)
    return offer_interfaces(settings.interface, true).front().address.text();
  ::freeaddrinfo(found);
  return name;
}

void make_terminal(Pipe& pipe) {
  termios unchanged_bytes{};
  ::cfmakeraw(&unchanged_bytes);
  int out = -1;
  int in = -1;
  checked(::openpty(&out, &in, nullptr, &unchanged_bytes, nullptr), "open a terminal");
  pipe.out = Fd(out);
  pipe.in = Fd(in);
}

Fd copy_of(int fd) { return Fd(checked(::fcntl(fd, F_DUPFD_CLOEXEC, 3), "reach `landfall run`")); }

/// Gives a socket that keeps `file` open while any process has the socket, until one reads from it.
Fd hold_open(const Fd& file) {
  auto [sender, holder] = open_packet_sockets();
  send_packet(sender.get(), "x", file.get());
  return std::move(holder);
}

class Deputy {
 public:
  /// Returns a value in the child, and nothing in the deputy once all is over.
  std::optional<Assignment> run() {
    to_head_.put(fmt::format("{}{}\n", kGreeting, own_version()));
    while (!is_over()) {
      wait();
      now_ = clock_.advance();
      hear_head();
      if (assignment_) break;
      while (const auto signal = signals_.next()) pass_on_once(*signal, own_terminations_);
      if (launcher_ != 0) serve_launcher();
      give_receipts();
      // The head must not wait for a stopped launcher once the others have ended.
      if (now_ >= next_beat_ && !is_stopped_ && !has_ended_ && !to_head_.is_behind()) {
        next_beat_ = now_ + kHostBeat / 2;
        send(Kind::beat);
      }
      to_head_.flush();
    }
    return assignment_;
  }

 private:
  /// srun drops what is still on its way when its task exits.
  bool is_over() const {
    return launcher_ == 0 &&
           (orphaned_at_ || (has_ended_ && !to_head_.is_behind() && receipts_.is_all_written()));
  }

  void send(Kind kind, std::string text = "") {
    to_head_.put(encode(Frame{kind, std::move(text)}));
  }

  void wait() const {
    const auto if_wanted = [&](const PipeSource& source) {
      return to_head_.is_behind() ? -1 : source.fd();
    };
    auto watched = std::to_array<pollfd>({{signals_.fd(), POLLIN, 0},
                                          {from_head_.fd(), POLLIN, 0},
                                          {if_wanted(output_), POLLIN, 0},
                                          {if_wanted(errors_), POLLIN, 0},
                                          {if_wanted(notes_), POLLIN, 0},
                                          {to_head_.is_behind() ? -1 : receipts_.fd(), POLLIN, 0},
                                          {to_head_.fd_if_behind(), POLLOUT, 0},
                                          {input_.fd_if_behind(), POLLOUT, 0}});
    poll_for(watched, status_ && !to_head_.is_behind() ? Duration() : kHostBeat);
  }

  void hear_head() {
    const std::string bytes = from_head_.take();
    if (!bytes.empty() || head_is_away_) heard_at_ = now_;
    unread_ += bytes;
    while (const auto frame = take_frame(unread_)) {
      obey(*frame);
      if (assignment_) return;
    }
    const bool is_silent = settings_ && now_ - heard_at_ > parting_limit(*settings_);
    if (orphaned_at_ || (from_head_.fd() >= 0 && to_head_.is_open() && !is_silent)) return;
    // Nobody would see the job's output or its end.
    orphaned_at_ = now_;
    if (is_silent)
      send(Kind::parting, fmt::format("it did not hear `landfall run` for {}, and ended its ranks",
                                      format_duration(parting_limit(*settings_))));
    from_head_ = {};
    to_head_ = {};
    if (own_terminations_ + heads_terminations_ == 0) pass_on(SIGTERM);
    pass_on(SIGCONT);
  }

  void obey(const Frame& frame) try {
    head_is_away_ = frame.kind == Kind::away;
    if (frame.kind == Kind::order) {
      take_order(decode_order(frame.text));
    } else if (frame.kind == Kind::port) {
      try_port(frame.number());
    } else if (frame.kind == Kind::start) {
      start_launcher(frame.text);
    } else if (frame.kind == Kind::signal) {
      pass_on_once(frame.number(), heads_terminations_);
    } else if (frame.kind == Kind::written) {
      receipts_.note_written();
    } else if (frame.kind == Kind::input) {
      awaits_input_ = false;
      if (frame.text.empty()) {
        input_ = {};
        receive_packet(input_holder_.get());
      }
      input_.put(frame.text);
    }
  } catch (const Error& error) {
    send(Kind::refusal, error.what());
  }

  void take_order(HostOrder order) {
    order_ = std::move(order);
    for (const std::string& entry : order_.environment) {
      const std::size_t mark = entry.find('=');
      const std::string name = entry.substr(0, mark);
      if (std::ranges::count(kHostsSettings, name) == 0 || !environment_value(name.c_str()))
        ::setenv(name.c_str(), entry.substr(mark + 1).c_str(), 1);
    }
    checked(::chdir(order_.folder.c_str()), fmt::format("enter the folder '{}'", order_.folder));
    settings_ = settings_from_environment();
    if (order_.port == 0) return send(Kind::ready);
    if (order_.node == 0) own_name_ = name_for_others(order_.first_host, *settings_);
    try_port(order_.port);
  }

  /// The port stays bound until the start, so that no other head chooses it meanwhile.
  void try_port(int first) {
    const SocketAddress address(any_address(), htons(first + order_.node));
    port_ = open_socket(address.ip(), SOCK_STREAM);
    const bool is_free = ::bind(port_.get(), address.get(), address.size()) == 0;
    send(is_free ? Kind::ready : Kind::port_taken, own_name_);
  }

  /// A launcher can repeat a file of any size for a restart, but not a stream.
  Fd open_same_input() const {
    std::error_code ignored;
    if (!std::filesystem::is_regular_file(order_.input_path, ignored)) return {};
    Fd file(::open(order_.input_path.c_str(), O_RDONLY | O_CLOEXEC));
    return identify_file(file.get()) == order_.input_identity ? std::move(file) : Fd();
  }

  void start_launcher(const std::string& rendezvous) {
    Assignment assignment{order_.words, JobLayout(order_.nodes, order_.ranks_per_node),
                          Seat{order_.node, rendezvous, {order_.run_id}}};
    Pipe input;
    Pipe output;
    Pipe errors;
    Pipe notes;
    if (order_.wants_terminal) make_terminal(output);
    const Fd file = open_same_input();
    input_holder_ = hold_open(input.in);
    port_ = {};
    const pid_t deputy = ::getpid();
    launcher_ = checked(::fork(), "start a process");
    if (launcher_ != 0) {
      raise_descriptor_limit();  // Each rank may wait for a receipt.
      if (!file) input_ = Sink(std::move(input.in));
      output_ = PipeSource(std::move(output.out));
      errors_ = PipeSource(std::move(errors.out));
      notes_ = PipeSource(std::move(notes.out));
      return;
    }
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != deputy) ::_exit(1);
    ::dup2(file ? file.get() : input.out.get(), STDIN_FILENO);
    ::dup2(output.in.get(), STDOUT_FILENO);
    ::dup2(errors.in.get(), STDERR_FILENO);
    // The launcher's own lines go apart from the ranks', so that the head can print each once.
    stderr = ::fdopen(::fcntl(notes.in.get(), F_DUPFD_CLOEXEC, 3), "w");
    std::setvbuf(stderr, nullptr, _IONBF, 0);
    ::setenv(kTokenVariable, order_.token.c_str(), 1);
    receipts_.bequeath();
    ::fcntl(input_holder_.get(), F_DUPFD_CLOEXEC, 3);  // It lasts until the ranks have been killed.
    assignment_ = std::move(assignment);
  }

  /// A batch system sends SIGTERM to this host and to the head. A second one would end the grace.
  void pass_on_once(int signal, int& terminations) {
    const int passed = std::max(own_terminations_, heads_terminations_);
    if (signal != SIGTERM || ++terminations > passed) pass_on(signal);
  }

  void pass_on(int signal) {
    if (signal == SIGCHLD || status_) return;
    if (launcher_ != 0) {
      ::kill(launcher_, signal);
    } else if (signal != SIGUSR1 && signal != SIGUSR2) {
      has_ended_ = true;
    }
  }

  void serve_launcher() {
    for (int status = 0;
         !status_ && ::waitpid(launcher_, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0;) {
      is_stopped_ = WIFSTOPPED(status);
      if (WIFEXITED(status) || WIFSIGNALED(status)) status_ = status;
    }
    if (orphaned_at_ && now_ - *orphaned_at_ > settings_.value().grace + kKillPatience)
      pass_on(SIGKILL);
    input_.flush();
    if (input_.is_open() && !input_.is_behind() && !std::exchange(awaits_input_, true))
      send(Kind::wants_input);
    if (to_head_.is_behind() || forward_output() || !status_) return;
    send_output(Kind::exit, std::to_string(*status_));
    launcher_ = 0;
    has_ended_ = true;
  }

  void give_receipts() {
    if (!to_head_.is_behind()) {
      receipts_.take_requests([&](bool syncs) {
        for (int reads = 0; reads < kReadsToEmpty && forward_output();) ++reads;
        if (!syncs) return;
        send(Kind::sync);
        receipts_.note_sent();
      });
    }
    receipts_.answer(orphaned_at_.has_value());
  }

  void send_output(Kind kind, const std::string& bytes) {
    if (bytes.empty()) return;
    send(kind, bytes);
    receipts_.note_sent();
  }

  /// Returns whether there was any.
  bool forward_output() {
    const std::vector<std::string> notes = notes_.take_lines();
    const std::string output = output_.take();
    const std::string errors = errors_.take();
    send_output(Kind::output, output);
    send_output(Kind::errors, errors);
    for (const std::string& line : notes) send(Kind::note, line);
    return !output.empty() || !errors.empty() || !notes.empty();
  }

  SignalSource signals_{SIGHUP};
  PipeSource from_head_{copy_of(STDIN_FILENO)};
  Sink to_head_{copy_of(STDOUT_FILENO)};
  std::string unread_;
  AwakeClock clock_;
  Duration now_{};
  Duration heard_at_{};
  Duration next_beat_{};
  bool head_is_away_ = false;
  std::optional<Duration> orphaned_at_;

  HostOrder order_;
  std::optional<Settings> settings_;
  std::string own_name_;
  Fd port_;

  std::optional<Assignment> assignment_;  ///< Only in the child.
  pid_t launcher_ = 0;                    ///< Until its output and status have been sent.
  int own_terminations_ = 0;
  int heads_terminations_ = 0;
  bool is_stopped_ = false;
  std::optional<int> status_;
  bool has_ended_ = false;
  Sink input_;
  Fd input_holder_;  ///< Rank 0 must not take this process's death for the end of its input.
  bool awaits_input_ = false;
  PipeSource output_;
  PipeSource errors_;
  PipeSource notes_;
  ReceiptDesk receipts_;
};

}  // namespace

Assignment run_deputy() {
  if (::isatty(STDIN_FILENO) != 0) {
    throw Error(
        Code::invalid_argument,
        "`landfall run` starts this command itself, and --launch-with must give it no terminal");
  }
  std::optional<Assignment> assignment = Deputy().run();
  if (!assignment) ::_exit(0);
  return std::move(*assignment);
}

}  // namespace landfall
