#include "api/compound_call.hpp"
#include "base/reduce.hpp"

namespace landfall {
namespace {

/// With more values than this from all members together, copying costs more than a second step.
constexpr std::size_t kMostBytesEverywhere = 64 << 10;

/// Room for one block from each member.
class Contributions {
 public:
  Contributions(const Team::State& team, std::size_t block_bytes)
      : lease_(team.session()->memory(), block_bytes * team.membership()->size()),
        blocks_(lease_.data(), block_bytes * team.membership()->size()),
        block_bytes_(block_bytes) {}

  std::span<std::byte> blocks() const { return blocks_; }

  /// Combines them in rank order, into the first.
  Bytes reduce(const Arguments& arguments) const {
    for (std::size_t at = block_bytes_; at < blocks_.size(); at += block_bytes_) {
      reduce_into(blocks_.data(), blocks_.subspan(at, block_bytes_), arguments.scalar,
                  arguments.reduction);
    }
    return blocks_.first(block_bytes_);
  }

 private:
  Lease lease_;
  std::span<std::byte> blocks_;
  std::size_t block_bytes_;
};

/// Whether other ranks' one-sided calls can reach `values`. The members may differ in this.
bool is_exposed(const Team::State& team, Bytes values) {
  return !values.empty() && team.session()->memory().is_symmetric(values.data(), values.size());
}

/// One step, whose votes carry the values. Exposed ones take a second, so that nobody returns
/// before all results are in place, and two more if a put changed them after they were copied.
void reduce_in_votes(Team::State& team, std::span<std::byte> values, const Arguments& arguments) {
  CompoundCall call(team, arguments);
  std::array<std::array<std::byte, kMaxVoteValues>, 3> room;
  const auto copy_of = [&](Bytes bytes, int place) {
    std::ranges::copy(bytes, room[place].begin());
    return std::span(room[place]).first(bytes.size());
  };
  const Bytes early = copy_of(values, 0);
  const std::span result = copy_of(early, 1);
  if (!call.vote(result, is_exposed(team, values))) {
    std::ranges::copy(result, values.begin());
    return;
  }
  // Every member has flushed by now.
  const std::span settled = copy_of(values, 2);
  std::ranges::copy(result, values.begin());
  if (!call.vote({}, !std::ranges::equal(early, settled))) return;
  call.vote(settled);
  std::ranges::copy(settled, values.begin());
  call.vote();
}

/// One step: each member gets everybody's values, and reduces them all. Exposed ones take a second.
void reduce_everywhere(Team::State& team, std::span<std::byte> values, const Arguments& arguments) {
  CompoundCall call(team, arguments);
  const Contributions all(team, values.size());
  const Schedule gather = team.schedule({Pattern::allgather, values, all.blocks()});
  const bool any_exposed = call.exchange(gather, is_exposed(team, values));
  std::ranges::copy(all.reduce(arguments), values.begin());
  if (any_exposed) call.vote();
}

/// Two steps: each member reduces one slice of everybody's values, and sends the result to all.
void reduce_in_slices(Team::State& team, std::span<std::byte> values, const Arguments& arguments) {
  const auto members = static_cast<std::uint64_t>(team.membership()->size());
  const std::size_t element = size_of(arguments.scalar);
  const std::uint64_t count = values.size() / element;
  // Slices smaller than a datagram would only add datagrams.
  const std::uint64_t slice = std::max(divide_up(count, members), kStagingBytes / element);
  std::vector<std::uint64_t> slices(members);
  for (std::uint64_t i = 0; i * slice < count; ++i) slices[i] = std::min(slice, count - i * slice);
  const std::uint64_t mine = slices[team.membership()->member()];
  const std::vector<std::uint64_t> shares(members, mine);

  CompoundCall call(team, arguments);
  const Contributions all(team, mine * element);
  const Schedule scatter =
      team.schedule({Pattern::alltoallv, values, all.blocks(), 0, {slices}, {shares}, element});
  const Schedule gather = team.schedule(
      {Pattern::allgatherv, all.blocks().first(mine * element), values, 0, {}, {slices}, element});
  call.exchange(scatter);
  all.reduce(arguments);
  call.exchange(gather);
}

/// No step has a window over `values` before the last, and that is too late to refuse the call.
void check_not_in_use(Session& session, Bytes values) {
  session.check_not_forked();
  if (values.empty()) return;
  session.memory().locate(values, "values");
  const Session::Call call(session, Session::Call::Finishing{});
  if (!call.steps().uses(extent_of(values)) || session.is_over()) return;
  throw Error(Code::invalid_argument,
              "allreduce: `values` overlaps a buffer of a released or started plan");
}

}  // namespace

void Team::allreduce(void* values, std::size_t count, Scalar type, Reduction reduction) const {
  if (type > Scalar::f64 || reduction > Reduction::max) {
    throw Error(Code::invalid_argument,
                "allreduce: `type` or `reduction` is none of the known ones");
  }
  if ((values == nullptr && count != 0) || count > SIZE_MAX / 16) {
    throw Error(Code::invalid_argument, "allreduce: `values` is null, or `count` is impossible");
  }
  const std::span bytes(static_cast<std::byte*>(values), count * size_of(type));
  check_not_in_use(*state_->session(), bytes);
  const Arguments arguments{Operation::allreduce, 0, type, reduction, 0, bytes.size()};
  if (bytes.size() <= kMaxVoteValues) return reduce_in_votes(*state_, bytes, arguments);
  if (bytes.size() <= kMostBytesEverywhere / size())
    return reduce_everywhere(*state_, bytes, arguments);
  reduce_in_slices(*state_, bytes, arguments);
}

}  // namespace landfall
