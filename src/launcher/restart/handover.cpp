#include "launcher/restart/handover.hpp"

#include <sys/mman.h>
#include <sys/resource.h>

#include "base/clock.hpp"
#include "checkpoint/disk/format.hpp"
#include "settings/memory.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

// Each message begins with the tag of its transfer.

/// Field: a Bequest::Label and a CheckpointPiece for each piece, in the order of their bytes.
constexpr const char* kList = "bequests";
/// Fields: their offset among all, and the bytes.
constexpr const char* kBytes = "bequeathed";
/// The heir's answer to either. Field: how many bytes it has, kRefused or kNotYet.
constexpr const char* kTaken = "taken";
constexpr std::uint64_t kRefused = UINT64_MAX;
constexpr std::uint64_t kNotYet = kRefused - 1;
/// To node 0, which starts no rank of that attempt until the same comes with the tag 0.
constexpr const char* kHandingBack = "handing back";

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
  if (is_message(fields, kHandingBack, 1))
    handing_back_[sender] = parse_count(fields[1], 0, UINT64_MAX);
  const bool is_answer = is_message(fields, kTaken, 2);
  const bool is_list = is_message(fields, kList, 2);
  if (!is_answer && !is_list && !is_message(fields, kBytes, 3)) return;
  const Transfer transfer{sender, parse_count(fields[1], 0, UINT64_MAX)};
  if (is_answer) {
    if (departure_ && departure_->transfer == transfer && due_departure() == transfer)
      take_answer(*departure_, parse_count(fields[2], 0, UINT64_MAX));
  } else if (!may_take(transfer)) {
    return;
  } else if (is_list) {
    take_list(transfer, fields[2]);
  } else if (arrivals_.contains(transfer)) {
    take_bytes(transfer, parse_count(fields[2], 0, UINT64_MAX), fields[3]);
  }
}

void Handover::repeat_for(const LauncherId& id) {
  if (departure_ && departure_->transfer.first == id) departure_->is_listed = false;
  if (tag_ != 0 && agreement_.plan().members.front().id() == id) tell_node_0();
  for (const auto& [transfer, arrival] : arrivals_) {
    if (transfer.first == id) answer(transfer);
  }
}

/// Pieces change hands only while the attempt runs at both ends. Each then tells its holdings anew
/// before the next plan.
void Handover::follow_attempt(Time now) {
  const Status& status = agreement_.status();
  const bool runs = status.phase == LauncherPhase::running;
  if (!runs) {
    owed_places_.clear();
  } else if (std::exchange(tag_, status.tag) != status.tag) {
    checkpoints_.ledger().drop_homes_from(static_cast<int>(agreement_.plan().members.size()));
    for (const auto& [place, bequests] :
         checkpoints_.ledger().list_surplus(agreement_.plan().base, status.history.place))
      owed_places_.push_back(place);
    answered_at_ = now;
  } else if (!owed_places_.empty() && now - answered_at_ >= patience_) {
    note_answer(HeirAnswer::refuses);
  }
  const bool hands_back =
      !owed_places_.empty() || (runs && hands_back_ && checkpoints_.is_freeing());
  if (std::exchange(hands_back_, hands_back) != hands_back) tell_node_0();
}

void Handover::tell_node_0() {
  mesh_.send(agreement_.plan().members.front().id(),
             {kHandingBack, std::to_string(hands_back_ ? tag_ : 0)});
}

bool Handover::holds_start() const {
  return hands_back_ ||
         std::ranges::any_of(handing_back_, [&](const auto& each) { return each.second == tag_; });
}

Wanted Handover::wanted() const {
  Wanted wanted = agreement_.wanted();
  if (const auto due = due_departure()) wanted.urgent.insert(due->first.launcher);
  return wanted;
}

void Handover::advance() {
  const std::optional<Transfer> due = due_departure();
  if (departure_ && departure_->transfer != due) departure_.reset();
  if (due && !departure_) {
    const Ledger& ledger = checkpoints_.ledger();
    const int place = agreement_.status().history.place;
    departure_ = Departure{
        *due, due->second == 0
                  ? ledger.bequeath()
                  : ledger.list_surplus(agreement_.plan().base, place)[owed_places_.front()]};
  }
  if (departure_) {
    if (!std::exchange(departure_->is_listed, true)) send_list(*departure_);
    send_bytes(*departure_);
  }
  for (auto each = arrivals_.begin(); each != arrivals_.end();) {
    const bool goes_on = may_take(each->first);
    if (!goes_on) release(each->second);
    if (goes_on && each->second.taken == kNotYet) admit(each->first);
    each = goes_on ? std::next(each) : arrivals_.erase(each);
  }
}

std::optional<Handover::Transfer> Handover::due_departure() const {
  if (const std::optional<LauncherId> heir = agreement_.leaving().heir()) return Transfer{*heir, 0};
  if (owed_places_.empty() || agreement_.status().phase != LauncherPhase::running)
    return std::nullopt;
  return Transfer{agreement_.plan().members[owed_places_.front()].id(), tag_};
}

void Handover::send_list(Departure& departure) {
  departure.sent = 0;
  departure.answers.clear();
  std::string list;
  for (const auto& [label, held] : departure.bequests) {
    list.append(reinterpret_cast<const char*>(&label), sizeof label);
    list.append(reinterpret_cast<const char*>(&held.piece), sizeof held.piece);
  }
  const auto& [taker, tag] = departure.transfer;
  mesh_.send(taker, {kList, std::to_string(tag), list});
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
      Fields fields{kBytes, std::to_string(departure.transfer.second), std::to_string(sent)};
      std::string& bytes = fields.emplace_back(
          std::min({kChunk, end - sent, std::max(limit - sent, kLeastInFlight)}), '\0');
      const auto offset = static_cast<off_t>(piece.offset + piece.bytes - (end - sent));
      checked(::pread(file->get(), bytes.data(), bytes.size(), offset), "read a checkpoint");
      mesh_.send(departure.transfer.first, fields);
      sent += bytes.size();
    }
  }
}

void Handover::take_answer(Departure& departure, std::uint64_t taken) {
  if (taken == kRefused) return note_answer(HeirAnswer::refuses);
  if (taken == kNotYet) return note_answer(HeirAnswer::has_more);
  const Time now = clock_now();
  departure.answers.emplace_back(now, taken);
  while (departure.answers.front().first < now - kLongestQueue) departure.answers.pop_front();
  departure.sent = std::max(departure.sent, taken);
  const bool is_all = taken == count_bytes(departure.bequests);
  if (is_all && departure.transfer.second != 0)
    checkpoints_.note_handed_back(owed_places_.front(), std::exchange(departure.bequests, {}));
  note_answer(is_all ? HeirAnswer::has_all : HeirAnswer::has_more);
}

void Handover::note_answer(HeirAnswer answer) {
  if (agreement_.leaving().heir()) return agreement_.leaving().note_answer(answer);
  answered_at_ = clock_now();
  if (answer != HeirAnswer::has_more) owed_places_.pop_front();
}

bool Handover::may_take(const Transfer& transfer) const {
  if (transfer.second == 0) return agreement_.leaving().may_inherit_from(transfer.first);
  const Status& status = agreement_.status();
  return status.tag == transfer.second &&
         (status.phase == LauncherPhase::accepted || status.phase == LauncherPhase::running);
}

void Handover::take_list(const Transfer& transfer, std::string_view list) {
  if (arrivals_.contains(transfer)) return answer(transfer);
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
  arrivals_.emplace(transfer, std::move(arrival));
  admit(transfer);
}

void Handover::admit(const Transfer& transfer) {
  const auto& [sender, tag] = transfer;
  if (tag != 0 && agreement_.status().phase != LauncherPhase::running) return answer(transfer);
  Arrival& arrival = arrivals_.at(transfer);
  // The leaver has failed this attempt, so the ranks here will soon give back their memory.
  const bool gains_room = tag == 0 && agreement_.status().phase != LauncherPhase::idle &&
                          agreement_.plan().has_member(sender.incarnation);
  if (*arrival.file && has_room_for(arrival.total)) {
    arrival.taken = 0;
  } else if (!gains_room) {
    arrival.taken = kRefused;
  }
  take_bytes(transfer, 0, "");
}

/// The next restore must not fail for the memory that is taken here. It needs less than twice as
/// much as the launcher holds without these bytes.
bool Handover::has_room_for(std::uint64_t bytes) const {
  std::uint64_t needed = bytes + 2 * count_bytes(checkpoints_.ledger().bequeath());
  for (const auto& [transfer, arrival] : arrivals_) {
    if (arrival.taken < arrival.total) needed += 3 * arrival.total - arrival.taken;
  }
  rlimit file_size{};
  ::getrlimit(RLIMIT_FSIZE, &file_size);
  return needed <= available_memory() && bytes <= file_size.rlim_cur;
}

void Handover::take_bytes(const Transfer& transfer, std::uint64_t offset, std::string_view bytes) {
  const auto& [sender, tag] = transfer;
  Arrival& arrival = arrivals_.at(transfer);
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
      if (tag == 0) agreement_.leaving().note_inheritance(sender, checkpoints_.ledger().holdings());
    }
  }
  if (arrival.taken == arrival.total || arrival.taken == kRefused) release(arrival);
  answer(transfer);
}

void Handover::answer(const Transfer& transfer) {
  const auto& [sender, tag] = transfer;
  mesh_.send(sender, {kTaken, std::to_string(tag), std::to_string(arrivals_.at(transfer).taken)});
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
