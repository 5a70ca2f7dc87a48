#include "runtime/networks.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/network_probe.hpp"
#include "settings/interface_choice.hpp"

namespace landfall::test {
namespace {

TEST(CardTowards, LeavesAnAddressOfSeveralCardsToTheRoutes) {
  const IpAddress own = IpAddress::parse("10.1.0.1").value();
  const IpAddress peer = IpAddress::parse("10.2.0.1").value();
  std::vector<Interface> cards = {{.name = "e0", .address = own, .prefix = 32, .index = 2}};
  EXPECT_EQ(card_towards(cards, own, peer, true), 2);
  cards.push_back({.name = "e1", .address = own, .prefix = 32, .index = 3});
  EXPECT_EQ(card_towards(cards, own, peer, true), 0);
}

/// Three nodes, each on a host of its own.
class Networks : public testing::Test {
 protected:
  /// Gives every node a card. "{0}" stands for its number, from 1.
  void add(const char* name, const char* address, int megabits = 0, int mtu = 1500) {
    for (CardOffer& offer : offers_) {
      const IpAddress ip = IpAddress::parse(fmt::format(fmt::runtime(address), offer.host)).value();
      offer.cards.emplace_back(Interface{.name = fmt::format(fmt::runtime(name), offer.host),
                                         .address = ip,
                                         .prefix = ip.is_v6() ? 64 : 24,
                                         .mtu = mtu,
                                         .megabits = megabits,
                                         .hardware = name[0]});
    }
  }

  void name_all() {
    for (CardOffer& offer : offers_) offer.is_named = true;
  }

  /// Node 0's cards, if those whose names begin with a letter of `dead` join nothing.
  std::string chosen(std::string_view dead = "") {
    NetworkChoice choice(offers_);
    NetworkSet joining;
    for (std::size_t index = 0; index < choice.candidates().size(); ++index)
      joining[index] = std::ranges::count(dead, choice.candidates()[index].cards[0].name[0]) == 0;
    if (choice.needs_probe()) choice.settle(joining);
    description_ = choice.describe();
    std::string names;
    for (const Network& rail : choice.rails())
      names += fmt::format("{}{}", names.empty() ? "" : " ", rail.cards[0].name.data());
    return names;
  }

  std::vector<CardOffer> offers_ = {{1, false, 0, {}}, {2, false, 0, {}}, {3, false, 0, {}}};
  std::string description_;
};

TEST_F(Networks, TheFastestThatJoinAllNodesAreTaken) {
  add("m", "10.0.0.{0}", 1000);
  add("a", "10.1.0.{0}", 100'000);
  add("b{0}", "10.2.0.{0}", 100'000);
  EXPECT_EQ(chosen(), "a b1");
  EXPECT_EQ(description_, "a (10.1.0.0/24, 100 Gbit/s) and b1/b2/b3 (10.2.0.0/24, 100 Gbit/s)");
  EXPECT_EQ(chosen("a"), "b1");
  EXPECT_THAT(description_, testing::HasSubstr("not all nodes answered on a (10.1.0.0/24"));
  EXPECT_EQ(chosen("ab"), "m");
  EXPECT_EQ(chosen("mab"), "m");
  offers_[2].cards.pop_back();
  EXPECT_EQ(chosen(), "a");
}

TEST_F(Networks, OneCardNeedsNoProbeWhateverItsAddresses) {
  add("a", "10.0.0.{0}");
  add("a", "fd00::{0}");
  add("docker", "172.17.0.1", 10'000);
  EXPECT_FALSE(NetworkChoice(offers_).needs_probe());
  EXPECT_EQ(chosen(), "a");
}

TEST_F(Networks, ARoutedOneServesOnlyAloneAndIfItIsTheLikeliest) {
  add("r", "10.0.{0}.1", 25'000);
  add("s", "10.1.{0}.1", 100'000);
  add("a", "10.2.0.{0}", 1000);
  EXPECT_EQ(chosen(), "r");
  add("b", "10.3.0.{0}", 25'000);
  EXPECT_EQ(chosen(), "b");
  name_all();
  EXPECT_EQ(chosen(), "s b r a");
}

TEST_F(Networks, ASmallerMtuDoesNotDragTheOthersDown) {
  add("a", "10.0.0.{0}", 10'000);
  add("b", "10.1.0.{0}", 10'000, 9000);
  EXPECT_EQ(chosen(), "b");
  add("c", "10.2.0.{0}", 100'000, 2044);
  EXPECT_EQ(chosen(), "c");
  offers_[1].wanted_mtu = 9000;
  EXPECT_EQ(chosen(), "b");
}

TEST_F(Networks, TheLikeliestStaysIfItTellsNoSpeed) {
  add("v", "10.0.0.{0}");
  add("a", "10.1.0.{0}", 1000);
  EXPECT_EQ(chosen(), "a v");
}

TEST_F(Networks, TheVlansOfACardCountOnceAndAJobHasOneFamily) {
  add("a", "10.0.0.{0}");
  add("a.7", "10.7.0.{0}");
  EXPECT_EQ(chosen(), "a");
  add("a", "fd00::{0}");
  add("b", "fd01::{0}");
  chosen();
  EXPECT_EQ(description_, "a (fd00::/64) and b (fd01::/64)");
}

TEST_F(Networks, CardsOfOneSubnetArePairedUpToTheLimit) {
  for (const char* name : {"a", "b", "c", "d", "e"})
    add(name, fmt::format("10.0.0.{}{{0}}", name[0] - 'a' + 1).c_str());
  EXPECT_EQ(chosen(), "a b c d");
}

TEST_F(Networks, TwoCardsOfOneSubnetServeWhicheverReachedTheRendezvous) {
  add("a", "10.0.0.1{0}");
  add("b", "10.0.0.2{0}");
  std::ranges::reverse(offers_[0].cards);
  EXPECT_EQ(chosen(), "a b");
}

TEST_F(Networks, NamedCardsArePairedByTheirSubnetsAndNotProbed) {
  add("a", "10.0.0.{0}");
  add("b", "10.1.0.{0}");
  name_all();
  std::ranges::reverse(offers_[1].cards);
  EXPECT_EQ(chosen("a"), "a b");
  EXPECT_EQ(description_, "a (10.0.0.0/24) and b (10.1.0.0/24)");
}

TEST_F(Networks, ANamedCardPrefersIpv4) {
  add("a", "10.0.{0}.1");
  add("a", "fd00::{0}");
  name_all();
  chosen();
  EXPECT_EQ(description_, "a (routed, 10.0.1.1 on node 0)");
}

TEST_F(Networks, NodesWithoutACommonFamilyAreNamed) {
  add("a", "10.0.0.{0}");
  offers_[2].cards[0].ip = IpAddress(in6addr_loopback);
  EXPECT_THAT([&] { chosen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr(
                                     "node 0 offers only IPv4 addresses, and node 2 only IPv6")));
}

TEST(NetworkProbe, ALinkOfTheRingCountsIfEitherEndHeardAnEcho) {
  // Node 1 was paused, and network 1 is dead between nodes 2 and 0.
  EXPECT_EQ(NetworkProbe::joining({{0b01, 0b00}, {0b11, 0b11}, {0b00, 0b01}}), 0b01);
}

}  // namespace
}  // namespace landfall::test
