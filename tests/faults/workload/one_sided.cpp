#include "one_sided.hpp"

#include <array>
#include <thread>

namespace workload {
namespace {

constexpr std::size_t kMostPuts = 6;
constexpr std::size_t kProbeBytes = 1024;
constexpr int kBulkPuts = 32;

}  // namespace

OneSided::OneSided(Rank& rank)
    : rank_(&rank),
      job_(&rank.job()),
      history_(&rank.history()),
      target_area_(&rank.new_area(Memory::symmetric, kMostPuts * (rank.block() + kProbeBytes))),
      fetched_(&rank.new_area(Memory::engine_private, target_area_->all().bytes)) {
  for (const Memory memory : {Memory::ordinary, Memory::engine_private, Memory::symmetric}) {
    sources_.push_back(&rank.new_area(memory, target_area_->all().bytes));
  }
  history_->call("allocate", rank.world().steps.advance(),
                 [&] { words_ = job_->allocate<Words>(1); });
}

std::uint64_t* OneSided::spare_word() const { return &words_[0].spare; }

int OneSided::ahead(int distance) const {
  return (job_->rank() + distance + job_->size()) % job_->size();
}

std::vector<OneSided::Put> OneSided::draw_puts(int source, bool overlapping) const {
  Draw draw(tag_of(round_, source));
  std::vector<Put> puts(1 + draw.below(kMostPuts));
  const std::size_t room = target_area_->all().bytes / puts.size();
  for (std::size_t i = 0; i < puts.size(); ++i) {
    const std::size_t bytes = draw.size(room);
    const std::size_t offset = (overlapping ? 0 : i * room) + draw.size(room - bytes + 1) - 1;
    puts[i] = {{offset, bytes}, draw.next()};
  }
  return puts;
}

void OneSided::put(const Put& put, int target) {
  Area& source = any_source();
  std::byte* place = target_area_->bytes(put.range).data();
  source.write(put.range, put.tag);
  if (rank_->own().one_in(2)) {
    history_->call("put", [&] { job_->put(place, source.bytes(put.range), target); });
  } else {
    history_->call("start_put",
                   [&] { finish(job_->start_put(place, source.bytes(put.range), target)); });
  }
  source.write(put.range, ~put.tag);  // The source is the caller's again.
}

void OneSided::finish(landfall::TransferId transfer) {
  if (!rank_->own().one_in(4)) return job_->wait(transfer);
  while (!job_->test(transfer)) std::this_thread::sleep_for(std::chrono::microseconds(100));
}

Area& OneSided::any_source() { return *sources_[rank_->own().below(sources_.size())]; }

void OneSided::fence(int target) {
  if (rank_->own().one_in(4)) return history_->call("fence_all", [&] { job_->fence_all(); });
  history_->call("fence", [&] { job_->fence(target); });
}

void OneSided::read_back(const Put& put, int target) {
  Area& seen = any_source();
  const std::byte* place = target_area_->bytes(put.range).data();
  seen.write(put.range, ~put.tag);
  seen.expect(put.range, put.tag);
  if (rank_->own().one_in(2)) {
    history_->call("get", [&] { job_->get(seen.bytes(put.range), place, target); });
  } else {
    history_->call("start_get",
                   [&] { finish(job_->start_get(seen.bytes(put.range), place, target)); });
  }
  seen.verify("get");
  seen.write(put.range, ~put.tag);
}

/// The get is still open when the next put, which may overlap it, follows its fence.
void OneSided::read_between(const Put& put, const Put& next, int target) {
  landfall::TransferId get{};
  fetched_->expect(put.range, put.tag);
  history_->call("start_get", [&] {
    get =
        job_->start_get(fetched_->bytes(put.range), target_area_->bytes(put.range).data(), target);
  });
  fence(target);
  this->put(next, target);
  history_->call("finish_get", [&] { finish(get); });
  fetched_->verify("get", put.range);
}

void OneSided::signal(std::uint64_t* word, int target) {
  history_->call("put_signal",
                 [&] { job_->put_signal_bytes(word, word, 0, word, round_, target); });
}

void OneSided::await(std::uint64_t* word, std::uint64_t value) {
  std::uint64_t seen = 0;
  history_->call("wait_until",
                 [&] { seen = job_->wait_until(word, landfall::Compare::at_least, value); });
  history_->compared_value("signal", seen == value);
}

void OneSided::run_puts(Notice notice, Draw& shared) {
  ++round_;
  const int distance = shared.member(job_->size());
  const int detour = shared.member(job_->size());
  const bool overlapping = shared.one_in(2);
  const int target = ahead(distance);
  target_area_->verify("put_again");
  rank_->barrier(rank_->world());

  const std::vector<Put> puts = draw_puts(job_->rank(), overlapping);
  for (const Put& each : std::span(puts).first(puts.size() - 1)) {
    put(each, target);
    if (!overlapping) continue;
    fence(target);
    if (rank_->own().one_in(8)) read_back(each, target);
    if (!rank_->own().one_in(4)) continue;
    read_between(each, {each.range, ~each.tag}, target);
    fence(target);
    put(each, target);
    fence(target);
  }
  const std::vector<Put> arriving = draw_puts(ahead(-distance), overlapping);
  for (const Put& each : arriving) target_area_->expect(each.range, each.tag);
  finish_with(notice, puts.back(), distance, detour);
  target_area_->verify("put");
  for (const Put& each : arriving) target_area_->write(each.range, rank_->own().next());
}

void OneSided::finish_with(Notice notice, const Put& last, int distance, int detour) {
  Words& words = words_[0];
  const int target = ahead(distance);
  if (notice == Notice::signal_set || notice == Notice::signal_add) {
    const bool adds = notice == Notice::signal_add;
    std::uint64_t* word = adds ? &words.added : &words.set;
    const auto how = adds ? landfall::Signal::add : landfall::Signal::set;
    const std::uint64_t value = adds ? 1 : round_;
    std::byte* place = target_area_->bytes(last.range).data();
    Area& source = any_source();
    source.write(last.range, last.tag);
    history_->call("put_signal", [&] {
      const auto bytes = source.bytes(last.range);
      if (rank_->own().one_in(2)) return job_->put_signal(place, bytes, word, value, target, how);
      finish(job_->start_put_signal(place, bytes, word, value, target, how));
    });
    source.write(last.range, ~last.tag);
    return await(word, adds ? ++additions_ : round_);
  }
  put(last, target);
  if (notice == Notice::barrier) return rank_->barrier(rank_->world());
  if (notice == Notice::fenced_put) {
    fence(target);
    history_->call("put", [&] { job_->put(&words.set, std::array{round_}, target); });
  } else if (notice == Notice::fenced_atomic) {
    fence(target);
    history_->call("atomic_swap", [&] { job_->atomic_swap(&words.set, round_, target); });
  } else {
    if (notice == Notice::flush) history_->call("flush", [&] { job_->flush(target); });
    if (notice == Notice::flush_all) history_->call("flush_all", [&] { job_->flush_all(); });
    // The news goes by way of a third rank, so that only the flush orders it after the puts.
    signal(&words.relay, ahead(detour));
    await(&words.relay, round_);
    signal(&words.set, ahead(distance - detour));
  }
  await(&words.set, round_);
}

template <class T>
void OneSided::check_atomics(T* word, int target) {
  const auto first = static_cast<T>(rank_->own().next());
  const auto addend = static_cast<T>(rank_->own().next());
  const auto second = static_cast<T>(rank_->own().next());
  const auto fetch = [&](std::string_view name, T wanted, const std::function<T()>& call) {
    T old = 0;
    history_->call(name, [&] { old = call(); });
    history_->compared_value("atomic", old == wanted);
  };
  history_->call("atomic_swap", [&] { job_->atomic_swap(word, first, target); });
  history_->call("atomic_add", [&] { job_->atomic_add(word, addend, target); });
  fence(target);
  fetch("atomic_compare_swap", first + addend,
        [&] { return job_->atomic_compare_swap(word, first + addend, second, target); });
  fetch("atomic_compare_swap", second,
        [&] { return job_->atomic_compare_swap(word, ~second, first, target); });
  fetch("atomic_swap", second, [&] { return job_->atomic_swap(word, first, target); });
}

void OneSided::run_atomics(Draw& shared) {
  const int target = ahead(shared.member(job_->size()));
  rank_->barrier(rank_->world());
  // All ranks draw from one counter. The checker looks for tickets lost or given twice.
  history_->call_for_value("atomic_fetch_add", {0, ++ticket_rounds_}, [&] {
    return job_->atomic_fetch_add(&words_[0].tickets, 1, job_->size() - 1);
  });
  if (shared.one_in(2)) return check_atomics(&words_[0].wide, target);
  check_atomics(&words_[0].narrow, target);
}

void OneSided::run_beside_far_target(bool bulk) {
  const int far = job_->size() - 1;
  if (job_->node() == job_->node_of(far)) return;
  int near = ahead(1);
  while (near != job_->rank() &&
         (job_->node_of(near) == job_->node() || job_->node_of(near) == job_->node_of(far))) {
    near = (near + 1) % job_->size();
  }
  const auto source = sources_[0]->bytes({0, bulk ? rank_->block() : kProbeBytes});
  const auto fenced_puts = [&](int target, int count) {
    for (int i = 0; i < count; ++i) {
      job_->put(target_area_->bytes({}).data(), source, target);
      job_->fence(target);
    }
  };
  // So many puts may rightly wait for staging room, which is why they are timed apart.
  if (bulk) history_->call("bulk_far", [&] { fenced_puts(far, kBulkPuts); });
  history_->call(bulk ? "flush_near_bulk" : "flush_near", [&] {
    if (!bulk) fenced_puts(far, 3);
    fenced_puts(near, 3);
    job_->flush(near);
  });
  history_->call(bulk ? "flush_far_bulk" : "flush_far", [&] { job_->flush(far); });
}

}  // namespace workload
