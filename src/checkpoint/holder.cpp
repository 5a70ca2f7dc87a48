#include "checkpoint/holder.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <climits>
#include <thread>

#include "base/waiting.hpp"
#include "bootstrap/launcher_link.hpp"
#include "bootstrap/packet.hpp"
#include "checkpoint/flush_output.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {

using namespace std::chrono_literals;

Holder::Holder(Job& job) : job_(job), silence_(settings_from_environment().silence) {
  const auto link = environment_value(kLinkVariable);
  if (link && environment_value(kRestartsVariable)) socket_ = open_link(*link).socket;
}

std::optional<int> Holder::ranks() const {
  if (socket_ < 0) return std::nullopt;
  return parse_count(environment_value(kSizeVariable).value_or(""), 1, INT_MAX);
}

void Holder::keep_trying(Duration each_try, const std::function<bool()>& succeeds) const {
  // Engines do not watch the launcher, so one that is paused alone would hold the job for ever.
  // Counting tries leaves out this rank's own pauses.
  for (Duration waited{}; !succeeds(); waited += each_try) {
    if (waited >= silence_) {
      job_.abort(fmt::format("its launcher did not answer for {}", format_duration(waited)));
    }
    job_.check();
  }
}

void Holder::tell(const char* kind, Fields arguments, int attached) const {
  if (socket_ < 0) return;
  arguments.insert(arguments.begin(), {kind, environment_value(kRankVariable).value_or("")});
  const std::string request = pack(arguments);
  keep_trying(2ms, [&] {
    if (send_packet(socket_, request, attached) == 0) return true;
    // The second is a limit on the descriptors that all of a user's processes have in flight.
    if (errno != EAGAIN && errno != ETOOMANYREFS) checked(-1, "reach the launcher");
    std::this_thread::sleep_for(2ms);
    return false;
  });
}

void Holder::store(std::uint64_t sequence, std::uint64_t step,
                   const std::vector<HeldPiece>& pieces) const {
  if (socket_ >= 0) flush_output();
  pack_by_file(pieces,
               [&](const std::string& packed, int file) { tell(kPiecesRequest, {packed}, file); });
  tell(kStoredRequest, {std::to_string(sequence), std::to_string(step)});
}

void Holder::confirm(std::uint64_t sequence) const {
  tell(kConfirmedRequest, {std::to_string(sequence)});
}

std::optional<Offer> Holder::fetch() const {
  if (socket_ < 0) return std::nullopt;
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "open a socket");
  const Fd answers(ends[0]);
  tell(kFetchRequest, {}, Fd(ends[1]).get());
  const auto receive = [&] {
    keep_trying(100ms, [&] { return wait_readable(answers, clock_now() + 100ms); });
    std::optional<Packet> packet = receive_packet(answers.get());
    if (!packet) throw Error(Code::startup, "the launcher did not hand over the checkpoint");
    return std::move(*packet);
  };

  const Fields answer = unpack(receive().bytes);
  if (answer.at(0) == kNothingAnswer) return std::nullopt;
  if (answer.at(0) == kRefusalAnswer) throw Error(Code::mismatch, answer.at(1));
  Offer offer{parse_count(answer.at(1), 0, UINT64_MAX), {}};
  while (offer.pieces.size() < parse_count(answer.at(2), 0, INT_MAX)) {
    Packet packet = receive();
    unpack_pieces(packet.bytes, std::make_shared<const Fd>(std::move(packet.attached)),
                  offer.pieces);
  }
  return offer;
}

}  // namespace landfall
