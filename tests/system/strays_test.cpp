#include <arpa/inet.h>

#include <fstream>

#include "harness.hpp"
#include "shm/segment.hpp"
#include "transport/udp/wire.hpp"

namespace landfall::test {
namespace {

using Message = std::vector<std::byte>;

/// The key and the ports of this rank's own job, from the segment that it has mapped.
const EngineConfig& own_config() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:landfall-node") == std::string::npos) continue;
    return *reinterpret_cast<const EngineConfig*>(std::stoull(line, nullptr, 16));
  }
  throw std::logic_error("no segment is mapped");
}

/// A put from node 1 to the first rank of node 0, with a number that has not been used.
Message make_put(const JobKey& key, int thread, Header header = {.kind = Kind::put}) {
  const Message payload(64, std::byte{0xee});
  header.number += 3000;
  seal(header, payload, key, 1, 0, thread);
  Message message;
  append(message, bytes_of(header));
  append(message, payload);
  return message;
}

std::vector<Message> make_strays(const JobMap& job, const JobKey& previous_key, int thread) {
  const Message valid = make_put(job.key, thread);
  Message damaged = valid;
  damaged.back() ^= std::byte{1};
  return {
      {},
      Message(1400, std::byte{0x5a}),
      Message(valid.begin(), valid.begin() + 20),
      Message(valid.begin(), valid.end() - 1),
      damaged,
      make_put(previous_key, thread),
      make_put(job.key, thread + 1),
      make_put(job.key, thread, {.kind = Kind::put, .address = {.offset = job.heap_bytes - 63}}),
      make_put(job.key, thread, {.kind = Kind::put, .address = {.offset = UINT64_MAX - 7}}),
      make_put(job.key, thread, {.kind = Kind::put, .address = {.target = 499}}),
      make_put(job.key, thread, {.kind = Kind::put, .address = {.region = 12345, .target = 999}}),
      make_put(job.key, thread, {.kind = Kind::reply}),
      make_put(job.key, thread, {.kind = Kind::ack, .feedback = {.next = 3000}}),
      make_put(job.key, thread, {.kind = Kind::alarm})};
}

void send_to_own_engine(const Message& message, int thread) {
  const EngineAddress& address = own_config().addresses[0];
  const IpAddress& ip = own_config().ends[0][0].ip;
  ASSERT_EQ(ip, IpAddress::loopback());
  const Fd sender(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in to{AF_INET, address.ports[thread], ip.v4(), {}};
  checked(sendto(sender.get(), message.data(), message.size(), 0,
                 reinterpret_cast<const sockaddr*>(&to), sizeof to),
          "send a stray");
}

TEST(Strays, ChangeNothingAndAreCounted) {
  const Setting size("LANDFALL_HEAP", "1MiB");
  const JobKey previous_key = [] {
    const TestJob previous;
    return own_config().job.key;
  }();
  TestJob job;
  auto heap = job.allocate<std::uint8_t>(1 << 20);
  if (job.rank() == 0) {
    std::uint64_t sent = 0;
    for (const int thread : {0, kControl}) {
      for (const Message& stray : make_strays(own_config().job, previous_key, thread)) {
        send_to_own_engine(stray, thread);
        ++sent;
      }
    }
    eventually([&] { return job.counters().rejected >= sent; });
    EXPECT_EQ(job.counters().rejected, sent);
    EXPECT_EQ(std::ranges::count(heap, 0), std::ssize(heap));
  }
  expect_working(job.world());

  // The strays above differ from one that lands in nothing but their flaw.
  if (job.rank() == 0) {
    const JobKey& key = own_config().job.key;
    // A block for a region that is not open may only be early. It is not counted, and never lands.
    Header block{.kind = Kind::put, .number = 1, .address = {.region = 12345, .offset = 64}};
    send_to_own_engine(make_put(key, 0, block), 0);
    block.number = 2;
    block.flags = kEager;
    send_to_own_engine(make_put(key, 0, block), 0);
    send_to_own_engine(make_put(key, 0), 0);
    EXPECT_EQ(job.wait_until(&heap[63], Compare::not_equal, 0), 0xee);
    EXPECT_EQ(std::ranges::count(heap.subspan(64, heap.size() - 64), 0), std::ssize(heap) - 64);
  }
}

}  // namespace
}  // namespace landfall::test
