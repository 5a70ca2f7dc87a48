#include "checkpoint/checkpoints.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <climits>
#include <numeric>

#include "base/format.hpp"
#include "checkpoint/keepers.hpp"

namespace landfall {
namespace {

using Counts = std::vector<std::uint64_t>;

std::uint64_t machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return checksum_of(bytes_of(name));
}

std::vector<int> find_keepers(const Job& job) {
  std::vector<std::uint64_t> machine_of(job.nodes());
  machine_of[job.node()] = machine_name();
  job.world().allreduce(machine_of, Reduction::max);
  std::vector<int> node_of(job.size());
  for (int rank = 0; rank < job.size(); ++rank) node_of[rank] = job.node_of(rank);
  return choose_keepers(node_of, machine_of);
}

}  // namespace

Checkpoints::Checkpoints(Job& job, Memory& memory)
    : job_(job), holder_([&job] { job.check(); }), copies_{Copy(memory), Copy(memory)} {
  const std::vector<int> keepers = find_keepers(job);
  keeper_ = keepers[job.rank()];
  for (int rank = 0; rank < job.size(); ++rank) {
    if (keepers[rank] == job.rank()) wards_.push_back(rank);
  }
}

void Checkpoints::save(std::uint64_t step, ConstArrays arrays) {
  call_ = "checkpoint";
  if (const int ranks = holder_.ranks().value_or(job_.size()); ranks != job_.size()) {
    throw Error(
        Code::mismatch,
        fmt::format("checkpoint: this job has {} of the launcher's {} ranks", job_.size(), ranks));
  }
  Piece own{.rank = job_.rank(), .bytes = image_size(arrays)};
  attempt([&] {
    next().own.resize(own.bytes);
    own.checksum = write_image(arrays, next().own.bytes());
  });
  // Too little memory should show now, not hours later.
  replicate(step, own, sequence_ == 0);
}

void Checkpoints::replicate(std::uint64_t step, Piece own, bool reserves_both) {
  const Team& world = job_.world();
  Copy& copy = next();
  Counts to(job_.size());
  Counts from(job_.size());
  if (keeper_ >= 0) to[keeper_] = 1;
  for (const int ward : wards_) from[ward] = 1;
  std::vector<Piece> kept(wards_.size());
  world.alltoallv(std::span(&own, keeper_ < 0 ? 0 : 1), {to}, kept, {from});

  if (keeper_ >= 0) to[keeper_] = own.bytes;
  for (std::size_t index = 0; index < kept.size(); ++index) from[wards_[index]] = kept[index].bytes;
  const std::uint64_t kept_bytes = std::reduce(from.begin(), from.end());
  attempt([&] {
    copy.kept.resize(kept_bytes);
    if (!reserves_both) return;
    confirmed().own.resize(own.bytes);
    confirmed().kept.resize(kept_bytes);
  });
  if (error_ && error_->code() == Code::out_of_memory) {
    error_ = Error(Code::out_of_memory,
                   fmt::format("needs {} MiB, for two checkpoints of its own {} bytes and of {} "
                               "that it keeps for another node: {}",
                               divide_up(2 * (own.bytes + kept_bytes), 1 << 20), own.bytes,
                               kept_bytes, error_->what()));
  }
  agree(step);
  world.alltoallv(copy.own.bytes().first(keeper_ < 0 ? 0 : own.bytes), {to}, copy.kept.bytes(),
                  {from});

  own.offset = copy.own.offset_in_file();
  copy.step = step;
  copy.pieces = {own};
  std::uint64_t offset = copy.kept.offset_in_file();
  for (Piece& piece : kept) {
    piece.offset = std::exchange(offset, offset + piece.bytes);
    copy.pieces.push_back(piece);
  }
  holder_.store(sequence_ + 1, step, copy.pieces, copy.own.file());
  world.barrier();
  holder_.confirm(++sequence_);
}

std::optional<std::uint64_t> Checkpoints::restore(Arrays arrays) {
  call_ = "restore";
  std::optional<Offer> offer;
  attempt([&] { offer = find_offer(); });
  agree(offer ? std::optional(offer->step) : std::nullopt);
  if (!offer) return std::nullopt;

  const Piece own = recover(*offer);
  attempt([&] {
    const std::string misfit = describe_misfit(next().own.bytes(), arrays);
    if (!misfit.empty()) throw Error(Code::mismatch, misfit);
  });
  // The copy that is confirmed anew is on the nodes that the job has now.
  replicate(offer->step, own, false);
  read_image(confirmed().own.bytes(), arrays);
  return offer->step;
}

std::optional<Offer> Checkpoints::find_offer() {
  if (sequence_ > 0) {
    const int copy = checked(::fcntl(confirmed().own.file().get(), F_DUPFD_CLOEXEC, 0),
                             "copy a descriptor", Code::out_of_memory);
    const auto file = std::make_shared<const Fd>(copy);
    Offer offer{confirmed().step, {}};
    for (const Piece& piece : confirmed().pieces) offer.sources.push_back({piece, file});
    return offer;
  }
  std::optional<Offer> offer = holder_.fetch();
  if (const int ranks = holder_.ranks().value_or(0); offer && ranks != job_.size()) {
    throw Error(Code::mismatch, fmt::format("is in a job of {} ranks, but the checkpoint has {}",
                                            job_.size(), ranks));
  }
  return offer;
}

Piece Checkpoints::recover(const Offer& offer) {
  Piece own;
  attempt([&] {
    for (const Source& source : offer.sources) {
      if (source.piece.rank != job_.rank() || own.rank >= 0) continue;
      next().own.resize(source.piece.bytes);
      if (source.read(next().own.bytes())) own = source.piece;
    }
  });
  agree(offer.step);
  std::vector<std::int32_t> missing(job_.size());
  missing[job_.rank()] = own.rank < 0 ? 1 : 0;
  job_.world().allreduce(missing, Reduction::max);
  if (std::ranges::count(missing, 1) > 0) fetch_missing(offer, missing, own);
  return own;
}

void Checkpoints::fetch_missing(const Offer& offer, const std::vector<std::int32_t>& missing,
                                Piece& own) {
  const Team& world = job_.world();
  // Those that this rank can supply wait in the area that its wards' pieces will fill.
  Area& staging = next().kept;
  std::vector<Piece> supplies(job_.size());
  std::vector<std::int32_t> supplier(job_.size(), -1);
  attempt([&] {
    std::vector<Source> wanted = offer.sources;
    std::erase_if(wanted, [&](const Source& source) { return missing.at(source.piece.rank) == 0; });
    std::uint64_t total = 0;
    for (const Source& source : wanted) total += source.piece.bytes;
    staging.resize(total);
    for (const Source& source : wanted) {
      const Piece& piece = source.piece;
      total -= piece.bytes;
      if (!source.read(staging.bytes().subspan(total, piece.bytes))) continue;
      supplies[piece.rank] = {piece.rank, piece.bytes, piece.checksum, total};
      supplier[piece.rank] = job_.rank();
    }
  });
  agree(offer.step);
  world.allreduce(supplier, Reduction::max);

  std::vector<int> lost;
  Counts to(job_.size());
  Counts from(job_.size());
  Counts offsets(job_.size());
  for (int rank = 0; rank < job_.size(); ++rank) {
    if (missing[rank] != 0 && supplier[rank] < 0) lost.push_back(rank);
    if (supplier[rank] == job_.rank()) to[rank] = 1;
    offsets[rank] = rank;
  }
  if (!lost.empty()) {
    const std::string cause =
        fmt::format("restore: the checkpoint of step {} is lost: no intact copy is left for {}",
                    offer.step, name_all("rank", lost));
    job_.abort(cause);
    throw Error(Code::startup, cause);
  }
  const int source = supplier[job_.rank()];
  if (source >= 0) from[source] = 1;
  world.alltoallv(supplies, {to, offsets}, std::span(&own, source < 0 ? 0 : 1), {from});

  if (source >= 0) from[source] = own.bytes;
  for (int rank = 0; rank < job_.size(); ++rank) {
    to[rank] *= supplies[rank].bytes;
    offsets[rank] = supplies[rank].offset;
  }
  attempt([&] { next().own.resize(own.bytes); });
  agree(offer.step);
  world.alltoallv(staging.bytes(), {to, offsets},
                  next().own.bytes().first(source < 0 ? 0 : own.bytes), {from});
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

void Checkpoints::agree(std::optional<std::uint64_t> step) {
  const std::optional<Error> mine = std::exchange(error_, std::nullopt);
  const std::uint64_t ranks = job_.size();
  // The largest of a value and of its complement give its range.
  std::array<std::uint64_t, 5> all = {mine ? ranks - job_.rank() : 0, step.value_or(0),
                                      ~step.value_or(0), step ? 1U : 0U, step ? 0U : 1U};
  job_.world().allreduce(all, Reduction::max);
  const auto [failing, highest, not_lowest, some_have_it, some_lack_it] = all;
  if (failing == 0 && highest == ~not_lowest && some_have_it != some_lack_it) return;

  for (Copy& copy : copies_) {
    if (sequence_ > 0 && &copy == &confirmed()) continue;
    copy.own.free();
    copy.kept.free();
  }
  if (failing == 0) {
    throw Error(Code::mismatch, fmt::format("{}: the ranks disagree on the step, from {} to {}",
                                            call_, ~not_lowest, highest));
  }
  const auto rank = static_cast<int>(ranks - failing);
  struct {
    Code code = Code::mismatch;
    std::array<char, 400> text{};
  } first;
  if (mine) {
    first.code = mine->code();
    std::string_view(mine->what()).copy(first.text.data(), first.text.size() - 1);
  }
  job_.world().broadcast(std::span(&first, 1), rank);
  throw Error(first.code, fmt::format("{}: rank {} {}", call_, rank, first.text.data()), 0, rank,
              job_.node_of(rank));
}

}  // namespace landfall
