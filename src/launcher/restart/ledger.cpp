#include "launcher/restart/ledger.hpp"

#include <algorithm>

namespace landfall {
namespace {

void add(Homes& homes, const Homes& more) {
  for (const int copy : {0, 1}) {
    if (more.places[copy] >= 0) homes.places[copy] = more.places[copy];
  }
}

}  // namespace

int Ledger::ranks_at(int place) const {
  return places_ == 1 ? layout_.ranks() : layout_.first_rank(place + 1) - layout_.first_rank(place);
}

int Ledger::place_of(const CheckpointPiece& piece) const {
  return places_ == 1 ? 0 : layout_.node_of(static_cast<int>(piece.launched_as));
}

Homes Ledger::home_at(int place, const CheckpointPiece& piece) const {
  return place == place_of(piece) ? Homes{{place, -1}} : Homes{{-1, place}};
}

Homes Ledger::homes_of(const CheckpointId& origin, std::int64_t rank) const {
  Homes homes;
  for (const auto& [key, entry] : entries_) {
    if (entry.origin == origin && entry.homes.contains(rank)) add(homes, entry.homes.at(rank));
  }
  return homes;
}

bool Ledger::is_whole(const Entry& entry) const {
  return std::ssize(entry.by_rank) == ranks_at(entry.place);
}

std::vector<Deposit> Ledger::remove_if(const auto& is_unwanted) {
  std::vector<Deposit> removed;
  std::erase_if(entries_, [&](const auto& named) {
    if (!is_unwanted(named.first, named.second)) return false;
    for (const auto& [rank, deposit] : named.second.by_rank) removed.push_back(deposit);
    return true;
  });
  return removed;
}

void Ledger::begin_attempt(int place, const Checkpoint& base) {
  place_ = place;
  stored_ = base;
}

void Ledger::store(int rank, const Checkpoint& checkpoint, Deposit deposit) {
  Entry& entry = entries_[{checkpoint.id, true}];
  entry.origin = checkpoint.origin();
  entry.place = place_;
  for (const auto& [piece, file] : deposit) entry.homes[piece.rank] = home_at(place_, piece);
  if (note_stored_) note_stored_(checkpoint);
  entry.by_rank[rank] = std::move(deposit);
  if (is_whole(entry) && stored_.id < checkpoint.id) stored_ = checkpoint;
}

std::vector<Deposit> Ledger::confirm(const CheckpointId& id) {
  if (note_confirmed_ && stored_.id == id) note_confirmed_(stored_);
  return remove_if([&](const Key& key, const Entry&) { return key.first < id; });
}

std::vector<Deposit> Ledger::end_attempt() {
  return remove_if(
      [&](const Key& key, const Entry& entry) { return key.second && !is_whole(entry); });
}

std::vector<Bequest> Ledger::bequeath() const {
  std::vector<Bequest> bequests;
  for (const Holding& holding : holdings()) {
    std::set<std::int64_t> ranks;
    for (const auto& [maker, deposit] : deposits_of(holding.origin)) {
      for (const HeldPiece& held : deposit) {
        if (!ranks.insert(held.piece.rank).second) continue;
        const Homes homes = homes_of(holding.origin, held.piece.rank);
        bequests.push_back({{holding.origin, holding.own_place, maker, homes}, held});
      }
    }
  }
  return bequests;
}

void Ledger::for_each_copy_of(const Bequest& bequest, const auto& visit) {
  for (auto& [key, entry] : entries_) {
    if (entry.origin != bequest.label.origin) continue;
    for (auto& [maker, deposit] : entry.by_rank) {
      for (HeldPiece& held : deposit) {
        if (held.piece.rank == bequest.held.piece.rank) visit(entry, held);
      }
    }
  }
}

void Ledger::note_damaged(const Bequest& copy) {
  for_each_copy_of(copy, [&](Entry& entry, const HeldPiece& held) {
    if (held.file == copy.held.file && held.piece.offset == copy.held.piece.offset)
      entry.damaged.insert(held.piece.rank);
  });
}

void Ledger::inherit(const std::vector<Bequest>& bequests) {
  for (const Bequest& bequest : bequests) {
    for_each_copy_of(bequest, [&](Entry& entry, HeldPiece& held) {
      if (entry.damaged.erase(held.piece.rank) != 0) held = bequest.held;
      add(entry.homes[held.piece.rank], bequest.label.homes);
    });
  }
  std::set<std::pair<CheckpointId, std::int64_t>> had;
  for (const auto& [key, entry] : entries_) {
    for (const auto& [maker, deposit] : entry.by_rank) {
      // What only some ranks have stored is about to be given up.
      if (key.second && !is_whole(entry)) break;
      for (const HeldPiece& held : deposit) had.emplace(entry.origin, held.piece.rank);
    }
  }
  for (const auto& [label, held] : bequests) {
    if (had.contains({label.origin, held.piece.rank})) continue;
    const Entry empty{label.origin, label.place, {}};
    Entry& entry = entries_.try_emplace({label.origin, false}, empty).first->second;
    entry.by_rank[label.maker].push_back(held);
    entry.homes[held.piece.rank] = label.homes;
  }
}

std::map<int, std::vector<Bequest>> Ledger::list_surplus(const Checkpoint& base,
                                                         int own_place) const {
  std::map<int, std::vector<Bequest>> surplus;
  for (const auto& [key, entry] : entries_) {
    if (key.second || entry.origin != base.origin()) continue;
    for (const auto& [maker, deposit] : entry.by_rank) {
      for (const HeldPiece& held : deposit) {
        const Homes& homes = entry.homes.at(held.piece.rank);
        for (const int place : homes.places) {
          if (place < 0 || homes.has(own_place)) continue;
          surplus[place].push_back(
              {{entry.origin, place, maker, home_at(place, held.piece)}, held});
        }
      }
    }
  }
  return surplus;
}

void Ledger::drop_homes_from(int places) {
  for (auto& [key, entry] : entries_) {
    for (auto& [rank, homes] : entry.homes)
      std::ranges::replace_if(
          homes.places, [&](int place) { return place >= places; }, -1);
  }
}

Deposit Ledger::note_handed_back(int place, const std::vector<Bequest>& bequests) {
  Deposit removed;
  for (const auto& [label, held] : bequests) {
    const Key key{label.origin, false};
    Entry& entry = entries_.at(key);
    const std::int64_t rank = held.piece.rank;
    std::array<int, 2>& owed = entry.homes.at(rank).places;
    std::ranges::replace(owed, place, -1);
    if (owed != Homes().places) continue;
    Deposit& deposit = entry.by_rank.at(label.maker);
    const auto copy =
        std::ranges::find(deposit, rank, [](const HeldPiece& each) { return each.piece.rank; });
    if (copy->file != held.file) continue;  // A sound one has just replaced what was sent.
    deposit.erase(copy);
    removed.push_back(held);
    entry.homes.erase(rank);
    entry.damaged.erase(rank);
    if (deposit.empty()) entry.by_rank.erase(label.maker);
    if (entry.by_rank.empty()) entries_.erase(key);
  }
  return removed;
}

std::vector<Holding> Ledger::holdings() const {
  std::map<CheckpointId, int> own_places;
  for (const auto& [key, entry] : entries_) own_places[entry.origin] = entry.place;
  std::vector<Holding> holdings;
  for (const auto& [origin, own_place] : own_places) {
    std::map<int, std::set<std::int64_t>> ranks_by_place;
    for (const auto& [rank, deposit] : deposits_of(origin)) {
      for (const auto& [piece, file] : deposit) {
        ranks_by_place[place_of(piece)].insert(piece.launched_as);
      }
    }
    Holding& holding = holdings.emplace_back(Holding{origin, own_place, {}});
    for (const auto& [place, ranks] : ranks_by_place) {
      if (std::ssize(ranks) == ranks_at(place)) holding.places.push_back(place);
    }
  }
  return holdings;
}

std::map<int, Deposit> Ledger::deposits_of(const CheckpointId& origin) const {
  std::map<int, Deposit> all;
  for (const auto& [key, entry] : entries_) {
    if (entry.origin != origin) continue;
    for (const auto& [rank, deposit] : entry.by_rank)
      all[rank].insert(all[rank].begin(), deposit.begin(), deposit.end());
  }
  return all;
}

}  // namespace landfall
