#include "options.hpp"

#include <fmt/format.h>

#include <cctype>
#include <cmath>
#include <vector>

namespace brinewave {
namespace {

constexpr std::size_t kLargestBlock = std::size_t{1} << 30;
constexpr std::size_t kLongestSide = std::size_t{1} << 24;

/// Chooses the squarest tile of that many bytes.
void set_block(Grid& grid, std::size_t bytes) {
  if (bytes == 0 || bytes % sizeof(Complex) != 0 || bytes > kLargestBlock) {
    throw CLI::ValidationError("--block", "must be a multiple of 16 bytes, from 16 to 1GiB");
  }
  const std::size_t cells = bytes / sizeof(Complex);
  grid.tile_x = static_cast<std::size_t>(std::sqrt(cells));
  while (cells % grid.tile_x != 0) --grid.tile_x;
  grid.tile_y = cells / grid.tile_x;
}

void set_sides(Grid& grid, const std::vector<std::size_t>& sides) {
  for (const std::size_t side : sides) {
    if (side == 0 || side > kLongestSide) {
      throw CLI::ValidationError(
          "--grid", fmt::format("a side has 1 to {} cells, not {}", kLongestSide, side));
    }
  }
  grid.tile_x = (sides.front() + grid.ranks - 1) / grid.ranks;
  grid.tile_y = (sides.back() + grid.ranks - 1) / grid.ranks;
  grid.padding_x = grid.ranks * grid.tile_x - sides.front();
  grid.padding_y = grid.ranks * grid.tile_y - sides.back();
}

/// CLI11 would read a number with a leading zero as octal.
std::string without_padding(std::string text) {
  const std::size_t first = text.find_first_not_of(" \t+");
  while (first < text.size() && text[first] == '0' &&
         std::isdigit(static_cast<unsigned char>(text[first + 1])) != 0)
    text.erase(first, 1);
  return text;
}

}  // namespace

void add_options(CLI::App& app, Options& options) {
  auto* block = app.add_option_function<std::size_t>(
                       "--block", [&](std::size_t bytes) { set_block(options.grid, bytes); },
                       "Bytes between two ranks in a transpose. The grid grows with the ranks")
                    ->transform(CLI::AsSizeValue(false).description(""))
                    ->type_name("SIZE")
                    ->default_str("8KiB");
  app.add_option_function<std::vector<std::size_t>>(
         "--grid", [&](const auto& sides) { set_sides(options.grid, sides); },
         "A fixed grid instead, such as 512x1024")
      ->delimiter('x')
      ->expected(1, 2)
      ->type_name("XxY")
      ->excludes(block);
  app.add_option("--steps", options.steps, "Time steps, each with one transpose")
      ->check(CLI::Range(1, 100'000'000))
      ->capture_default_str();
  app.add_option("--checkpoint-every", options.checkpoint_every,
                 "Steps between checkpoints, from which --max-restarts and --checkpoint-dir resume")
      ->check(CLI::Range(0, 100'000'000))
      ->type_name("STEPS");
  app.add_option("--seed", options.seed, "Draws the noise")->capture_default_str();
  auto* picture = app.add_option("--picture", options.picture, "Where to draw the sea")
                      ->type_name("PNG")
                      ->capture_default_str();
  app.add_flag_callback(
         "--no-picture", [&] { options.picture.clear(); }, "Draw nothing")
      ->excludes(picture);
  app.add_flag("--json", options.json, "Print only the result, as one line of JSON");
  for (const char* number : {"--block", "--grid", "--steps", "--checkpoint-every", "--seed"})
    app.get_option(number)->transform(without_padding);
}

}  // namespace brinewave
