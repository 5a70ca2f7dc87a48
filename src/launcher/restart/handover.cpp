#include "launcher/restart/handover.hpp"

#include <sys/mman.h>
#include <sys/resource.h>

#include "base/clock.hpp"
#include "checkpoint/disk/format.hpp"
#include "settings/memory.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// Field: a Bequest::Label and a CheckpointPiece for each piece, in the order of their bytes.
constexpr const char* kList = "bequests";
/// Fields: their offset among all, and the bytes.
constexpr const char* kBytes = "bequeathed";
/// The heir's answer to either. Field: how many bytes it has, kRefused or kNotYet.
constexpr const char* kTaken = "taken";
constexpr std::uint64_t kRefused = UINT64_MAX;
constexpr std::uint64_t kNotYet = kRefused - 1;

constexpr std::uint64_t kChunk = 256 << 10;
/// Statuses wait behind the bytes in flight, and a launcher whose statuses are late counts as lost.
/// So a leaver sends only as far ahead as the heir has taken in this time, and a little more.
constexpr Duration kLongestQueue = std::chrono::milliseconds(300);
constexpr std::uint64_t kLeastInFlight = 16 << 10;
constexpr std::uint64_t kMostInFlight = 4 << 20;

std::uint64_t count_bytes(const std::vector<Bequest>& bequests) {
  std::uint64_t total = 0;
  for (const Bequest& each : bequests) total += each.held.piece.bytes;
  return total;
}

}  // namespace

void Handover::PieceCheck::advance(std::uint64_t bytes) {
  for (; next < pieces.size(); ++next, offset = checksum = 0) {
    const auto& [piece, file] = pieces[next].held;
    std::vector<std::byte> slice(std::min(bytes, piece.bytes - offset));
    // What cannot be read fails the checksum.
    std::ignore =
        ::pread(file->get(), slice.data(), slice.size(), static_cast<off_t>(piece.offset + offset));
    checksum = disk::checksum_of(slice, checksum);
    bytes -= slice.size();
    offset += slice.size();
    if (offset < piece.bytes) return;
    if (checksum != piece.checksum) damaged.push_back(pieces[next]);
  }
}

void Handover::deliver(const LauncherId& sender, const Fields& fields) {
  if (is_message(fields, kTaken, 1)) {
    if (departure_ && departure_->heir == sender && agreement_.heir() == sender)
      take_answer(*departure_, fields);
  } else if (!agreement_.may_inherit_from(sender)) {
    return;
  } else if (is_message(fields, kList, 1)) {
    take_list(sender, fields[1]);
  } else if (is_message(fields, kBytes, 2) && arrivals_.contains(sender)) {
    take_bytes(sender, parse_count(fields[1], 0, UINT64_MAX), fields[2]);
  }
}

void Handover::repeat_for(const LauncherId& id) {
  if (departure_ && departure_->heir == id) departure_.reset();
  if (arrivals_.contains(id)) answer(id);
}

void Handover::advance() {
  const std::optional<LauncherId> heir = agreement_.heir();
  if (heir && (!departure_ || departure_->heir != heir)) send_list(*heir);
  if (heir && departure_) send_bytes(*departure_);
  for (auto each = arrivals_.begin(); each != arrivals_.end();) {
    const bool goes_on = agreement_.may_inherit_from(each->first);
    if (!goes_on) release(each->second);
    if (goes_on && each->second.taken == kNotYet) admit(each->first);
    each = goes_on ? std::next(each) : arrivals_.erase(each);
  }
}

void Handover::send_list(const LauncherId& heir) {
  departure_ = Departure{heir, checkpoints_.ledger().bequeath()};
  std::string list;
  for (const auto& [label, held] : departure_->bequests) {
    list.append(reinterpret_cast<const char*>(&label), sizeof label);
    list.append(reinterpret_cast<const char*>(&held.piece), sizeof held.piece);
  }
  mesh_.send(heir, {kList, list});
}

void Handover::send_bytes(Departure& departure) {
  if (departure.answers.empty()) return;
  const std::uint64_t taken = departure.answers.back().second;
  const std::uint64_t recent = taken - departure.answers.front().second;
  const std::uint64_t limit = taken + std::min(kLeastInFlight + recent, kMostInFlight);
  std::uint64_t& sent = departure.sent;
  std::uint64_t end = 0;
  for (const Bequest& each : departure.bequests) {
    const auto& [piece, file] = each.held;
    for (end += piece.bytes; sent < std::min(end, limit);) {
      Fields fields{kBytes, std::to_string(sent)};
      std::string& bytes = fields.emplace_back(
          std::min({kChunk, end - sent, std::max(limit - sent, kLeastInFlight)}), '\0');
      const auto offset = static_cast<off_t>(piece.offset + piece.bytes - (end - sent));
      checked(::pread(file->get(), bytes.data(), bytes.size(), offset), "read a checkpoint");
      mesh_.send(departure.heir, fields);
      sent += bytes.size();
    }
  }
}

void Handover::take_answer(Departure& departure, const Fields& fields) {
  const std::uint64_t taken = parse_count(fields[1], 0, UINT64_MAX);
  if (taken == kRefused) return agreement_.note_answer(HeirAnswer::refuses);
  if (taken == kNotYet) return agreement_.note_answer(HeirAnswer::has_more);
  const Time now = clock_now();
  departure.answers.emplace_back(now, taken);
  while (departure.answers.front().first < now - kLongestQueue) departure.answers.pop_front();
  departure.sent = std::max(departure.sent, taken);
  const bool is_all = taken == count_bytes(departure.bequests);
  agreement_.note_answer(is_all ? HeirAnswer::has_all : HeirAnswer::has_more);
}

void Handover::take_list(const LauncherId& sender, std::string_view list) {
  if (arrivals_.contains(sender)) return answer(sender);
  Arrival arrival{std::make_shared<Fd>(::memfd_create("landfall-inherited", MFD_CLOEXEC)), {}};
  Bytes rest = std::as_bytes(std::span(list));
  while (const auto label = take<Bequest::Label>(rest)) {
    CheckpointPiece piece = take<CheckpointPiece>(rest).value();
    piece.offset = std::exchange(arrival.total, arrival.total + piece.bytes);
    arrival.bequests.push_back({*label, {piece, arrival.file}});
  }
  arrival.of_arrived.pieces = arrival.bequests;
  arrival.of_own.pieces = checkpoints_.ledger().bequeath();
  std::erase_if(arrival.of_own.pieces, [&](const Bequest& own) {
    return std::ranges::none_of(arrival.bequests, [&](const Bequest& each) {
      return each.label.origin == own.label.origin && each.held.piece.rank == own.held.piece.rank;
    });
  });
  arrival.taken = kNotYet;
  arrivals_.emplace(sender, std::move(arrival));
  admit(sender);
}

void Handover::admit(const LauncherId& sender) {
  Arrival& arrival = arrivals_.at(sender);
  // The leaver has failed this attempt, so the ranks here will soon give back their memory.
  const bool gains_room = agreement_.status().phase != LauncherPhase::idle &&
                          agreement_.plan().has_member(sender.incarnation);
  if (*arrival.file && has_room_for(arrival.total)) {
    arrival.taken = 0;
  } else if (!gains_room) {
    arrival.taken = kRefused;
  }
  take_bytes(sender, 0, "");
}

/// The next restore must not fail for the memory that is taken here. It needs less than twice as
/// much as the launcher holds without these bytes.
bool Handover::has_room_for(std::uint64_t bytes) const {
  std::uint64_t needed = bytes + 2 * count_bytes(checkpoints_.ledger().bequeath());
  for (const auto& [sender, arrival] : arrivals_) {
    if (arrival.taken < arrival.total) needed += 3 * arrival.total - arrival.taken;
  }
  rlimit file_size{};
  ::getrlimit(RLIMIT_FSIZE, &file_size);
  return needed <= available_memory() && bytes <= file_size.rlim_cur;
}

void Handover::take_bytes(const LauncherId& sender, std::uint64_t offset, std::string_view bytes) {
  Arrival& arrival = arrivals_.at(sender);
  if (agreement_.status().is_well() && checkpoints_.has_confirmed() &&
      !agreement_.plan().has_member(sender.incarnation)) {
    arrival.taken = arrival.total;  // The job has gone on, and has two copies of each piece again.
  } else if (arrival.file && offset == arrival.taken) {
    const auto written = ::write(arrival.file->get(), bytes.data(), bytes.size());
    arrival.taken = written == std::ssize(bytes) ? offset + written : kRefused;
    for (PieceCheck* check : {&arrival.of_arrived, &arrival.of_own}) check->advance(bytes.size());
    if (arrival.taken == arrival.total) {
      for (const Bequest& each : arrival.of_own.damaged) checkpoints_.note_damaged(each);
      checkpoints_.inherit(arrival.bequests);
      for (const Bequest& each : arrival.of_arrived.damaged) checkpoints_.note_damaged(each);
      agreement_.note_inheritance(sender, checkpoints_.ledger().holdings());
    }
  }
  if (arrival.taken == arrival.total || arrival.taken == kRefused) release(arrival);
  answer(sender);
}

void Handover::answer(const LauncherId& sender) {
  mesh_.send(sender, {kTaken, std::to_string(arrivals_.at(sender).taken)});
}

void Handover::release(Arrival& arrival) {
  arrival.bequests.clear();
  arrival.of_arrived = {};
  std::vector<Deposit> last(1);
  for (Bequest& own : arrival.of_own.pieces) last.front().push_back(std::move(own.held));
  arrival.of_own = {};
  last.front().push_back({{}, std::move(arrival.file)});
  checkpoints_.discard(std::move(last));
}

}  // namespace landfall
