#include "launcher/restart/search_party.hpp"

#include <algorithm>
#include <climits>

#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {

std::string encode(const Contacts& contacts) {
  Fields fields;
  for (const auto& [launcher, contact] : contacts) {
    fields.insert(fields.end(),
                  {std::to_string(launcher), std::to_string(contact.address.sin_addr.s_addr),
                   std::to_string(contact.address.sin_port), contact.ticket});
  }
  return pack(fields);
}

SearchParty::SearchParty(const std::string& contacts) {
  try {
    const Fields fields = unpack(contacts);
    for (std::size_t at = 0; at + 3 < fields.size(); at += 4) {
      Contact& contact = missing_[static_cast<int>(parse_count(fields[at], 0, INT_MAX))];
      contact.address.sin_addr.s_addr = parse_count(fields[at + 1], 0, UINT32_MAX);
      contact.address.sin_port = parse_count(fields[at + 2], 0, UINT16_MAX);
      contact.ticket = fields[at + 3];
    }
  } catch (const Error&) {
    missing_.clear();
  }
}

Contacts SearchParty::advance(Switchboard& switchboard, Duration patience, Time now) {
  Contacts found;
  for (const auto& [launcher, contact] : missing_) {
    const Fields question{kQuestion, contact.ticket};
    if (const auto call = calls_.find(launcher); call != calls_.end()) {
      const bool has_answered = std::ranges::count(call->second.take_messages(), question) != 0;
      if (has_answered) found[launcher] = contact;
      // Each new call would stay in a stopped process's listen queue.
      call->second.watch_while_idle(patience);
      if (has_answered ||
          (now >= call->second.dialed_at() + patience && !call->second.is_on_hold()))
        calls_.erase(call);
    } else {
      calls_.emplace(launcher, switchboard.call(contact.address)).first->second.send(question);
    }
  }
  for (const auto& [launcher, contact] : found) missing_.erase(launcher);
  return found;
}

}  // namespace landfall
