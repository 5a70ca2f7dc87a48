// The votes by which a call of Checkpoints fails on all ranks or on none.
#include <fmt/format.h>

#include "base/hash.hpp"
#include "checkpoint/checkpoints.hpp"
#include "shm/vote_header.hpp"

namespace landfall {
namespace {

/// A longer table goes through a root, which takes three steps.
constexpr std::size_t kMostBytesInVotes = 3 * kMaxVoteValues;

/// Small enough for votes to carry, since a larger allreduce takes memory that one rank may lack.
template <class Values>
void vote_on_maxima(const Job& job, Values& values) {
  constexpr std::size_t kAtOnce = kMaxVoteValues / sizeof values[0];
  for (std::size_t at = 0; at < values.size(); at += kAtOnce) {
    job.world().allreduce(std::span(values).subspan(at, std::min(kAtOnce, values.size() - at)),
                          Reduction::max);
  }
}

}  // namespace

template <class T>
void Checkpoints::take_maxima(std::vector<T>& table) {
  if (std::span(table).size_bytes() <= kMostBytesInVotes) return vote_on_maxima(job_, table);
  std::vector<std::array<std::uint64_t, 2>> entries;
  for (std::size_t at = 0; at < table.size(); ++at) {
    if (table[at] != 0) entries.push_back({at, table[at]});
  }
  entries.resize(job_.world().allreduce(entries.size(), Reduction::max));
  if (entries.empty()) return;
  decltype(entries) all(job_.rank() == 0 ? entries.size() * job_.size() : 0);
  run(make_exchange(Pattern::gather, entries, all));
  for (const auto [at, value] : all) table[at] = std::max(table[at], static_cast<T>(value));
  run(make_exchange(Pattern::broadcast, table, table));
}

template void Checkpoints::take_maxima(std::vector<std::uint8_t>&);
template void Checkpoints::take_maxima(std::vector<std::uint32_t>&);
template void Checkpoints::take_maxima(std::vector<std::uint64_t>&);

bool Checkpoints::agree_on_names(const std::vector<Signature>& signatures,
                                 std::optional<std::uint64_t> step, bool raise) {
  std::uint64_t hash = 0;
  for (const Signature& each : signatures) hash = hash_of(hash, each.form, each.values);
  signatures_ = {hash, ~hash};
  const bool is_raised = agree(step, raise);
  if (signatures_[0] == ~signatures_[1]) return is_raised;

  std::vector<std::uint64_t> ranges;
  for (std::size_t at = 0, most = job_.world().allreduce(signatures.size(), Reduction::max);
       at < most; ++at) {
    const Signature each = at < signatures.size() ? signatures[at] : Signature{};
    ranges.insert(ranges.end(), {each.form, ~each.form, each.values, ~each.values});
  }
  vote_on_maxima(job_, ranges);
  attempt([&] {
    for (std::size_t at = 0; at < signatures.size(); ++at) {
      const auto refuse_if = [&](std::size_t range, std::string_view why) {
        if (ranges[4 * at + range] == ~ranges[4 * at + range + 1]) return;
        throw Error(Code::mismatch, fmt::format("passes array '{}'{}", signatures[at].name, why));
      };
      refuse_if(0,
                ", but not all ranks pass it in that place, with one type, size and decomposition");
      refuse_if(2,
                " with other bytes than another rank. Without a decomposition it must be the same "
                "on all, a structure's padding too");
    }
  });
  return agree(step);
}

void Checkpoints::share_layers(GivenParts& given) {
  std::vector<Part*> parts;
  std::vector<std::uint64_t> ranges;
  for (GivenPart& each : given) {
    if (!each.has_idle_ranks) continue;
    const std::uint64_t layers = parts.emplace_back(&each.part)->layers;
    const std::uint64_t shape = hash_of_shape(each.part);
    const bool has_cells = each.part.box.cells() != 0;
    ranges.insert(ranges.end(), {layers, has_cells ? ~layers : 0, shape, shape != 0 ? ~shape : 0});
  }
  vote_on_maxima(job_, ranges);
  for (const std::uint64_t* range = ranges.data(); Part * part : parts) {
    const auto refuse = [&](const std::string& what) {
      throw Error(Code::mismatch,
                  fmt::format("{}: the ranks pass array '{}' with {}", call_, part->name, what));
    };
    part->layers = range[0];
    if (range[0] != 0 && range[0] != ~range[1])
      refuse(fmt::format("{} to {} layers", ~range[1], range[0]));
    if (range[2] != 0 && range[2] != ~range[3]) refuse("layers of different shapes");
    range += 4;
  }
}

void Checkpoints::exchange(Bytes sent, const std::vector<int>& targets,
                           std::span<std::byte> received, const Counts& from) {
  Counts to(job_.size());
  for (const int target : targets) to[target] = sent.size();
  const Counts starts(job_.size());
  run(make_exchange(Pattern::alltoallv, targets.empty() ? Bytes() : sent, received, 0, {to, starts},
                    {from}));
}

void Checkpoints::run(const Exchange& exchange) {
  try {
    job_.world().run(exchange);
  } catch (const Error& error) {
    if (error.ends_job()) throw;
    if (error.code() != Code::mismatch) {
      // The others are in the step that this rank could not start. Any other call fails it for all.
      const Error first = std::exchange(error_, std::nullopt).value_or(error);
      attempt([&] { job_.world().barrier(); });
      error_ = first;
    }
    agree(0);
    throw;
  }
}

void Checkpoints::attempt(const std::function<void()>& work) {
  if (error_) return;
  try {
    work();
  } catch (const Error& error) {
    if (error.ends_job()) throw;
    error_ = error;
  }
}

bool Checkpoints::agree(std::optional<std::uint64_t> step, bool raise) {
  const std::optional<Error> mine = std::exchange(error_, std::nullopt);
  const std::uint64_t ranks = job_.size();
  // The largest of a value and of its complement give its range.
  std::array<std::uint64_t, 12> all = {mine ? ranks - job_.rank() : 0,
                                       step.value_or(0),
                                       ~step.value_or(0),
                                       step ? 1U : 0U,
                                       step ? 0U : 1U,
                                       raise ? 1U : 0U,
                                       progress_.sequence,
                                       progress_.input[0],
                                       progress_.input[1],
                                       progress_.moves ? 1U : 0U,
                                       signatures_[0],
                                       signatures_[1]};
  job_.world().allreduce(all, Reduction::max);
  const auto [failing, highest, not_lowest, some_have_it, some_lack_it, raised, sequence, extent,
              hash, moves, signature, not_signature] = all;
  signatures_ = {signature, not_signature};
  progress_ = {sequence, {extent, hash}, moves != 0};
  if (failing == 0 && highest == ~not_lowest && some_have_it != some_lack_it) return raised != 0;

  for (Room& room : rooms_) {
    if (confirmed_ && &room != &spare()) continue;
    room.own.free();
    room.kept.free();
    room.is_laid_out = false;
  }
  if (failing == 0) {
    throw Error(Code::mismatch, fmt::format("{}: the ranks disagree on the step, from {} to {}",
                                            call_, ~not_lowest, highest));
  }
  const auto rank = static_cast<int>(ranks - failing);
  std::array<std::uint8_t, 1025> first{};  // The code, and then the message.
  char* const text = reinterpret_cast<char*>(&first[1]);
  if (mine && rank == job_.rank()) {
    first[0] = static_cast<std::uint8_t>(mine->code());
    std::string_view(mine->what()).copy(text, first.size() - 2);
  }
  vote_on_maxima(job_, first);
  if (static_cast<Code>(first[0]) == Code::out_of_memory) registration_.note_shortage(rank);
  throw Error(static_cast<Code>(first[0]), fmt::format("{}: rank {} {}", call_, rank, text), 0,
              rank, job_.node_of(rank));
}

}  // namespace landfall
