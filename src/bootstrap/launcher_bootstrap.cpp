#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <climits>
#include <csignal>

#include "base/fd.hpp"
#include "base/version.hpp"
#include "bootstrap/answer_board.hpp"
#include "bootstrap/failure_line.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

int number_in(std::string_view text, const char* variable) {
  try {
    return static_cast<int>(parse_count(text, 0, INT_MAX));
  } catch (const Error& error) {
    throw Error(Code::startup, fmt::format("{}: {}", variable, error.what()));
  }
}

int number_from(const char* variable) {
  return number_in(environment_value(variable).value_or(""), variable);
}

ino_t inode_of(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 ? status.st_ino : 0;
}

std::string pack_report(const char* request, int rank, const Error& error) {
  constexpr std::size_t kLongestMessage = 2000;
  const bool is_unheard = error.rank() < 0 && error.node() >= 0 &&
                          (error.code() == Code::startup || error.code() == Code::node_silent);
  const char* kind = is_unheard ? "unheard" : "";
  if (error.code() == Code::rank_aborted) kind = "aborted";
  return pack({request, std::to_string(rank), error.rank() < 0 ? "" : std::to_string(error.rank()),
               error.node() < 0 ? "" : std::to_string(error.node()),
               std::string(error.what()).substr(0, kLongestMessage), kind});
}

class LauncherBootstrap final : public Bootstrap {
 public:
  // The descriptors are never closed: a later Job in this process needs them too.
  LauncherBootstrap(int socket, int board) : socket_(socket), board_(board) {}

  int rank() const override { return rank_; }
  int size() const override { return size_; }

  PlainVector<std::string> allgather(std::string_view mine) override {
    const std::string request = pack(
        {kGatherRequest, std::to_string(rank_), std::string(mine), std::string(own_version())});
    if (request.size() > kLargestRequest) {
      throw Error(Code::startup, fmt::format("{} bytes are too many for start-up", mine.size()));
    }
    const std::uint32_t answers = board_.answers();
    checked(tell(request), "reach the launcher");
    return unpack(board_.await(answers));
  }

  void joined() noexcept override { tell(pack({kJoinedRequest, std::to_string(rank_)})); }
  void left() noexcept override { tell(pack({kLeftRequest, std::to_string(rank_)})); }

  void report(const Error& error) noexcept override {
    constexpr int kTries = 10;
    constexpr int kMillisecondsBetween = 50;
    const std::string request = pack_report(kReportRequest, rank_, error);
    // A launcher that is stopped or swamped must not hold up this rank's error.
    for (int tries = 0; tries < kTries; ++tries) {
      const auto sent =
          ::send(socket_, request.data(), request.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
      if (sent >= 0) note_reported(error.what());
      if (sent >= 0 || errno != EAGAIN) return;
      pollfd room{socket_, POLLOUT, 0};
      ::poll(&room, 1, kMillisecondsBetween);
    }
  }

 private:
  ssize_t tell(const std::string& request) const {
    return TEMP_FAILURE_RETRY(::send(socket_, request.data(), request.size(), MSG_NOSIGNAL));
  }

  int rank_ = number_from(kRankVariable);
  int size_ = number_from(kSizeVariable);
  int socket_;
  AnswerBoard board_;
};

}  // namespace

std::string describe_link(int socket, int board) {
  struct stat socket_status {};
  struct stat board_status {};
  if (::fstat(socket, &socket_status) < 0 || ::fstat(board, &board_status) < 0) return "";
  return fmt::format("{},{},{},{}", socket, board, socket_status.st_ino, board_status.st_ino);
}

LauncherLink open_link(const std::string& link) {
  const auto parts = split(link, ',');
  const int socket = number_in(parts.front(), kLinkVariable);
  const int board = number_in(parts.size() > 1 ? parts[1] : "", kLinkVariable);
  if (describe_link(socket, board) != link) {
    throw Error(Code::startup,
                fmt::format("cannot reach `landfall run`: descriptors {} and {} were not passed on "
                            "to this process. A wrapper must leave them open, and a rank's child "
                            "cannot join",
                            socket, board));
  }
  if (const std::string version = AnswerBoard(board).version(); version != own_version()) {
    throw Error(Code::startup,
                describe_other_version("`landfall run`", version, "this program's library"));
  }
  // Programs that this rank starts, such as the engine, are not ranks.
  ::fcntl(socket, F_SETFD, FD_CLOEXEC);
  ::fcntl(board, F_SETFD, FD_CLOEXEC);
  return {socket, board};
}

std::optional<LauncherLink> find_link() try {
  const auto link = environment_value(kLinkVariable);
  return link ? std::optional(open_link(*link)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::unique_ptr<Bootstrap> make_launcher_bootstrap(const std::string& link) {
  const auto [socket, board] = open_link(link);
  return std::make_unique<LauncherBootstrap>(socket, board);
}

OrphanWatch::OrphanWatch() {
  const auto link = find_link();
  if (!link) return;
  socket_ = link->socket;
  inode_ = inode_of(socket_);
}

void OrphanWatch::die_if_orphaned() const {
  pollfd line{socket_, 0, 0};
  if (socket_ >= 0 && ::poll(&line, 1, 0) > 0 && (line.revents & POLLHUP) != 0 &&
      inode_of(socket_) == inode_)
    ::kill(::getpid(), SIGKILL);
}

HaltReporter::HaltReporter() {
  const auto link = environment_value(kLinkVariable);
  if (!link) return;
  try {
    rank_ = number_from(kRankVariable);
    const auto [socket, board] = open_link(*link);
    socket_ = socket;
    board_.emplace(board);
  } catch (const Error&) {
    // This is a rank's child, whose jobs are not the launcher's.
  }
}

void HaltReporter::send_bulletin(int file) const {
  if (socket_ >= 0) send_patiently(socket_, pack({kBulletinRequest, std::to_string(rank_)}), file);
}

void send_patiently(int socket, std::string_view request, int attached) {
  constexpr int kMillisecondsBetween = 2;
  for (;; ::poll(nullptr, 0, kMillisecondsBetween)) {
    const int error = send_packet(socket, request, attached);
    if (error != EAGAIN && error != ETOOMANYREFS) return;
  }
}

void HaltReporter::report(const Error& error) const {
  if (socket_ >= 0) send_packet(socket_, pack_report(kHaltRequest, rank_, error));
}

}  // namespace landfall
