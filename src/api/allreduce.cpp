#include "api/compound_call.hpp"
#include "base/device_memory.hpp"
#include "base/long_work.hpp"
#include "base/reduce.hpp"
#include "base/sliced_reduction.hpp"
#include "base/wide_sum.hpp"
#include "collective/array.hpp"

namespace landfall {
namespace {

/// With more values than this from all members together, copying costs more than a second step.
/// Measured on 32 ranks: see journal/small-steps.md.
constexpr std::size_t kMostBytesEverywhere = 256 << 10;
// A call of one step is committed before it reduces, and must not fail then.
static_assert(kMostBytesEverywhere < LongWork::kBytesBetweenChecks);
constexpr std::size_t kMostBytesEverywhereInANode = 64 << 10;
/// Between nodes, slices smaller than a datagram would only add datagrams.
constexpr std::size_t kLeastSliceBytes = 8 << 10;
constexpr std::size_t kLeastSliceBytesInANode = 256;
// A rank holds its slice of every member's part, and may copy a part on its way out and back in.
// That stays under 16 MiB.
constexpr std::size_t kMostBytesInAPart = 3 << 20;
constexpr std::size_t kMostContributions = 8 << 20;

bool is_one_node(const Team::State& team) { return team.membership()->nodes() == 1; }

/// Room for one block from each member. The blocks have one size, of up to `most_bytes`.
class Contributions {
 public:
  Contributions(const Team::State& team, std::size_t most_bytes)
      : session_(*team.session()),
        members_(team.membership()->size()),
        lease_(session_.memory(), most_bytes * members_) {}

  std::span<std::byte> blocks(std::size_t block_bytes) const {
    return {lease_.data(), block_bytes * members_};
  }

  /// Combines them in rank order, into the first.
  Bytes reduce(std::size_t block_bytes, const Arguments& arguments) const {
    constexpr std::size_t kPiece = LongWork::kBytesBetweenChecks;
    const std::span all = blocks(block_bytes);
    LongWork work([this] { session_.check_not_failed(); });
    for (std::size_t at = block_bytes; at < all.size(); at += block_bytes) {
      for (std::size_t done = 0; done < block_bytes; done += kPiece) {
        const Bytes piece = all.subspan(at + done, std::min(kPiece, block_bytes - done));
        reduce_into(all.data() + done, piece, arguments.scalar, arguments.reduction);
        work.count(piece.size());
      }
    }
    return all.first(block_bytes);
  }

 private:
  Session& session_;
  std::size_t members_;
  Workspace lease_;
};

Side side_of_values(std::uint64_t bytes, const Layout& layout, std::size_t element_bytes) {
  Side side{{0, 1, {0, bytes}}, {}};
  if (layout.extents.empty() && layout.byte_strides.empty()) {
    if (bytes % element_bytes == 0) return side;
    throw Error(Code::invalid_argument, "allreduce: `values` is no whole number of elements");
  }
  const Array array(layout, element_bytes, bytes, "allreduce: `values`");
  array.check_elements_apart();
  Packing packing(element_bytes);
  if (!packing.add(array.range(0, array.elements()))) side.packing = std::move(packing);
  side.blocks.even.bytes = array.elements() * element_bytes;
  return side;
}

/// The caller's values, which may lie in an array with gaps.
class Values {
 public:
  Values(Session& session, std::span<std::byte> buffer, const Layout& layout,
         std::size_t element_bytes)
      : buffer_(buffer),
        layout_{{}, {}, layout.extents, layout.byte_strides},
        element_bytes_(element_bytes),
        side_(side_of_values(buffer.size(), layout_, element_bytes)) {
    session.check_not_forked();
    if (size() == 0) return;
    const Bytes area = buffer.first(side_.callers_hull().bytes);
    if (!session.memory().locate(area, "values"))
      require_host_memory(area.data(), "values", "allreduce");
    is_exposed_ = session.memory().is_symmetric(area.data(), area.size()) ||
                  session.memory().may_be_second_address(area);
    // No step has a region over them before the last, and that is too late to refuse the call.
    const Session::Call call(session, Session::Call::Finishing{});
    if (!session.is_over())
      claims_of(call).check_write(Footprint(side_, buffer.data()), "allreduce: `values`");
  }

  std::span<std::byte> buffer() const { return buffer_; }
  const Layout& layout() const { return layout_; }
  std::size_t element_bytes() const { return element_bytes_; }
  /// In bytes.
  std::size_t size() const { return side_.hull().bytes; }
  /// Whether other ranks' one-sided calls can reach them. The members may differ in this.
  bool is_exposed() const { return is_exposed_; }

  std::span<std::byte> read(std::span<std::byte> room) const {
    if (side_.packing.empty()) std::copy_n(buffer_.begin(), size(), room.begin());
    side_.packing.pack(buffer_.data(), 0, room);
    return room.first(size());
  }
  void write(Bytes result) const {
    if (side_.packing.empty()) std::ranges::copy(result, buffer_.begin());
    side_.packing.unpack(result, 0, buffer_.data());
  }

 private:
  std::span<std::byte> buffer_;
  Layout layout_;
  std::size_t element_bytes_;
  Side side_;
  bool is_exposed_ = false;
};

static_assert(kMaxRanks <= kMostTermsOfAWideSum);

/// Votes add by node, and a floating-point sum would then depend on where the members run.
bool needs_wide_sums(const Arguments& arguments) {
  return arguments.reduction == Reduction::sum &&
         (arguments.scalar == Scalar::f32 || arguments.scalar == Scalar::f64);
}

bool fits_in_votes(const Values& values, const Arguments& arguments) {
  const std::size_t scalar = size_of(arguments.scalar);
  return values.size() / scalar <=
         kMaxVoteValues / (needs_wide_sums(arguments) ? kWideSumBytes : scalar);
}

/// As CompoundCall::vote.
bool vote_on(CompoundCall& call, const Arguments& arguments, std::span<std::byte> values,
             bool raise = false) {
  if (!needs_wide_sums(arguments)) return call.vote(values, raise);
  std::array<std::byte, kMaxVoteValues> room;
  const std::span sums = widen(values, arguments.scalar, room);
  const bool is_raised = call.vote(sums, raise);
  narrow(sums, arguments.scalar, values.data());
  return is_raised;
}

/// One step, whose votes carry the values. Exposed ones take a second, so that nobody returns
/// before all results are in place, and two more if a put changed them after they were copied.
void reduce_in_votes(Team::State& team, const Values& values, const Arguments& arguments) {
  CompoundCall call(team, arguments);
  std::array<std::array<std::byte, kMaxVoteValues>, 3> room;
  const Bytes early = values.read(room[0]);
  const std::span result = std::span(room[1]).first(early.size());
  std::ranges::copy(early, result.begin());
  if (!vote_on(call, arguments, result, values.is_exposed())) return values.write(result);
  // Every member has flushed by now.
  const std::span settled = values.read(room[2]);
  values.write(result);
  if (!call.vote({}, !std::ranges::equal(early, settled))) return;
  vote_on(call, arguments, settled);
  values.write(settled);
  call.vote();
}

/// One step: each member gets everybody's values, and reduces them all. Exposed ones take a second.
void reduce_everywhere(Team::State& team, const Values& values, const Arguments& arguments) {
  CompoundCall call(team, arguments);
  const Contributions all(team, values.size());
  const Schedule gather = team.schedule({Pattern::allgather,
                                         values.buffer(),
                                         all.blocks(values.size()),
                                         0,
                                         values.layout(),
                                         {},
                                         values.element_bytes()});
  const bool any_exposed = call.exchange(gather, values.is_exposed());
  values.write(all.reduce(values.size(), arguments));
  if (any_exposed) call.vote();
}

/// Two steps for each part of the values: every member reduces one slice of everybody's part, and
/// sends the result to all.
void reduce_in_slices(Team::State& team, const Values& values, const Arguments& arguments) {
  const Membership& members = *team.membership();
  const std::size_t element = values.element_bytes();
  const std::uint64_t count = values.size() / element;
  const std::uint64_t part = divide_up(count, divide_up(values.size(), kMostBytesInAPart));
  const std::size_t least_bytes =
      is_one_node(team) ? kLeastSliceBytesInANode
                        : std::min(kLeastSliceBytes, kMostContributions / members.size());
  const auto slice = [&](std::uint64_t first) {
    return SlicedReduction(std::min(part, count - first), element, least_bytes, members.member(),
                           members.size(), values.layout(), first);
  };
  CompoundCall call(team, arguments);
  // The last part may be shorter, and then have other owners.
  const std::uint64_t last = (count - 1) / part * part;
  SlicedReduction sliced = slice(0);
  const Contributions all(team,
                          std::max(sliced.row_bytes(), last == 0 ? 0 : slice(last).row_bytes()));
  for (std::uint64_t first = 0; first < count; first += part) {
    if (first != 0) sliced = slice(first);
    const std::span rows = all.blocks(sliced.row_bytes());
    const Schedule scatter = call.schedule(sliced.collect(values.buffer(), rows));
    const Schedule gather =
        call.schedule(sliced.share(rows.first(sliced.row_bytes()), values.buffer()));
    call.exchange(scatter);
    all.reduce(sliced.row_bytes(), arguments);
    call.exchange(gather);
  }
}

}  // namespace

void Team::allreduce(void* values, std::size_t count, Scalar type, Reduction reduction) const {
  if (count > SIZE_MAX / 32)
    throw Error(Code::invalid_argument, "allreduce: `count` is impossible for `values`");
  const std::size_t element_bytes = type > Scalar::complex_f64 ? 0 : size_of(type);
  allreduce({static_cast<std::byte*>(values), count * element_bytes}, {}, type, reduction);
}

void Team::allreduce(std::span<std::byte> buffer, const Layout& layout, Scalar type,
                     Reduction reduction) const {
  if (type > Scalar::complex_f64 || reduction > Reduction::max) {
    throw Error(Code::invalid_argument,
                "allreduce: `type` or `reduction` is none of the known ones");
  }
  if (is_complex(type) && reduction != Reduction::sum)
    throw Error(Code::invalid_argument, "allreduce: complex numbers have only a sum");
  if (is_located(type) && reduction == Reduction::sum)
    throw Error(Code::invalid_argument, "allreduce: values with places have only a min and a max");
  if (buffer.data() == nullptr && !buffer.empty())
    throw Error(Code::invalid_argument, "allreduce: `values` is null");
  const Values values(*state_->session(), buffer, layout, size_of(type));
  // To the votes, a complex number is two real ones. Only the tag tells them apart.
  static constexpr Tag kComplex("complex"), kReal("real");
  const Tag tag = is_complex(type) ? kComplex : kReal;
  if (is_complex(type)) type = type == Scalar::complex_f32 ? Scalar::f32 : Scalar::f64;
  const Arguments arguments{Operation::allreduce, 0, type, reduction, 0, values.size(), 0, tag};
  state_->run_whole("allreduce", [&] {
    if (fits_in_votes(values, arguments)) return reduce_in_votes(*state_, values, arguments);
    const std::size_t most =
        is_one_node(*state_) ? kMostBytesEverywhereInANode : kMostBytesEverywhere;
    if (values.size() <= most / size()) return reduce_everywhere(*state_, values, arguments);
    reduce_in_slices(*state_, values, arguments);
  });
}

}  // namespace landfall
