#include "launcher/restart/piece_sender.hpp"

#include <cerrno>

#include "bootstrap/packet.hpp"

namespace landfall {
namespace {

/// Under the shortest --silence, after which the rank would blame the launcher and name no limit.
constexpr Duration kLongestShortage = std::chrono::seconds(1);

}  // namespace

void PieceSender::send(Fd socket, const std::vector<HeldPiece>& pieces, Time now) {
  Delivery delivery{std::move(socket), pack_by_file(pieces), now};
  if (!send_some(delivery, now)) deliveries_.push_back(std::move(delivery));
}

void PieceSender::advance(Time now) {
  std::erase_if(deliveries_, [&](Delivery& each) { return send_some(each, now); });
}

bool PieceSender::send_some(Delivery& delivery, Time now) {
  for (; !delivery.packets.empty(); delivery.packets.pop_front(), delivery.moved_at = now) {
    const auto& [bytes, file] = delivery.packets.front();
    const int error = send_packet(delivery.socket.get(), bytes, file->get());
    if (error == 0) continue;
    if (error != ETOOMANYREFS) return error != EAGAIN;
    if (now < delivery.moved_at + kLongestShortage) return false;
    // A packet without its file makes the rank name the limit.
    send_packet(delivery.socket.get(), bytes);
    break;
  }
  return true;
}

}  // namespace landfall
