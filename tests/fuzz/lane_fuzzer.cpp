// Datagrams of any content reach a lane that has a step, a put, a get and an atomic under way.

#include "datagrams.hpp"

namespace landfall::test {
namespace {

constexpr StepId kStep{1, 1};
constexpr std::uint64_t kBlock = 100;

void give_work(FakeNode& fake) {
  FakeNode::Rank& rank = fake.ranks[0];
  rank.one_sided.put(2, 0, Message(3000));
  rank.one_sided.fence(2);
  rank.one_sided.get(2, 0, 2000);
  rank.one_sided.get(4, 0, 3);
  rank.one_sided.atomic(3, 0, {.bytes = 4, .fetches = 1}, false);
  const Steps::SlotIndex index = fake.open_alltoall(0, kStep, kBlock);
  rank.steps.start(index);
  rank.steps.slot(index).ready = rank.steps.slot(index).ticket.load();
}

Message draw_payload(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return draw_bytes(input, 200);
  const Operands request{
      draw<std::uint64_t>(input, 3), draw<std::uint64_t>(input, 3), draw<std::uint32_t>(input, 8),
      static_cast<Atomic>(draw<std::uint8_t>(input, 2)), draw<std::uint8_t>(input, 1)};
  return {bytes_of(request).begin(), bytes_of(request).end()};
}

/// All that no datagram may change: the private areas, but for the open window.
Message guarded_bytes(const FakeNode& fake) {
  const Bytes first = fake.ranks[0].memory;
  Message bytes;
  append(bytes, first.first(FakeNode::kReceiveAt).subspan(FakeNode::kHeapBytes));
  append(bytes, first.subspan(FakeNode::kReceiveAt + kBlock * fake.job.ranks));
  append(bytes, Bytes(fake.ranks[1].memory).subspan(FakeNode::kHeapBytes));
  return bytes;
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(0, 3);
  Lane lane(fake.node, 0, fake.uplink, fake.crew,
            {.buffer_bytes = input.ConsumeBool() ? 4096U : 1U << 20});
  give_work(fake);
  const Message before = guarded_bytes(fake);
  fake.pass(lane);
  while (input.remaining_bytes() != 0) {
    Header header = draw_header(input, fake.now);
    if (input.ConsumeBool()) header.window = kStep.window();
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
