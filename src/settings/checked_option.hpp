#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {

/// Adds an option whose text goes to `take`, with the option's name in front of any Error.
inline CLI::Option* add_checked(CLI::App& app, const std::string& name, const std::string& help,
                                const std::function<void(const std::string&)>& take) {
  const auto checked_take = [name, take](const std::string& text) {
    try {
      take(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(name, checked_take, help);
}

/// CLI11's own conversion would read a number with a leading zero as octal.
template <class Count>
void add_count(CLI::App& app, const char* name, const char* help, Count& count, std::uint64_t least,
               std::uint64_t most) {
  add_checked(app, name, help,
              [=, &count](const std::string& text) {
                count = static_cast<Count>(parse_count(text, least, most));
              })
      ->type_name("N")
      ->default_str(std::to_string(count));
}

inline void add_size(CLI::App& app, const char* name, const char* help, std::uint64_t& bytes) {
  add_checked(app, name, help, [&bytes](const std::string& text) { bytes = parse_size(text); })
      ->type_name("SIZE")
      ->default_str(format_size(bytes));
}

}  // namespace landfall
