// Datagrams of any content reach a node's leader, which waits in a reduction and an exchange.

#include "collective/mismatch.hpp"
#include "datagrams.hpp"

namespace landfall::test {
namespace {

constexpr std::uint64_t kBlock = 100;

/// All that no datagram may change: everything but the open region.
Message guarded_bytes(const FakeNode& fake) {
  Message bytes = fake.ranks[0].snapshot();
  std::fill_n(&bytes[FakeNode::kReceiveAt], kBlock * fake.job.ranks, std::byte{});
  append(bytes, fake.ranks[1].memory.first(FakeNode::kReceiveAt));
  return bytes;
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(input.ConsumeIntegralInRange(0, 3), 4);
  std::array<Step*, 2> steps{};
  for (const int local : {1, 0}) {
    steps = {&fake.ranks[local].open({1, 1}, kSum),
             &fake.ranks[local].open_alltoall({2, 1}, kBlock)};
    steps[0]->start(Message(kSum.bytes), 0, fake.now);
    steps[1]->start({}, 0, fake.now);
    fake.pass_rank(local);
  }
  const RegionId region = steps[1]->vote().id.region(steps[1]->vote().arguments);
  const Message before = guarded_bytes(fake);
  while (input.remaining_bytes() != 0) {
    Header header = draw_header(input, fake.now);
    header.address.region = input.PickValueInArray<RegionId>({0, region, header.address.region});
    if (input.ConsumeBool()) header.address.offset %= kBlock;
    Message payload = draw_bytes(input, 2 * kBlock);
    if (input.ConsumeBool()) append_vote(input, payload = {});
    fake.now += std::chrono::microseconds(1 << input.ConsumeIntegralInRange(0, 19));
    const int from = input.ConsumeIntegralInRange(0, fake.job.ranks);
    for (const Sent& sent : fake.pass_rank(0, {fake.sealed_for_rank(from, 0, header, payload)})) {
      require(sent.peer >= 0 && sent.peer < fake.job.ranks && sent.peer / 2 != fake.node.index);
      require(sent.payload.size() <= max_payload(fake.job.mtu));
    }
    fake.pass_rank(1);
  }
  require(guarded_bytes(fake) == before);
  // What a rank goes on to do with the answers must be safe too.
  for (const Step* step : steps) {
    const VoteHeader& decision = step->decision().header;
    if (step->state() != Step::State::decided) continue;
    require(decision.agreed() ? step->decision().values.size() == step->vote().value_bytes
                              : mismatch_error(decision, fake.ranks[0].world->members()).code() ==
                                    Code::mismatch);
  }
}

}  // namespace
}  // namespace landfall::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  landfall::test::fuzz({data, size});
  return 0;
}
