#include "settings/settings.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/scope_exit.hpp"
#include "landfall/error.hpp"
#include "settings/interface_choice.hpp"
#include "settings/memory.hpp"
#include "settings/profiles.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Units, SizesAreReadAsPeopleTypeThem) {
  for (const char* text : {"8192", "8k", "8K", "8 KiB", "8KB", "8kb", " 8Ki ", "8192 B"}) {
    EXPECT_EQ(parse_size(text), 8192U) << text;
  }
  EXPECT_EQ(parse_size("1.5G"), 1536U << 20);
  EXPECT_EQ(parse_size("0"), 0U);
}

TEST(Units, ImpossibleSizesAreQuoted) {
  for (const std::string text :
       {"", "k", "-1", "-0", "1.5", "8x", "8kk", "nan", "inf", "1e30", "99999999T", "1 2"}) {
    EXPECT_THAT([&] { parse_size(text); }, ThrowsMessage<Error>(HasSubstr("'" + text + "'")));
  }
}

TEST(Units, DurationsRatesAndShares) {
  EXPECT_EQ(parse_duration("250us"), 250us);
  EXPECT_EQ(parse_duration("3 ms"), 3ms);
  EXPECT_EQ(parse_duration("0.1"), 100ms);
  EXPECT_EQ(parse_duration("1min"), 60s);
  EXPECT_EQ(parse_rate("200Mbit"), 200'000'000U);
  EXPECT_EQ(parse_rate("2.5 Gbit/s"), 2'500'000'000U);
  for (const char* text : {"200Mbps", "200 Mb/s", "200MBit", "25MBps", "25 MB/s", "25mbyte/s"}) {
    EXPECT_EQ(parse_rate(text), 200'000'000U) << text;
  }
  EXPECT_DOUBLE_EQ(parse_share("0.5%"), 0.005);
  EXPECT_DOUBLE_EQ(parse_share("0.25"), 0.25);
  EXPECT_THROW(parse_duration("3 weeks"), Error);
  EXPECT_THROW(parse_rate("10MB"), Error);
  EXPECT_THROW(parse_share("5"), Error);
  EXPECT_THROW(parse_share("101%"), Error);
  for (const char* text : {"3-1", "1,", "1-2-3", "a", "0-99999999"}) {
    EXPECT_THROW(parse_cpus(text), Error) << text;
  }
}

std::uint64_t any_quantity() {
  const auto digits = *rc::gen::inRange<std::uint64_t>(0, 1 << 20);
  return digits << *rc::gen::inRange(0, 41);
}

RC_GTEST_PROP(Units, SizesSurviveFormatting, ()) {
  const std::uint64_t bytes = any_quantity();
  RC_ASSERT(parse_size(format_size(bytes)) == bytes);
}

RC_GTEST_PROP(Units, DurationsSurviveFormatting, ()) {
  const Duration duration(any_quantity());
  RC_ASSERT(parse_duration(format_duration(duration)).count() == duration.count());
}

RC_GTEST_PROP(Units, CpuListsSurviveFormatting, ()) {
  const auto set = *rc::gen::nonEmpty(rc::gen::container<std::set<int>>(rc::gen::inRange(0, 200)));
  const std::vector<int> cpus(set.begin(), set.end());
  RC_ASSERT(parse_cpus(format_ranges(cpus)) == cpus);
}

TEST(Units, LongListsAreCutShort) {
  EXPECT_EQ(name_all("rank", {3}), "rank 3");
  EXPECT_EQ(name_all("rank", {0, 1, 2, 7, 9, 10}), "ranks 0-2,7,9-10");
  EXPECT_EQ(format_ranges({0, 2, 3, 6, 8, 9}, 2), "0,2-3 and 3 more");
}

TEST(Settings, ARadixThatIsGivenIsAtLeastTwo) {
  Settings settings = settings_from_environment();
  const SettingSpec& radix = *std::ranges::find_if(setting_specs(), [](const SettingSpec& spec) {
    return spec.variable == std::string("LANDFALL_RADIX");
  });
  EXPECT_THROW(radix.apply(settings, "0"), Error);
  EXPECT_THROW(radix.apply(settings, "1"), Error);
}

RC_GTEST_PROP(Settings, AnyTextIsTakenOrRejectedAsAnArgument, ()) {
  const std::vector<std::string> words{"0",  "1",    "99999999999", ".",    "e",  "-",
                                       ",",  "=",    "%",           " ",    "k",  "G",
                                       "ms", "loss", "jitter",      "rate", "on", "\xff"};
  std::string text;
  for (int count = *rc::gen::inRange(0, 7); count > 0; --count) text += *rc::gen::elementOf(words);
  for (const SettingSpec& spec : setting_specs()) {
    Settings settings = settings_from_environment();
    try {
      spec.apply(settings, text);
      RC_ASSERT(settings.silence >= 3s && settings.network.loss <= 1 &&
                (settings.radix >= 2 || settings.radix == 0));
    } catch (const Error& error) {
      RC_ASSERT(error.code() == Code::invalid_argument);
    }
  }
}

void expect_profile(const char* text, const NetworkProfile& wanted) {
  SCOPED_TRACE(text);
  const NetworkProfile parsed = parse_network_profile(text);
  EXPECT_EQ(parsed.delay, wanted.delay);
  EXPECT_EQ(parsed.jitter, wanted.jitter);
  EXPECT_EQ(parsed.rate, wanted.rate);
  EXPECT_EQ(parsed.is_light, wanted.is_light);
  for (const auto share : {&NetworkProfile::reorder, &NetworkProfile::loss,
                           &NetworkProfile::duplicate, &NetworkProfile::corrupt}) {
    EXPECT_DOUBLE_EQ(parsed.*share, wanted.*share);
  }
}

TEST(Profiles, FieldsOverrideAName) {
  expect_profile("none", {});
  expect_profile("jitter,loss=1%", {.jitter = 200us, .reorder = 0.011, .loss = 0.01});
  expect_profile("light", {.jitter = 200us, .reorder = 0.011, .is_light = true});
  expect_profile("congested", {.delay = 250us, .jitter = 3ms, .loss = 0.01, .duplicate = 0.005});
  expect_profile("rate=200Mbit, delay=1ms", {.delay = 1ms, .rate = 200'000'000});
  expect_profile("reorder=5%", {.jitter = 200us, .reorder = 0.05});
  expect_profile("jitter=1s,duplicate=2%,corrupt=0.25",
                 {.jitter = 1s, .duplicate = 0.02, .corrupt = 0.25});
  for (const char* text : {"", "calm", "loss", "lose=1%", "loss=1%,jitter", "none,", "loss=2"}) {
    EXPECT_THROW(parse_network_profile(text), Error) << text;
  }
}

TEST(Settings, ComeFromTheEnvironment) {
  ::unsetenv("LANDFALL_NETWORK");
  const Settings defaults = settings_from_environment();
  EXPECT_EQ(defaults.network_name, "light");
  EXPECT_EQ(defaults.network.jitter, 200us);
  EXPECT_GE(defaults.network.reorder, 0.01);
  EXPECT_EQ(defaults.silence, 3s);
  ::setenv("LANDFALL_SILENCE", "1min", 1);
  EXPECT_EQ(settings_from_environment().silence, 60s);
  ::setenv("LANDFALL_SILENCE", "2s", 1);
  EXPECT_THAT(settings_from_environment, ThrowsMessage<Error>(HasSubstr("LANDFALL_SILENCE: '2s'")));
  ::unsetenv("LANDFALL_SILENCE");
}

TEST(Settings, AMisspeltNameIsRefusedAndAnyOtherIsListed) {
  const auto with = [](const char* variable) {
    ::setenv(variable, "1", 1);
    const ScopeExit unsets([&] { ::unsetenv(variable); });
    return settings_from_environment().unknown_variables;
  };
  for (const auto& each : {std::pair{"LANDFALL_HAEP", "mean LANDFALL_HEAP?"},
                           {"LANDFALL_heap", "mean LANDFALL_HEAP?"},
                           {"LANDFALL_LANE", "mean LANDFALL_LANES?"},
                           {"LANDFALL_SILENSES", "mean LANDFALL_SILENCE?"},
                           {"LANDFALL_MPI_MINBLOCK", "mean LANDFALL_MPI_MIN_BLOCK?"}}) {
    EXPECT_THAT([&] { with(each.first); }, ThrowsMessage<Error>(HasSubstr(each.second)));
  }
  EXPECT_THAT(with("LANDFALL_HEAP_SIZE"), testing::ElementsAre("LANDFALL_HEAP_SIZE"));
  EXPECT_THAT(with("LANDFALL_ROOT"), testing::IsEmpty());
}

IpAddress ip(const char* text) { return IpAddress::parse(text).value_or(IpAddress()); }

Interface interface(const char* name, const char* address) {
  return {name, ip(address), ip(address).is_v6() ? 64 : 24, 1500};
}

std::string offered(const std::vector<Interface>& all, const char* wanted, const char* route = "",
                    bool spans_machines = true) {
  std::string names;
  for (const Interface& each : offer_among(all, wanted, spans_machines, ip(route)))
    names += (names.empty() ? "" : " ") + each.name + (each.address.is_v6() ? "/6" : "");
  return names;
}

TEST(Interfaces, AreOfferedByWhatTheyReach) {
  std::vector all{interface("lo", "127.0.0.1"), interface("docker0", "172.17.0.1"),
                  interface("unplugged", "10.9.0.1")};
  all[0].is_loopback = true;
  all[1].is_local_bridge = true;
  all[2].has_carrier = false;
  EXPECT_THROW(offered(all, ""), Error);
  EXPECT_THROW(offered(all, "", "127.0.0.1"), Error);

  all.push_back(interface("slow", "10.1.0.1"));
  all.push_back(interface("fast", "10.2.0.1"));
  all.back().megabits = 100'000;
  EXPECT_EQ(offered(all, ""), "fast slow");
  all[3].has_default_route = true;
  EXPECT_EQ(offered(all, ""), "slow fast");
  EXPECT_EQ(offered(all, "", "10.2.0.1"), "fast slow");
  EXPECT_EQ(offered(all, "", "10.2.0.1", false), "lo");
  EXPECT_EQ(offered(all, "172.17.0.1"), "docker0");
  EXPECT_THAT([&] { offered(all, "lo"); }, ThrowsMessage<Error>(HasSubstr("is loopback")));
  EXPECT_THAT([&] { offered(all, "ib0"); }, ThrowsMessage<Error>(HasSubstr("fast (10.2.0.1)")));

  all.push_back(interface("vpn", "10.3.0.1"));
  all.back().is_tunnel = true;
  EXPECT_EQ(offered(all, ""), "slow fast");
  EXPECT_EQ(offered(all, "", "10.3.0.1"), "vpn slow fast");
}

TEST(Interfaces, AreNamedByListsAndSubnets) {
  std::vector all{interface("a", "fd00:1::1"), interface("a", "10.1.0.1"),
                  interface("a", "10.7.0.1"), interface("b", "10.1.200.1"),
                  interface("c", "10.2.0.1")};
  EXPECT_EQ(offered(all, "c, absent,a"), "c a a/6");
  EXPECT_EQ(offered(all, "10.1.0.0/16,b"), "a b");
  EXPECT_EQ(offered(all, "10.1.129.9/17"), "b");
  EXPECT_EQ(offered(all, "0.0.0.0/0"), "a b c");
  EXPECT_EQ(offered(all, "fd00::/8"), "a/6");
  EXPECT_EQ(offered(all, "fd00:1:0::1"), "a/6");
  all[3].is_up = false;
  EXPECT_EQ(offered(all, "b,c"), "b c");
  EXPECT_EQ(offered(all, "b,c", "", false), "c");
  EXPECT_THROW(offered(all, "b"), Error);
  for (const char* bad : {",", "a,", "a,,b", "a b", "10.1.0.0/33", "10.1.0/24", "10.0.0.0/", "a/8"})
    EXPECT_THROW(parse_interface_list(bad), Error) << bad;
}

TEST(Memory, IsLimitedByEveryEnclosingControlGroup) {
  std::string root = testing::TempDir() + "landfall-XXXXXX";
  ASSERT_NE(::mkdtemp(root.data()), nullptr);
  const auto write = [&](const std::filesystem::path& file, const char* text) {
    std::filesystem::create_directories(root / file.parent_path());
    std::ofstream(root / file) << text;
  };
  write("proc/meminfo", "MemTotal: 900 kB\nMemAvailable:   100 kB\n");
  write("proc/self/cgroup", "0::/job/step\n");
  write("sys/fs/cgroup/job/step/memory.max", "max\n");
  EXPECT_EQ(available_memory(root), 102400U);
  write("sys/fs/cgroup/job/memory.max", "5000\n");
  write("sys/fs/cgroup/job/memory.current", "3000\n");
  write("sys/fs/cgroup/job/memory.stat", "anon 2300\ninactive_file 500\nactive_file 200\n");
  EXPECT_EQ(available_memory(root), 2700U);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace landfall
