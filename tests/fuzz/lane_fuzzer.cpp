// Datagrams of any content reach a lane that has a put, a get and an atomic under way, while its
// ranks open, start and cancel an exchange.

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

constexpr std::uint64_t kBlock = 600;
constexpr StepId kStep{1, 1};

/// One rank's part in an alltoall, which moves on when the input says so.
class Member {
 public:
  Member(FakeNode& fake, int local) : fake_(fake), local_(local) {}

  void move_on(bool starts) {
    if (step_ == nullptr) {
      step_ = &fake_.ranks[local_].open_alltoall(kStep, kBlock);
    } else if (step_->state() == Step::State::released && starts && !has_cancelled_) {
      fake_.ranks[local_].progress.steps().start(*step_, {}, 0, fake_.now);
    } else {
      step_->withdraw();
      has_cancelled_ = true;
    }
    fake_.pass_rank(local_);
  }
  bool is_open() const { return step_ != nullptr && !(has_cancelled_ && step_->has_given_back()); }

  /// All that no datagram may change now: the private area, but for an open region.
  Message guarded_bytes(bool is_open) const {
    const Bytes memory = fake_.ranks[local_].memory.first(FakeNode::kWorkspacesAt);
    Message bytes;
    append(bytes, memory.first(FakeNode::kReceiveAt).subspan(FakeNode::kHeapBytes));
    append(bytes, memory.subspan(FakeNode::kReceiveAt + (is_open ? kBlock * fake_.job.ranks : 0)));
    return bytes;
  }

 private:
  FakeNode& fake_;
  int local_;
  Step* step_ = nullptr;
  bool has_cancelled_ = false;
};

void address_region(FuzzedDataProvider& input, Header& header, Message& payload) {
  static const RegionId kRegion = [] {
    FakeNode fake(0, 3);
    return kStep.region(fake.ranks[0].open_alltoall(kStep, kBlock).vote().arguments);
  }();
  header.address.region = input.ConsumeBool() ? kRegion : draw<RegionId>(input, 2);
  if (input.ConsumeBool()) header.address.offset %= kBlock;
  if (header.kind == Kind::notice && input.ConsumeBool()) payload.resize(sizeof(Targets));
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(0, 3);
  fake.job.driver = Driver::lanes;
  fake.job.socket_bytes = input.ConsumeBool() ? 4096U : 1U << 20;
  Lane lane(fake.node, 0, fake.uplink);
  Message fetched(7);
  give_work(fake, fetched);
  std::array members{Member(fake, 0), Member(fake, 1)};
  fake.pass(lane);
  while (input.remaining_bytes() != 0) {
    if (input.ConsumeBool()) members[input.ConsumeBool() ? 1 : 0].move_on(input.ConsumeBool());
    Header header = draw_header(input, fake.now);
    Message payload = draw_payload(input);
    if (input.ConsumeBool()) {
      address_region(input, header, payload);
    } else if (input.ConsumeBool()) {
      header.address.source <<= 16;  // The index of an AccessId.
    }
    const std::array is_open{members[0].is_open(), members[1].is_open()};
    const auto guarded_bytes = [&] {
      Message bytes = members[0].guarded_bytes(is_open[0]);
      append(bytes, members[1].guarded_bytes(is_open[1]));
      return bytes;
    };
    const Message before = guarded_bytes();
    hand(fake, lane, 0, input, header, payload);
    require(std::memcmp(before.data(), guarded_bytes().data(), before.size()) == 0);
    fake.ranks[0].one_sided.reap();
  }
}

}  // namespace
}  // namespace landfall::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  landfall::test::fuzz({data, size});
  return 0;
}
