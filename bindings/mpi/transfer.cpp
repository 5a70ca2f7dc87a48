#include "transfer.hpp"

#include <functional>
#include <numeric>

#include "mismatch.hpp"
#include "rounds.hpp"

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
void Transfer::begin(Series& series, bool vetoes, Launch launch) {
  if (vetoes) {
    number_ = series.calls++;
    vetoed_ = true;
    return launch(kVeto);
  }
  packed_send_ = {};
  Area receive;
  if (call_.receive.plain() && !call_.keeps_own_block) {
    receive = call_.receive.area();
  } else {
    packed_receive_ = scratch_.take(call_.receive.total_size());
    receive.bytes = packed_receive_.bytes();
    received_sizes_ = call_.receive.sizes();
  }
  Area send = call_.send.plain() ? call_.send.area() : Area{};
  if (!call_.send.plain() || overlap(send.bytes, receive.bytes)) send = packed_send();

  number_ = series.calls++;
  const int rank = series.team.rank();
  vetoed_ = call_.bytes_to(rank) != call_.room_for(rank);
  try {
    if (!vetoed_) {
      return launch({.pattern = traits_of(call_.operation).pattern,
                     .send = send.bytes,
                     .receive = receive.bytes,
                     .root = call_.root,
                     .send_layout = {call_.send.sizes(), send.offsets},
                     .receive_layout = {call_.receive.sizes(), receive.offsets}});
    }
  } catch (const Error& error) {
    if (error.code() != Code::invalid_argument) throw;
  }
  vetoed_ = true;
  launch(kVeto);
}

/// Collective, after a veto or a mismatch: sends the blocks again, at the sizes that their senders
/// gave. `team` is for this call alone, since later calls may have begun. After start() it makes no
/// MPI call, since a send side that is still to be packed is plain.
void Transfer::resend(const Team& team, const std::vector<std::uint64_t>& incoming) {
  const std::vector<std::uint64_t> outgoing = call_.bytes_to_each(team.size());
  Area send = packed_send();
  if (call_.send.sizes().size() == 1) send.offsets.resize(team.size());
  packed_receive_ = scratch_.take(std::reduce(incoming.begin(), incoming.end()));
  team.run({.pattern = Pattern::alltoallv,
            .send = send.bytes,
            .receive = packed_receive_.bytes(),
            .send_layout = {outgoing, send.offsets},
            .receive_layout = {incoming}});
  received_sizes_ = is_scatter(call_.operation) ? std::vector{incoming[call_.root]} : incoming;
}

void Transfer::run_again(const Series& series, Progress& progress, bool wants_rounds) {
  const Team team = series.team_for(number_);
  const auto [incoming, in_rounds, splits] = agree(
      team, call_, {.is_able = true, .wants = wants_rounds, .can_split = Rounds::can_split(call_)});
  if (!in_rounds) return resend(team, incoming);
  packed_receive_ = {};
  received_sizes_.clear();
  // Pieces of other sizes could land on what is yet to be sent.
  if (call_.swaps_in_place && incoming != call_.send.sizes()) packed_send();
  Rounds{team, call_, incoming, splits, packed_send_.bytes()}.run(scratch_, packer_, progress);
}

void Transfer::run(Series& series, Progress& progress) {
  const bool wants_rounds = Rounds::would_help(call_);
  bool agreed = true;
  try {
    begin(series, wants_rounds,
          [&](const Exchange& exchange) { progress.run(series.team, exchange); });
  } catch (const Error& error) {
    if (error.code() != Code::mismatch) throw;
    agreed = false;
  }
  if (!agreed || vetoed_) run_again(series, progress, wants_rounds);
  finish();
}

void Transfer::start(Series& series) {
  const std::scoped_lock lock(mutex_);
  begin(series, false, [&](const Exchange& exchange) { step_ = series.team.start(exchange); });
  series_ = series;
}

template <class Await>
bool Transfer::advance(Await is_done) {
  if (step_) {
    bool agreed = !vetoed_;
    try {
      if (!is_done(*step_)) return false;
    } catch (const Error& error) {
      agreed = error.code() != Code::mismatch;
      if (agreed) failure_ = std::current_exception();
    }
    step_.reset();
    if (!agreed) {
      resending_ = Progress::in_background("landfall-resend", [this] {
        const Team team = series_->team_for(number_);
        resend(team, agree(team, call_, {}).incoming);
      });
    }
  }
  return !resending_.valid() ||
         resending_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

bool Transfer::test() {
  const std::scoped_lock lock(mutex_);
  return advance(std::mem_fn(&Plan::test));
}

bool Transfer::nudge() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock && advance(std::mem_fn(&Plan::test));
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
    if (resending_.valid()) resending_.get();
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }
  const std::vector<std::uint64_t> sizes = std::exchange(received_sizes_, {});
  if (!call_.keeps_own_block) call_.receive.unpack(packer_, packed_receive_.bytes(), sizes);
  packed_send_ = {};
  packed_receive_ = {};
}

}  // namespace landfall::mpi
