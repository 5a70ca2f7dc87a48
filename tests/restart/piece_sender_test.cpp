#include "launcher/restart/piece_sender.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "bootstrap/packet.hpp"
#include "launcher/descriptors.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

std::vector<HeldPiece> make_pieces(int count) {
  const auto file = std::make_shared<const Fd>(std::move(Pipe().out));
  std::vector<HeldPiece> pieces;
  pieces.reserve(count);
  for (int rank = 0; rank < count; ++rank) pieces.push_back({{.rank = rank}, file});
  return pieces;
}

TEST(PieceSender, HandsOneRankThePiecesOfTheLargestJob) {
  auto [launcher, rank] = open_packet_sockets();
  PieceSender sender;
  sender.send(std::move(launcher), make_pieces(16'384), Time());
  std::vector<HeldPiece> received;
  for (; auto packet = receive_packet(rank.get()); sender.advance(Time())) {
    ASSERT_TRUE(packet->attached);
    unpack_pieces(packet->bytes, nullptr, received);
  }
  EXPECT_TRUE(sender.is_done());
  ASSERT_EQ(received.size(), 16'384U);
  for (int at = 0; at < 16'384; ++at) ASSERT_EQ(received[at].piece.rank, at);
}

/// Exits with 0 if the piece arrives with its file, and with 1 if it arrives without.
[[noreturn]] void send_in_a_shortage(bool shortage_ends) {
  // Root is exempt from the limit.
  if (::geteuid() == 0) std::ignore = ::setuid(60'000 + ::getpid() % 5'000);
  const rlimit limit{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  const std::vector<HeldPiece> pieces = make_pieces(1);
  const auto [filler, unread] = open_packet_sockets();
  while (send_packet(filler.get(), "x", pieces[0].file->get()) == 0) continue;
  auto [launcher, rank] = open_packet_sockets();
  PieceSender sender;
  sender.send(std::move(launcher), pieces, Time());
  if (sender.is_done()) std::_Exit(2);
  while (shortage_ends && receive_packet(unread.get())) continue;
  // The user's other processes may have descriptors on their way too.
  while (!sender.is_done()) sender.advance(Time() + (shortage_ends ? 0s : 2s));
  const std::optional<Packet> packet = receive_packet(rank.get());
  std::_Exit(!packet ? 3 : packet->attached ? 0 : 1);
}

TEST(PieceSender, WaitsWhileTheUserHasTooManyDescriptorsOnTheirWay) {
  EXPECT_EXIT(send_in_a_shortage(true), testing::ExitedWithCode(0), "");
}

TEST(PieceSender, LetsTheRankNameTheLimitIfThatLasts) {
  EXPECT_EXIT(send_in_a_shortage(false), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace landfall
