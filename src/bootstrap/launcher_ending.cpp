#include "bootstrap/launcher_ending.hpp"

#include <sys/socket.h>

#include <array>

#include "bootstrap/answer_board.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "settings/settings.hpp"

namespace landfall {

std::string pack_request(const char* kind, Fields arguments) {
  arguments.insert(arguments.begin(), {kind, environment_value(kRankVariable).value_or("")});
  return pack(arguments);
}

void tell_launcher(const char* kind, Fields arguments) {
  if (const auto link = find_link())
    send_patiently(link->socket, pack_request(kind, std::move(arguments)), -1);
}

void detail::count_in_exit_status(const Error& error) noexcept try {
  constexpr std::size_t kLongestMessage = 2000;
  // A program may do without a job that it could not form.
  if (!error.ends_job() || error.code() == Code::startup) return;
  // A launcher that is behind must not hold up the error. The report of any rank is enough.
  if (const auto link = find_link()) {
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

bool has_last_program_finished() {
  const auto link = environment_value(kLinkVariable);
  if (!link) {
    throw Error(Code::invalid_argument,
                "give the folder of the checkpoints, since `landfall run` has not started this");
  }
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "open a socket");
  const Fd answers(ends[0]);
  {
    const Fd theirs(ends[1]);
    send_patiently(open_link(*link).socket, pack_request(kHasFinishedRequest, {}), theirs.get());
  }
  char answer = 0;
  if (TEMP_FAILURE_RETRY(::recv(answers.get(), &answer, 1, 0)) != 1)
    throw Error(Code::startup, "`landfall run` did not say whether the program has finished");
  return answer == '1';
}

}  // namespace landfall
