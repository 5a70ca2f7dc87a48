#include "transport/fabric/udp_detours.hpp"

namespace landfall {
namespace {

constexpr Duration kHailPeriod = std::chrono::milliseconds(250);
/// An older answer has lain in a ring while the link was dead. A newer one outweighs the peer's
/// detour, or each end would keep the other on its own.
constexpr Duration kAnswerLasts = std::chrono::seconds(1);
/// A renewal opens ten endpoints, and the job no longer waits for it.
constexpr Duration kRenewalPeriod = std::chrono::seconds(5);

}  // namespace

void UdpDetours::begin(int peer, Time now) {
  if (!are_possible_ || fabric_.has_detour(peer) || now < links_[peer].alive_until) return;
  fabric_.set_detour(peer, true);
  links_[peer].renew_at = now + kRenewalPeriod;
}

void UdpDetours::send(const Outgoing& datagram, Time now) {
  std::vector<std::byte> bytes;
  append(bytes, bytes_of(datagram.sealed_header()));
  append(bytes, datagram.payload);
  socket_.send(datagram.peer, {.kind = Kind::detour, .number = ++sent_}, socket_.keep(bytes),
               kSmallestMtu);

  Link& link = links_[datagram.peer];
  if (now >= link.renew_at) {
    link.renew_at = now + kRenewalPeriod;
    rings_.renew(datagram.peer, now);
  }
  if (now < link.hail_at) return;
  link.hail_at = now + kHailPeriod;
  post(datagram.peer, {now});
}

void UdpDetours::on_hail(int peer, Bytes payload, Time now) {
  const std::optional<Hail> hail = take<Hail>(payload);
  if (!hail) return;
  if (hail->is_answer == 0) return post(peer, {hail->sent, 1});
  if (hail->sent <= now - kAnswerLasts) return;
  links_[peer].alive_until = now + kAnswerLasts;
  fabric_.set_detour(peer, false);
}

void UdpDetours::post(int peer, const Hail& hail) {
  fabric_.send(peer, {.kind = Kind::detour}, fabric_.keep(bytes_of(hail)));
}

}  // namespace landfall
