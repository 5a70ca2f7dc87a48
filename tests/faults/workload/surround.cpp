#include "surround.hpp"

#include <cstring>
#include <optional>
#include <thread>

#include "plans.hpp"

namespace workload {
namespace {

using Bytes = std::vector<std::byte>;

constexpr std::uint64_t kLatestMicroseconds = 5000;
constexpr std::uint32_t kDamage = 0x01010101;
constexpr std::size_t kMostLentBytes = 4096;

Bytes contents_of(std::size_t bytes, std::uint64_t tag) {
  Bytes contents(bytes);
  fill(contents, tag);
  return contents;
}

/// The first aligned word of `place`, if it has one.
std::uint32_t* word_in(std::span<std::byte> place) {
  void* first = place.data();
  std::size_t room = place.size();
  return static_cast<std::uint32_t*>(std::align(4, 4, first, room));
}

/// Changes what `place` holds so that one put, or one addition to its first word, undoes it.
void damage(std::span<std::byte> place) {
  if (std::uint32_t* word = word_in(place)) {
    *word -= kDamage;
  } else {
    place[0] = ~place[0];
  }
}

}  // namespace

/// Who does what in one step. All members draw the same.
class Surround::Cast {
 public:
  Cast(Group& group, int distance, Draw& shared)
      : group_(&group),
        distance_(distance),
        late_(shared.one_in(3) ? -1 : shared.member(group.team.size())),
        only_late_visits_(shared.one_in(2)),
        seed_(shared.next()) {}

  Group& group() const { return *group_; }
  int me() const { return group_->team.rank(); }
  int host() const { return (me() + distance_) % group_->team.size(); }
  int host_in_world() const { return group_->team.world_rank(host()); }
  int visitor() const { return (me() + group_->team.size() - distance_) % group_->team.size(); }

  bool visits_before(int member) const { return !only_late_visits_ || member == late_; }
  /// Choices about the buffers of `member`, on which it and its visitor agree.
  Draw about(int member) const { return Draw(tag_of(seed_, member)); }
  void wait_if_late() const {
    if (me() != late_) return;
    std::this_thread::sleep_for(std::chrono::microseconds(Draw(seed_).size(kLatestMicroseconds)));
  }

 private:
  Group* group_;
  int distance_;
  int late_;
  bool only_late_visits_;
  std::uint64_t seed_;
};

struct Surround::Sights {
  Sights(const Transfer& transfer, Step step, Draw draw)
      : sent(reachable(transfer.sent(step), draw)),
        received(reachable(transfer.received(step), draw)),
        old_tag(draw.next()),
        later_tag(draw.next()),
        mends(!draw.one_in(3)),
        overwrites(draw.one_in(2)),
        in_place(transfer.buffers().in_place()) {
    if (in_place) (draw.one_in(2) ? sent : received).reset();  // They may overlap.
  }

  static std::optional<Transfer::Block> reachable(const std::vector<Transfer::Block>& blocks,
                                                  Draw& draw) {
    if (blocks.empty()) return {};
    const Transfer::Block& block = blocks[draw.below(blocks.size())];
    if (block.range.bytes == 0 || block.area->memory() != Memory::symmetric) return {};
    return block;
  }

  std::optional<Transfer::Block> sent;
  std::optional<Transfer::Block> received;
  std::uint64_t old_tag;    ///< Of the received block before the step.
  std::uint64_t later_tag;  ///< Of what the visitor puts after it.
  bool mends;               ///< The block to send is only right once the visitor has been there.
  bool overwrites;          ///< The visitor puts on both blocks after the step.
  bool in_place;            ///< Until the step, the received block's bytes may be for sending.
};

Surround::Surround(Rank& rank, const Buffers& buffers)
    : rank_(&rank),
      job_(&rank.job()),
      history_(&rank.history()),
      buffers_(&buffers),
      depot_(&rank.new_area(Memory::symmetric, 2 * kMostLentBytes)) {}

void Surround::run_exchange(Draw& shared) {
  const bool planned = shared.one_in(2);
  const std::uint32_t plan_number = rank_->count_sequence();
  Group* group = rank_->any_group(shared);
  if (group == nullptr) return;
  const int members = group->team.size();
  const Shape shape(Shape::any_pattern(shared), members, rank_->block(), shared);
  const int distance = shared.member(members);
  const std::uint64_t seed = shared.next();
  const auto transfer_of = [&](int member) {
    Draw draw(tag_of(seed, member));
    return Transfer(*rank_, member, members, shape, buffers_->any(draw, seed), draw);
  };
  Transfer mine = transfer_of(group->team.rank());
  const Transfer hosts = transfer_of((group->team.rank() + distance) % members);

  if (!planned) {
    Sequence ahead = group->steps;
    ahead.advance();  // The barrier that opens the visits.
    const Step step = ahead.advance();
    return run_step(
        Cast(*group, distance, shared), mine, hosts, step, [] {},
        [&] {
          history_->call(shape.name(), group->steps.advance(),
                         [&] { run_either_way(group->team, mine.exchange(), rank_->own()); });
        });
  }
  std::optional<landfall::Plan> plan;
  history_->call("plan", group->steps.advance(), [&] { plan = group->team.plan(mine.exchange()); });
  Sequence steps = rank_->join_sequence(plan_number, *group);
  bool released = false;
  const auto maybe_release = [&] {
    if (released || rank_->own().one_in(2)) return;
    history_->call("release", [&] { plan->release(); });
    released = true;
  };
  for (std::uint64_t left = shared.size(3); left > 0; --left) {
    const Step step = steps.advance();
    released = false;
    run_step(Cast(*group, distance, shared), mine, hosts, step, maybe_release, [&] {
      maybe_release();
      history_->call("start", step, [&] { plan->start(); });
      history_->call("wait", step, [&] { plan->wait(); });
    });
  }
}

void Surround::run_step(const Cast& cast, Transfer& mine, const Transfer& hosts, Step step,
                        const std::function<void()>& arrive, const std::function<void()>& call) {
  const Sights here(mine, step, cast.about(cast.me()));
  const Sights there(hosts, step, cast.about(cast.host()));
  mine.buffers().send.verify("held");
  mine.buffers().receive.verify("held");
  if (here.received && !here.in_place)
    here.received->area->write(here.received->range, here.old_tag);
  mine.prepare(step);
  if (here.sent && here.mends && cast.visits_before(cast.visitor())) damage(here.sent->place());
  rank_->barrier(cast.group());

  const Bytes deposited = lend_blocks(cast, mine, here, step);
  arrive();
  cast.wait_if_late();
  if (cast.visits_before(cast.me())) visit_before(cast, there);
  call();
  take_back_loans();
  visit_after(cast, there);
  if (!deposited.empty()) {
    get("put_before", depot_->bytes({kMostLentBytes, deposited.size()}), deposited,
        cast.host_in_world(), true);
  }
  end_visits(cast.group());

  for (const auto& block : {here.sent, here.received}) {
    if (!block || !here.overwrites) continue;
    block->area->expect(block->range, here.later_tag);
    block->area->verify("put_after", block->range);
  }
  for (const Transfer::Block& block : mine.received(step)) {
    block.area->verify("put_before", block.range);
  }
  mine.consume();
}

Bytes Surround::lend_blocks(const Cast& cast, const Transfer& mine, const Sights& here, Step step) {
  const int host = cast.host_in_world();
  const auto draw_place = [&](const std::vector<Transfer::Block>& blocks) -> std::span<std::byte> {
    if (blocks.empty() || rank_->own().one_in(3)) return {};
    const Transfer::Block& block = blocks[rank_->own().below(blocks.size())];
    const bool is_visited =
        block.area->memory() == Memory::symmetric && (here.sent || here.received);
    return block.place().first(is_visited ? 0 : std::min(block.range.bytes, kMostLentBytes));
  };
  fetch_again(draw_place(mine.sent(step)), host);
  const std::span<std::byte> place = draw_place(mine.received(step));
  if (place.empty() || here.in_place) return {};
  if (rank_->own().one_in(2)) {
    history_->call("start_get", [&] {
      job_->start_get(place, depot_->bytes({kMostLentBytes, place.size()}).data(), host);
    });
    return {};
  }
  Bytes contents(place.begin(), place.end());
  history_->call("start_put", [&] {
    job_->start_put(depot_->bytes({kMostLentBytes, place.size()}).data(), place, host);
  });
  return contents;
}

void Surround::fetch_again(std::span<std::byte> place, int host) {
  if (place.empty()) return;
  place = place.first(std::min(place.size(), kMostLentBytes));
  std::byte* depot = depot_->bytes({0, place.size()}).data();
  history_->call("put", [&] { job_->put(depot, place, host); });
  history_->call("fence", [&] { job_->fence(host); });
  damage(place);
  history_->call("start_get", [&] { job_->start_get(place, depot, host); });
}

void Surround::end_visits(Group& group) {
  rank_->barrier(group);
  take_back_loans();
  depot_->write(depot_->all(), rank_->own().next());
}

void Surround::visit_before(const Cast& cast, const Sights& sights) {
  const int host = cast.host_in_world();
  if (const auto& block = sights.received; block && !sights.in_place) {
    const bool spoils = !rank_->own().one_in(3);
    if (!spoils || rank_->own().one_in(4)) {
      get("get_before", block->place(), contents_of(block->range.bytes, sights.old_tag), host,
          !spoils);
    }
    if (spoils) spoil(block->place(), host);
  }
  if (const auto& block = sights.sent; block && sights.mends) {
    mend(block->place(), contents_of(block->range.bytes, block->tag), host);
  }
  settle(host);
}

void Surround::visit_after(const Cast& cast, const Sights& sights) {
  const int host = cast.host_in_world();
  if (const auto& block = sights.received; block && rank_->own().one_in(2)) {
    get("elsewhere", block->place(), contents_of(block->range.bytes, block->tag), host,
        !sights.overwrites);
  }
  for (const auto& block : {sights.sent, sights.received}) {
    if (!block || !sights.overwrites) continue;
    put(block->place(), contents_of(block->range.bytes, sights.later_tag), host);
  }
}

void Surround::run_allreduce(Draw& shared) {
  Group* group = rank_->any_group(shared);
  if (group == nullptr) return;
  const int members = group->team.size();
  const int distance = shared.member(members);
  const Cast cast(*group, distance, shared);
  const std::size_t room = buffers_->symmetric().send.all().bytes / sizeof(std::uint64_t);
  const std::size_t count = shared.size(std::min(room, 1 + rank_->block() / 4));
  const Range range{0, count * sizeof(std::uint64_t)};
  const std::uint64_t tag = shared.next();
  const auto multiple = [&](std::uint64_t factor) {
    std::vector<std::uint64_t> words(count);
    for (std::size_t i = 0; i < count; ++i) words[i] = tag_of(tag, i) * factor;
    const auto bytes = std::as_bytes(std::span(words));
    return Bytes(bytes.begin(), bytes.end());
  };
  const Bytes sums = multiple(members * (members + 1) / 2);
  const Bytes later = contents_of(range.bytes, tag);
  const auto area_of = [&](int member) {
    Draw draw = cast.about(member);
    return &buffers_->any(draw, tag).send;
  };
  Area& mine = *area_of(cast.me());
  Area& hosts = *area_of(cast.host());
  const bool visited = mine.memory() == Memory::symmetric;
  const bool visits = hosts.memory() == Memory::symmetric;
  const bool overwrites = shared.one_in(2);
  const int host = cast.host_in_world();

  mine.verify("held");
  mine.write(range.offset, multiple(cast.me() + 1));
  if (visited && cast.visits_before(cast.visitor())) damage(mine.bytes(range));
  rank_->barrier(*group);

  cast.wait_if_late();
  if (visits && cast.visits_before(cast.me())) {
    mend(hosts.bytes(range), multiple(cast.host() + 1), host);
    settle(host);
  }
  if (!visited && rank_->own().one_in(2)) fetch_again(mine.bytes(range), host);
  history_->call("allreduce", group->steps.advance(), [&] {
    group->team.allreduce(mine.bytes(range).data(), count, landfall::scalar_of<std::uint64_t>(),
                          landfall::Reduction::sum);
  });
  take_back_loans();
  if (visits && rank_->own().one_in(2))
    get("elsewhere", hosts.bytes(range), sums, host, !overwrites);
  if (visits && overwrites) put(hosts.bytes(range), later, host);
  end_visits(*group);

  mine.expect(range.offset, visited && overwrites ? later : sums);
  mine.verify(visited && overwrites ? "put_after" : "put_before", range);
  mine.verify("guard");
}

void Surround::mend(std::span<std::byte> place, std::span<const std::byte> contents, int host) {
  std::uint32_t* word = word_in(place);
  if (word == nullptr || rank_->own().one_in(2)) return put(place, contents, host);
  const bool fetches = rank_->own().one_in(2);
  history_->call("atomic", [&] {
    job_->atomic(landfall::Atomic::add, word, sizeof *word, kDamage, 0, host, fetches);
  });
}

void Surround::spoil(std::span<std::byte> place, int host) {
  mend(place, contents_of(place.size(), rank_->own().next()), host);
}

void Surround::put(std::span<std::byte> place, std::span<const std::byte> contents, int host) {
  if (rank_->own().one_in(2)) {
    return history_->call("put", [&] { job_->put(place.data(), contents, host); });
  }
  Area& source = lend(place.size());
  source.write(0, contents);
  history_->call("start_put",
                 [&] { job_->start_put(place.data(), source.bytes(source.all()), host); });
}

void Surround::get(std::string_view check, std::span<std::byte> place,
                   std::span<const std::byte> wanted, int host, bool alone) {
  Area& seen = lend(place.size());
  seen.expect(0, wanted);
  if (alone && rank_->own().one_in(2)) {
    started_gets_.emplace_back(&seen, check);
    return history_->call("start_get",
                          [&] { job_->start_get(seen.bytes(seen.all()), place.data(), host); });
  }
  history_->call("get", [&] { job_->get(seen.bytes(seen.all()), place.data(), host); });
  seen.verify(check);
}

Area& Surround::lend(std::size_t bytes) {
  if (rank_->own().one_in(2)) return loans_.emplace_back(*history_, bytes);
  landfall::Allocation allocation;
  history_->call("allocate_private", [&] { allocation = job_->allocate_private_bytes(bytes); });
  return loans_.emplace_back(*history_, Memory::engine_private, std::move(allocation));
}

void Surround::take_back_loans() {
  for (const auto& [seen, check] : std::exchange(started_gets_, {})) seen->verify(check);
  for (Area& loan : loans_) loan.write(loan.all(), 0);
  loans_.clear();
}

void Surround::settle(int host) {
  const std::uint64_t how = rank_->own().below(4);
  if (how == 0) history_->call("fence", [&] { job_->fence(host); });
  if (how == 1) history_->call("flush", [&] { job_->flush(host); });
}

}  // namespace workload
