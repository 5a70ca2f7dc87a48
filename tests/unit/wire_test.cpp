#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "fake_node.hpp"
#include "property.hpp"
#include "transport/udp/checksum.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

std::uint32_t extend_by_bits(std::uint32_t crc, Bytes bytes) {
  for (const std::byte byte : bytes) {
    crc ^= std::to_integer<std::uint32_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * 0x82f63b78;
  }
  return crc;
}

TEST(Checksum, IsCrc32cAtEverySizeAndCopiesNoByteMore) {
  ASSERT_EQ(~extend_by_bits(~0U, std::as_bytes(std::span(std::string_view("123456789")))),
            0xe3069283);
  const Message source = noise(9100, 1);
  for (std::size_t size = 0; size < 9000; size += size < 1100 ? 1 : 131) {
    const Bytes bytes = Bytes(source).subspan(size % 67, size);
    const auto seed = static_cast<std::uint32_t>(hash_of(size));
    const std::uint32_t crc = extend_by_bits(seed, bytes);
    ASSERT_EQ(extend(seed, bytes), crc) << size;
    Message copy(size + 128);
    Message wanted = copy;
    std::ranges::copy(bytes, &wanted[size % 61]);
    ASSERT_EQ(copy_and_extend(seed, &copy[size % 61], bytes), crc) << size;
    ASSERT_EQ(copy, wanted) << size;
  }
}

RC_GTEST_PROP(Seal, OpensOnlyWholeAndAtItsOwnAddress, (std::uint64_t number)) {
  static const FakeNode kNode(0, 3);
  const Message payload = noise(between(0, 2000), number);
  Message message = kNode.sealed(1, 2, {.kind = Kind::put, .number = number}, payload);
  const Datagram opened = unseal(message, kNode.job, 0, 2).value_or(Datagram{});
  RC_ASSERT(opened.header.sender == 1 && opened.header.number == number);
  RC_ASSERT(std::ranges::equal(opened.payload, payload));

  RC_ASSERT(!unseal(message, kNode.job, 2, 2));
  RC_ASSERT(!unseal(message, kNode.job, 0, 1));
  RC_ASSERT(!unseal(kNode.sealed(3, 2, {}), kNode.job, 0, 2));
  RC_ASSERT(!unseal(Bytes(message).first(between(0, message.size() - 1)), kNode.job, 0, 2));
  JobMap other = kNode.job;
  other.key[between(0, 1)] ^= std::uint64_t{1} << between(0, 63);
  RC_ASSERT(!unseal(message, other, 0, 2));

  Message padded = message;
  padded.resize(message.size() + 100);
  RC_ASSERT(
      std::ranges::equal(unseal(padded, kNode.job, 0, 2).value_or(Datagram{}).payload, payload));
  message[between(0, message.size() - 1)] ^= std::byte{1} << between(0, 7);
  RC_ASSERT(!unseal(message, kNode.job, 0, 2));
}

#ifdef __x86_64__
TEST(Seal, LeavesNoVectorRegisterInUse) {
  std::array<unsigned, 4> features{};
  __get_cpuid_count(0xd, 1, features.data(), &features[1], &features[2], &features[3]);
  if ((features[0] & 4) == 0) GTEST_SKIP() << "this processor does not tell what is in use";
  const FakeNode node(0, 2);
  const Message message = node.sealed(1, 0, {.kind = Kind::put}, noise(2000, 1));
  const bool is_whole = unseal(message, node.job, 0, 0).has_value();
  unsigned in_use = 0;
  asm volatile("xgetbv" : "=a"(in_use) : "c"(1) : "edx", "memory");
  constexpr unsigned kUpperHalves = 0x44;
  EXPECT_EQ(in_use & kUpperHalves, 0);
  EXPECT_TRUE(is_whole);
}
#endif

RC_GTEST_PROP(MaxPayload, NeverNeedsAFragment, ()) {
  const int mtu = between<int>(1280, 65535);
  RC_ASSERT(max_payload(mtu) + sizeof(Header) + kIpAndUdpHeaders <= static_cast<std::size_t>(mtu));
}

constexpr int kDatagrams = 4000;

struct Arrivals {
  std::vector<std::uint64_t> numbers;
  std::vector<Duration> delays;
  int damaged = 0;
};

/// Sends everything at one moment, and follows the deadlines.
Arrivals send_through(const NetworkProfile& profile, std::uint64_t seed = 1,
                      Header header = {.kind = Kind::put}) {
  FakeNode fake(0, 2);
  fake.uplink.profile = profile;
  fake.uplink.seed = seed;
  Egress egress(fake.node, 0, 0, fake.status.threads[0].counts, fake.uplink);
  egress.begin(fake.now);
  const Message payload = noise(1000 - sizeof(Header));
  for (; header.number < kDatagrams; ++header.number) egress.send(1, header, payload);
  Arrivals arrivals;
  for (Time now = fake.now; now != kNever; now = egress.deadline()) {
    egress.begin(now);
    for (const Sent& sent : FakeNode::take_pending(egress)) {
      Message message;
      append(message, bytes_of(sent.header));
      append(message, sent.payload);
      arrivals.damaged += unseal(message, fake.job, 1, 0) ? 0 : 1;
      arrivals.numbers.push_back(sent.header.number);
      arrivals.delays.push_back(now - fake.now);
    }
  }
  return arrivals;
}

TEST(Egress, WithNoProfilePassesAllAtOnceAndInOrder) {
  const Arrivals arrivals = send_through({});
  EXPECT_EQ(arrivals.numbers.size(), kDatagrams);
  EXPECT_TRUE(std::ranges::is_sorted(arrivals.numbers));
  EXPECT_EQ(arrivals.delays.back(), Duration::zero());
  EXPECT_EQ(arrivals.damaged, 0);
}

TEST(Egress, LosesCopiesAndDamagesItsShare) {
  EXPECT_NEAR(send_through({.loss = 0.25}).numbers.size(), 0.75 * kDatagrams, 150);
  EXPECT_NEAR(send_through({.duplicate = 0.25}).numbers.size(), 1.25 * kDatagrams, 150);
  EXPECT_NEAR(send_through({.corrupt = 0.25}).damaged, 0.25 * kDatagrams, 150);
}

TEST(Egress, ReordersWithinItsBoundsAndReplaysASeed) {
  const NetworkProfile profile{
      .delay = milliseconds(1), .jitter = milliseconds(2), .reorder = 0.25};
  const Arrivals arrivals = send_through(profile);
  EXPECT_FALSE(std::ranges::is_sorted(arrivals.numbers));
  EXPECT_NEAR(std::ranges::count(arrivals.delays, milliseconds(1)), 0.75 * kDatagrams, 150);
  EXPECT_EQ(arrivals.delays.front(), milliseconds(1));
  EXPECT_LE(arrivals.delays.back(), milliseconds(3));
  EXPECT_EQ(arrivals.damaged, 0);
  EXPECT_EQ(arrivals.numbers, send_through(profile).numbers);
  EXPECT_NE(arrivals.numbers, send_through(profile, 2).numbers);
}

constexpr NetworkProfile kLight{.jitter = milliseconds(2), .reorder = 0.1, .is_light = true};

TEST(Egress, ALightProfileReordersBlocksAndVotesWithinTheirPass) {
  for (const Header& header :
       {Header{.kind = Kind::put, .address = {.region = 7}}, Header{.kind = Kind::message}}) {
    const Arrivals arrivals = send_through(kLight, 1, header);
    ASSERT_EQ(arrivals.numbers.size(), kDatagrams);
    int overtaken = 0;
    for (std::size_t i = 0; i < kDatagrams; ++i) overtaken += arrivals.numbers[i] < i ? 1 : 0;
    EXPECT_NEAR(overtaken, 0.1 * kDatagrams, 100);
    EXPECT_EQ(arrivals.delays.back(), Duration::zero());
    EXPECT_EQ(arrivals.damaged, 0);
  }
}

TEST(Egress, ALightProfileDelaysAllElseInFull) {
  NetworkProfile full = kLight;
  full.is_light = false;
  for (const Kind kind : {Kind::put, Kind::get, Kind::atomic, Kind::reply, Kind::ack}) {
    const Arrivals arrivals = send_through(kLight, 1, {.kind = kind});
    EXPECT_GT(arrivals.delays.back(), milliseconds(1));
    EXPECT_EQ(arrivals.delays, send_through(full, 1, {.kind = kind}).delays);
  }
}

TEST(EmulatedLink, HoldsAVoteUntilADatagramForItsPeerHasPassed) {
  Uplink uplink{{.jitter = milliseconds(2), .is_light = true}};
  std::atomic<Time> busy_until;
  EmulatedLink link(uplink, busy_until, 0, 0);
  const auto send = [&](std::uint64_t number, int peer, double chance) {
    uplink.profile.reorder = chance;
    link.send({.header = {.kind = Kind::message, .number = number}, .payload = {}, .peer = peer});
  };
  send(0, 1, 1);
  send(1, 2, 1);
  send(2, 3, 0);
  send(3, 2, 0);
  std::vector<std::pair<int, bool>> order;
  for (const Outgoing& each : link.pending()) order.emplace_back(each.header.number, each.is_held);
  EXPECT_EQ(order, (decltype(order){{2, false}, {3, false}, {1, false}, {0, true}}));
}

TEST(Egress, SendsARunAsItWouldItsDatagramsOneByOne) {
  constexpr std::size_t kCut = 1000;
  const Message block = noise(40 * kCut + 7);
  for (const NetworkProfile& profile : {NetworkProfile{},
                                        kLight,
                                        {.jitter = milliseconds(1), .reorder = 0.3},
                                        {.loss = 0.1, .duplicate = 0.1, .corrupt = 0.1}}) {
    const auto leaving = [&](bool is_run) {
      FakeNode fake(0, 2);
      fake.uplink.profile = profile;
      Counts& counts = fake.status.threads[0].counts;
      Egress egress(fake.node, 0, 0, counts, fake.uplink);
      egress.begin(fake.now);
      Header header{.kind = Kind::put, .flags = kEndsPut, .number = 5, .address = {.region = 7}};
      if (is_run) egress.send_run(1, header, block, kCut);
      for (Bytes rest = block; !is_run && !rest.empty(); ++header.number) {
        const Bytes piece = rest.first(std::min(kCut, rest.size()));
        rest = rest.subspan(piece.size());
        header.flags = rest.empty() ? kEndsPut : 0;
        egress.send(1, header, piece);
        header.address.offset += kCut;
      }
      egress.release_delayed();
      Message all;
      for (const Sent& sent : FakeNode::take_pending(egress)) {
        append(all, bytes_of(sent.header));
        append(all, sent.payload);
      }
      return std::tuple(all, counts.datagrams.get(), counts.udp_bytes.get());
    };
    EXPECT_TRUE(leaving(true) == leaving(false));
  }
}

TEST(Egress, KeepsToItsRateAndDropsWhatWouldQueueTooLong) {
  const Arrivals arrivals = send_through({.rate = 8'000'000});
  EXPECT_LT(arrivals.numbers.size(), kDatagrams);
  EXPECT_EQ(arrivals.delays.back(), milliseconds(arrivals.numbers.size()));
}

}  // namespace
}  // namespace landfall::test
