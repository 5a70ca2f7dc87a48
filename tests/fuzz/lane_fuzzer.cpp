// Datagrams of any content reach a lane that has a put, a get and an atomic under way.

#include "datagrams.hpp"

namespace landfall::test {
namespace {

void give_work(FakeNode& fake, Message& fetched) {
  OneSided& one_sided = fake.ranks[0].one_sided;
  fake.ranks[0].put(2, 0, Message(3000));
  one_sided.fence(2);
  one_sided.post_in_place(Opcode::read, one_sided.begin(2, 0), {FakeNode::kHeapBytes - 2000, 2000});
  OneSided::Remote remote = one_sided.begin(4, 0);
  std::span destination = std::span(fetched).first(3);
  one_sided.get(remote, destination);
  one_sided.atomic(one_sided.begin(3, 0), {.bytes = 4, .fetches = 1}, false, &fetched[3]);
}

Message draw_payload(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return draw_bytes(input, 200);
  const Operands request{
      draw<std::uint64_t>(input, 3), draw<std::uint64_t>(input, 3), draw<std::uint32_t>(input, 8),
      static_cast<Atomic>(draw<std::uint8_t>(input, 2)), draw<std::uint8_t>(input, 1)};
  return {bytes_of(request).begin(), bytes_of(request).end()};
}

/// All that no datagram may change: the private areas.
Message guarded_bytes(const FakeNode& fake) {
  Message bytes;
  for (const FakeNode::Rank& rank : fake.ranks)
    append(bytes, rank.memory.subspan(FakeNode::kHeapBytes));
  return bytes;
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(0, 3);
  fake.job.socket_bytes = input.ConsumeBool() ? 4096U : 1U << 20;
  Lane lane(fake.node, 0, fake.uplink);
  Message fetched(7);
  give_work(fake, fetched);
  const Message before = guarded_bytes(fake);
  fake.pass(lane);
  while (input.remaining_bytes() != 0) {
    Header header = draw_header(input, fake.now);
    if (input.ConsumeBool()) header.address.source <<= 16;  // The index of an AccessId.
    hand(fake, lane, 0, input, header, draw_payload(input));
    fake.ranks[0].one_sided.reap();
  }
  const Message after = guarded_bytes(fake);
  require(std::memcmp(before.data(), after.data(), before.size()) == 0);
}

}  // namespace
}  // namespace landfall::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  landfall::test::fuzz({data, size});
  return 0;
}
