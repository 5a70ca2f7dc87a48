#include "launcher/hosts/host_list.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <map>

#include "base/fd.hpp"
#include "base/ip_address.hpp"
#include "launcher/hosts/pipes.hpp"
#include "launcher/reject.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

/// A file may name a host once for each of its cores.
constexpr std::size_t kMostEntries = 1 << 20;
constexpr std::size_t kMostFileBytes = 64 << 20;
constexpr std::size_t kLongestName = 300;

void replace_all(std::string& text, std::string_view old_text, std::string_view new_text) {
  std::string result;
  std::size_t done = 0;
  for (auto at = text.find(old_text); at != std::string::npos; at = text.find(old_text, done)) {
    result.append(text, done, at - done).append(new_text);
    done = at + old_text.size();
  }
  text = result.append(text, done);
}

/// A comma in brackets, and spaces around "=" and ":", do not end a word.
std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words;
  bool is_in_brackets = false;
  bool is_parted = true;
  const auto joins = [](char letter) { return letter == '=' || letter == ':'; };
  for (const char& letter : text) {
    const bool is_blank = letter == ' ' || letter == '\t' || letter == '\n' || letter == '"';
    if (is_blank || (!is_in_brackets && (letter == ',' || letter == ';'))) {
      is_parted = !is_in_brackets;
      continue;
    }
    // An IPv6 address may begin or end with "::".
    const bool begins_word =
        words.empty() || text.substr(&letter - text.data()).starts_with("::") ||
        words.back().ends_with("::") || !(joins(letter) || joins(words.back().back()));
    if (is_parted && begins_word) words.emplace_back();
    words.back() += letter;
    is_parted = false;
    if (letter == '[' || letter == ']') is_in_brackets = letter == '[';
  }
  return words;
}

/// "08-10,3" gives 08, 09, 10 and 3.
std::vector<std::string> expand_numbers(std::string_view ranges) {
  std::vector<std::string> numbers;
  for (const std::string_view range : split(ranges, ',')) {
    const auto ends = split(range, '-');
    if (ends.size() > 2) reject("'{}' is not a range, such as 01-16", range);
    const std::uint64_t first = parse_count(ends.front(), 0, UINT32_MAX);
    const std::uint64_t last = parse_count(ends.back(), 0, UINT32_MAX);
    if (last < first) reject("the range '{}' runs backwards", range);
    if (numbers.size() + last - first >= kMostEntries) reject("'{}' names too many hosts", ranges);
    for (std::uint64_t number = first; number <= last; ++number)
      numbers.push_back(fmt::format("{:0{}}", number, ends.front().size()));
  }
  return numbers;
}

std::vector<std::string> expand_ranges(std::string_view pattern) {
  std::vector<std::string> names{""};
  std::string_view rest = pattern;
  for (auto open = rest.find('['); open != std::string_view::npos; open = rest.find('[')) {
    const std::size_t close = rest.find(']', open);
    if (close == std::string_view::npos) reject("'{}' lacks a ']'", pattern);
    const auto numbers = expand_numbers(rest.substr(open + 1, close - open - 1));
    if (names.size() * numbers.size() > kMostEntries) reject("'{}' names too many hosts", pattern);
    std::vector<std::string> longer;
    for (const std::string& name : names) {
      for (const std::string& number : numbers)
        longer.push_back(fmt::format("{}{}{}", name, rest.substr(0, open), number));
    }
    names = std::move(longer);
    rest.remove_prefix(close + 1);
  }
  for (std::string& name : names) name += rest;
  return names;
}

/// ssh would take a name that begins with a dash for an option.
void check_name(const std::string& name) {
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == '_' ||
           letter == '@';
  };
  if (name.empty() || name.size() > kLongestName || name.front() == '-' || name.front() == '@' ||
      name.back() == '@' || !std::ranges::all_of(name, is_allowed)) {
    reject("{:?} is not a host name or an address", name.substr(0, kLongestName));
  }
}

/// Takes an IPv6 address off the front of `word`, with its user. Only one in brackets can have
/// anything after it.
std::optional<std::string> take_ipv6_host(std::string_view& word) {
  const std::string_view user = word.substr(0, word.find('@') + 1);
  std::string_view host = word.substr(user.size());
  std::size_t length = word.size();
  if (host.starts_with('[') && host.find(']') != std::string_view::npos) {
    host = host.substr(1, host.find(']') - 1);
    length = user.size() + host.size() + 2;
  }
  const std::optional<IpAddress> address = IpAddress::parse(host.substr(0, host.find('%')));
  if (!address || !address->is_v6()) return std::nullopt;
  if (address->is_link_local())
    reject("{} is link-local; give the machines other IPv6 addresses", address->text());
  if (!user.empty()) check_name(fmt::format("{}host", user));
  word.remove_prefix(length);
  return fmt::format("{}{}", user, address->text());
}

int parse_slots(std::string_view word, std::string_view count) try {
  return static_cast<int>(parse_count(count, 1, UINT16_MAX));
} catch (const Error& error) {
  reject("'{}' gives no number of ranks: {}", word, error.what());
}

std::string read_file(const std::string& path) {
  const std::string action = fmt::format("read '{}'", path);
  const Fd file(
      checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), action, Code::invalid_argument));
  std::string bytes;
  while (checked(read_more(file.get(), bytes), action, Code::invalid_argument) > 0) {
    if (bytes.size() > kMostFileBytes) reject("'{}' is too large for a list of hosts", path);
  }
  return bytes;
}

/// PowerShell writes UTF-16.
std::string from_utf16(std::string bytes, const std::string& path) {
  std::string text(2 * bytes.size(), '\0');
  char* from = bytes.data();
  char* to = text.data();
  std::size_t unread = bytes.size();
  std::size_t room = text.size();
  iconv_t converter = ::iconv_open("UTF-8", "UTF-16");
  ::iconv(converter, &from, &unread, &to, &room);
  ::iconv_close(converter);
  if (unread != 0) reject("cannot read '{}' as UTF-16; save it as UTF-8", path);
  return text.substr(0, text.size() - room);
}

/// As a spreadsheet's first row, such as "host,slots".
bool is_row_of_titles(std::string_view line) {
  static constexpr std::array kTitles = {"slots", "ranks", "count", "cpu", "cpus", "cores"};
  const std::vector<std::string> words = words_of(line);
  return words.size() > 1 && line.find_first_of("0123456789") == std::string_view::npos &&
         std::ranges::any_of(kTitles, [&](const char* title) {
           return ::strcasecmp(words.back().c_str(), title) == 0;
         });
}

}  // namespace

HostList parse_hosts(std::string_view text) {
  HostList hosts;
  std::size_t uncounted = 0;  // The hosts of the last name, until their slots are given.
  const auto set_slots = [&](std::string_view word, std::string_view count) {
    if (uncounted == 0) reject("'{}' does not follow a host's name", word);
    for (; uncounted > 0; --uncounted)
      hosts[hosts.size() - uncounted].slots = parse_slots(word, count);
  };
  for (const std::string& word : words_of(text)) {
    const std::size_t mark = word.find_first_of("=:");
    const std::string head = word.substr(0, mark);
    // A spreadsheet may write "2.0", which is no address either.
    if (word.find_first_not_of("0123456789.") == std::string::npos &&
        std::ranges::count(word, '.') < 2) {
      set_slots(word, word);
    } else if (std::string_view rest = word; const auto address = take_ipv6_host(rest)) {
      hosts.push_back({*address});
      uncounted = 1;
      if (!rest.empty()) set_slots(word, rest.starts_with(':') ? rest.substr(1) : "");
    } else if (mark == std::string::npos || word[mark] == ':') {
      if (std::ranges::count(word, ':') > 1) check_name(word);
      const std::vector<std::string> names = expand_ranges(head);
      std::ranges::for_each(names, check_name);
      for (const std::string& name : names) hosts.push_back({name});
      if (hosts.size() > kMostEntries) reject("too many hosts");
      uncounted = names.size();
      if (mark != std::string::npos) set_slots(word, word.substr(mark + 1));
    } else if (head == "slots" || head == "cpu" || head == "count") {
      set_slots(word, word.substr(mark + 1));
    } else if (head != "max_slots" && head != "max-slots") {
      reject("'{}' is not understood; write HOST, HOST:RANKS or HOST slots=RANKS", word);
    }
  }
  return hosts;
}

HostList read_hostfile(const std::string& path) {
  std::string text = read_file(path);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) text = from_utf16(text, path);
  replace_all(text, "\r\n", "\n");
  replace_all(text, "\r", "\n");
  // Byte order marks, the spaces of a web page, and the end of a file under DOS.
  for (const char* blank : {"\ufeff", "\u00a0", "\u200b", "\x1a"}) replace_all(text, blank, " ");
  HostList hosts;
  int number = 0;
  for (const std::string_view line : split(text, '\n')) {
    try {
      const std::string_view entries = line.substr(0, line.find('#'));
      if (++number == 1 && is_row_of_titles(entries)) continue;
      std::ranges::move(parse_hosts(entries), std::back_inserter(hosts));
      if (hosts.size() > kMostEntries) reject("too many hosts");
    } catch (const Error& error) {
      reject("{}, line {}: {}", path, number, error.what());
    }
  }
  return hosts;
}

HostList merge_repeats(const HostList& hosts) {
  HostList merged;
  std::map<std::string_view, std::size_t> places;
  for (const ListedHost& host : hosts) {
    const auto [place, is_new] = places.emplace(host.name, merged.size());
    if (is_new) merged.push_back({host.name, 0});
    int& slots = merged[place->second].slots;
    slots = std::min<int>(slots + host.slots, UINT16_MAX);
  }
  return merged;
}

}  // namespace landfall
