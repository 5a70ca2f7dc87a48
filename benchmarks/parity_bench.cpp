// parity-bench: parity across groups of nodes against the plain second copy, for the time of a
// checkpoint, the time to rebuild a lost node, and the memory. journal/parity.md has the results.

#include <fmt/format.h>
#include <isa-l/crc64.h>
#include <isa-l/raid.h>

#include <CLI/CLI.hpp>
#include <climits>

#include "base/copy.hpp"
#include "base/hash.hpp"
#include "landfall/landfall.hpp"
#include "settings/checked_option.hpp"
#include "slowest_rank.hpp"

namespace {

using Counts = std::vector<std::uint64_t>;
using Span = std::span<std::byte>;

/// Ranks at the same position on `members` nodes that lie evenly apart. Each cuts its image into a
/// chunk for every other member, and keeps the XOR of the chunks that it gets. With two members,
/// that is the plain copy.
class Group {
 public:
  /// Chunks arrive in `rounds` parts, so that the staging area is small.
  Group(landfall::Job& job, std::size_t bytes, int members, int rounds)
      : job_(job),
        members_(members),
        stride_(job.size() / members),
        own_(job.rank() / stride_),
        rounds_(members == 2 ? 1 : rounds),
        part_((bytes / (members - 1) / rounds_ + 4095) / 4096 * 4096),
        image_(job.allocate_private<std::byte>(part_ * rounds_ * (members - 1))),
        parity_(job.allocate_private<std::byte>(part_ * rounds_)),
        staging_(job.allocate_private<std::byte>(members == 2 ? 0 : part_ * (members - 1))) {}

  /// Of two checkpoints.
  std::size_t bytes_needed() const {
    return 2 * (image_.size() + parity_.size()) + staging_.size();
  }

  void save(std::span<const std::byte> state) {
    constexpr std::size_t kSlice = 64 << 10;
    for (std::size_t at = 0; at < state.size(); at += kSlice) {
      const auto slice = state.subspan(at, std::min(kSlice, state.size() - at));
      checksum_ = crc64_ecma_refl(checksum_, reinterpret_cast<const unsigned char*>(slice.data()),
                                  slice.size());
      landfall::stream_copy(&image_[at], slice);
    }
    landfall::finish_streaming();
    for (int round = 0; round < rounds_; ++round) {
      Exchange exchange(job_.size());
      for (int other = 0; other < members_; ++other) {
        if (other == own_) continue;
        exchange.to[rank_of(other)] = exchange.from[rank_of(other)] = part_;
        exchange.offsets[rank_of(other)] = offset_for(other, round);
      }
      combine(image_, exchange, Span(parity_).subspan(round * part_, part_));
    }
  }

  /// Node 0 gets each chunk back from its keeper's parity and from the other members' chunks.
  void rebuild() {
    const bool is_hit = job_.node_of(rank_of(0)) == 0;
    for (int keeper = 1; keeper < members_; ++keeper) {
      for (int round = 0; round < rounds_; ++round) {
        Exchange exchange(job_.size());
        Span result;
        if (is_hit && own_ == 0) {
          for (int other = 1; other < members_; ++other) exchange.from[rank_of(other)] = part_;
          result = Span(image_).subspan(offset_for(keeper, round), part_);
        } else if (is_hit) {
          exchange.to[rank_of(0)] = part_;
          exchange.offsets[rank_of(0)] = own_ == keeper ? round * part_ : offset_for(keeper, round);
        }
        combine(own_ == keeper ? parity_ : image_, exchange, result);
      }
    }
  }

  Span image() const { return image_; }

 private:
  struct Exchange {
    explicit Exchange(int ranks) : to(ranks), offsets(ranks), from(ranks) {}

    Counts to;
    Counts offsets;
    Counts from;
  };

  int rank_of(int member) const { return job_.rank() % stride_ + member * stride_; }
  std::size_t offset_for(int keeper, int round) const {
    return ((keeper < own_ ? keeper : keeper - 1) * rounds_ + round) * part_;
  }

  void combine(Span source, const Exchange& exchange, Span result) {
    job_.world().alltoallv(source, {exchange.to, exchange.offsets},
                           members_ == 2 ? result : Span(staging_), {exchange.from});
    if (members_ == 2 || result.empty()) return;
    std::vector<void*> vectors(members_, result.data());
    for (int each = 0; each < members_ - 1; ++each) vectors[each] = &staging_[each * part_];
    xor_gen(members_, static_cast<int>(part_), vectors.data());
  }

  landfall::Job& job_;
  int members_;
  int stride_;
  int own_;
  int rounds_;
  std::size_t part_;
  landfall::Buffer<std::byte> image_;
  landfall::Buffer<std::byte> parity_;
  landfall::Buffer<std::byte> staging_;
  std::uint64_t checksum_ = 0;
};

void measure(landfall::Job& job, std::size_t bytes, int members, int rounds) {
  constexpr int kRepeats = 5;
  std::vector<std::uint64_t> words(bytes / sizeof(std::uint64_t));
  const auto state = std::as_bytes(std::span(words));
  landfall::Random random(job.rank());
  Group group(job, bytes, members, rounds);
  std::vector<double> saves;
  std::vector<double> rebuilds;
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    std::ranges::generate(words, [&] { return random.next(); });
    saves.push_back(milliseconds_of(job.world(), [&] { group.save(state); }));
    if (job.node() == 0) std::ranges::fill(group.image(), std::byte{});
    rebuilds.push_back(milliseconds_of(job.world(), [&] { group.rebuild(); }));
    if (!std::ranges::equal(state, group.image().first(state.size())))
      throw std::runtime_error("the rebuilt image is wrong");
  }
  if (job.rank() != 0) return;
  fmt::print(R"({{"members":{},"checkpoint_ms":{:.1f},"rebuild_ms":{:.1f},"memory":{:.2f}}})"
             "\n",
             members, median(saves), median(rebuilds),
             static_cast<double>(group.bytes_needed()) / static_cast<double>(bytes));
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times parity against a second copy. Run it on 4, 8 or 16 equal nodes.");
  std::size_t bytes = 8 << 20;
  int rounds = 4;
  landfall::add_size(app, "--state", "Each rank's state", bytes);
  landfall::add_count(app, "--rounds", "Parts in which a chunk travels", rounds, 1, INT_MAX);
  CLI11_PARSE(app, argc, argv);
  landfall::Job job;
  for (const int members : {2, 4, 8}) {
    if (job.nodes() % members == 0) measure(job, bytes, members, rounds);
  }
  return 0;
} catch (const std::exception& error) {
  landfall::print_failure("parity-bench", error.what());
  return 1;
}
