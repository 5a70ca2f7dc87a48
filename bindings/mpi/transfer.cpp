#include "transfer.hpp"

#include <functional>
#include <numeric>

namespace landfall::mpi {
namespace {

/// What a rank runs when it cannot run the call as it stands. No MPI call matches it, so the others
/// learn of that, and agreeing costs nothing while all is well.
constexpr Exchange kVeto = {.pattern = Pattern::broadcast};

bool overlap(std::span<const std::byte> a, std::span<const std::byte> b) {
  const std::less<> before;
  return before(a.data(), b.data() + b.size()) && before(b.data(), a.data() + a.size());
}

}  // namespace

Area Transfer::packed_send() {
  if (packed_send_.bytes().empty()) {
    packed_send_ = scratch_.take(call_.send.total_size());
    call_.send.pack(packer_, packed_send_.bytes());
  }
  return {packed_send_.bytes(), {}};
}

template <class Launch>
void Transfer::begin(const Series& series, bool vetoes, Launch launch) {
  number_ = series.calls();
  vetoed_ = vetoes;
  call_.receive.check_types(packer_);
  if (vetoes) {
    call_.send.check_types(packer_);
    return launch(kVeto);
  }
  packed_send_ = {};
  Area receive;
  if (lands_in_place()) {
    receive = call_.receive.area();
  } else {
    packed_receive_ = scratch_.take(call_.receive.total_size());
    receive.bytes = packed_receive_.bytes();
    received_sizes_ = call_.receive.sizes();
  }
  Area send = call_.send.plain() ? call_.send.area() : Area{};
  if (!call_.send.plain() ||
      (overlap(send.bytes, receive.bytes) && call_.overwrites_send(series.team.rank())))
    send = packed_send();

  const int rank = series.team.rank();
  vetoed_ = call_.bytes_to(rank) != call_.room_for(rank);
  try {
    if (!vetoed_) {
      return launch({.pattern = traits_of(call_.operation).pattern,
                     .send = send.bytes,
                     .receive = receive.bytes,
                     .root = call_.root,
                     .send_layout = {call_.send.sizes(), send.offsets},
                     .receive_layout = {call_.receive.sizes(), receive.offsets},
                     .tag = call_.tag});
    }
  } catch (const Error& error) {
    if (error.code() != Code::invalid_argument) throw;
  }
  vetoed_ = true;
  launch(kVeto);
}

Transfer::Retry Transfer::make_retry(const Series& series, RoundsVote vote) const {
  return {series.team_for(number_), Negotiation(call_, series.team.size(), vote)};
}

/// Launches a step that sends the blocks again, at the sizes that their senders gave. After start()
/// it makes no MPI call, since a send side that is still to be packed is plain.
template <class Launch>
void Transfer::resend(const Team& team, const std::vector<std::uint64_t>& incoming, Launch launch) {
  const int members = team.size();
  const std::vector<std::uint64_t> outgoing = call_.bytes_to_each(members);
  const auto launch_between = [&](Area send, Area receive) {
    if (call_.send.sizes().size() == 1) send.offsets.resize(members);
    if (receive.offsets.size() == 1) receive.offsets.resize(members);
    launch({.pattern = Pattern::alltoallv,
            .send = send.bytes,
            .receive = receive.bytes,
            .send_layout = {outgoing, send.offsets},
            .receive_layout = {incoming, receive.offsets}});
  };
  const auto packed_receive = [&] {
    packed_receive_ = {};
    packed_receive_ = scratch_.take(std::reduce(incoming.begin(), incoming.end()));
    received_sizes_ = is_scatter(call_.operation) ? std::vector{incoming[call_.root]} : incoming;
    return Area{packed_receive_.bytes(), {}};
  };
  const bool packs =
      !call_.send.plain() || !packed_send_.bytes().empty() || call_.overwrites_send(team.rank());
  try {
    return launch_between(packs ? packed_send() : call_.send.area(),
                          lands_in_place() ? call_.receive.area() : packed_receive());
  } catch (const Error& error) {
    if (error.code() != Code::invalid_argument) throw;
  }
  // MPIs take layouts that a step refuses, such as receive blocks that overlap.
  launch_between(packed_send(), packed_receive());
}

bool Transfer::run_again(const Series& series, Progress& progress, int needed_rounds,
                         Rounds::Buffers& buffers) {
  Retry retry = make_retry(
      series, {.is_able = true, .can_split = Rounds::can_split(call_), .needed = needed_rounds});
  const auto run = [&](const Exchange& exchange) { progress.run(retry.team, exchange); };
  while (const auto step = retry.negotiation.next_step()) run(*step);
  const auto [incoming, count, splits, is_for_mpi] = retry.negotiation.result();
  if (is_for_mpi) {
    // Blocks of the vetoed step may have landed on what MPI is to send.
    if (call_.swaps_in_place && !packed_send_.bytes().empty())
      call_.send.unpack(packer_, packed_send_.bytes(), call_.send.sizes());
    return false;
  }
  if (count == 0) {
    buffers = {};
    resend(retry.team, incoming, run);
    return true;
  }
  packed_receive_ = {};
  received_sizes_.clear();
  if (Rounds::need_packed_send(call_, retry.team.rank(), incoming)) packed_send();
  const Rounds rounds{retry.team, call_, incoming, count, splits, packed_send_.bytes()};
  rounds.reserve(scratch_, buffers);
  rounds.run(buffers, packer_, progress);
  return true;
}

bool Transfer::run(const Series& series, Progress& progress) {
  const int needed_rounds = call_.is_on_device ? 0 : Rounds::needed_by(call_);
  Rounds::Buffers buffers;
  if (needed_rounds != 0) {
    // Now, while this rank can still fail alone. The members usually agree on just these sizes.
    const std::vector<std::uint64_t> room = call_.room_for_each(series.team.size());
    Rounds{series.team, call_, room, needed_rounds, Rounds::can_split(call_), {}}.prepare(scratch_,
                                                                                          buffers);
    if (Rounds::need_packed_send(call_, series.team.rank(), room)) packed_send();
  }
  try {
    try {
      begin(series, needed_rounds != 0 || call_.is_on_device,
            [&](const Exchange& exchange) { progress.run(series.team, exchange); });
    } catch (const Error& error) {
      if (error.code() != Code::mismatch) throw;
      vetoed_ = true;
    }
    if (vetoed_ && !run_again(series, progress, needed_rounds, buffers)) return false;
  } catch (const std::exception& error) {
    if (series.calls() == number_) throw;
    fail_on_all(job_, error);
  }
  finish();
  return true;
}

void Transfer::start(const Series& series) {
  const std::scoped_lock lock(mutex_);
  try {
    begin(series, false, [&](const Exchange& exchange) { step_ = series.team.start(exchange); });
  } catch (const std::exception& error) {
    if (series.calls() == number_) throw;
    fail_on_all(job_, error);
  }
  series_ = series;
}

/// Each step that has ended starts the next, so a resend needs no thread of its own.
template <class Await>
bool Transfer::run_steps(Await is_done) try {
  while (step_) {
    try {
      if (!is_done(*step_)) return false;
    } catch (const Error& error) {
      if (retry_ || error.code() != Code::mismatch) throw;
      vetoed_ = true;
    }
    step_.reset();
    if (!vetoed_) break;
    if (!retry_) retry_.emplace(make_retry(*series_, {}));
    const auto start = [&](const Exchange& exchange) { step_ = retry_->team.start(exchange); };
    if (const auto next = retry_->negotiation.next_step()) {
      start(*next);
    } else if (!std::exchange(retry_->has_resent, true)) {
      resend(retry_->team, retry_->negotiation.result().incoming, start);
    }
  }
  return true;
} catch (const std::exception& error) {
  fail_on_all(job_, error);
}

template <class Await>
bool Transfer::advance(Await is_done) {
  try {
    if (!run_steps(is_done)) return false;
  } catch (...) {
    failure_ = std::current_exception();
  }
  step_.reset();
  retry_.reset();
  return true;
}

bool Transfer::test() {
  const std::scoped_lock lock(mutex_);
  return advance(std::mem_fn(&Plan::test));
}

Transfer::Need Transfer::nudge() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return Need::a_look;
  if (advance(std::mem_fn(&Plan::test))) return Need::nothing;
  return retry_ ? Need::haste : Need::a_look;
}

void Transfer::wait() {
  const std::scoped_lock lock(mutex_);
  advance([](Plan& step) {
    step.wait();
    return true;
  });
}

void Transfer::finish() {
  {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }
  const std::vector<std::uint64_t> sizes = std::exchange(received_sizes_, {});
  try {
    if (!call_.keeps_own_block) call_.receive.unpack(packer_, packed_receive_.bytes(), sizes);
  } catch (const std::exception& error) {
    fail_on_all(job_, error);  // If this rank repeated the call, it would meet the others' next.
  }
  packed_send_ = {};
  packed_receive_ = {};
  scratch_.tidy();
}

}  // namespace landfall::mpi
