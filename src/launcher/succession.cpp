#include "launcher/succession.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <utility>

#include "bootstrap/fields.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kVariable = "value of ";
constexpr std::size_t kRunsWithLastWords = 16;

/// A shell changes these by itself, and a setting may be put right for one machine.
bool is_incidental(std::string_view variable) {
  const std::array of_the_shell = {"_", "PWD", "OLDPWD", "SHLVL", "LINES", "COLUMNS"};
  return variable.starts_with("LANDFALL_") || std::ranges::count(of_the_shell, variable) != 0;
}

Marks marks_of(const Launch& launch) {
  Marks marks;
  utsname machine{};
  ::uname(&machine);
  const auto add = [&](std::string_view name, std::string_view value) {
    marks.insert(make_mark(name, value));
    if (launch.seat) add_blanked_marks(marks, name, value, machine.nodename, launch.seat->node);
  };
  const std::string separator(1, '\0');
  marks.insert(make_mark("command line", fmt::to_string(fmt::join(launch.command, separator))));
  // One may name the run, and another the machine.
  for (std::size_t index = 1; index < launch.command.size(); ++index)
    add(fmt::format("argument {}", index), launch.command[index]);
  std::error_code ignored;
  add("working folder", fs::current_path(ignored).native());
  if (const fs::path input = fs::read_symlink("/proc/self/fd/0", ignored);
      fs::is_regular_file(input, ignored)) {
    add("input file", input.native());
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view variable = text.substr(0, text.find('='));
    if (!is_incidental(variable))
      add(fmt::format("{}{}", kVariable, variable), text.substr(variable.size()));
  }
  return marks;
}

/// Notes outlast a reboot, and containers may share their folder.
std::string name_machine() {
  constexpr int kFieldOfStartTime = 22;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::string start_of_init;
  std::ifstream init("/proc/1/stat");
  for (int field = 0; field < kFieldOfStartTime; ++field) init >> start_of_init;
  std::error_code ignored;
  return pack({boot, start_of_init, fs::read_symlink("/proc/self/ns/net", ignored)});
}

}  // namespace

Succession::Succession(const Launch& launch, const std::string& token) {
  if (launch.seat) {
    const std::string seat =
        pack({name_machine(), launch.seat->rendezvous, std::to_string(launch.seat->node)});
    trail_note_ = Note(seat + std::to_string(::getsid(0)), token);
    failure_note_ = Note(pack({seat, std::to_string(::getsid(0))}), token);
    last_words_note_ = Note(pack({seat, "last words"}), token);
    contacts_note_ =
        Note(pack({launch.seat->rendezvous, std::to_string(launch.seat->node)}), token);
  }
  last_words_ = unpack(last_words_note_.read());
  Trail trail = decode_trail(trail_note_.read());
  failed_run_ = std::strtoull(failure_note_.read().c_str(), nullptr, 10);
  // A session's leader has no successor in it. It has forerunners if a shell has become it.
  if (::getsid(0) == ::getpid()) {
    std::exchange(trail_note_, {}).remove();
    std::exchange(failure_note_, {}).remove();
  }
  trail.begin({draw_ticket(), marks_of(launch)});
  trail_note_.write(encode(trail));
  trail_ = trail.abridged();
}

void Succession::leave_last_words(const std::string& words) const {
  Fields all = last_words_;
  if (all.size() >= kRunsWithLastWords) all.erase(all.begin());
  all.push_back(words);
  last_words_note_.write(pack(all));
}

void Succession::note_start(const std::set<std::string>& companions) const {
  Trail::Run job = trail_.runs.back();
  // A lost launcher may be started again with a new value of its own, such as its log's name.
  std::erase_if(job.marks, [](const std::string& mark) {
    return mark.starts_with(kVariable) && is_blanked(mark);
  });
  trail_note_.write(encode({.runs = {job}, .companions = companions}));
  failure_note_.remove();
}

}  // namespace landfall
