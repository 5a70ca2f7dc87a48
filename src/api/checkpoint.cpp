#include <fmt/format.h>

#include "api/output.hpp"
#include "api/team_state.hpp"
#include "checkpoint/checkpoints.hpp"
#include "runtime/session.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

thread_local detail::Language caller = detail::Language::cpp;

/// If one rank has a `refusal`, all throw. They have run their hooks, and must all run them again.
Checkpoints& prepare(Job& job, Team::State& world, Operation call,
                     const std::optional<Error>& refusal = {}) {
  job.check();
  // The steps that follow are ordinary collectives, which could pass for those of another call.
  std::int64_t refused = refusal ? job.rank() : -1;
  world.vote({call, 0, Scalar::i64, Reduction::max, 0, sizeof refused},
             std::as_writable_bytes(std::span(&refused, 1)));
  if (refusal) throw Error(*refusal);
  if (const auto rank = static_cast<int>(refused); rank >= 0) {
    throw Error(Code::invalid_argument,
                fmt::format("{}: an array of rank {} overlaps a released or started plan or halo",
                            to_string(call), rank),
                0, rank, job.node_of(rank));
  }
  Session& session = *world.session();
  if (!session.checkpoints) {
    session.checkpoints = std::make_shared<Checkpoints>(job, session.memory(),
                                                        *session.registration, *session.outputs);
  }
  return *session.checkpoints;
}

/// Checkpoints and restores make plain copies, which no step's region would refuse. A checkpoint
/// may take margins that are being filled, since a step after the restore fills them again.
void check_unclaimed(Session& session, const GivenParts& given, Operation operation) {
  const Session::Call call(session);
  const Claims claims = claims_of(call);
  for (std::size_t index = 0; index < given.size(); ++index) {
    const GivenPart& each = given[index];
    if (each.part.bytes == 0 || !claims.needs(extent_of(each.array))) continue;
    const std::string subject = fmt::format("{}: {}", to_string(operation), label_of(given, index));
    Side side{{0, 1, {0, each.array.size()}, 0}, {}, Packing(each.part.element_bytes)};
    if (each.stored && operation == Operation::checkpoint)
      side.packing.add(each.stored->section(each.part.box));
    const Footprint cells(side, each.array.data());
    operation == Operation::restore ? claims.check_write(cells, subject)
                                    : claims.check_read(cells, subject);
  }
}

/// Before the checkpoint's first step, so that no rank can confirm it, and a hook may make steps of
/// its own. A failure ends the job, since the buffer may be gone, and only a restart writes it
/// again.
void run_hooks(Job& job, Session& session) {
  job.check();
  CheckpointHooks::Run hooks(session.checkpoint_hooks);
  const auto give_up = [&](std::string_view why) {
    if (session.is_over()) return;  // A hook in C may even have freed the Job.
    job.abort(fmt::format("its hook before a checkpoint failed: {}", why));
  };
  while (const auto hook = hooks.next()) {
    try {
      (*hook)();
    } catch (const std::exception& error) {
      give_up(error.what());
    } catch (...) {
      // pthread_exit unwinds without a C++ exception, and must go on.
      const bool ends_thread = std::current_exception() == nullptr;
      give_up(ends_thread ? "its thread was ended" : "what it threw is no std::exception");
      if (ends_thread) throw;
    }
    const Session::Call throws_if_over(session);
  }
  keep_output(job, session, "its checkpoint ", [&] { session.outputs->flush(); });
}

}  // namespace

void detail::note_caller(Language language) noexcept { caller = language; }

HookId Job::before_checkpoint(std::function<void()> hook) {
  check();
  if (!hook) throw Error(Code::invalid_argument, "before_checkpoint: `hook` is null");
  return session_->checkpoint_hooks.add(std::move(hook));
}

void Job::remove_hook(HookId hook) {
  session_->check_not_forked();
  if (!session_->checkpoint_hooks.remove(hook))
    throw Error(Code::invalid_argument, "remove_hook: the job has no such hook");
}

void Job::set_name(std::string_view name) {
  const Session::Call call(*session_);
  if (session_->checkpoints) {
    throw Error(Code::invalid_argument,
                "set_name must come before the first checkpoint, restore or saved_sizes");
  }
  session_->registration->name = parse_job_name(name);
}

void Job::checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays) {
  checkpoint_bytes(step, arrays, {});
}

void Job::checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays,
                           std::span<const ArrayForm> forms) {
  checkpoint_bytes(step, arrays, forms, {});
}

void Job::checkpoint_bytes(std::uint64_t step, std::span<const std::span<const std::byte>> arrays,
                           std::span<const ArrayForm> forms, std::span<const ArrayName> names) {
  const detail::Language language = std::exchange(caller, detail::Language::cpp);
  check();
  // First, since a call that only this rank repeats must not have run the hooks.
  std::vector<std::span<std::byte>> unwritten;
  for (const Bytes array : arrays)
    unwritten.emplace_back(const_cast<std::byte*>(array.data()), array.size());
  GivenParts given = describe_arrays("checkpoint", unwritten, forms, names, size());
  run_hooks(*this, *std::shared_ptr(session_));
  Team::State& world = *world_.state_;
  world.run_whole("checkpoint", [&] {
    std::optional<Error> refusal;
    try {
      check_unclaimed(*session_, given, Operation::checkpoint);
    } catch (const Error& error) {
      if (error.ends_job()) throw;
      refusal = error;
    }
    prepare(*this, world, Operation::checkpoint, refusal).save(step, std::move(given), language);
  });
  session_->show_checkpoint(step);
}

PlainVector<std::size_t> Job::saved_sizes() {
  Team::State& world = *world_.state_;
  return world.run_whole(
      "saved_sizes", [&] { return prepare(*this, world, Operation::saved_sizes).saved_sizes(); });
}

std::optional<std::uint64_t> Job::step_on_disk() {
  Team::State& world = *world_.state_;
  return world.run_whole("step_on_disk", [&] {
    return prepare(*this, world, Operation::step_on_disk).step_on_disk();
  });
}

bool Job::wait_for_disk() {
  Team::State& world = *world_.state_;
  return world.run_whole("wait_for_disk", [&] {
    return prepare(*this, world, Operation::wait_for_disk).wait_for_disk();
  });
}

bool Job::should_stop(std::chrono::duration<double> reserve) {
  check();
  if (!(reserve.count() >= 0))  // NOLINT(readability-simplify-boolean-expr): it may be NaN.
    throw Error(Code::invalid_argument, "should_stop: `reserve` is negative");
  std::optional<StopRequests>& requests = session_->registration->stop_requests;
  if (!requests) requests.emplace();
  const bool stops = world_.allreduce(requests->is_due(reserve) ? 1 : 0, Reduction::max) != 0;
  if (stops) mark_unfinished();
  return stops;
}

void Job::mark_unfinished() {
  const Session::Call call(*session_);
  session_->registration->is_unfinished = true;
}

std::optional<std::uint64_t> Job::restore_bytes(std::span<const std::span<std::byte>> arrays) {
  return restore_bytes(arrays, {});
}

std::optional<std::uint64_t> Job::restore_bytes(std::span<const std::span<std::byte>> arrays,
                                                std::span<const ArrayForm> forms) {
  return restore_bytes(arrays, forms, {});
}

std::optional<std::uint64_t> Job::restore_bytes(std::span<const std::span<std::byte>> arrays,
                                                std::span<const ArrayForm> forms,
                                                std::span<const ArrayName> names) {
  check();
  Team::State& world = *world_.state_;
  const std::optional<std::uint64_t> step = world.run_whole("restore", [&] {
    GivenParts given = describe_arrays("restore", arrays, forms, names, size());
    check_unclaimed(*session_, given, Operation::restore);
    return prepare(*this, world, Operation::restore).restore(std::move(given));
  });
  if (step) session_->show_checkpoint(*step);
  return step;
}

}  // namespace landfall
