#include "bootstrap/launcher_ending.hpp"

#include <sys/socket.h>

#include <array>

#include "base/clock.hpp"
#include "base/waiting.hpp"
#include "bootstrap/answer_board.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/output_receipt.hpp"
#include "bootstrap/packet.hpp"
#include "landfall/pe.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {

std::string pack_request(const char* kind, Fields arguments) {
  arguments.insert(arguments.begin(), {kind, environment_value(kRankVariable).value_or("")});
  return pack(arguments);
}

void tell_launcher(const char* kind, Fields arguments) {
  if (const auto link = find_link())
    send_patiently(link->socket, pack_request(kind, std::move(arguments)), -1);
}

Fields ask_launcher(const char* kind, Duration patience) {
  const auto link = find_link();
  return link ? ask_on_link(link->socket, pack_request(kind, {}), patience) : Fields();
}

Fields ask_on_link(int socket, const std::string& request, Duration patience) {
  constexpr Duration kTick = std::chrono::milliseconds(50);
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0) return {};
  const Fd own(ends[0]);
  send_patiently(socket, request, Fd(ends[1]).get());
  Fields answers;
  for (Duration waited{}; waited < patience; waited += kTick) {
    while (wait_readable(own, clock_now() + kTick)) {
      auto packet = receive_packet(own.get());
      if (!packet) return answers;
      answers.push_back(std::move(packet->bytes));
    }
  }
  return answers;
}

void detail::count_in_exit_status(const Error& error) noexcept try {
  constexpr std::size_t kLongestMessage = 2000;
  // A program may do without a job that it could not form.
  if (!error.ends_job() || error.code() == Code::startup) return;
  // A launcher that is behind must not hold up the error. The report of any rank is enough.
  if (const auto link = find_link(); link && !pe_is_after_global_exit()) {
    send_packet(link->socket, pack_request(kOwnReportRequest,
                                           {std::string(error.what()).substr(0, kLongestMessage)}));
  }
} catch (const std::exception&) {
  // The same holds without memory.
}

void detail::promise_own_ending() { tell_launcher(kEndsItselfRequest); }

void detail::note_mpi_finalized() noexcept try {
  tell_launcher(kMpiFinalizeRequest);
} catch (const std::bad_alloc&) {
  // MPI itself says so later.
}

bool launcher_has_told_to_end() {
  const auto link = find_link();
  return link && AnswerBoard(link->board).tells_to_end();
}

std::uint64_t own_line() {
  return parse_count(environment_value(kLineVariable).value_or("0"), 0, UINT64_MAX);
}

std::optional<Fields> ask_about_last_program() {
  const auto link = environment_value(kLinkVariable);
  if (!link) {
    throw Error(Code::invalid_argument,
                "give the folder of the checkpoints, since `landfall run` has not started this");
  }
  open_link(*link);  // For its error.
  const Fields answers = ask_launcher(kHasFinishedRequest, Duration::max());
  if (answers.empty())
    throw Error(Code::startup, "`landfall run` did not say whether the program has finished");
  if (answers[0] == "?") {
    throw Error(Code::invalid_argument,
                "cannot tell whether the program has finished, since it has neither joined a job "
                "nor finalized MPI. Ask once after each program that does");
  }
  if (answers[0] != "1" || !OutputReceipt().await()) return std::nullopt;
  return Fields(answers.begin() + 1, answers.end());
}

}  // namespace landfall
